package isofarm.target.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.history.step.Reply;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RespDecoderTest {
  private static final List<Reply> VALUES =
      List.of(
          Reply.OK,
          new Reply.Status("YIELD commit"),
          new Reply.Failure("ABORTED conflict"),
          Reply.NIL,
          new Reply.Value(""),
          new Reply.Value("\r\n\0\u00ff$-1\r\n".repeat(100)),
          new Reply.Rows(List.of()),
          new Reply.Rows(Collections.nCopies(12, "key\r\n")));

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 300, 100_000})
  void encodedValuesDecodeAtAnyChunkSize(int chunkSize) throws Exception {
    RespEncoder encoder = new RespEncoder();
    ByteBuffer stream = ByteBuffer.allocate(100_000);
    VALUES.forEach(value -> stream.put(encoder.encodeReply(value)));
    RespDecoder decoder = new RespDecoder();
    List<Reply> decoded = new ArrayList<>();

    for (int offset = 0; offset < stream.position(); offset += chunkSize) {
      decoder.appendInput(stream.slice(offset, Math.min(chunkSize, stream.position() - offset)));
      for (Reply value = decoder.pollValue(); value != null; value = decoder.pollValue()) {
        decoded.add(value);
      }
    }

    assertThat(decoded).isEqualTo(VALUES);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 400\r\n",
        "+OK\n",
        "$\r\n",
        "$-2\r\n",
        "$99999999999\r\n",
        "$1\r\nab\r\n",
        "*1\r\n*0\r\n",
        "*1\r\n$-1\r\n"
      })
  void malformedInputIsRefused(String input) throws Exception {
    RespDecoder decoder = new RespDecoder();
    decoder.appendInput(ISO_8859_1.encode(input));

    assertThatThrownBy(decoder::pollValue).isInstanceOf(ProtocolException.class);
  }
}

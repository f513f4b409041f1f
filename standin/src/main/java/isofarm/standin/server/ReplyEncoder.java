package isofarm.standin.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.standin.engine.Reply;
import java.nio.ByteBuffer;

/** Encodes replies into one reusable direct buffer. */
final class ReplyEncoder {
  private static final byte[] OK_BYTES = {'+', 'O', 'K', '\r', '\n'};

  private final StringBuilder text = new StringBuilder();
  private ByteBuffer buffer = ByteBuffer.allocateDirect(4096);

  /** Returns the encoding of {@code reply}, which is valid until the next call. */
  ByteBuffer encodeReply(Reply reply) {
    byte[] bytes = OK_BYTES;
    if (!(reply instanceof Reply.Line line && line.text().equals(Reply.Line.OK.text()))) {
      text.setLength(0);
      appendReply(reply);
      bytes = text.toString().getBytes(ISO_8859_1);
    }
    if (bytes.length > buffer.capacity()) {
      buffer = ByteBuffer.allocateDirect(2 * bytes.length);
    }
    return buffer.clear().put(bytes).flip();
  }

  private void appendReply(Reply reply) {
    if (reply instanceof Reply.Line line) {
      // Error messages quote client input, which must not end the line.
      text.append(line.text().replace('\r', ' ').replace('\n', ' ')).append("\r\n");
    } else if (reply instanceof Reply.Bulk bulk) {
      String value = bulk.value();
      if (value == null) {
        text.append("$-1\r\n");
      } else {
        text.append('$').append(value.length()).append("\r\n").append(value).append("\r\n");
      }
    } else if (reply instanceof Reply.Array array) {
      text.append('*').append(array.elements().size()).append("\r\n");
      for (Reply element : array.elements()) {
        appendReply(element);
      }
    }
  }
}

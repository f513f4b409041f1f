package isofarm.target.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.history.step.Reply;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Encodes RESP2 messages. Each result is valid until the next call. */
public final class RespEncoder {
  private byte[] bytes = new byte[256];
  private int length;
  private ByteBuffer output = ByteBuffer.allocateDirect(bytes.length);

  public ByteBuffer encodeRequest(List<String> words) {
    appendArray(words);
    return finishMessage();
  }

  public ByteBuffer encodeReply(Reply reply) {
    if (reply instanceof Reply.Status status) {
      appendLine('+', status.text());
    } else if (reply instanceof Reply.Failure failure) {
      appendLine('-', failure.text());
    } else if (reply instanceof Reply.Value value) {
      appendBulkString(value.text());
    } else if (reply instanceof Reply.Rows rows) {
      appendArray(rows.keysAndValues());
    } else {
      appendLine('$', "-1");
    }
    return finishMessage();
  }

  public ByteBuffer encodeInteger(String digits) {
    appendLine(':', digits);
    return finishMessage();
  }

  /** Adds one step to the argument of BATCH. */
  void appendBatchStep(String sessionIdentifier, List<String> words) {
    appendLine(':', sessionIdentifier);
    appendArray(words);
  }

  /** Removes and returns the bytes appended so far. */
  String takeText() {
    String text = new String(bytes, 0, length, ISO_8859_1);
    length = 0;
    return text;
  }

  private void appendArray(List<String> elements) {
    appendHeader('*', elements.size());
    for (int index = 0; index < elements.size(); index++) {
      appendBulkString(elements.get(index));
    }
  }

  private void appendBulkString(String text) {
    appendHeader('$', text.length());
    appendText(text);
  }

  private void appendHeader(char type, int count) {
    if (count < 10) {
      reserveBytes(4);
      bytes[length++] = (byte) type;
      bytes[length++] = (byte) ('0' + count);
      appendText("");
    } else {
      appendLine(type, Integer.toString(count));
    }
  }

  private void appendLine(char type, String text) {
    reserveBytes(1);
    bytes[length++] = (byte) type;
    appendText(text.replace('\r', ' ').replace('\n', ' '));
  }

  @SuppressWarnings("deprecation") // The only method that copies ISO-8859-1 without allocating.
  private void appendText(String text) {
    reserveBytes(text.length() + 2);
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
    bytes[length++] = '\r';
    bytes[length++] = '\n';
  }

  private void reserveBytes(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + count));
    }
  }

  private ByteBuffer finishMessage() {
    if (length > output.capacity()) {
      output = ByteBuffer.allocateDirect(bytes.length);
    }
    output.clear().put(bytes, 0, length).flip();
    length = 0;
    return output;
  }
}

package isofarm.target.resp;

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

  private void appendText(String text) {
    reserveBytes(text.length() + 2);
    for (int index = 0; index < text.length(); index++) {
      bytes[length++] = (byte) text.charAt(index);
    }
    bytes[length++] = '\r';
    bytes[length++] = '\n';
  }

  private void reserveBytes(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + count));
      output = ByteBuffer.allocateDirect(bytes.length);
    }
  }

  private ByteBuffer finishMessage() {
    output.clear().put(bytes, 0, length).flip();
    length = 0;
    return output;
  }
}

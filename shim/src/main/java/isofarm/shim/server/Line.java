package isofarm.shim.server;

/** A status ({@code +}), error ({@code -}) or integer ({@code :}) reply, with its type prefix. */
public record Line(String text) implements Encodable {
  public static final Line OK = new Line("+OK");

  @Override
  public void writeTo(ReplyBuffer buffer) {
    buffer.writeLine(text);
  }
}

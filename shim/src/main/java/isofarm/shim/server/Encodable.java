package isofarm.shim.server;

/** A value with a RESP encoding. */
public interface Encodable {
  void writeTo(ReplyBuffer buffer);
}

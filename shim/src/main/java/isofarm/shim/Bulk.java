package isofarm.shim;

import isofarm.shim.server.Encodable;
import isofarm.shim.server.ReplyBuffer;
import org.jspecify.annotations.Nullable;

/** A bulk string reply, or nil if {@code value} is null. */
record Bulk(@Nullable String value) implements Encodable {
  @Override
  public void writeTo(ReplyBuffer buffer) {
    buffer.writeBulk(value);
  }
}

package isofarm.shim;

import isofarm.shim.server.Encodable;
import isofarm.shim.server.ReplyBuffer;
import java.util.List;

/** A reply that is an array of bulk strings. */
record BulkArray(List<String> elements) implements Encodable {
  @Override
  public void writeTo(ReplyBuffer buffer) {
    buffer.writeArrayHeader(elements.size());
    for (String element : elements) {
      buffer.writeBulk(element);
    }
  }
}

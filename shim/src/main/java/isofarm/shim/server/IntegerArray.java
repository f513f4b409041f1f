package isofarm.shim.server;

import java.util.List;

/** A reply that is an array of integers, none of which is negative. */
public record IntegerArray(List<Integer> elements) implements Encodable {
  @Override
  public void writeTo(ReplyBuffer buffer) {
    buffer.writeArrayHeader(elements.size());
    for (int element : elements) {
      buffer.writeInteger(element);
    }
  }
}

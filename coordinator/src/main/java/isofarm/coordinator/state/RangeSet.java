package isofarm.coordinator.state;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A set of integers whose memory grows with the number of gaps, not of elements. */
@Stored
final class RangeSet {
  /** Maps the first element of each maximal range to its exclusive end. */
  private final NavigableMap<Long, Long> ends = new TreeMap<>();

  /** Returns false if {@code value} was present already. */
  boolean addValue(long value) {
    Map.Entry<Long, Long> previous = ends.floorEntry(value);
    if (previous != null && value < previous.getValue()) {
      return false;
    }
    long start = previous != null && previous.getValue() == value ? previous.getKey() : value;
    ends.put(start, Objects.requireNonNullElse(ends.remove(value + 1), value + 1));
    return true;
  }

  long countValues() {
    return ends.entrySet().stream().mapToLong(range -> range.getValue() - range.getKey()).sum();
  }

  void visitRanges(BiConsumer<Long, Long> visitor) {
    ends.forEach(visitor);
  }
}

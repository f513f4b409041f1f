package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** One reply that says what became of each seed. */
record SeedLedger(RecordedCall read, NavigableMap<Long, JsonNode> ranges) {
  static SeedLedger fromReply(RecordedCall read) {
    NavigableMap<Long, JsonNode> ranges = new TreeMap<>();
    read.reply()
        .path("ranges")
        .forEach(range -> ranges.put(range.path("first_seed").asLong(), range));
    return new SeedLedger(read, ranges);
  }

  /** Returns the state of {@code seed}, or {@code missing}. */
  String getState(long seed) {
    Map.Entry<Long, JsonNode> range = ranges.floorEntry(seed);
    boolean isListed =
        range != null && seed - range.getKey() < range.getValue().path("count").asLong();
    return isListed ? Objects.requireNonNull(range).getValue().path("state").asText() : "missing";
  }

  LongStream streamSeeds(String state) {
    return ranges.entrySet().stream()
        .filter(range -> range.getValue().path("state").asText().equals(state))
        .flatMapToLong(
            range ->
                LongStream.range(
                    range.getKey(), range.getKey() + range.getValue().path("count").asLong()));
  }

  /** Returns whether the ranges are consecutive and add up to the counts. */
  boolean isConsistent() {
    Map<String, Long> sums = new HashMap<>();
    long issuedCount = 0;
    for (JsonNode range : read.reply().path("ranges")) {
      if (range.path("first_seed").asLong() != ranges.firstKey() + issuedCount) {
        return false;
      }
      issuedCount += range.path("count").asLong();
      sums.merge(range.path("state").asText(), range.path("count").asLong(), Long::sum);
    }
    sums.put("issued", issuedCount);
    return Stream.of("issued", "pending", "leased", "completed", "failed", "abandoned")
        .allMatch(
            state ->
                sums.getOrDefault(state, 0L) == read.reply().path("counts").path(state).asLong());
  }
}

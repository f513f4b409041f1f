package isofarm.benchmarks.fault.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The periods in which no worker received a reply. */
final class Outages {
  /** Longer than the pauses between the replies of a working cluster. */
  private static final long MIN_OUTAGE_MICROS = 1_000_000;

  /** The end of each outage, by its start. */
  private final NavigableMap<Long, Long> periods = new TreeMap<>();

  Outages(TrafficRecord record) {
    long[] times =
        Stream.of(
                RecordedCall.HEARTBEAT,
                RecordedCall.LEASE,
                RecordedCall.UPLOAD,
                RecordedCall.CHECKPOINT)
            .flatMap(route -> record.listReplies(route).stream())
            .mapToLong(RecordedCall::repliedMicros)
            .sorted()
            .toArray();
    for (int index = 1; index < times.length; index++) {
      if (times[index] - times[index - 1] > MIN_OUTAGE_MICROS) {
        periods.put(times[index - 1], times[index]);
      }
    }
  }

  LongStream streamDurations() {
    return periods.entrySet().stream().mapToLong(period -> period.getValue() - period.getKey());
  }

  /** Returns the time from {@code startMicros} to {@code endMicros} without the outages. */
  long measureUptime(long startMicros, long endMicros) {
    long uptime = endMicros - startMicros;
    for (Map.Entry<Long, Long> period : periods.headMap(endMicros).entrySet()) {
      uptime -=
          Math.max(
              0, Math.min(endMicros, period.getValue()) - Math.max(startMicros, period.getKey()));
    }
    return uptime;
  }
}

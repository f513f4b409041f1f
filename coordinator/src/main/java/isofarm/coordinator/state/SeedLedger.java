package isofarm.coordinator.state;

import isofarm.history.run.RunParameters;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The seeds of a campaign that are not leased. Seed number {@code i} is the base seed plus {@code
 * i}; an issued seed that is not pending, leased or failed is completed.
 */
@Stored
final class SeedLedger {
  private static final int MAX_CAUSE_COUNT = 100;

  long issuedCount;
  long completedCount;
  long reassignedCount;

  /** By seed, the parameters of the seeds whose lease ended without a result. */
  final NavigableMap<Long, RunParameters> pending = new TreeMap<>();

  final RangeSet failedNumbers = new RangeSet();
  final NavigableMap<Long, String> failureCauses = new TreeMap<>();

  /** By worker id, the sequence numbers of the counted offline results. */
  final NavigableMap<String, RangeSet> offlineNumbers = new TreeMap<>();

  long countLeased() {
    return issuedCount - completedCount - failedNumbers.countValues() - pending.size();
  }

  void recordFailure(long number, long seed, String cause) {
    failedNumbers.addValue(number);
    if (failureCauses.size() < MAX_CAUSE_COUNT) {
      failureCauses.put(seed, cause);
    }
  }
}

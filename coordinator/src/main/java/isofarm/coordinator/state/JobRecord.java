package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.history.finding.ReplayCounts;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The leases and the earlier attempts of one job. */
@Stored
@JsonIgnoreProperties("interrupted_millis") // Stored by formats 2 to 5.
final class JobRecord {
  /** The current leases. There are several while a holder is silent. */
  final NavigableSet<Long> taskIds = new TreeSet<>();

  /**
   * The leases since the last checkpoint that ended in an error or, unless {@link #lostWorkerCount}
   * counts them, with the loss of the worker.
   */
  int failureCount;

  /** The workers that a reduction or a publication has lost since its last checkpoint. */
  int lostWorkerCount;

  long lastLossMillis;

  /** The time of the last failure of a reduction or a publication; 0 before format 4. */
  long lastFailureMillis;

  String lastFailureCause = "";

  /** The workers that have reported a failure of this job. */
  final NavigableSet<String> failedWorkerIds = new TreeSet<>();

  /** The attempts that ran to their end without reproducing the finding or proving it minimal. */
  int missCount;

  long lastMissMillis;

  /** Whether the last such attempt reproduced the finding. */
  boolean wasReproduced;

  /** The fresh replays of the last such attempt; null if they are unknown. */
  @Nullable ReplayCounts lastMissReplays;

  /**
   * The longest time for which a lost run of a seed is known to have run, within its time limit. 0
   * before format 6.
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long lostRunMillis;

  void resetFailures() {
    failureCount = 0;
    lostWorkerCount = 0;
  }

  /** Returns false if {@link #lastFailureMillis} is unknown. */
  boolean hasMissedSinceLastFailure() {
    return lastFailureMillis > 0 && lastMissMillis > lastFailureMillis;
  }

  @Nullable String describeLastMiss() {
    return lastMissReplays == null
        ? null
        : lastMissReplays.hits()
            + " of "
            + lastMissReplays.runs()
            + " fresh replays failed in the last attempt";
  }

  String describeFailures() {
    return failureCount + " attempts failed; the last: " + lastFailureCause;
  }
}

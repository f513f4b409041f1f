package isofarm.history.run;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one run tells the leader about the target.
 *
 * @param startTime how long the instance took to start
 * @param runTime how long the run took, including its checks
 * @param spanLimit the lifetime limit that the run inferred, in steps; 0 for none
 * @param patterns the bit set of the coverage patterns that the run observed
 * @param isTargetSerial whether a race run found that one thread executes all statements
 * @param timeouts those that the run was given or has measured
 * @param preemptionCounts the hashes of the locations that had the most preemptions, with their
 *     counts
 */
public record RunFeedback(
    Duration startTime,
    Duration runTime,
    int operationCount,
    int spanLimit,
    byte[] patterns,
    boolean isTargetSerial,
    @Nullable TargetTimeouts timeouts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Integer> preemptionCounts) {
  /** The feedback of a run that says nothing about the search, such as an external client's. */
  public static final RunFeedback EMPTY =
      new RunFeedback(Duration.ZERO, Duration.ZERO, 0, 0, new byte[0]);

  public RunFeedback(
      Duration startTime, Duration runTime, int operationCount, int spanLimit, byte[] patterns) {
    this(startTime, runTime, operationCount, spanLimit, patterns, false, null, List.of());
  }

  /** Returns feedback without a speed, because that of a race run says nothing about other runs. */
  public static RunFeedback forRaceRun(boolean isTargetSerial) {
    return new RunFeedback(
        Duration.ZERO, Duration.ZERO, 0, 0, new byte[0], isTargetSerial, null, List.of());
  }
}

package isofarm.execution.replay;

import isofarm.execution.RaceCounts;
import java.util.List;

/**
 * What the repetitions of a {@link isofarm.history.step.RaceBlock} did.
 *
 * @param count the repetitions that ran, which a crash or hang makes fewer than planned
 */
public record Repetitions(int count, List<Trace> traces, RaceCounts raceCounts) {
  /** One distinct result, as a replay of the block's schedule, and how often it occurred. */
  public record Trace(Replay replay, int count) {}
}

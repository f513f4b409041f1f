package isofarm.target;

import isofarm.history.step.SandboxSteps;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What fixes the execution of a sandboxed instance. A native one uses only {@code omitsDiskFaults}.
 *
 * @param yieldPoints those of a recording; null for all that the launcher has learned so far
 * @param skipsProbes whether the start of a cluster ends without a commit
 * @param needsRealStart whether the instance must be no restored snapshot
 * @param omitsDiskFaults whether a native instance runs without the interception that those need
 */
public record StartSeed(
    int value,
    @Nullable List<String> yieldPoints,
    boolean skipsProbes,
    boolean needsRealStart,
    boolean omitsDiskFaults) {
  public static final StartSeed WITHOUT_DISK_FAULTS = new StartSeed(0, null, false, false, true);

  public StartSeed(int value) {
    this(value, null, false);
  }

  public StartSeed(int value, @Nullable List<String> yieldPoints, boolean skipsProbes) {
    this(value, yieldPoints, skipsProbes, false, false);
  }

  /**
   * Returns this seed with the start seed that is {@code offset} after its own among the varied.
   */
  StartSeed varyStart(int offset) {
    int startSeed = SandboxSteps.getStartSeed(value);
    int newValue =
        SandboxSteps.combineSeeds(SandboxSteps.varyStartSeed(startSeed, startSeed + offset), value);
    return new StartSeed(newValue, yieldPoints, skipsProbes, needsRealStart, omitsDiskFaults);
  }

  public StartSeed withRealStart(boolean isNeeded) {
    return new StartSeed(value, yieldPoints, skipsProbes, isNeeded, omitsDiskFaults);
  }
}

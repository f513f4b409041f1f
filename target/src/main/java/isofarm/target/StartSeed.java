package isofarm.target;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What fixes the execution of a sandboxed instance. A native one ignores it.
 *
 * @param yieldPoints those of a recording; null for all that the launcher has learned so far
 * @param skipsProbes whether the start of a cluster ends without a commit
 * @param needsRealStart whether the instance must be no restored snapshot
 */
public record StartSeed(
    int value, @Nullable List<String> yieldPoints, boolean skipsProbes, boolean needsRealStart) {
  public StartSeed(int value) {
    this(value, null, false);
  }

  public StartSeed(int value, @Nullable List<String> yieldPoints, boolean skipsProbes) {
    this(value, yieldPoints, skipsProbes, false);
  }

  public StartSeed withRealStart(boolean isNeeded) {
    return new StartSeed(value, yieldPoints, skipsProbes, isNeeded);
  }
}

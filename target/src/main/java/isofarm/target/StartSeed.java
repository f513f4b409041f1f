package isofarm.target;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What fixes the execution of a sandboxed instance. A native one ignores it.
 *
 * @param yieldPoints those of a recording; null for all that the launcher has learned so far
 * @param skipsProbes whether the start of a cluster ends without a commit
 */
public record StartSeed(int value, @Nullable List<String> yieldPoints, boolean skipsProbes) {
  public StartSeed(int value) {
    this(value, null, false);
  }
}

package isofarm.history.finding;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The result of one series of replays on fresh instances.
 *
 * @param neighborhood if the series had one sandbox seed, the further replays under other seeds
 */
public record ReplayCounts(
    int runs,
    int hits,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ReplayCounts neighborhood) {
  public static final ReplayCounts NONE = new ReplayCounts(0, 0);

  public ReplayCounts(int runs, int hits) {
    this(runs, hits, null);
  }

  public ReplayCounts withNeighborhood(ReplayCounts counts) {
    return new ReplayCounts(runs, hits, counts);
  }

  /**
   * Returns the counts of independent replays, which alone predict those of another build. They are
   * {@link #NONE} if only one execution is known to fail.
   */
  public ReplayCounts selectIndependentCounts() {
    return neighborhood == null ? this : neighborhood.hits == 0 ? NONE : neighborhood;
  }
}

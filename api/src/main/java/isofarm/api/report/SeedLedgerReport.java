package isofarm.api.report;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import java.util.List;
import java.util.Map;

/**
 * What became of each issued seed.
 *
 * @param ranges consecutive ranges that cover the issued seeds in order of issue
 * @param failureCauses the causes of the first 100 failed seeds, by seed
 */
public record SeedLedgerReport(
    SeedCounts counts, List<SeedRange> ranges, Map<Long, String> failureCauses) {

  /** The seeds from {@code firstSeed} to {@code firstSeed + count - 1}. */
  public record SeedRange(long firstSeed, long count, SeedState state) {}

  /** The states that {@link SeedCounts} defines. */
  public enum SeedState {
    PENDING,
    LEASED,
    COMPLETED,
    FAILED,
    ABANDONED;

    @JsonValue
    @Override
    public String toString() {
      return EnumNames.formatName(this);
    }
  }
}

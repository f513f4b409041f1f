package isofarm.api.finding;

import isofarm.history.finding.Fingerprint;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sightings that a worker can upload.
 *
 * @param sampleKeys the {@link FindingUpload#getSampleKey} of each; by default its fingerprint key
 */
public record Offer(List<Fingerprint> fingerprints, @Nullable List<String> sampleKeys) {
  /** A campaign stores this many findings of a sample key, since one can fail to give a case. */
  public static final int FINDINGS_PER_SAMPLE_KEY = 3;

  /** Starts the sample key of an unreduced finding whose slice has passed on a waived build. */
  public static final String REGRESSION_PREFIX = "unreduced/introduced";

  private static final String CAUSE_PREFIX = "cause/";

  /** Returns the sample key of a reduced finding. Neither argument may contain a slash. */
  public static String formatCauseKey(String causeId, String variantId) {
    return CAUSE_PREFIX + causeId + "/" + variantId;
  }

  /**
   * Returns the prefix that all sample keys of one cause share, if {@code sampleKey} has a cause.
   */
  public static Optional<String> findCausePrefix(String sampleKey) {
    return Optional.of(sampleKey)
        .filter(key -> key.startsWith(CAUSE_PREFIX))
        .map(key -> key.substring(0, key.lastIndexOf('/') + 1));
  }

  public List<String> listSampleKeys() {
    return sampleKeys == null ? fingerprints.stream().map(Fingerprint::key).toList() : sampleKeys;
  }
}

package isofarm.api.finding;

import isofarm.history.finding.Fingerprint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sightings that a worker can upload.
 *
 * @param sampleKeys the {@link FindingUpload#getSampleKey} of each; by default its fingerprint key
 */
public record Offer(List<Fingerprint> fingerprints, @Nullable List<String> sampleKeys) {
  /** A campaign stores this many findings of a sample key, since one can fail to give a case. */
  public static final int FINDINGS_PER_SAMPLE_KEY = 3;

  public List<String> listSampleKeys() {
    return sampleKeys == null ? fingerprints.stream().map(Fingerprint::key).toList() : sampleKeys;
  }
}

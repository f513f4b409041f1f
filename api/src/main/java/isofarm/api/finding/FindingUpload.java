package isofarm.api.finding;

import isofarm.api.work.TaskResult;
import isofarm.history.finding.Fingerprint;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A finding to verify and save.
 *
 * @param finding the seed, schedule, history and proof in {@code FindingFormat} form
 * @param host the machine that ran the seed
 * @param targetLog the end of the target's log after a failure of the target; otherwise empty
 * @param sightedAt when the worker saw the failure; it serves only latency figures
 * @param sampleKey the class of findings of which the campaign stores only a few
 * @param reduction the result of the worker's triage, which replaces the finding's reduce task
 */
public record FindingUpload(
    Fingerprint fingerprint,
    byte[] finding,
    String host,
    String targetLog,
    @Nullable Instant sightedAt,
    @Nullable String sampleKey,
    TaskResult.@Nullable Reduced reduction) {
  /** Creates the upload of a sighting that has not been examined. */
  public FindingUpload(
      Fingerprint fingerprint,
      byte[] finding,
      String host,
      String targetLog,
      @Nullable Instant sightedAt) {
    this(fingerprint, finding, host, targetLog, sightedAt, null, null);
  }

  public String getSampleKey() {
    return sampleKey == null ? fingerprint.key() : sampleKey;
  }
}

package isofarm.api.finding;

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
 */
public record FindingUpload(
    Fingerprint fingerprint,
    byte[] finding,
    String host,
    String targetLog,
    @Nullable Instant sightedAt) {}

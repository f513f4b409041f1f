package isofarm.api.finding;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A finding to verify and save.
 *
 * @param finding the seed, schedule, history and proof in {@code FindingFormat} form
 * @param sightedAt when the worker's checker reported the anomaly; it serves only latency figures
 */
public record FindingUpload(Shape shape, byte[] finding, @Nullable Instant sightedAt) {
  public FindingUpload(Shape shape, byte[] finding) {
    this(shape, finding, null);
  }
}

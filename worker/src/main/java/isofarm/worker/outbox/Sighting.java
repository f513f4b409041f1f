package isofarm.worker.outbox;

import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Shape;
import java.time.Instant;
import java.util.function.Supplier;

/**
 * A triaged sighting to offer.
 *
 * @param sightedAt when the checker reported the oldest sighting of the triaged batch
 * @param encoder produces the finding in {@code FindingFormat} form; a duplicate is never encoded
 */
public record Sighting(Shape shape, long seed, Instant sightedAt, Supplier<byte[]> encoder) {
  FindingUpload encodeUpload() {
    return new FindingUpload(shape, encoder.get(), sightedAt);
  }
}

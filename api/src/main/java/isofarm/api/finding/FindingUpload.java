package isofarm.api.finding;

import isofarm.history.finding.Counterexample;
import org.jspecify.annotations.Nullable;

/**
 * A finding to verify and save.
 *
 * @param finding the seed, schedule, history and proof in {@code FindingFormat} form
 * @param reduced the locally reduced counterexample, which becomes the first checkpoint
 */
public record FindingUpload(Shape shape, byte[] finding, @Nullable Counterexample reduced) {}

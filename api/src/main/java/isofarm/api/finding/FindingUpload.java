package isofarm.api.finding;

/**
 * A finding to verify and save.
 *
 * @param finding the seed, schedule, history and proof in {@code FindingFormat} form
 */
public record FindingUpload(Shape shape, byte[] finding) {}

package isofarm.history.finding;

import java.util.List;
import java.util.stream.Stream;

/**
 * What is known about a sighting without a replay. It orders work and never excludes it.
 *
 * @param key a coarse class; each class gets a sample of stored findings
 * @param features distinct properties of the proof and of its round, in ascending order
 * @param stepCount the steps of the proof's transactions and of concurrent ones on its keys, plus a
 *     share of the history before them. It predicts the cost of a reduction; 0 if unknown
 */
public record Fingerprint(String key, List<String> features, int stepCount) {
  /** With a verb and a colon, precedes the key and each feature of a sighting in a race. */
  public static final String RACE_PREFIX = "race:";

  /** The feature of a retest's reproduction that has every reply of the retested schedule. */
  public static final String SAME_REPLIES = "same-replies";

  /** The feature of a sighting whose reduced schedule has a preemption. */
  public static final String NEEDS_PREEMPTION = "needs-preemption";

  public Fingerprint withFeature(String feature) {
    return new Fingerprint(
        key, Stream.concat(features.stream(), Stream.of(feature)).sorted().toList(), stepCount);
  }

  public Fingerprint(String key, List<String> features) {
    this(key, features, 0);
  }
}

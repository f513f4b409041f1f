package isofarm.shrinker.cause;

/**
 * One property of a minimal occurrence, which no simplification could remove.
 *
 * @param name its token in a key or a variant
 * @param phrase its text after the word "needs"
 */
record Need(Rank rank, String name, String phrase) {
  /** Decides whether a need is part of the group key. */
  enum Rank {
    /** A state of the target that many kinds of statement can produce. It hides all other needs. */
    STATE,
    /** A particular statement or event. */
    EVENT,
    /** A further plain operation. It is in the key only if no need has a higher rank. */
    CONTEXT,
    /** A property that is only described. */
    DETAIL
  }
}

package isofarm.sandbox.preempt;

/**
 * What is known about the word that a plain access is about to touch. Its site may race on other
 * words only, as that of a string's copy does.
 */
public enum Contention {
  /** The hit is no plain access of native code. */
  UNKNOWN,

  /** No other thread is known to race on the word. */
  NONE,

  /** Another thread has accessed the word without a common lock, and one of the two writes. */
  RACING,

  /** The same, and this thread has just read the word, as in an increment or a double check. */
  RACING_AFTER_READ
}

package isofarm.search.dispatch;

/** One connection to the target. */
final class Session {
  final int number;

  /** Whether the session has been assigned to pause points, which the protocol cannot undo. */
  boolean isYielding;

  boolean hasSentYieldsOn;

  Session(int number) {
    this.number = number;
  }
}

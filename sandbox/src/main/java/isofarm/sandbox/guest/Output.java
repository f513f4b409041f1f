package isofarm.sandbox.guest;

/** A kind of event of a node at which a deferred kill can fall. */
public enum Output {
  /** The start of a sync. */
  SYNC,
  RENAME,
  DELETION,
  /** A message, the end of a sync, or another change of a file. */
  OTHER
}

package isofarm.worker.triage;

/** What a queued sighting waits for. */
enum Stage {
  /** The search for a failing slice. */
  SLICING,
  /** The replays of its slice on the baseline and in plain form. */
  CONTROL,
  /** The reduction of a sighting that no known cause explains. */
  UNEXPLAINED,
  /** Another attempt, after one that exceeded its budget or did not reproduce the failure. */
  RETRY,
  /** The reduction of a sighting that a known cause explains. */
  EXPLAINED;

  boolean isScreening() {
    return this == SLICING || this == CONTROL;
  }
}

package isofarm.worker.triage;

/** What a queued sighting waits for. */
enum Stage {
  /** The search for a failing slice. */
  SLICING,
  /** The replays of its slice on the baseline and in plain form. */
  CONTROL,
  /** The reduction of a sighting that no known cause explains. */
  UNEXPLAINED,
  /** The reduction of a sighting that a known cause explains. */
  EXPLAINED
}

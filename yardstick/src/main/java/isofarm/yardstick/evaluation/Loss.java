package isofarm.yardstick.evaluation;

import java.util.Locale;

/**
 * Where a bug without a case was lost.
 *
 * @param detail how many schedules of that stage show the bug, and the file of one of them
 */
record Loss(String bugName, Stage stage, String detail) {
  /** In the order in which a sighting passes them. */
  enum Stage {
    /** Neither a stored finding nor a sample of new runs shows the bug. */
    NEVER_SIGHTED,
    /** Runs show it, but none of the sightings that were replayed does. */
    NOT_EXAMINED,
    /** A replayed slice shows it, but triage dismissed the slice or exceeded its budget. */
    NOT_REDUCED,
    /** A slice shows it, but was reduced to a schedule of another bug. */
    SLIPPED,
    /** A reduced schedule shows it, but has the same cause as a schedule of another bug. */
    MERGED,
    /** A reduced schedule shows it and has a cause of its own, but did not become a case. */
    NOT_PUBLISHED;

    String formatName() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }
}

package isofarm.shrinker.cause;

import isofarm.base.EnumNames;
import isofarm.history.finding.Cause;
import isofarm.history.step.Verb;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Phenomenon;
import isofarm.shrinker.schedule.Recording;
import org.jspecify.annotations.Nullable;

/**
 * What goes wrong in {@code recording}.
 *
 * @param phenomenon null if no phenomenon explains the recording's failure; otherwise the recording
 *     cites the phenomenon's accesses
 */
record Symptom(@Nullable Phenomenon phenomenon, Recording recording) {
  /** Distinguishes the symptom from the trigger conditions in {@link Cause#conditions}. */
  static final String NAME_PREFIX = "symptom:";

  Occurrence locateCore() {
    return Occurrence.fromRecording(recording);
  }

  String formatName() {
    return NAME_PREFIX
        + (phenomenon == null
            ? CauseFormatter.formatFailureKey(recording.failure())
            : EnumNames.formatName(phenomenon));
  }

  boolean hasCoreVerb(Verb verb) {
    return locateCore().core().stream().anyMatch(access -> access.verb() == verb);
  }
}

package isofarm.shrinker;

import isofarm.history.step.Verb;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Renaming;
import isofarm.shrinker.edit.Rewrites;
import isofarm.shrinker.edit.Schedule;
import java.util.List;
import java.util.Optional;

/**
 * A reduced case with everything replaced that the bug does not need. What remains describes the
 * trigger. It is used only for grouping: the published case keeps its own statements, in case a
 * replacement reached another bug.
 */
record NormalForm(Recording recording, boolean dependsOnKeys, boolean dependsOnValues) {
  private static final List<Verb> REPLACEABLE_VERBS =
      List.of(Verb.GETFORUPDATE, Verb.SCAN, Verb.DELETE);

  /** Normalizes the current recording of {@code source}, which it does not change. */
  static NormalForm normalizeCase(Reduction source) throws InterruptedException {
    Reduction reduction = source.forkReduction(Criterion.OWN_TRANSACTIONS);
    Simplifier simplifier = new Simplifier(reduction);
    for (Verb verb : REPLACEABLE_VERBS) {
      Schedule replaced = Rewrites.replaceVerb(reduction.getSchedule(), verb);
      if (!replaced.hasSameRequests(reduction.getSchedule())) {
        Optional<Recording> recording = reduction.testPersistently(replaced);
        if (recording.isPresent() && !simplifier.hasAnotherCause(recording.get())) {
          reduction.adoptRecording(recording.get());
        }
      }
    }
    if (!reduction.getCurrent().equals(source.getCurrent())) {
      new DeltaDebugger(reduction, /* isExhaustive= */ false).removeUncitedUnits();
    }
    Schedule shortValues = Renaming.renameValues(reduction.getSchedule(), write -> true);
    boolean dependsOnValues =
        !shortValues.hasSameRequests(reduction.getSchedule())
            && reduction.testPersistently(shortValues).isEmpty();
    return new NormalForm(
        reduction.getCurrent(), !simplifier.areKeysIrrelevant(key -> true), dependsOnValues);
  }
}

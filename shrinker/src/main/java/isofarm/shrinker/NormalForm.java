package isofarm.shrinker;

import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Renaming;
import isofarm.shrinker.edit.Rewrites;
import isofarm.shrinker.edit.Schedule;
import isofarm.shrinker.edit.Units;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A reduced case with everything replaced that the bug does not need. What remains describes the
 * trigger. It is used only for grouping: the published case keeps its own statements, in case a
 * replacement reached another bug.
 *
 * @param symptoms the first {@link Symptom}s of the case, each reduced to the steps that it needs
 */
record NormalForm(
    Recording recording, boolean dependsOnKeys, boolean dependsOnValues, List<Recording> symptoms) {
  private static final List<Verb> REPLACEABLE_VERBS =
      List.of(Verb.GETFORUPDATE, Verb.SCAN, Verb.DELETE);

  private static final int MAXIMUM_SYMPTOMS = 4;

  /** Reducing a longer case once more for each symptom would repeat most of its shrink. */
  private static final int MAXIMUM_SYMPTOM_STEPS = 200;

  /** Normalizes the current recording of {@code source}, which it does not change. */
  static NormalForm normalizeCase(Reduction source) throws InterruptedException {
    Reduction reduction = source.forkReduction(Criterion.OWN_TRANSACTIONS);
    Schedule shortValues = Renaming.renameValues(reduction.getSchedule(), write -> true);
    boolean dependsOnValues =
        !shortValues.hasSameRequests(reduction.getSchedule())
            && reduction.testPersistently(shortValues).isEmpty();
    boolean dependsOnKeys = !new Simplifier(reduction).areKeysIrrelevant(key -> true);
    List<Recording> symptoms = reduceSymptoms(reduction);
    if (symptoms.stream().allMatch(symptom -> Grouping.listSymptomFeatures(symptom).isEmpty())) {
      replaceVerbs(reduction, REPLACEABLE_VERBS);
    }
    return new NormalForm(reduction.getCurrent(), dependsOnKeys, dependsOnValues, symptoms);
  }

  /**
   * Returns the symptoms of a reduced recording: those of its cycle, or else of any transactions.
   */
  static List<Symptom> listSymptoms(Recording recording) {
    List<Step> steps = recording.schedule().getSteps();
    SymptomFinder finder = new SymptomFinder(steps, Transactions.splitSteps(steps));
    return recording.anomaly().proof().cycle().isEmpty() && steps.size() <= MAXIMUM_SYMPTOM_STEPS
        ? finder.listAllSymptoms()
        : finder.listCycleSymptoms(recording.anomaly());
  }

  private static void replaceVerbs(Reduction reduction, List<Verb> verbs)
      throws InterruptedException {
    Recording original = reduction.getCurrent();
    for (Verb verb : verbs) {
      Schedule replaced = Rewrites.replaceVerb(reduction.getSchedule(), verb);
      if (replaced.hasSameRequests(reduction.getSchedule())) {
        continue;
      }
      Optional<Recording> recording = reduction.testPersistently(replaced);
      IntList bystanders = new Units(reduction.getCurrent()).listBystanders();
      if (verb == Verb.DELETE && recording.isEmpty() && !bystanders.isEmpty()) {
        // A delete needs an earlier write to be observable, and that write hides the order of the
        // write that replaces the delete.
        recording = reduction.testCandidate(replaced.removeUnits(new IntOpenHashSet(bystanders)));
      }
      if (recording.isPresent()
          && (verb == Verb.DELETE || !new Simplifier(reduction).hasAnotherCause(recording.get()))) {
        reduction.adoptRecording(recording.get());
      }
    }
    if (!reduction.getCurrent().equals(original)) {
      reduceAgain(reduction);
    }
  }

  private static void reduceAgain(Reduction reduction) throws InterruptedException {
    new Simplifier(reduction).removeWaits();
    new DeltaDebugger(reduction, /* isExhaustive= */ false).removeUncitedUnits();
  }

  /** Stops at the first symptom that needs more than its own operations. */
  private static List<Recording> reduceSymptoms(Reduction source) throws InterruptedException {
    List<Recording> reduced = new ArrayList<>();
    for (Symptom symptom : listSymptoms(source.getCurrent())) {
      Recording recording = reduceSymptom(source, symptom);
      reduced.add(recording);
      if (reduced.size() == MAXIMUM_SYMPTOMS
          || !Grouping.listSymptomFeatures(recording).isEmpty()) {
        break;
      }
    }
    return reduced;
  }

  private static Recording reduceSymptom(Reduction source, Symptom symptom)
      throws InterruptedException {
    Schedule schedule = source.getSchedule();
    SymptomMatcher matcher = new SymptomMatcher(source.getCurrent(), symptom);
    Reduction reduction =
        source.forkReduction(matcher.matchRecording(schedule).orElseThrow(), matcher);
    if (schedule.countSteps() <= MAXIMUM_SYMPTOM_STEPS) {
      List<Verb> verbs = listReplaceableVerbs(reduction, symptom);
      // With another read to take the peer's snapshot, its first operation stays only if the bug
      // needs that operation.
      Optional<Recording> withRead =
          reduction.testPersistently(
              Rewrites.insertUnrelatedRead(
                  schedule, symptom.peer().operations().get(0).stepIndex()));
      if (withRead.isPresent()) {
        reduction.adoptRecording(withRead.get());
      }
      reduceAgain(reduction);
      replaceVerbs(reduction, verbs);
    }
    return reduction.getCurrent();
  }

  /**
   * Leaves out the verb of the symptom's read if the whole case needs it. With fewer steps around
   * it, the replacement could reach another bug.
   */
  private static List<Verb> listReplaceableVerbs(Reduction reduction, Symptom symptom)
      throws InterruptedException {
    List<Verb> verbs = new ArrayList<>(REPLACEABLE_VERBS);
    Verb verb = symptom.access().request().verb();
    if (verb.isRead()
        && verbs.contains(verb)
        && reduction
            .testPersistently(Rewrites.replaceVerb(reduction.getSchedule(), verb))
            .isEmpty()) {
      verbs.remove(verb);
    }
    return verbs;
  }
}

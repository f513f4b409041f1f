package isofarm.shrinker;

import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Renaming;
import isofarm.shrinker.edit.Reordering;
import isofarm.shrinker.edit.Rewrites;
import isofarm.shrinker.edit.Schedule;
import isofarm.shrinker.edit.Units;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * A reduced case with everything replaced that the bug does not need. What remains describes the
 * trigger. It is used only for grouping: the published case keeps its own statements, in case a
 * replacement reached another bug.
 *
 * @param symptoms the first {@link Symptom}s of the case, each reduced to the steps that it needs
 * @param doReadsWait whether the target uses two-phase locking, by {@link LockProbe}
 */
record NormalForm(
    Recording recording,
    boolean dependsOnKeys,
    boolean dependsOnValues,
    List<Recording> symptoms,
    boolean doReadsWait) {
  private static final List<Verb> REPLACEABLE_VERBS =
      List.of(Verb.GETFORUPDATE, Verb.SCAN, Verb.DELETE);

  private static final String FIRST_PREFIX = Simplifier.PROBE_PREFIXES.get(0);
  private static final String SECOND_PREFIX = Simplifier.PROBE_PREFIXES.get(1);

  private static final int MAXIMUM_SYMPTOMS = 4;

  /** Reducing a longer case once more for each symptom would repeat most of its shrink. */
  private static final int MAXIMUM_SYMPTOM_STEPS = 200;

  /** A normal form, and the reduction of its most reduced part. */
  private record Attempt(NormalForm form, Reduction lastReduction) {}

  /**
   * Normalizes the current recording of {@code source}, which it does not change. If a reliable
   * recording becomes intermittent or starts to depend on its new keys, the replacements reached
   * another bug. They are then repeated with other keys, and kept only if they stay reliable.
   */
  static NormalForm normalizeCase(Reduction source) throws InterruptedException {
    Attempt attempt =
        attemptNormalization(source.forkReduction(Criterion.OWN_TRANSACTIONS), FIRST_PREFIX);
    Reduction last = attempt.lastReduction();
    boolean isRenamed = !attempt.form().dependsOnKeys();
    Reduction strict = source.forkReduction(Criterion.OWN_TRANSACTIONS);
    if (!source.isAccelerated()
        || last.isReliable(Renaming.renameKeys(last.getSchedule(), SECOND_PREFIX, key -> isRenamed))
        || !strict.isReliable(strict.getSchedule())) {
      return attempt.form();
    }
    strict.requireReliability();
    return attemptNormalization(strict, SECOND_PREFIX).form();
  }

  private static Attempt attemptNormalization(Reduction reduction, String keyPrefix)
      throws InterruptedException {
    boolean dependsOnValues =
        !adoptReplacement(reduction, Renaming.renameValues(reduction.getSchedule(), write -> true));
    boolean dependsOnKeys =
        !new Simplifier(reduction).areKeysIrrelevant(key -> true)
            || !adoptReplacement(
                reduction, Renaming.renameKeys(reduction.getSchedule(), keyPrefix, key -> true));
    boolean doReadsWait = LockProbe.doReadsWait(reduction);
    removeOrderingWaits(reduction);
    List<Reduction> symptoms = reduceSymptoms(reduction, doReadsWait);
    if (symptoms.stream().noneMatch(NormalForm::hasFeatures)) {
      if (!symptoms.isEmpty() && !new Units(reduction.getCurrent()).listBystanders().isEmpty()) {
        // Some bystanders only make the cycle long enough for its type.
        reduceAgain(reduction);
      }
      replaceVerbs(reduction, REPLACEABLE_VERBS);
    }
    return new Attempt(
        new NormalForm(
            reduction.getCurrent(),
            dependsOnKeys,
            dependsOnValues,
            symptoms.stream().map(Reduction::getCurrent).toList(),
            doReadsWait),
        symptoms.isEmpty() ? reduction : symptoms.get(symptoms.size() - 1));
  }

  /** Returns false if the recording does not reproduce as {@code replacement}. */
  private static boolean adoptReplacement(Reduction reduction, Schedule replacement)
      throws InterruptedException {
    if (replacement.hasSameRequests(reduction.getSchedule())) {
      return true;
    }
    Optional<Recording> hit = reduction.testPersistently(replacement);
    if (hit.isPresent()) {
      reduction.adoptRecording(hit.get());
    }
    return hit.isPresent();
  }

  private static boolean hasFeatures(Reduction symptom) {
    return !Grouping.listSymptomFeatures(symptom.getCurrent()).isEmpty();
  }

  /**
   * Returns the symptoms of a reduced recording that are not legal on the target: those of its
   * cycle, or else of any transactions.
   */
  static List<Symptom> listSymptoms(Recording recording, boolean doReadsWait) {
    List<Step> steps = recording.schedule().getSteps();
    SymptomFinder finder = new SymptomFinder(steps, Transactions.splitSteps(steps));
    Predicate<Symptom> isIllegal = symptom -> !symptom.isLegal(doReadsWait);
    List<Symptom> onCycle =
        finder.listCycleSymptoms(recording.anomaly()).stream().filter(isIllegal).toList();
    if (steps.size() > MAXIMUM_SYMPTOM_STEPS) {
      return onCycle;
    }
    List<Symptom> all = finder.listAllSymptoms().stream().filter(isIllegal).toList();
    return (onCycle.isEmpty() ? all : onCycle)
        .stream()
            .map(symptom -> all.stream().filter(symptom::followsFrom).findFirst().orElse(symptom))
            .toList();
  }

  /**
   * Removes the lock waits and pause points without which the recording still fails, and then the
   * steps that only caused them. {@link Simplifier} keeps those, in case they trigger another bug.
   */
  private static void removeOrderingWaits(Reduction reduction) throws InterruptedException {
    Schedule original = reduction.getSchedule();
    if (original.countSteps() > MAXIMUM_SYMPTOM_STEPS) {
      return;
    }
    removeLockWaits(reduction);
    if (original.getSteps().stream().anyMatch(step -> Reply.isYield(step.reply()))) {
      Schedule paused = reduction.getSchedule();
      adoptFirstHit(
          reduction,
          List.of(
              Rewrites.removeYields(paused, session -> true), Rewrites.removeYieldsLate(paused)));
    }
    if (!reduction.getSchedule().equals(original)) {
      new DeltaDebugger(reduction, /* isExhaustive= */ false).removeUncitedUnits();
    }
  }

  private static void removeLockWaits(Reduction reduction) throws InterruptedException {
    if (reduction.getSchedule().getSteps().stream().anyMatch(Step::isBlocked)) {
      Schedule released =
          Reordering.releaseAtReplies(Rewrites.takeSnapshotsBeforeWaits(reduction.getSchedule()));
      adoptFirstHit(reduction, List.of(Rewrites.makeAllAbortsExplicit(released), released));
    }
  }

  /** A candidate counts only if it has fewer blocked and paused steps. */
  private static void adoptFirstHit(Reduction reduction, List<Schedule> candidates)
      throws InterruptedException {
    for (Schedule candidate : candidates) {
      Optional<Recording> hit = reduction.testCandidate(candidate);
      if (hit.isPresent() && countWaits(hit.get()) < countWaits(reduction.getCurrent())) {
        reduction.adoptRecording(hit.get());
        return;
      }
    }
  }

  /** Returns the number of steps that blocked or paused. */
  static long countWaits(Recording recording) {
    return recording.schedule().getSteps().stream()
        .filter(step -> step.isBlocked() || Reply.isYield(step.reply()))
        .count();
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
    new DeltaDebugger(reduction, /* isExhaustive= */ false).removeUncitedUnits();
    removeOrderingWaits(reduction);
  }

  /** Stops at the first symptom that needs more than its own operations. */
  private static List<Reduction> reduceSymptoms(Reduction source, boolean doReadsWait)
      throws InterruptedException {
    List<Reduction> reduced = new ArrayList<>();
    for (Symptom symptom : listSymptoms(source.getCurrent(), doReadsWait)) {
      Reduction reduction = reduceSymptom(source, symptom);
      reduced.add(reduction);
      if (reduced.size() == MAXIMUM_SYMPTOMS || hasFeatures(reduction)) {
        break;
      }
    }
    return reduced;
  }

  private static Reduction reduceSymptom(Reduction source, Symptom symptom)
      throws InterruptedException {
    Schedule schedule = source.getSchedule();
    SymptomMatcher matcher = new SymptomMatcher(source.getCurrent(), symptom);
    Reduction reduction =
        source.forkReduction(matcher.matchRecording(schedule).orElseThrow(), matcher);
    if (schedule.countSteps() <= MAXIMUM_SYMPTOM_STEPS) {
      List<Verb> verbs = listReplaceableVerbs(reduction, symptom);
      // With another read to take the peer's snapshot, its first operation stays only if the bug
      // needs that operation.
      adoptReplacement(
          reduction,
          Rewrites.insertUnrelatedRead(schedule, symptom.peer().operations().get(0).stepIndex()));
      removeReplaceableWrite(reduction, schedule, symptom);
      reduceAgain(reduction);
      replaceVerbs(reduction, verbs);
    }
    return reduction;
  }

  /** Removes the symptom's write if the peer has the same conflict with another one. */
  private static void removeReplaceableWrite(Reduction reduction, Schedule source, Symptom symptom)
      throws InterruptedException {
    long writeCount =
        source.getSteps().stream()
            .map(Step::request)
            .filter(request -> request.verb().isWrite() && request.first().equals(symptom.getKey()))
            .count();
    if (writeCount > 1 + SymptomFinder.listWrites(symptom.peer(), symptom.getKey()).size()) {
      IntSet write = IntSet.of(source.getId(symptom.write().stepIndex()));
      adoptReplacement(reduction, reduction.getSchedule().removeUnits(write));
    }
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

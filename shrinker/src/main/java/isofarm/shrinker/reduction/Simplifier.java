package isofarm.shrinker.reduction;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Renaming;
import isofarm.shrinker.schedule.Reordering;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleOrder;
import isofarm.shrinker.statistics.SequentialTest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The passes that make a reduced schedule easier to read. */
public final class Simplifier {
  /** Accepts at two hits in a row: readability is not worth a less reliable case. */
  private static final SequentialTest REPETITION_TEST = new SequentialTest(0.5, 0.99, 0.3, 0.1);

  private static final Reducer SESSIONS =
      new Reducer(List.of(forRewrite(Reordering::renumberSessions)));

  private static final Reducer INTERLEAVING =
      new Reducer(
          List.of(
              forRewrite(Rewrites::removeRaces),
              forRewrite(Rewrites::makeAbortsExplicit),
              forRewrite(Rewrites::resetForms),
              new EditPass(WorkloadFeature.ACCESS_PATH),
              new EditPass(WorkloadFeature.STATEMENT_FORM),
              new EditPass(WorkloadFeature.WEAKER_LEVEL),
              new EditPass(WorkloadFeature.READ_ONLY),
              new EditPass(WorkloadFeature.CONDITIONAL_PUT),
              new EditPass(WorkloadFeature.RANGE_DELETE),
              new EditPass(WorkloadFeature.SCAN_LIMIT),
              new EditPass(WorkloadFeature.REVERSE_SCAN),
              forRewrite(Reordering::releaseAtReplies),
              Simplifier::removeYields,
              reduction ->
                  reduction.adoptCandidate(
                      Reordering.compactSessions(
                          Reordering.serializeConcurrentTransactions(reduction.getCurrent()))),
              forRewrite(Reordering::compactSessions),
              Simplifier::mergeRuns,
              forRewrite(Reordering::renumberSessions)));

  private static final Reducer NAMES =
      new Reducer(List.of(Simplifier::unifyFiller, Simplifier::shortenNames));

  /** Each replay of a schedule with faults takes seconds, so it gets only the largest gains. */
  private static final Reducer FAULTS =
      new Reducer(
          List.of(
              forRewrite(Rewrites::removeRaces),
              Simplifier::removeYields,
              reduction ->
                  adoptFirst(reduction, FaultEdits.listNodeMerges(reduction.getSchedule())),
              Simplifier::shortenAllNames,
              DiskFaultPasses::shrinkLosses));

  private Simplifier() {}

  /**
   * Returns the recording after each stage, simplest first. A rewrite can reach another bug, so the
   * caller takes the first that has kept its cause.
   */
  public static List<Recording> listSimplifications(Reduction reduction)
      throws InterruptedException {
    boolean hasFault =
        reduction.getSchedule().hasFault() || reduction.getSchedule().hasPreemption();
    if (hasFault) {
      reduction.setTest(REPETITION_TEST);
    }
    Deque<Recording> results = new ArrayDeque<>(List.of(reduction.getCurrent()));
    for (Reducer stage : hasFault ? List.of(FAULTS) : List.of(SESSIONS, INTERLEAVING, NAMES)) {
      stage.runPasses(reduction);
      results.addFirst(reduction.getCurrent());
    }
    return results.stream().distinct().toList();
  }

  private static boolean adoptFirst(Reduction reduction, List<Schedule> candidates)
      throws InterruptedException {
    List<Step> steps = reduction.getSchedule().getSteps();
    return reduction
        .adoptFirstCandidate(
            candidates.stream()
                .filter(each -> ScheduleOrder.isSmaller(each.getSteps(), steps))
                .toList(),
            Function.identity())
        .isPresent();
  }

  private static ReductionPass forRewrite(UnaryOperator<Schedule> rewrite) {
    return reduction -> applyRewrite(reduction, rewrite);
  }

  private static boolean applyRewrite(Reduction reduction, UnaryOperator<Schedule> rewrite)
      throws InterruptedException {
    return adoptFirst(reduction, List.of(rewrite.apply(reduction.getSchedule())));
  }

  /** Turns pause points off on all sessions, or else on single ones. */
  public static void removeYields(Reduction reduction) throws InterruptedException {
    if (!reduction.markEdit(Verb.YIELDS)
        || applyRewrite(reduction, schedule -> Rewrites.removeYields(schedule, session -> true))
        || applyRewrite(reduction, Rewrites::removeYieldsLate)) {
      return;
    }
    for (Step step : reduction.getSchedule().getSteps()) {
      if (step.hasVerb(Verb.YIELDS)) {
        applyRewrite(
            reduction,
            schedule -> Rewrites.removeYields(schedule, session -> session == step.session()));
      }
    }
  }

  private static void mergeRuns(Reduction reduction) throws InterruptedException {
    while (reduction.getSchedule().isShort()
        && adoptFirst(
            reduction,
            Reordering.listRunMerges(reduction.getSchedule()).stream()
                .map(Reordering::compactSessions)
                .toList())) {
      // Each merge removes at least one context switch.
    }
  }

  private static void unifyFiller(Reduction reduction) throws InterruptedException {
    Recording current = reduction.getCurrent();
    if (!current.schedule().isShort()
        && adoptFirst(
            reduction,
            Stream.of(false, true)
                .map(keepsDeletes -> Renaming.unifyUncitedOperations(current, keepsDeletes))
                .toList())) {
      // Few distinct units are left, so each is now tried.
      UnitRemoval.removeUnits(reduction);
    }
  }

  /** Shortens the keys and values on which the failure does not depend. */
  private static void shortenNames(Reduction reduction) throws InterruptedException {
    boolean isShort = reduction.getSchedule().isShort();
    if (!adoptFirst(reduction, listKeyRenamings(reduction, reduction.getSchedule())) && isShort) {
      for (String key : Renaming.listKeys(reduction.getSchedule())) {
        applyRewrite(reduction, schedule -> Renaming.renameKeys(schedule, key::equals));
      }
    }
    if (!applyRewrite(reduction, schedule -> Renaming.renameValues(schedule, write -> true))
        && isShort) {
      for (Request write : Renaming.listValueWrites(reduction.getSchedule())) {
        applyRewrite(reduction, schedule -> Renaming.renameValues(schedule, write::equals));
      }
    }
  }

  /** Keys can select a shard, and long values can fill a buffer, so these are given up first. */
  private static void shortenAllNames(Reduction reduction) throws InterruptedException {
    Schedule renumbered = Reordering.renumberSessions(reduction.getSchedule());
    Schedule withShortValues = Renaming.renameValues(renumbered, write -> true);
    List<Schedule> candidates = new ArrayList<>(listKeyRenamings(reduction, withShortValues));
    candidates.addAll(List.of(withShortValues, renumbered));
    adoptFirst(reduction, candidates);
  }

  /** A message that prints a key such as x counts as another failure, unlike one that prints k0. */
  private static List<Schedule> listKeyRenamings(Reduction reduction, Schedule schedule) {
    Schedule withLetters = Renaming.renameKeys(schedule, key -> true);
    return reduction.getCurrent().failure() instanceof TargetFailure
        ? List.of(withLetters, Renaming.numberKeys(schedule))
        : List.of(withLetters);
  }
}

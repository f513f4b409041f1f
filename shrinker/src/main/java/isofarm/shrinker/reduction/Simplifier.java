package isofarm.shrinker.reduction;

import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Renaming;
import isofarm.shrinker.schedule.Reordering;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleOrder;
import isofarm.target.StatementForms;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Makes a reduced schedule easier to read. A rewrite is kept if it is smaller and still fails. */
public final class Simplifier {
  private final Reduction reduction;

  private Simplifier(Reduction reduction) {
    this.reduction = reduction;
  }

  /**
   * Returns the recording after each stage, simplest first. A rewrite can reach another bug, so the
   * caller takes the first that has kept its cause.
   */
  public static List<Recording> listSimplifications(Reduction reduction)
      throws InterruptedException {
    Simplifier simplifier = new Simplifier(reduction);
    Recording original = reduction.getCurrent();
    simplifier.applyRewrite(Reordering::renumberSessions);
    Recording renumbered = reduction.getCurrent();
    simplifier.simplifyInterleaving();
    Recording reordered = reduction.getCurrent();
    simplifier.simplifyNames();
    return Stream.of(reduction.getCurrent(), reordered, renumbered, original).distinct().toList();
  }

  /** Removes races, aborts, lock waits, pause points, sessions and context switches. */
  private void simplifyInterleaving() throws InterruptedException {
    applyRewrite(Rewrites::removeRaces);
    applyRewrite(Rewrites::makeAbortsExplicit);
    resetForms();
    resetModes();
    applyRewrite(Reordering::releaseAtReplies);
    removeYields();
    if (!applyRewrite(
        unused ->
            Reordering.compactSessions(Reordering.serializeBystanders(reduction.getCurrent())))) {
      applyRewrite(Reordering::compactSessions);
    }
    while (reduction.getSchedule().isShort() && mergeRuns()) {
      // Each merge removes at least one context switch.
    }
    applyRewrite(Reordering::renumberSessions);
  }

  /** Shortens the keys and values on which the failure does not depend. */
  private void simplifyNames() throws InterruptedException {
    boolean isShort = reduction.getSchedule().isShort();
    Recording current = reduction.getCurrent();
    Stream<Schedule> unified =
        Stream.of(false, true)
            .map(keepsDeletes -> Renaming.unifyUncitedOperations(current, keepsDeletes));
    if (!isShort && adoptSmallerCandidate(unified)) {
      // Few distinct units are left, so each is now tried.
      DeltaDebugger.removeUncitedUnits(reduction);
    }
    if (!applyRewrite(schedule -> Renaming.renameKeys(schedule, key -> true)) && isShort) {
      for (String key : Renaming.listKeys(reduction.getSchedule())) {
        applyRewrite(schedule -> Renaming.renameKeys(schedule, key::equals));
      }
    }
    if (!applyRewrite(schedule -> Renaming.renameValues(schedule, write -> true)) && isShort) {
      for (Request write : Renaming.listValueWrites(reduction.getSchedule())) {
        applyRewrite(schedule -> Renaming.renameValues(schedule, write::equals));
      }
    }
  }

  /** Keeps only the access paths and statement variants that the failure needs. */
  private void resetForms() throws InterruptedException {
    if (applyRewrite(Rewrites::resetForms) || !reduction.getSchedule().isShort()) {
      return;
    }
    List<IntUnaryOperator> mappings =
        List.of(
            form -> 0,
            StatementForms::decodeVariant,
            form -> form - StatementForms.decodeVariant(form));
    for (IntUnaryOperator mapping : mappings) {
      for (int index = 0; index < reduction.getSchedule().countSteps(); index++) {
        int requestIndex = index;
        if (reduction.getSchedule().getStep(index).isRequest()) {
          applyRewrite(schedule -> Rewrites.mapForm(schedule, requestIndex, mapping));
        }
      }
    }
  }

  private void resetModes() throws InterruptedException {
    for (int index = 0; index < reduction.getSchedule().countSteps(); index++) {
      int beginIndex = index;
      if (TransactionMode.hasOptions(reduction.getSchedule().getStep(index))) {
        applyRewrite(schedule -> Rewrites.resetMode(schedule, beginIndex));
      }
    }
  }

  private void removeYields() throws InterruptedException {
    if (applyRewrite(schedule -> Rewrites.removeYields(schedule, session -> true))
        || applyRewrite(Rewrites::removeYieldsLate)) {
      return;
    }
    for (Step step : reduction.getSchedule().getSteps()) {
      if (step.hasVerb(Verb.YIELDS)) {
        applyRewrite(
            schedule -> Rewrites.removeYields(schedule, session -> session == step.session()));
      }
    }
  }

  private boolean mergeRuns() throws InterruptedException {
    return adoptSmallerCandidate(
        Reordering.listRunMerges(reduction.getSchedule()).stream()
            .map(Reordering::compactSessions));
  }

  private boolean applyRewrite(UnaryOperator<Schedule> rewrite) throws InterruptedException {
    return adoptSmallerCandidate(Stream.of(rewrite.apply(reduction.getSchedule())));
  }

  private boolean adoptSmallerCandidate(Stream<Schedule> candidates) throws InterruptedException {
    Recording before = reduction.getCurrent();
    Predicate<Schedule> isSmaller =
        each -> ScheduleOrder.isSmaller(each.getSteps(), before.schedule().getSteps());
    var unused =
        reduction.adoptFirstCandidate(candidates.filter(isSmaller).toList(), Function.identity());
    // A replay can add a lock wait that the candidate's stale replies did not show.
    if (isSmaller.test(reduction.getSchedule())) {
      return true;
    }
    reduction.setCurrent(before);
    return false;
  }
}

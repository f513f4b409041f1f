package isofarm.shrinker.cause;

import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Suspension;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.statistics.SequentialTest.Decision;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Trial;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the suspension whose location causes the failure of a reduced schedule. Under several
 * seeds, the schedule must fail with it, and pass both without it and with a suspension at the
 * start of the same step. A preemption also survives a reduction if it merely shifts the timing,
 * and its location is then arbitrary (journal/cause-experiments.md).
 */
final class PreemptionExperiment {
  /** Accepts at four hits in a row, and rejects after the stored hit and four misses. */
  private static final SequentialTest RATE_TEST = new SequentialTest(0.35, 0.85, 0.03, 0.01);

  /** Accepts at two hits in a row, and rejects after four misses. */
  private static final SequentialTest DISABLED_TEST = new SequentialTest(0.1, 0.6, 0.03, 0.04);

  /** Accepts at a first hit, and rejects after two misses. */
  private static final SequentialTest MOVED_TEST = SequentialTest.forAbsence(0.9, 0.01);

  /** A schedule that needs more suspensions needs their total time. */
  private static final int MAX_SUSPENSION_COUNT = 3;

  /** What the failure needs of its suspensions. */
  enum Outcome {
    /** Other seeds seldom fail, so the removal of anything can lose the failure. */
    RARE,
    /** No suspension is needed. */
    NEEDLESS,
    /** Each needed suspension only takes time. */
    DELAY,
    LOCATED
  }

  /** {@code suspension} is the located one that names the cause, or null for another outcome. */
  record Result(Outcome outcome, @Nullable Suspension suspension) {}

  /** {@code moved} is null if the reduction has shown that the window lies within one function. */
  private record Controls(Suspension suspension, Trial disabled, @Nullable Trial moved) {}

  private final SearchContext context;
  private final Recording reduced;
  private final List<Trial> trials = new ArrayList<>();

  private PreemptionExperiment(SearchContext context, Recording reduced) {
    this.context = context;
    this.reduced = reduced;
  }

  static Result runExperiment(SearchContext context, Recording reduced)
      throws InterruptedException {
    return new PreemptionExperiment(context, reduced).runTrials();
  }

  private Result runTrials() throws InterruptedException {
    List<Suspension> suspensions =
        Suspension.listSuspensions(reduced.schedule().getSteps()).stream()
            .filter(each -> !each.preempt().isMissed())
            .sorted(Comparator.comparingInt(this::rankSuspension))
            .toList();
    if (suspensions.size() > MAX_SUSPENSION_COUNT) {
      return new Result(Outcome.RARE, null);
    }
    Trial rate = addTrial(reduced.schedule(), RATE_TEST);
    List<Controls> controls = suspensions.stream().map(this::addControls).toList();
    var unused =
        context.evaluator().findTrial(trials.iterator(), ended -> ended == rate && !isHigh(rate));
    if (!isHigh(rate)) {
      return new Result(Outcome.RARE, null);
    }
    List<Controls> needed = controls.stream().filter(each -> !isHigh(each.disabled)).toList();
    return needed.stream()
        .filter(each -> each.moved == null || !isHigh(each.moved))
        .findFirst()
        .map(each -> new Result(Outcome.LOCATED, each.suspension))
        .orElse(new Result(needed.isEmpty() ? Outcome.NEEDLESS : Outcome.DELAY, null));
  }

  /**
   * A statement of the proof comes first. Among others, an earlier suspension mostly prepares the
   * state in which the last one races.
   */
  private int rankSuspension(Suspension suspension) {
    return isCited(suspension) ? Integer.MIN_VALUE : -suspension.index();
  }

  private boolean isCited(Suspension suspension) {
    int index = suspension.originIndex();
    return !suspension.preempt().background()
        && UnitTree.listUnits(reduced).stream()
            .anyMatch(
                unit ->
                    unit.isCited()
                        && (unit.kind() == Unit.Kind.OPERATION
                            ? unit.getFirstIndex() == index
                            : unit.getLastIndex() == index));
  }

  private Controls addControls(Suspension suspension) {
    Preempt preempt = suspension.preempt();
    // Unlike a removal, a missed preemption keeps the timing of the other steps.
    Trial disabled = addTrial(replacePreemption(suspension, preempt.asMissed()), DISABLED_TEST);
    // Without a stack, the ranks follow the order of the locations.
    Preempt first =
        new Preempt(preempt.id(), "", 1, preempt.background(), List.of())
            .withMove(Preempt.Move.SIMILAR, 1);
    boolean mayIncludeFirst =
        !preempt.stack().isEmpty() && (preempt.frameIndex() > 0 || preempt.background());
    return new Controls(
        suspension,
        disabled,
        mayIncludeFirst ? addTrial(replacePreemption(suspension, first), MOVED_TEST) : null);
  }

  private Schedule replacePreemption(Suspension suspension, Preempt preempt) {
    Schedule schedule = reduced.schedule();
    return schedule.withSteps(
        PreemptionSteps.replacePreemption(schedule.getSteps(), suspension.index(), preempt));
  }

  private Trial addTrial(Schedule schedule, SequentialTest test) {
    Trial trial =
        new Trial(
            schedule,
            new FailureMatcher(context.model(), reduced, Criterion.OWN_PROOF),
            test,
            SearchContext.UNCOUNTED_RUN_LIMIT);
    trials.add(trial);
    return trial;
  }

  private static boolean isHigh(Trial trial) {
    return trial.getDecision() == Decision.HIGH;
  }
}

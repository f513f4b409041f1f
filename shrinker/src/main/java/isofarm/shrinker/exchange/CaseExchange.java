package isofarm.shrinker.exchange;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.step.Action;
import isofarm.history.step.SandboxSteps;
import isofarm.shrinker.exchange.ExchangeResult.Outcome;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.Optional;

/** Decides whether two cases show one bug, because their suspensions or faults can be exchanged. */
public final class CaseExchange {
  /** Each point of a window costs a replay of the whole schedule. */
  private static final int MAX_STEP_COUNT = 400;

  /** The share of each window in which the other case must fail. */
  private static final double MUTUAL_COVERAGE = 0.65;

  /** The share of a window that must lie in a wider one. */
  private static final double NESTED_COVERAGE = 0.8;

  private CaseExchange() {}

  /** Runs the experiment on {@code build}. Either case may have been recorded on another build. */
  public static ExchangeResult compareCases(Case first, Case second, Replayer build)
      throws InterruptedException {
    return compareCases(first, second, build, new TriggerCache());
  }

  /** {@code cache} must belong to {@code build}, with its present settings. */
  public static ExchangeResult compareCases(
      Case first, Case second, Replayer build, TriggerCache cache) throws InterruptedException {
    CaseReplayer firstReplayer = createReplayer(first, build);
    CaseReplayer secondReplayer = createReplayer(second, build);
    Trigger firstTrigger = cache.getTrigger(first, () -> findTrigger(first, firstReplayer));
    Trigger secondTrigger =
        firstTrigger instanceof Trigger.Unknown
            ? firstTrigger
            : cache.getTrigger(second, () -> findTrigger(second, secondReplayer));
    if (secondTrigger instanceof Trigger.Unknown unknown) {
      return new ExchangeResult(Outcome.UNDECIDED, "a case " + unknown.reason());
    } else if (firstTrigger.getClass() != secondTrigger.getClass()) {
      return new ExchangeResult(Outcome.DIFFERENT, "the cases need different kinds of trigger");
    } else if (firstTrigger instanceof Trigger.Race firstRace
        && secondTrigger instanceof Trigger.Race secondRace) {
      return compareRaces(
          firstRace, new WindowSearch(firstReplayer), secondRace, new WindowSearch(secondReplayer));
    } else if (firstTrigger instanceof Trigger.Damage damage) {
      return damage.equals(secondTrigger)
          ? new ExchangeResult(Outcome.SAME_BUG, "both cases need " + damage.description())
          : new ExchangeResult(Outcome.DIFFERENT, "only one case needs " + damage.description());
    }
    return new ExchangeResult(
        Outcome.UNDECIDED, "neither case has a suspension or a fault to exchange");
  }

  private static CaseReplayer createReplayer(Case stored, Replayer build) {
    return new CaseReplayer(
        Recording.fromCounterexample(stored.counterexample()), stored.origin().model(), build);
  }

  private static Trigger findTrigger(Case stored, CaseReplayer replayer)
      throws InterruptedException {
    Schedule schedule = replayer.stored().schedule();
    TriggerSearch search = new TriggerSearch(replayer, stored.origin().target());
    if (schedule.countSteps() > MAX_STEP_COUNT) {
      return new Trigger.Unknown("has more than " + MAX_STEP_COUNT + " steps");
    } else if (SandboxSteps.findSeed(schedule.getSteps()).isPresent()) {
      return search.findTrigger(schedule);
    }
    try {
      return search.findTrigger(
          new ScheduleEditor(schedule.removeSteps(step -> step.action() instanceof Action.Repeat))
              .insertAfter(-1, ScheduleEditor.createStep(0, new Action.Seed(1)))
              .buildSchedule());
    } catch (InvalidInputException | InconclusiveException e) {
      return new Trigger.Unknown("does not run in the sandbox: " + e.getMessage());
    }
  }

  private static ExchangeResult compareRaces(
      Trigger.Race first, WindowSearch firstSearch, Trigger.Race second, WindowSearch secondSearch)
      throws InterruptedException {
    Optional<String> difference = Optional.empty();
    for (Window firstWindow : first.windows()) {
      for (Window secondWindow : second.windows()) {
        difference = findDifference(first, firstWindow.form(), second, secondWindow.form());
        if (difference.isEmpty()
            && coverEachOther(
                firstWindow.computeCoverageBy(secondSearch.probePoints(secondWindow, firstWindow)),
                secondWindow.computeCoverageBy(firstSearch.probePoints(firstWindow, secondWindow)),
                first.needsBackgroundWork())) {
          return new ExchangeResult(
              Outcome.SAME_BUG, "each case fails with a suspension in the other's window");
        }
      }
    }
    return new ExchangeResult(
        Outcome.DIFFERENT, difference.orElse("the cases fail in different windows"));
  }

  /** The windows of two bugs can be nearly equal, but they then need different steps inside. */
  private static Optional<String> findDifference(
      Trigger.Race first, Form firstForm, Trigger.Race second, Form secondForm) {
    if (first.needsBackgroundWork() != second.needsBackgroundWork()) {
      return Optional.of("only one case needs background work");
    } else if (!firstForm.listLaterFaults().equals(secondForm.listLaterFaults())) {
      return Optional.of("the cases need different faults after the suspension");
    }
    return first.needsBackgroundWork()
            || firstForm.hasWriteConflict() == secondForm.hasWriteConflict()
        ? Optional.empty()
        : Optional.of("only one case needs two writers of one key");
  }

  /**
   * Background work can need a part of the suspended statement to start, which narrows a window.
   */
  private static boolean coverEachOther(
      double firstCoverage, double secondCoverage, boolean needsBackgroundWork) {
    double least = Math.min(firstCoverage, secondCoverage);
    return least >= MUTUAL_COVERAGE
        || (needsBackgroundWork
            && least > 0
            && Math.max(firstCoverage, secondCoverage) >= NESTED_COVERAGE);
  }
}

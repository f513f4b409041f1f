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

/** Decides whether two cases show one bug, because their suspensions or faults can be exchanged. */
public final class CaseExchange {
  /** Each point of a window costs a replay of the whole schedule. */
  private static final int MAX_STEP_COUNT = 400;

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
      return new RaceComparison(
              firstRace,
              new WindowSearch(firstReplayer),
              secondRace,
              new WindowSearch(secondReplayer))
          .decideOutcome();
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
}

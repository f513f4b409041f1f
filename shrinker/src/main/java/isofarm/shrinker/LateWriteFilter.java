package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.ReplayEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Judges the replays that lack a write after a skipped quiet period, on a target that lags. A wait
 * for each takes minutes in all, so it first guesses that a loss needs a verb which the known late
 * schedules lack. No claim rests on such a replay.
 */
final class LateWriteFilter implements ReplayEvaluator.SkippedWaitFilter {
  private final LateWriteCheck check;
  private final List<Set<Verb>> lateVerbSets = new ArrayList<>();
  private boolean isGuessing = true;

  LateWriteFilter(LateWriteCheck check, List<Step> lateSteps) {
    this.check = check;
    lateVerbSets.add(collectVerbs(lateSteps));
  }

  boolean isGuessing() {
    return isGuessing;
  }

  /** Makes every later replay that lacks a write wait. */
  void stopGuessing() {
    isGuessing = false;
  }

  /** Records that {@code steps} lose nothing. Without a new verb, no further guess is left. */
  void addLateSchedule(List<Step> steps) {
    isGuessing &= !hasOnlyLateVerbs(steps);
    lateVerbSets.add(collectVerbs(steps));
  }

  @Override
  public Replay filterReplay(Schedule schedule, Replay replay) throws InterruptedException {
    if (check.listReadersOfLosses(replay.steps()).isEmpty()) {
      return replay;
    } else if (!isGuessing) {
      return check.evaluator().runReplayWithWaits(schedule);
    }
    return hasOnlyLateVerbs(replay.steps())
        ? replay.mapSteps(steps -> steps.stream().map(LateWriteFilter::removeQuietPeriod).toList())
        : replay;
  }

  private static Step removeQuietPeriod(Step step) {
    return step.action() instanceof Action.Quiesce
        ? new Step(0, new Action.Sleep(0), Reply.OK, 0)
        : step;
  }

  private boolean hasOnlyLateVerbs(List<Step> steps) {
    Set<Verb> verbs = collectVerbs(steps);
    return lateVerbSets.stream().anyMatch(lateVerbs -> lateVerbs.containsAll(verbs));
  }

  private static Set<Verb> collectVerbs(List<Step> steps) {
    return steps.stream()
        .filter(Step::isOperation)
        .map(step -> step.request().verb())
        .collect(Collectors.toSet());
  }
}

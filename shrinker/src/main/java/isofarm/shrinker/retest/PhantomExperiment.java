package isofarm.shrinker.retest;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.proof.Observation;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Insertions;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.Failures;
import isofarm.shrinker.trial.ReplayEvaluator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells a bug of scans from a bug of all reads, although both fail a schedule in which gets replace
 * the scans. If the missed rows exist beforehand, only the second bug still fails with the scans.
 */
record PhantomExperiment(Case stored, Replayer testedBuild, int runCount) {
  /**
   * Returns whether, with those rows, the build always prevents the failure of {@code stored} and
   * never that of {@code replaced}.
   */
  boolean showsOwnBug(Case replaced) throws InterruptedException {
    List<String> missedKeys =
        stored.counterexample().failure().proof().listEvidence().stream()
            .filter(observation -> observation.verb() == Verb.SCAN && observation.value() == null)
            .map(Observation::key)
            .distinct()
            .toList();
    List<Step> steps = stored.counterexample().steps();
    return !missedKeys.isEmpty()
        && replaced.counterexample().steps().stream().noneMatch(step -> step.hasVerb(Verb.SCAN))
        && Schedule.fromSteps(steps).isShort()
        && holdsWithRows(
            stored,
            missedKeys,
            // A row can also take the proof away, without any action of the build.
            replay -> !hasFailure(replay) && countConflicts(replay.steps()) > countConflicts(steps))
        && holdsWithRows(replaced, missedKeys, this::hasFailure);
  }

  private boolean holdsWithRows(Case variant, List<String> keys, Predicate<Replay> condition)
      throws InterruptedException {
    Schedule schedule =
        Insertions.insertLeadingRows(
            Recording.fromCounterexample(variant.counterexample()).schedule(),
            new Request(Verb.BEGIN, stored.origin().isolation().toString(), ""),
            keys);
    return new ReplayEvaluator(testedBuild)
        .collectFreshReplays(schedule, runCount).stream().allMatch(condition);
  }

  private boolean hasFailure(Replay replay) {
    return !Failures.listFailures(replay, stored.origin().model()).isEmpty();
  }

  private static long countConflicts(List<Step> steps) {
    return steps.stream().filter(step -> step.isBlocked() || Reply.isAborted(step.reply())).count();
  }
}

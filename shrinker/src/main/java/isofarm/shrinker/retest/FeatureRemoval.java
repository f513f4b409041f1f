package isofarm.shrinker.retest;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.feature.StatementReplacements;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Neighborhood.Scope;
import isofarm.shrinker.trial.ReplayEvaluator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Searches on the tested build for a schedule with the stored failure and without certain
 * statements, so that a build which cannot run those can be compared.
 */
final class FeatureRemoval {
  /** A replacement can need another, as a range delete becomes deletes and then writes. */
  private static final int MAX_EDIT_COUNT = 32;

  private final Case stored;
  private final int runCount;
  private final Criterion criterion;
  private final ReplayEvaluator evaluator;

  /** Each candidate gets up to {@code runCount} replays. */
  FeatureRemoval(Case stored, Replayer testedBuild, int runCount, Criterion criterion) {
    this.criterion = criterion;
    this.runCount = runCount;
    this.stored = stored;
    evaluator = new ReplayEvaluator(testedBuild);
  }

  /** Returns the case with as few steps for which {@code isRemoved} holds as keep its failure. */
  Case removeSteps(Predicate<Step> isRemoved) throws InterruptedException {
    Case result = stored;
    for (int count = 0; count < MAX_EDIT_COUNT; count++) {
      Optional<Recording> edited =
          findReplacement(Recording.fromCounterexample(result.counterexample()), isRemoved);
      if (edited.isEmpty()) {
        break;
      }
      result = stored.withCounterexample(stored.origin(), edited.get().toCounterexample());
    }
    return result;
  }

  private Optional<Recording> findReplacement(Recording recording, Predicate<Step> isRemoved)
      throws InterruptedException {
    FailureMatcher matcher = new FailureMatcher(stored.origin().model(), recording, criterion);
    Request begin = new Request(Verb.BEGIN, stored.origin().isolation().toString(), "");
    List<Recording> matches = new ArrayList<>();
    for (Schedule schedule :
        StatementReplacements.listReplacements(
            Occurrence.fromRecording(recording), begin, isRemoved)) {
      for (int batchSize : List.of(1, runCount - 1)) {
        evaluator.consumeFreshReplays(
            schedule,
            Scope.ALL,
            batchSize,
            replay -> {
              matcher.matchReplay(schedule, replay).ifPresent(matches::add);
              return matches.isEmpty();
            });
        if (!matches.isEmpty()) {
          return Optional.of(matches.get(0));
        }
      }
    }
    return Optional.empty();
  }
}

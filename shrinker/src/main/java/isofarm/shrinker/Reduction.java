package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.scheduler.replay.Replay;
import isofarm.scheduler.replay.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.TrialRunner.Trial;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The smallest recording so far, and the test that decides whether a candidate replaces it. */
final class Reduction {
  /** Is told of each new current recording. */
  interface GainListener {
    void acceptGain(Reduction reduction) throws InterruptedException;
  }

  /** A candidate that reproduced, with its index in the tested list. */
  record Hit(int index, Recording recording) {}

  /** The hits among the first {@code testedCount} candidates, by ascending index. */
  record Batch(List<Hit> hits, int testedCount) {}

  private static final int MAXIMUM_ATTEMPTS = 32;

  /** The accepted probability that all attempts miss a candidate that is as good as the current. */
  private static final double MISS_PROBABILITY = 0.05;

  private static final int CALIBRATION_STEP_BUDGET = 2000;
  private static final int MAXIMUM_CALIBRATION_HITS = 4;
  private static final int CALIBRATION_RUNS_PER_HIT = 4;

  private final TrialRunner runner;
  private final ConsistencyModel model;
  private final ReplayMode mode;
  private final GainListener listener;
  private ReplayMatcher matcher;
  private Recording current;
  private int attemptCount = 1;

  Reduction(
      TrialRunner runner,
      ConsistencyModel model,
      Recording start,
      ReplayMode mode,
      GainListener listener) {
    this.runner = runner;
    this.model = model;
    this.mode = mode;
    this.listener = listener;
    this.current = start;
    this.matcher = new AnomalyMatcher(model, start, Criterion.OWN_TYPE);
  }

  /** Returns an independent reduction from the current recording that reports no gains. */
  Reduction forkReduction(Criterion criterion) {
    return forkReduction(current, new AnomalyMatcher(model, current, criterion));
  }

  /** Returns an independent reduction of {@code start} that reports no gains. */
  Reduction forkReduction(Recording start, ReplayMatcher forkMatcher) {
    Reduction fork = new Reduction(runner, model, start, mode, unusedReduction -> {});
    fork.attemptCount = attemptCount;
    fork.matcher = forkMatcher;
    return fork;
  }

  Recording getCurrent() {
    return current;
  }

  Schedule getSchedule() {
    return current.schedule();
  }

  int getParallelism() {
    return runner.getParallelism();
  }

  /** Returns whether a replay of a recording that is known to fail has missed. */
  boolean isIntermittent() {
    return attemptCount > 1;
  }

  /** Matches later replays by {@code criterion} against the current recording. */
  void setCriterion(Criterion criterion) {
    matcher = new AnomalyMatcher(model, current, criterion);
  }

  void adoptRecording(Recording recording) throws InterruptedException {
    current = recording;
    listener.acceptGain(this);
  }

  /**
   * Replays the current schedule and raises the attempts per candidate to suit its reproduction
   * rate. Returns false if it never reproduced, which means that the instance misleads the search.
   */
  boolean calibrateAttempts() throws InterruptedException {
    int requiredHits =
        Math.max(
            1,
            Math.min(
                MAXIMUM_CALIBRATION_HITS, CALIBRATION_STEP_BUDGET / getSchedule().countSteps()));
    int maximumRuns = requiredHits * Math.max(CALIBRATION_RUNS_PER_HIT, attemptCount);
    int runCount = 0;
    int hitCount = 0;
    while (hitCount < requiredHits && runCount < maximumRuns) {
      int batchSize = Math.min(requiredHits - hitCount, maximumRuns - runCount);
      for (Replay replay : runner.collectReplays(getSchedule(), mode, batchSize)) {
        runCount++;
        hitCount += matcher.matchReplay(getSchedule(), replay).isPresent() ? 1 : 0;
      }
    }
    if (hitCount < runCount) {
      expectRate((double) hitCount / (runCount + 1));
    }
    return hitCount > 0;
  }

  /** Raises the attempts per candidate to suit the reproduction rate {@code rate}. */
  void expectRate(double rate) {
    double attempts = rate <= 0 ? MAXIMUM_ATTEMPTS : Math.log(MISS_PROBABILITY) / Math.log1p(-rate);
    attemptCount = Math.max(attemptCount, (int) Math.min(MAXIMUM_ATTEMPTS, Math.ceil(attempts)));
  }

  Optional<Recording> testCandidate(Schedule candidate) throws InterruptedException {
    return testCandidates(List.of(candidate), Function.identity(), 1).hits().stream()
        .findFirst()
        .map(Hit::recording);
  }

  /** Tests a candidate whose miss would be recorded as a property of the bug. */
  Optional<Recording> testPersistently(Schedule candidate) throws InterruptedException {
    Optional<Recording> recording = Optional.empty();
    for (int round = 0; round < 3 && recording.isEmpty(); round++) {
      recording = testCandidate(candidate);
    }
    return recording;
  }

  /**
   * Tests {@code candidates} in order and in parallel, and starts none after {@code hitLimit} hits.
   */
  <T> Batch testCandidates(List<T> candidates, Function<T, Schedule> buildSchedule, int hitLimit)
      throws InterruptedException {
    class CandidateSource implements TrialRunner.TrialSource {
      final List<Hit> hits = new ArrayList<>();
      final Queue<Trial> retries = new ArrayDeque<>();
      int startedCount;

      @Override
      public @Nullable Trial chooseTrial() {
        if (!retries.isEmpty() || startedCount == candidates.size() || hits.size() >= hitLimit) {
          return retries.poll();
        }
        int index = startedCount++;
        return createTrial(index, buildSchedule.apply(candidates.get(index)), attemptCount);
      }

      Trial createTrial(int index, Schedule schedule, int remainingAttempts) {
        return new Trial(
            schedule,
            mode,
            replay -> {
              Optional<Recording> recording = matcher.matchReplay(schedule, replay);
              if (recording.isPresent()) {
                hits.add(new Hit(index, recording.get()));
              } else if (remainingAttempts > 1) {
                retries.add(createTrial(index, schedule, remainingAttempts - 1));
              }
            });
      }
    }
    CandidateSource source = new CandidateSource();
    runner.runTrials(source);
    source.hits.sort(Comparator.comparingInt(Hit::index));
    return new Batch(source.hits, source.startedCount);
  }
}

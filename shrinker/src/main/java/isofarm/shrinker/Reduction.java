package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.CandidateTally.Rule;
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
  private CandidateCache cache = new CandidateCache();
  private ReplayMatcher matcher;
  private Recording current;
  private int attemptCount = 1;
  private boolean needsReliability;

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
    fork.needsReliability = needsReliability;
    fork.cache = cache;
    fork.matcher = forkMatcher;
    return fork;
  }

  Recording getCurrent() {
    return current;
  }

  Schedule getSchedule() {
    return current.schedule();
  }

  boolean isAccelerated() {
    return mode == ReplayMode.ACCELERATED;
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

  /** Continues with the checker's anomaly type if it differs, and returns whether it does. */
  boolean adoptCheckerType() throws InterruptedException {
    Optional<Recording> renamed = AnomalyMatcher.findRenamedRecording(model, current);
    if (renamed.isPresent()) {
      adoptRecording(renamed.get());
      setCriterion(Criterion.OWN_TYPE);
    }
    return renamed.isPresent();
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
    TraceTally misses = new TraceTally();
    while (hitCount < requiredHits && runCount < maximumRuns) {
      int batchSize = Math.min(requiredHits - hitCount, maximumRuns - runCount);
      for (Replay replay : runner.collectReplays(getSchedule(), mode, batchSize)) {
        runCount++;
        if (matcher.matchReplay(getSchedule(), replay).isPresent()) {
          hitCount++;
        } else {
          misses.addReplay(replay);
        }
      }
    }
    // The retries of CandidateTally cover occasional misses whose traces differ.
    boolean isCovered =
        CandidateCache.isShort(getSchedule())
            && misses.getModalCount() < 2
            && 2 * hitCount > runCount;
    if (hitCount < runCount && !isCovered) {
      expectRate((double) hitCount / (runCount + 1));
    }
    return hitCount > 0;
  }

  /** Raises the attempts per candidate to suit the reproduction rate {@code rate}. */
  void expectRate(double rate) {
    double attempts = rate <= 0 ? MAXIMUM_ATTEMPTS : Math.log(MISS_PROBABILITY) / Math.log1p(-rate);
    attemptCount = Math.max(attemptCount, (int) Math.min(MAXIMUM_ATTEMPTS, Math.ceil(attempts)));
  }

  /** Returns whether {@code candidate} reproduces nearly always. A long one is assumed to. */
  boolean isReliable(Schedule candidate) throws InterruptedException {
    return !CandidateCache.isShort(candidate) || testByRule(candidate, Rule.RELIABLE).isPresent();
  }

  /** Accepts only reliable candidates from now on, also in later forks. */
  void requireReliability() {
    needsReliability = true;
  }

  Optional<Recording> testCandidate(Schedule candidate) throws InterruptedException {
    return testByRule(candidate, chooseRule(1));
  }

  /** Tests a candidate whose miss would be recorded as a property of the bug. */
  Optional<Recording> testPersistently(Schedule candidate) throws InterruptedException {
    return testByRule(candidate, chooseRule(CandidateCache.isShort(candidate) ? 2 : 3));
  }

  /**
   * Tests {@code candidates} in order and in parallel, and starts none after {@code hitLimit} hits.
   */
  <T> Batch testCandidates(List<T> candidates, Function<T, Schedule> buildSchedule, int hitLimit)
      throws InterruptedException {
    return new CandidateSource<>(candidates, buildSchedule, hitLimit, chooseRule(1)).runBatch();
  }

  private Rule chooseRule(int attemptFactor) {
    return needsReliability ? Rule.RELIABLE : new Rule(1, attemptFactor * attemptCount);
  }

  private Optional<Recording> testByRule(Schedule candidate, Rule rule)
      throws InterruptedException {
    return new CandidateSource<>(List.of(candidate), Function.identity(), 1, rule)
        .runBatch().hits().stream().findFirst().map(Hit::recording);
  }

  private final class CandidateSource<T> implements TrialRunner.TrialSource {
    private final List<T> candidates;
    private final Function<T, Schedule> buildSchedule;
    private final int hitLimit;
    private final Rule rule;
    private final List<Hit> hits = new ArrayList<>();
    private final Queue<Trial> queuedTrials = new ArrayDeque<>();
    private int startedCount;

    CandidateSource(
        List<T> candidates, Function<T, Schedule> buildSchedule, int hitLimit, Rule rule) {
      this.candidates = candidates;
      this.buildSchedule = buildSchedule;
      this.hitLimit = hitLimit;
      this.rule = rule;
    }

    Batch runBatch() throws InterruptedException {
      runner.runTrials(this);
      hits.sort(Comparator.comparingInt(Hit::index));
      return new Batch(hits, startedCount);
    }

    @Override
    public @Nullable Trial chooseTrial() {
      while (queuedTrials.isEmpty() && startedCount < candidates.size() && hits.size() < hitLimit) {
        Schedule schedule = buildSchedule.apply(candidates.get(startedCount));
        CandidateTally tally = new CandidateTally(schedule, matcher, rule);
        cache.listRuns(schedule).forEach(tally::addRun);
        decideOrQueue(startedCount++, schedule, tally);
      }
      return queuedTrials.poll();
    }

    private void decideOrQueue(int index, Schedule schedule, CandidateTally tally) {
      Optional<Recording> recording = tally.findAcceptedHit();
      if (recording.isPresent()) {
        hits.add(new Hit(index, recording.get()));
      } else if (!tally.isRejected()) {
        queuedTrials.add(
            new Trial(
                schedule,
                mode,
                replay -> {
                  tally.addRun(cache.addReplay(schedule, replay));
                  decideOrQueue(index, schedule, tally);
                }));
      }
    }
  }
}

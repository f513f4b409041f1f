package isofarm.shrinker.reduction;

import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.statistics.SequentialTest.Decision;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Trial;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The best recording so far, and the test that a candidate must pass to replace it. */
public final class Reduction {
  /** Separates a schedule that fails nearly always from a coin toss, in 7 hits or 2 misses. */
  private static final SequentialTest RELIABILITY_TEST = new SequentialTest(0.5, 0.95, 0.02, 0.02);

  /** Passes a coin toss once in 1,000 trials, and takes 11 hits. */
  private static final SequentialTest STRICT_RELIABILITY_TEST =
      new SequentialTest(0.5, 0.95, 0.001, 0.02);

  /** Accepts at three hits in a row, and rejects at a first miss. */
  public static final SequentialTest DETERMINISM_TEST = new SequentialTest(0.5, 0.99, 0.15, 0.1);

  private static final int MANY_TRANSACTIONS = 12;

  /** The accepted probability of missing a candidate. The check of 1-minimality finds it later. */
  static final double MISS_PROBABILITY = 0.05;

  /** The rate at which one undisturbed miss rejects a candidate. */
  private static final double RELIABLE_RATE = 1 - MISS_PROBABILITY;

  /** A candidate is given up after this many replays that chance disturbed. */
  static final int UNCOUNTED_RUN_LIMIT = 2;

  private final SearchContext context;
  private final ReplayMode mode;
  private final LongSet rejectedHashes = new LongOpenHashSet();
  private final Set<Map<Integer, String>> usualErrors = new HashSet<>();
  private Consumer<Recording> gainListener = unused -> {};
  private SequentialTest test;
  private Recording current;
  private @Nullable List<Unit> roots;
  private double rate = 1;

  /**
   * If a schedule of many transactions fails only at times on a reused process, it depends on
   * elapsed time or on state that survives a reset, and each removal would only lower its rate.
   */
  private final boolean needsDeterminism;

  public Reduction(SearchContext context, Recording start, ReplayMode mode) {
    this.context = context;
    this.current = start;
    this.mode = mode;
    needsDeterminism =
        mode == ReplayMode.ACCELERATED
            && listRoots().stream()
                    .filter(root -> root.kind() == Unit.Kind.TRANSACTION && !root.isCited())
                    .count()
                > MANY_TRANSACTIONS;
    test =
        needsDeterminism
            ? DETERMINISM_TEST
            : SequentialTest.forAbsence(RELIABLE_RATE, MISS_PROBABILITY);
  }

  public Recording getCurrent() {
    return current;
  }

  Schedule getSchedule() {
    return current.schedule();
  }

  List<Unit> listRoots() {
    if (roots == null) {
      roots = UnitTree.listRoots(current);
    }
    return roots;
  }

  /** Returns the lowest reproduction rate that was measured; 1 if no replay has missed. */
  public double getRate() {
    return rate;
  }

  public void setGainListener(Consumer<Recording> listener) {
    gainListener = listener;
  }

  /**
   * Replays the current schedule until it has {@code hitTarget} hits, and gives later candidates as
   * many attempts as its rate needs.
   */
  public boolean isRepeatable(int hitTarget) throws InterruptedException {
    if (current.isHang()) {
      return true;
    }
    if (needsDeterminism) {
      return context
          .runner()
          .runTrial(createTrial(getSchedule(), DETERMINISM_TEST), mode)
          .isPresent();
    }
    SequentialTest presence = SequentialTest.forAbsence(context.getLowestRate(), MISS_PROBABILITY);
    boolean isCrash = current.failure() instanceof TargetFailure.Crash;
    int hitCount = 0;
    int missCount = 0;
    for (boolean isHit = true;
        isHit && hitCount < (isCrash ? 1 : hitTarget);
        hitCount += isHit ? 1 : 0) {
      Trial trial = createTrial(getSchedule(), presence);
      isHit = context.runner().runTrial(trial, mode).isPresent();
      missCount += trial.getMissCount();
    }
    if (hitCount > 0 && missCount > 0) {
      rate = Math.min(rate, hitCount / (hitCount + missCount + 1.0));
      setTest(SequentialTest.forAbsence(rate, MISS_PROBABILITY));
    }
    return hitCount > 0;
  }

  /** Returns whether the current schedule fails nearly always. */
  public boolean isReliable() throws InterruptedException {
    return context
        .runner()
        .runTrial(createTrial(getSchedule(), STRICT_RELIABILITY_TEST), mode)
        .isPresent();
  }

  /**
   * Adopts the first of {@code candidates} that fails nearly always, and returns whether there was
   * one. Later candidates must then be as reliable.
   */
  boolean adoptReliableCandidate(List<Schedule> candidates) throws InterruptedException {
    SequentialTest previousTest = test;
    setTest(RELIABILITY_TEST);
    for (Schedule candidate : candidates) {
      if (adoptCandidate(candidate)) {
        rate = 1;
        return true;
      }
    }
    setTest(previousTest);
    return false;
  }

  /** Adopts {@code candidate} if it passes the test, and returns whether it did. */
  public boolean adoptCandidate(Schedule candidate) throws InterruptedException {
    return adoptFirstCandidate(List.of(candidate), Function.identity()).isPresent();
  }

  /**
   * Adopts the schedule of the first of {@code edits} that passes the test, and returns that edit.
   */
  <T> Optional<T> adoptFirstCandidate(List<T> edits, Function<T, Schedule> applyEdit)
      throws InterruptedException {

    Map<Trial, T> editsByTrial = new LinkedHashMap<>();
    LongSet hashes = new LongOpenHashSet(new long[] {getSchedule().hashActions()});
    Iterator<Trial> trials =
        edits.stream()
            .<Trial>mapMulti(
                (edit, sink) -> {
                  Schedule candidate = applyEdit.apply(edit);
                  long hash = candidate.hashActions();
                  if (!rejectedHashes.contains(hash) && hashes.add(hash)) {
                    Trial trial = createTrial(candidate, test);
                    trial.shareUsualErrors(usualErrors);
                    editsByTrial.put(trial, edit);
                    sink.accept(trial);
                  }
                })
            .iterator();
    Optional<Trial> accepted = context.runner().searchTrials(trials, mode);
    editsByTrial.keySet().stream()
        .filter(trial -> trial.getDecision() == Decision.LOW)
        .forEach(trial -> rejectedHashes.add(trial.getSchedule().hashActions()));

    accepted.flatMap(Trial::findAcceptedHit).ifPresent(this::setCurrent);
    return accepted.map(editsByTrial::get);
  }

  void setCurrent(Recording recording) {
    current = recording;
    roots = null;
    gainListener.accept(recording);
  }

  private void setTest(SequentialTest newTest) {
    test = newTest;
    rejectedHashes.clear();
  }

  private Trial createTrial(Schedule candidate, SequentialTest candidateTest) {
    return new Trial(
        candidate,
        new FailureMatcher(context.model(), current, Criterion.OWN_PROOF),
        candidateTest,
        UNCOUNTED_RUN_LIMIT);
  }
}

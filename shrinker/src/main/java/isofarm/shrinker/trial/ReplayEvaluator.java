package isofarm.shrinker.trial;

import static java.util.Objects.requireNonNull;

import isofarm.config.TargetSpec;
import isofarm.execution.replay.QuietPeriods;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.statistics.SequentialTest.Decision;
import isofarm.shrinker.trial.Neighborhood.Scope;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the trials of one job on a {@link Replayer} or from the build's cache, and counts their
 * cost. Callbacks run on the caller's thread.
 */
public final class ReplayEvaluator {
  /** A batch is queued at once even on one core, so that its instances can start together. */
  private static final int MINIMUM_BATCH_WIDTH = 32;

  /** The time for each set of replays that refines a case, but supports no claim. */
  private static final Duration OPTIONAL_REPLAY_TIME = Duration.ofSeconds(8);

  private static final int WAIT_SAMPLE_SIZE = 16;

  /** By mode, how long the caller waited for each of the latest replays. */
  private final Map<ReplayMode, Deque<Long>> waitNanos = new EnumMap<>(ReplayMode.class);

  private final Replayer replayer;
  private final Neighborhood neighborhood = new Neighborhood();
  private ReplayCache cache = new ReplayCache();
  private final Consumer<ReplayCost> costListener;
  private BiConsumer<Schedule, Replay> freshReplayListener = (schedule, replay) -> {};
  private Consumer<Replay> replayListener = replay -> {};
  private SandboxCheck sandboxCheck = () -> false;
  private @Nullable TargetSpec targetSpec;
  private ReplayCost cost = ReplayCost.ZERO;
  private @Nullable Schedule latestSingleSchedule;
  private boolean skipsQuietPeriods;
  private SkippedWaitFilter skippedWaitFilter = SkippedWaitFilter.NONE;
  private int statementsPerLockWait;
  private long costLimit = Long.MAX_VALUE;

  /** {@code costListener} is called after each replay. */
  public ReplayEvaluator(Replayer replayer, Consumer<ReplayCost> costListener) {
    this.replayer = replayer;
    this.costListener = costListener;
  }

  public ReplayEvaluator(Replayer replayer) {
    this(replayer, unusedCost -> {});
  }

  /** Sets the cache of the trials that {@linkplain Trial#shareEvidence share evidence}. */
  public void setCache(ReplayCache newCache) {
    cache = newCache;
  }

  /** Makes the trials of a retry use other sandbox seeds than those of each lower effort. */
  public void setEffort(int effort) {
    neighborhood.setSalt(effort);
  }

  /** Makes fresh replays skip quiet periods, as accelerated ones do. They then support no claim. */
  public void setSkipsQuietPeriods(boolean skips) {
    skipsQuietPeriods = skips;
  }

  /** Chooses the replay that counts in the stead of one that skipped any quiet period. */
  public interface SkippedWaitFilter {
    SkippedWaitFilter NONE = (schedule, replay) -> replay;

    Replay filterReplay(Schedule schedule, Replay replay) throws InterruptedException;
  }

  public void setSkippedWaitFilter(SkippedWaitFilter filter) {
    skippedWaitFilter = filter;
  }

  /** {@code listener} receives each fresh replay that has skipped no quiet period. */
  public void setFreshReplayListener(BiConsumer<Schedule, Replay> listener) {
    freshReplayListener = listener;
  }

  /** {@code listener} receives every replay, cached or not. */
  public void setReplayListener(Consumer<Replay> listener) {
    replayListener = listener;
  }

  /** A skipped wait would change the execution of a sandbox seed. */
  private boolean skipsWaitsOf(Schedule schedule) {
    return skipsQuietPeriods
        && !Neighborhood.hasMembers(schedule)
        && schedule.hasAction(Action.Quiesce.class::isInstance);
  }

  boolean skipsQuietPeriods() {
    return skipsQuietPeriods;
  }

  /** Decides whether the schedules of a native finding may use the sandbox. */
  public interface SandboxCheck {
    boolean permitsSandbox() throws InterruptedException;
  }

  public void setSandboxCheck(SandboxCheck check) {
    sandboxCheck = check;
  }

  public void setTargetSpec(TargetSpec spec) {
    targetSpec = spec;
  }

  /** Returns the nodes and faults that an edit may add, or null if it may add none. */
  public @Nullable TargetSpec getTargetSpec() {
    return targetSpec;
  }

  public boolean canPreempt() throws InterruptedException {
    return sandboxCheck.permitsSandbox();
  }

  public ReplayCost getCost() {
    return cost;
  }

  public int getParallelism() {
    return Math.max(1, replayer.getParallelism());
  }

  /**
   * Returns how many replays like the latest ones fit into the time for optional work. The longest
   * wait is ignored, since it may include the start of a reused process.
   */
  public long countAffordableReplays(ReplayMode mode) {
    LongSummaryStatistics waits =
        getWaitNanos(mode).stream().mapToLong(nanos -> nanos).summaryStatistics();
    long meanNanos =
        waits.getCount() < 2 ? 0 : (waits.getSum() - waits.getMax()) / (waits.getCount() - 1);
    return OPTIONAL_REPLAY_TIME.toNanos() / Math.max(1, meanNanos);
  }

  private Deque<Long> getWaitNanos(ReplayMode mode) {
    return waitNanos.computeIfAbsent(mode, unused -> new ArrayDeque<>());
  }

  /**
   * Makes trials throw {@link BudgetExceededException} after {@code statementCount} further
   * statements, or their equivalent in process starts and lock waits.
   */
  public void setBudget(long statementCount, int newStatementsPerLockWait) {
    statementsPerLockWait = newStatementsPerLockWait;
    costLimit = cost.countStatementEquivalents(statementsPerLockWait) + statementCount;
  }

  public void clearBudget() {
    costLimit = Long.MAX_VALUE;
  }

  /**
   * Returns the first of {@code trials} to be accepted. An acceptance wastes the other replays in
   * flight, so their number starts at one and grows with each completed replay. Accelerated replays
   * run one at a time, because each further one would need a process.
   */
  public Optional<Trial> searchTrials(Iterator<Trial> trials, ReplayMode mode)
      throws InterruptedException {
    long firstCount = cost.replayCount();
    return runTrials(
        trials,
        mode,
        () ->
            mode == ReplayMode.FRESH
                ? Math.min(getParallelism(), 1 + cost.replayCount() - firstCount)
                : 1,
        decision -> decision == Decision.HIGH);
  }

  /** Replays the stored execution of {@code schedule}, or another if the last call had that. */
  public Replay runReplay(Schedule schedule, ReplayMode mode) throws InterruptedException {
    boolean isRepetition = schedule == latestSingleSchedule;
    latestSingleSchedule = schedule;
    try (ReplayQueue<Schedule> queue = new ReplayQueue<>(mode)) {
      queue.submitReplay(
          neighborhood.chooseSchedule(schedule, Scope.ALL, isRepetition ? 1 : 0), schedule);
      return queue.awaitReplay().getValue();
    }
  }

  /** Runs a fresh replay that waits through its quiet periods, whatever the other replays do. */
  public Replay runReplayWithWaits(Schedule schedule) throws InterruptedException {
    boolean skipped = skipsQuietPeriods;
    skipsQuietPeriods = false;
    try {
      return runReplay(schedule, ReplayMode.FRESH);
    } finally {
      skipsQuietPeriods = skipped;
    }
  }

  /** Adds one replay to {@code trial}, whatever its decision, and returns whether it is a hit. */
  public boolean extendTrial(Trial trial, ReplayMode mode) throws InterruptedException {
    try (ReplayQueue<Trial> queue = new ReplayQueue<>(mode)) {
      queue.submitTrial(trial, trial);
      return trial.addReplay(queue.awaitReplay().getValue()).isPresent();
    }
  }

  /** Runs {@code trial} to its end, and returns its first hit if it is accepted. */
  public Optional<Recording> runTrial(Trial trial, ReplayMode mode) throws InterruptedException {
    return searchTrials(List.of(trial).iterator(), mode).flatMap(Trial::findAcceptedHit);
  }

  /**
   * Runs {@code trials}, which are all expected to be rejected, side by side on fresh instances.
   * Returns the first that ends otherwise.
   */
  public Optional<Trial> rejectTrials(Iterator<Trial> trials) throws InterruptedException {
    return rejectTrials(trials, ReplayMode.FRESH);
  }

  public Optional<Trial> rejectTrials(Iterator<Trial> trials, ReplayMode mode)
      throws InterruptedException {
    return runTrials(
        trials,
        mode,
        () -> Math.max(MINIMUM_BATCH_WIDTH, 2L * getParallelism()),
        decision -> decision != Decision.LOW);
  }

  /** Returns {@code count} replays of {@code schedule} on fresh instances, queued together. */
  public List<Replay> collectFreshReplays(Schedule schedule, int count)
      throws InterruptedException {
    List<Replay> replays = new ArrayList<>();
    consumeFreshReplays(schedule, Scope.ALL, count, replays::add);
    return replays;
  }

  /** Queues {@code count} replays, and cancels the rest once {@code consumer} returns false. */
  public void consumeFreshReplays(
      Schedule schedule, Scope scope, int count, Predicate<Replay> consumer)
      throws InterruptedException {
    try (ReplayQueue<Schedule> queue = new ReplayQueue<>(ReplayMode.FRESH)) {
      queue.needsRealStarts = scope == Scope.STORED && Neighborhood.hasMembers(schedule);
      for (int index = 0; index < count; index++) {
        queue.submitReplay(neighborhood.chooseSchedule(schedule, scope, index), schedule);
      }
      boolean needsReplay = true;
      while (needsReplay && !queue.owners.isEmpty()) {
        needsReplay = consumer.test(queue.awaitReplay().getValue());
      }
    }
  }

  private Optional<Trial> runTrials(
      Iterator<Trial> trials, ReplayMode mode, LongSupplier width, Predicate<Decision> isResult)
      throws InterruptedException {
    Map<Trial, Integer> pendingCounts = new LinkedHashMap<>();
    try (ReplayQueue<Trial> queue = new ReplayQueue<>(mode)) {
      while (true) {
        Trial next =
            queue.owners.size() < width.getAsLong() ? chooseTrial(pendingCounts, trials) : null;
        if (next != null) {
          pendingCounts.merge(next, 1, Integer::sum);
          queue.submitTrial(next, next);
        } else if (pendingCounts.isEmpty() && !trials.hasNext()) {
          return Optional.empty();
        } else {
          Map.Entry<Trial, Replay> result = queue.awaitReplay();
          Trial trial = result.getKey();
          if (completeReplay(pendingCounts, trial, result.getValue())
              && isResult.test(trial.getDecision())) {
            return Optional.of(trial);
          }
        }
      }
    }
  }

  /** Returns the oldest open trial that needs more replays than it has in flight, or a new one. */
  private static @Nullable Trial chooseTrial(
      Map<Trial, Integer> pendingCounts, Iterator<Trial> trials) {
    for (Map.Entry<Trial, Integer> entry : pendingCounts.entrySet()) {
      if (entry.getValue() < entry.getKey().countMissingRuns()) {
        return entry.getKey();
      }
    }
    return trials.hasNext() ? trials.next() : null;
  }

  /** Returns whether {@code replay} ended {@code trial}. A trial that had ended ignores it. */
  private static boolean completeReplay(
      Map<Trial, Integer> pendingCounts, Trial trial, Replay replay) {
    if (pendingCounts.computeIfPresent(trial, (key, count) -> count - 1) == null) {
      return false;
    }
    var unused = trial.addReplay(replay);
    return trial.countMissingRuns() == 0 && pendingCounts.remove(trial) != null;
  }

  /** Replays in flight, each with its owner. Closing cancels them. */
  private final class ReplayQueue<T> implements AutoCloseable {
    final IdentityHashMap<CompletableFuture<Replay>, T> owners = new IdentityHashMap<>();
    private final BlockingQueue<CompletableFuture<Replay>> completed = new LinkedBlockingQueue<>();
    private final IdentityHashMap<CompletableFuture<Replay>, Replay> cachedReplays =
        new IdentityHashMap<>();
    private final ReplayMode mode;

    /** A label must not rest on a restored snapshot. */
    boolean needsRealStarts;

    ReplayQueue(ReplayMode mode) {
      this.mode = mode;
    }

    void submitTrial(Trial trial, T owner) {
      int earlierCount = trial.countRequest();
      Optional<Replay> cached =
          trial.usesCache()
              ? cache.findReplay(trial.getSchedule(), mode, earlierCount)
              : Optional.empty();
      if (cached.isPresent()) {
        CompletableFuture<Replay> future = CompletableFuture.completedFuture(cached.get());
        owners.put(future, owner);
        cachedReplays.put(future, cached.get());
        completed.add(future);
      } else {
        submitReplay(
            neighborhood.chooseSchedule(trial.getSchedule(), trial.getScope(), earlierCount),
            owner);
      }
    }

    void submitReplay(Schedule schedule, T owner) {
      if (cost.countStatementEquivalents(statementsPerLockWait) >= costLimit) {
        throw new BudgetExceededException();
      }
      List<Step> steps = schedule.getSteps();
      CompletableFuture<Replay> future =
          skipsWaitsOf(schedule)
              ? replayer
                  .replaySchedule(QuietPeriods.removeWaits(steps), mode)
                  .thenApply(replay -> QuietPeriods.restoreWaits(steps, replay))
              : replayer.replaySchedule(steps, needsRealStarts ? ReplayMode.REAL_START : mode);
      owners.put(future, owner);
      var unused = future.whenComplete((replay, exception) -> completed.add(future));
    }

    Map.Entry<T, Replay> awaitReplay() throws InterruptedException {
      long startNanos = replayer.getNanos();
      CompletableFuture<Replay> future = completed.take();
      T owner = requireNonNull(owners.remove(future));
      if (cachedReplays.remove(future) != null) {
        replayListener.accept(future.join());
        return Map.entry(owner, future.join());
      }
      getWaitNanos(mode).add(replayer.getNanos() - startNanos);
      if (getWaitNanos(mode).size() > WAIT_SAMPLE_SIZE) {
        getWaitNanos(mode).remove();
      }
      Replay replay;
      try {
        replay = future.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
      Schedule schedule = owner instanceof Trial trial ? trial.getSchedule() : (Schedule) owner;
      if (!Neighborhood.hasMembers(schedule)
          && (mode == ReplayMode.ACCELERATED || skipsQuietPeriods)) {
        replay = skippedWaitFilter.filterReplay(schedule, replay);
      }
      if (owner instanceof Trial trial && trial.usesCache()) {
        cache.addReplay(trial.getSchedule(), mode, replay);
      }
      if (mode == ReplayMode.FRESH && !skipsWaitsOf(schedule)) {
        freshReplayListener.accept(schedule, replay);
      }
      replayListener.accept(replay);
      cost = cost.addReplay(replay, mode);
      costListener.accept(cost);
      return Map.entry(owner, replay);
    }

    @Override
    public void close() {
      owners.keySet().forEach(future -> future.cancel(false));
    }
  }
}

package isofarm.execution.replay;

import isofarm.execution.Executor;
import isofarm.execution.RaceCounts;
import isofarm.execution.RaceTimer;
import isofarm.execution.StatementSource;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.ThreadScheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs repetitions of {@link RaceBlock}s on one instance. Only its creating thread may use it. */
public final class BlockRunner implements AutoCloseable {
  /** Bounds the size of a result. Failures are rare, so the most frequent traces are dropped. */
  private static final int MAXIMUM_TRACE_COUNT = 200;

  private final RepetitionSource source;

  /** Null, like {@link #timer}, for a block without a race in a sandbox. */
  private final @Nullable ThreadScheduler scheduler;

  private final Executor executor;
  private final @Nullable RaceTimer timer;
  private List<Step> previousSteps = List.of();
  private int latestStartIndex;

  /** {@code observedSource} is {@code source}, or a wrapper that changes no release or reply. */
  public BlockRunner(Instance instance, RepetitionSource source, StatementSource observedSource) {
    this(instance, source, observedSource, /* sharesOneCore= */ false, /* needsScheduler= */ true);
  }

  private BlockRunner(
      Instance instance,
      RepetitionSource source,
      StatementSource observedSource,
      boolean sharesOneCore,
      boolean needsScheduler) {
    this.source = source;
    executor = new Executor(instance, observedSource);
    scheduler = needsScheduler ? instance.openThreadScheduler(sharesOneCore) : null;
    timer = scheduler == null ? null : executor.enableRaceTimer(scheduler);
  }

  /** Runs all repetitions of {@code block}, or those up to a crash, a hang or its error reply. */
  static Replay replayBlock(Instance instance, RaceBlock block, ReplayObserver observer)
      throws InterruptedException {
    Map<Long, Repetitions.Trace> traces = new LinkedHashMap<>();
    RepetitionSource source = new RepetitionSource();
    boolean needsScheduler = block.hasRace() || instance.getSeed().isEmpty();
    try (BlockRunner runner =
        new BlockRunner(instance, source, source, block.coreCount() == 1, needsScheduler)) {
      Executor executor = runner.executor;
      boolean endsAtError = Traces.hasErrorReply(block.steps());
      // The first repetition alone meets a new store. A race in it would make Clear look needless.
      List<Step> serialSteps = RaceBlock.markRace(block.steps(), 0, 0);
      int index = 0;
      do {
        Replay replay =
            index == 0
                ? runner.runRepetition(serialSteps, observer)
                : runner.runRepetition(block.steps(), ReplayObserver.NONE);
        traces.merge(
            Traces.hashTrace(replay.steps()) + replay.failures().hashCode(),
            new Repetitions.Trace(replay, 1),
            (first, second) -> new Repetitions.Trace(first.replay(), first.count() + 1));
      } while ((++index < block.count()
              || UnknownOutcomeCheck.needsRepetitions(instance, executor, block.steps()))
          && !executor.hasTerminalFailure()
          && !(endsAtError && executor.getFailure() != null)
          && !showsRecordedOutcome(executor, block));
      List<Repetitions.Trace> rarestFirst =
          traces.values().stream()
              .sorted(Comparator.comparingInt(Repetitions.Trace::count))
              .limit(MAXIMUM_TRACE_COUNT)
              .map(
                  each ->
                      new Repetitions.Trace(appendRepeatStep(each.replay(), block), each.count()))
              .toList();
      Replay typical = rarestFirst.get(rarestFirst.size() - 1).replay();
      return new Replay(
          typical.steps(),
          typical.sourceIndexes(),
          -1,
          executor.listFailures(),
          !executor.hasTerminalFailure(),
          instance.readLog(),
          new Repetitions(index, rarestFirst, runner.getRaceCounts()));
    }
  }

  /**
   * A connection that closes at another statement is another failure, and does not end the block.
   */
  private static boolean showsRecordedOutcome(Executor executor, RaceBlock block) {
    return executor.listUnknownOutcomes().stream()
        .anyMatch(
            outcome ->
                outcome.isRecordedIn(block.steps())
                    && executor.listFailures().contains(outcome.failure()));
  }

  private static Replay appendRepeatStep(Replay replay, RaceBlock block) {
    int[] sourceIndexes = Arrays.copyOf(replay.sourceIndexes(), replay.steps().size() + 1);
    sourceIndexes[replay.steps().size()] = block.steps().size();
    List<Step> steps = block.withSteps(replay.steps()).toSchedule();
    return new Replay(steps, sourceIndexes, -1, replay.failures(), replay.isComplete(), "");
  }

  /**
   * Runs {@code steps} once on new keys. The result has no log, no divergent step, and only the
   * error replies that no earlier repetition had.
   */
  public Replay runRepetition(List<Step> steps, ReplayObserver observer)
      throws InterruptedException {
    if (timer != null && !steps.equals(previousSteps)) {
      timer.startBlock();
      previousSteps = steps;
    }
    latestStartIndex = executor.getStepCount();
    List<TargetFailure> earlierFailures = executor.listFailures();
    // A connection cannot be opened while a thread is suspended.
    executor.openSessions(source.startRepetition(steps, observer));
    executor.executeAllSteps();
    List<Step> recorded =
        source.restoreSteps(executor.getSteps().subList(latestStartIndex, executor.getStepCount()));
    List<TargetFailure> failures = new ArrayList<>(executor.listFailures());
    failures.removeAll(earlierFailures);
    Replay replay =
        new Replay(
            recorded,
            Arrays.copyOf(source.buildSourceIndexes(), recorded.size()),
            -1,
            failures,
            !executor.hasTerminalFailure(),
            "");
    if (timer != null) {
      timer.endRepetition(Traces.hashReplies(replay));
    }
    return replay;
  }

  /** Returns the executor, which holds the history of all repetitions. */
  public Executor getExecutor() {
    return executor;
  }

  /** Returns the index, in that history, of the first step of the latest repetition. */
  public int getLatestStartIndex() {
    return latestStartIndex;
  }

  public int getCoreCount() {
    return scheduler == null ? 1 : scheduler.getCoreCount();
  }

  public RaceCounts getRaceCounts() {
    return timer == null ? new RaceCounts(0, 0, 0, 0) : timer.getCounts();
  }

  @Override
  public void close() {
    if (scheduler != null) {
      scheduler.close();
    }
  }
}

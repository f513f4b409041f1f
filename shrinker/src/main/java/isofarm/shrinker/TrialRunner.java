package isofarm.shrinker;

import static java.util.Objects.requireNonNull;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.shrinker.edit.Schedule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Replayer} busy and counts what it uses. All callbacks run on the caller's thread.
 */
final class TrialRunner {
  /** One replay to run, and the receiver of its result. */
  record Trial(Schedule schedule, ReplayMode mode, Consumer<Replay> handler) {}

  /** Chooses trials from the results so far. */
  interface TrialSource {
    /** Returns the next trial, or null if there is none until a pending trial completes. */
    @Nullable Trial chooseTrial();
  }

  private final Replayer replayer;
  private final Consumer<ReplayCost> costListener;
  private ReplayCost cost = new ReplayCost(0, 0, 0);

  /** {@code costListener} is called after each replay; an exception from it ends the trials. */
  TrialRunner(Replayer replayer, Consumer<ReplayCost> costListener) {
    this.replayer = replayer;
    this.costListener = costListener;
  }

  TrialRunner(Replayer replayer) {
    this(replayer, unusedCost -> {});
  }

  ReplayCost getCost() {
    return cost;
  }

  int getParallelism() {
    return Math.max(1, replayer.getParallelism());
  }

  /** Runs trials until {@code source} has none and none is pending. */
  void runTrials(TrialSource source) throws InterruptedException {
    IdentityHashMap<CompletableFuture<Replay>, Trial> pending = new IdentityHashMap<>();
    BlockingQueue<CompletableFuture<Replay>> completed = new LinkedBlockingQueue<>();
    try {
      while (true) {
        Trial trial = pending.size() < getParallelism() ? source.chooseTrial() : null;
        if (trial != null) {
          CompletableFuture<Replay> future =
              replayer.replaySchedule(trial.schedule().getSteps(), trial.mode());
          pending.put(future, trial);
          var unused = future.whenComplete((replay, failure) -> completed.add(future));
        } else if (pending.isEmpty()) {
          return;
        } else {
          CompletableFuture<Replay> future = completed.take();
          completeTrial(requireNonNull(pending.remove(future)), getResult(future));
        }
      }
    } finally {
      pending.keySet().forEach(future -> future.cancel(false));
    }
  }

  void runTrials(Iterator<Trial> trials) throws InterruptedException {
    runTrials(() -> trials.hasNext() ? trials.next() : null);
  }

  /** Replays {@code schedule} {@code count} times and gives each result to {@code handler}. */
  void repeatSchedule(Schedule schedule, ReplayMode mode, int count, Consumer<Replay> handler)
      throws InterruptedException {
    runTrials(Collections.nCopies(count, new Trial(schedule, mode, handler)).iterator());
  }

  /** Returns {@code count} replays of {@code schedule}. */
  List<Replay> collectReplays(Schedule schedule, ReplayMode mode, int count)
      throws InterruptedException {
    List<Replay> replays = new ArrayList<>();
    repeatSchedule(schedule, mode, count, replays::add);
    return replays;
  }

  private void completeTrial(Trial trial, Replay replay) {
    cost =
        new ReplayCost(
            cost.replayCount() + 1,
            cost.freshReplayCount() + (trial.mode() == ReplayMode.FRESH ? 1 : 0),
            cost.statementCount() + replay.steps().size());
    trial.handler().accept(replay);
    costListener.accept(cost);
  }

  private static Replay getResult(CompletableFuture<Replay> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}

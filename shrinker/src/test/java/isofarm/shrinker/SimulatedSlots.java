package isofarm.shrinker;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Replays on {@code build} in virtual time, as if each replay began when it was submitted. It runs
 * only once its result is awaited, so a speculative one does not disturb the build's random
 * numbers.
 */
final class SimulatedSlots implements Replayer {
  private final Replayer build;
  private final int idleCount;
  private final Function<List<Step>, Duration> measureDuration;

  /** The ends of the awaited replays, in the order in which the evaluator takes them. */
  private final Queue<Long> endNanos = new ArrayDeque<>();

  private long nanos;
  private boolean isWaiting;
  private int submittedCount;

  SimulatedSlots(Replayer build, int idleCount, Function<List<Step>, Duration> measureDuration) {
    this.build = build;
    this.idleCount = idleCount;
    this.measureDuration = measureDuration;
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    long startNanos = nanos;
    submittedCount++;
    return new CompletableFuture<>() {
      private long ownEndNanos;

      @Override
      public CompletableFuture<Replay> whenComplete(
          BiConsumer<? super Replay, ? super Throwable> action) {
        runReplay();
        return super.whenComplete(action);
      }

      @Override
      public <U> CompletableFuture<U> thenApply(Function<? super Replay, ? extends U> function) {
        runReplay();
        return super.thenApply(function);
      }

      @Override
      public boolean cancel(boolean mayInterrupt) {
        if (isDone()) {
          endNanos.remove(ownEndNanos);
        }
        return super.cancel(mayInterrupt);
      }

      private void runReplay() {
        complete(build.replaySchedule(schedule, mode).join());
        ownEndNanos = startNanos + measureDuration.apply(schedule).toNanos();
        endNanos.add(ownEndNanos);
      }
    };
  }

  /** The evaluator reads the clock before and after each wait. */
  @Override
  public long getNanos() {
    if (isWaiting && !endNanos.isEmpty()) {
      nanos = Math.max(nanos, endNanos.remove());
    }
    isWaiting = !isWaiting;
    return nanos;
  }

  @Override
  public int getParallelism() {
    return 1;
  }

  @Override
  public int countIdleSlots() {
    return idleCount;
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(nanos);
  }

  int getSubmittedCount() {
    return submittedCount;
  }
}

package isofarm.replication.raft;

import isofarm.replication.Replica;
import isofarm.replication.ReplicationException;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.state.LogCommand;
import isofarm.replication.state.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Combines the commands that arrive while earlier entries commit into one log entry. An idle
 * batcher adds no delay.
 */
final class CommandBatcher implements AutoCloseable {
  private static final int MAX_BATCHES_IN_FLIGHT = 2;
  private static final long MAX_QUEUED_BYTES = 16L * Replica.MAX_COMMAND_BYTES;
  private static final int MAX_QUEUED_COMMANDS = 65_536;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final Function<List<LogCommand>, CompletableFuture<List<Outcome>>> committer;
  private final Semaphore batchPermits = new Semaphore(MAX_BATCHES_IN_FLIGHT);
  private final Queue<QueuedCommand> queue = new ArrayDeque<>();
  private final PeriodicTask task;
  private long queuedBytes;
  private boolean closed;

  private record QueuedCommand(LogCommand command, CompletableFuture<Outcome> outcome) {}

  /** Starts a batcher. The futures of {@code committer} must complete within a bounded time. */
  CommandBatcher(Function<List<LogCommand>, CompletableFuture<List<Outcome>>> committer) {
    this.committer = committer;
    this.task = PeriodicTask.startTask("command-batcher", this::commitNextBatch);
  }

  synchronized CompletableFuture<Outcome> submitCommand(LogCommand command) {
    if (closed || queuedBytes > MAX_QUEUED_BYTES || queue.size() >= MAX_QUEUED_COMMANDS) {
      return CompletableFuture.failedFuture(
          new ReplicationException.Unavailable(
              closed ? "the replica has stopped" : queue.size() + " commands are already queued"));
    }
    QueuedCommand queued = new QueuedCommand(command, new CompletableFuture<>());
    queue.add(queued);
    queuedBytes += command.estimateSize();
    notifyAll();
    return queued.outcome;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback passes on both result and failure.
  private Duration commitNextBatch() throws InterruptedException {
    batchPermits.acquire();
    List<QueuedCommand> batch = takeBatch();
    committer
        .apply(batch.stream().map(QueuedCommand::command).toList())
        .whenComplete((outcomes, failure) -> completeBatch(batch, outcomes, failure));
    return Duration.ZERO;
  }

  private synchronized List<QueuedCommand> takeBatch() throws InterruptedException {
    while (queue.isEmpty()) {
      wait();
    }
    List<QueuedCommand> batch = new ArrayList<>();
    long batchBytes = 0;
    do {
      QueuedCommand next = queue.remove();
      batch.add(next);
      batchBytes += next.command.estimateSize();
    } while (!queue.isEmpty()
        && batchBytes + queue.element().command.estimateSize() <= MAX_BATCH_BYTES);
    queuedBytes -= batchBytes;
    return batch;
  }

  private void completeBatch(
      List<QueuedCommand> batch, List<Outcome> outcomes, @Nullable Throwable failure) {
    batchPermits.release();
    for (int index = 0; index < batch.size(); index++) {
      if (failure == null) {
        batch.get(index).outcome.complete(outcomes.get(index));
      } else {
        batch.get(index).outcome.completeExceptionally(failure);
      }
    }
  }

  @Override
  public void close() {
    List<QueuedCommand> abandoned;
    synchronized (this) {
      closed = true;
      abandoned = List.copyOf(queue);
      queue.clear();
    }
    task.close();
    ReplicationException failure = new ReplicationException.Unavailable("the replica has stopped");
    abandoned.forEach(queued -> queued.outcome.completeExceptionally(failure));
  }
}

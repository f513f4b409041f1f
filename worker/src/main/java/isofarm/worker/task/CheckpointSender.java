package isofarm.worker.task;

import static java.util.Objects.requireNonNull;

import isofarm.api.ApiException;
import isofarm.api.finding.Checkpoint;
import isofarm.api.finding.ScheduleSize;
import isofarm.api.work.Task;
import isofarm.history.finding.Counterexample;
import isofarm.shrinker.ShrinkListener;
import isofarm.target.DaemonThreadFactory;
import isofarm.worker.outbox.CoordinatorLink;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a shrink's checkpoints in the background, so that an outage does not stop the shrink. A
 * newer checkpoint supersedes an unsent one.
 */
final class CheckpointSender implements ShrinkListener, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointSender.class);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);

  private final CoordinatorLink link;
  private final Task.FindingTask task;
  private final ExecutorService sender =
      Executors.newSingleThreadExecutor(new DaemonThreadFactory("checkpoints"));
  private final AtomicReference<@Nullable Checkpoint> unsent = new AtomicReference<>();

  CheckpointSender(CoordinatorLink link, Task.FindingTask task) {
    this.link = link;
    this.task = task;
  }

  @Override
  public void acceptCheckpoint(Counterexample checkpoint) {
    if (unsent.getAndSet(new Checkpoint(task.taskId(), checkpoint, null)) == null) {
      sender.execute(() -> saveCheckpoint(requireNonNull(unsent.getAndSet(null))));
    }
  }

  private void saveCheckpoint(Checkpoint checkpoint) {
    try {
      ScheduleSize best =
          link.awaitCall(client -> client.saveCheckpoint(task.findingId(), checkpoint));
      LOGGER.info(
          "finding {} has a checkpoint of {} operations", task.findingId(), best.operationCount());
    } catch (ApiException e) {
      LOGGER.warn(
          "the coordinator refused a checkpoint of finding {}: {}",
          task.findingId(),
          e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Waits briefly for the last checkpoint. During an outage, its thread outlives the task. */
  @Override
  public void close() {
    sender.shutdown();
    try {
      sender.awaitTermination(FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

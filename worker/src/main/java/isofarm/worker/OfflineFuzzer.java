package isofarm.worker;

import isofarm.api.work.OfflineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.outbox.Outbox;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one slot fuzzing during a coordinator outage, with random seeds and the parameters of its
 * last leased seed.
 */
final class OfflineFuzzer {
  private static final Logger LOGGER = LoggerFactory.getLogger(OfflineFuzzer.class);

  private final WorkerState state;
  private final Outbox outbox;
  private final SlotBuilds builds;
  private Task.@Nullable Fuzz lastTask;
  private long lastLeaseNanos;

  OfflineFuzzer(WorkerState state, Outbox outbox, SlotBuilds builds) {
    this.state = state;
    this.outbox = outbox;
    this.builds = builds;
  }

  void rememberTask(Task.Fuzz task) {
    lastTask = task;
    lastLeaseNanos = System.nanoTime();
  }

  /** Runs one seed, or returns false if the slot has no campaign that is still fuzzing. */
  boolean runOwnSeed() throws InterruptedException {
    Task.Fuzz template = lastTask;
    if (template == null || !state.isFuzzing(template.campaignId())) {
      return false;
    }
    try {
      SlotInstances instances = builds.getInstances(template.campaignId());
      if (System.nanoTime() - lastLeaseNanos > instances.getCampaign().duration().toNanos()) {
        return false;
      }
      Task.Fuzz task =
          new Task.Fuzz(
              0,
              template.campaignId(),
              ThreadLocalRandom.current().nextLong(1L << 53),
              template.parameters(),
              template.timeLimit());
      var unused =
          new FuzzRun(instances, outbox, new HeldTask(task), task)
              .runSeed()
              .thenAccept(result -> queueResult(task, (TaskResult.Fuzzed) result));
      return true;
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("fuzzing pauses until the coordinator is available: {}", e.toString());
      lastTask = null;
      return false;
    }
  }

  private void queueResult(Task.Fuzz task, TaskResult.Fuzzed result) {
    // The lock keeps the worker's results in the order of their sequence numbers.
    synchronized (state) {
      OfflineResult offline =
          new OfflineResult(
              state.getIdentity().id(), state.takeOfflineSequenceNumber(), task.seed(), result);
      outbox.queueResult(
          client -> {
            client.reportOfflineResult(task.campaignId(), offline);
            return offline;
          },
          () -> {});
    }
  }
}

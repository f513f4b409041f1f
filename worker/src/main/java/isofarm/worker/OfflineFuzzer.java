package isofarm.worker;

import isofarm.api.work.Task;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.task.HeldTask;
import isofarm.worker.task.TaskRunner;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one slot fuzzing during a coordinator outage, with random seeds and the parameters of its
 * last leased seed.
 */
final class OfflineFuzzer {
  private static final Logger LOGGER = LoggerFactory.getLogger(OfflineFuzzer.class);

  /** Every JSON reader keeps smaller integers exact. */
  private static final long SEED_BOUND = 1L << 53;

  private final WorkerContext context;
  private final SlotBuilds builds;
  private final TaskRunner runner;
  private Task.@Nullable Fuzz lastTask;
  private Map<String, String> lastQualifiedIds = Map.of();
  private long lastLeaseNanos;

  OfflineFuzzer(WorkerContext context, SlotBuilds builds, TaskRunner runner) {
    this.context = context;
    this.builds = builds;
    this.runner = runner;
  }

  void rememberTask(Task.Fuzz task, Map<String, String> qualifiedIds) {
    lastQualifiedIds = qualifiedIds;
    lastTask = task;
    lastLeaseNanos = context.environment().clock().getNanos();
  }

  /** Runs one seed, or returns false if the slot has no campaign that is still fuzzing. */
  boolean runOwnSeed() throws InterruptedException {
    Task.Fuzz template = lastTask;
    if (template == null || !context.state().isFuzzing(template.campaignId())) {
      return false;
    }
    String campaignId = template.campaignId();
    builds.selectCampaigns(lastQualifiedIds);
    HeldTask run = context.state().holdOfflineRun(campaignId);
    try {
      Duration duration = builds.getInstances(campaignId).getCampaign().duration();
      if (context.environment().clock().hasElapsed(lastLeaseNanos, duration)) {
        return false;
      }
      long seed = context.environment().random().nextLong(SEED_BOUND);
      Task.Fuzz task =
          new Task.Fuzz(0, campaignId, seed, template.parameters(), template.timeLimit());
      context
          .outbox()
          .queueOfflineResult(builds.qualifyId(campaignId), seed, runner.runSeed(task, run));
      return true;
    } catch (InterruptedException e) {
      if (!run.isEnding() || context.state().isStopping()) {
        throw e;
      }
      return true; // The outage has ended during the start of the target.
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("fuzzing pauses until the coordinator is available: {}", e.toString());
      lastTask = null;
      return false;
    } finally {
      context.state().forgetOfflineRun(run);
    }
  }
}

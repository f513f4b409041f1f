package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.Submission;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.search.SearchGuide;
import isofarm.shim.Feature;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import isofarm.worker.task.HeldTask;
import isofarm.worker.task.TaskRunner;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class GracePeriodTest {
  private static String submitWithBaseline(SimulatedFarm farm) {
    farm.addProgram("correct", () -> farm.startInstance(Set.of(), EnumSet.allOf(Feature.class)));
    Campaign campaign =
        farm.coordinator
            .getDefinition("c1")
            .campaign()
            .withBaseline(TargetSpec.forCommand(List.of("correct", "{port}")));
    return farm.coordinator.submitCampaign(
        new Submission("branch", campaign, 1, null, false, false));
  }

  @Test
  void lastRunComparesTheSightingsOfPreemptedRunsWithTheBaseline(@TempDir Path directory)
      throws Exception {
    try (SimulatedFarm farm =
        new SimulatedFarm(directory, 1, WorkerSimulationTest.BUGS, Duration.ofHours(1), 1)) {
      String id = submitWithBaseline(farm);
      Campaign campaign = farm.coordinator.getDefinition(id).campaign();
      farm.startCampaigns();
      WorkerContext context = farm.workers.get(0).context();
      try (SlotBuilds builds =
          new SlotBuilds(
              context.builds(), StartConcurrency.createSerial(), SlotCores.createUnpinned())) {
        TaskRunner runner =
            new TaskRunner(
                context.link(), context.outbox(), builds, context.state().getIdentity(), farm);
        for (long seed = 1; seed <= 20; seed++) {
          boolean isDraining = seed == 20;
          Task.Fuzz task =
              new Task.Fuzz(
                  seed,
                  id,
                  seed,
                  new SearchGuide(campaign).chooseParameters(seed),
                  Duration.ofHours(1));
          HeldTask held = context.state().holdTask(task, "request-" + seed);
          List<String> fuzzingIds = isDraining ? List.of() : List.of(id);
          context
              .state()
              .applyReply(
                  new HeartbeatReply(List.of(), List.of(seed), fuzzingIds, 1, Duration.ZERO, ""));

          assertThat(runner.runSeed(task, held).replayedSightingCount() > 0).isEqualTo(isDraining);
          farm.coordinator.advanceTime(Duration.ofSeconds(10));
        }
      }
    }
  }

  /** The farm has no replica that serves bundles, so only the preemption ends the download. */
  @Test
  @Timeout(60)
  void preemptionWhileTheBaselineIsOpenedDoesNotReportItMissing(@TempDir Path directory)
      throws Exception {
    try (SimulatedFarm farm =
        new SimulatedFarm(directory, 1, WorkerSimulationTest.BUGS, Duration.ofHours(1), 1)) {
      String id = submitWithBaseline(farm);
      Campaign campaign = farm.coordinator.getDefinition(id).campaign();
      farm.startCampaigns();
      WorkerContext context = farm.workers.get(0).context();
      Task.Fuzz task =
          new Task.Fuzz(
              1, id, 1, new SearchGuide(campaign).chooseParameters(1), Duration.ofHours(1));
      HeldTask held = context.state().holdTask(task, "request");
      farm.replyMapping =
          (methodName, reply) -> {
            if (!(reply instanceof CampaignDefinition baseline) || baseline.id().equals(id)) {
              return reply;
            }
            CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS).execute(held::requestEnd);
            return new CampaignDefinition(
                baseline.id(),
                baseline.uid(),
                baseline.campaign(),
                "0".repeat(64),
                null,
                List.of(),
                baseline.submittedAt(),
                "");
          };
      try (SlotBuilds builds =
          new SlotBuilds(
              context.builds(), StartConcurrency.createSerial(), SlotCores.createUnpinned())) {
        TaskResult.Fuzzed result =
            new TaskRunner(
                    context.link(), context.outbox(), builds, context.state().getIdentity(), farm)
                .runSeed(task, held);

        assertThat(held.isEnding()).isTrue();
        assertThat(result.missingBuildIds()).isEmpty();
      }
    }
  }
}

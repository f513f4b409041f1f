package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.Submission;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.shim.Feature;
import isofarm.standin.engine.Bug;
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
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackdateTaskTest {
  @Test
  void ownBuildStaysOpenDuringReplaysOnSeveralEarlierBuilds(@TempDir Path directory)
      throws Exception {
    try (SimulatedFarm farm =
        new SimulatedFarm(directory, 1, WorkerSimulationTest.BUGS, Duration.ofHours(1), 1)) {
      farm.runUntil(report -> !report.cases().isEmpty());
      farm.addProgram("correct", () -> farm.startInstance(Set.of(), EnumSet.allOf(Feature.class)));
      Campaign broken = farm.coordinator.getDefinition("c1").campaign();
      String badId =
          farm.coordinator.submitCampaign(new Submission("bad", broken, 7, null, true, false));
      String goodId =
          farm.coordinator.submitCampaign(
              new Submission(
                  "good",
                  broken.withTarget(TargetSpec.forCommand(List.of("correct", "{port}"))),
                  7,
                  null,
                  true,
                  false));
      Task task =
          new Task.Backdate(
              0, "c1", farm.getReport().cases().get(0).id(), List.of(badId, goodId), false, null);
      assertThat(runTask(farm, task)).isEqualTo(new TaskResult.Backdated(goodId, badId, null));
    }
  }

  /** A correct engine loses updates at read committed. */
  @ParameterizedTest
  @CsvSource({"snapshot-isolation, ABSENT", "read-committed, REPRODUCED"})
  void baselineGetsTheIsolationLevelOfThePresentCampaign(
      String isolation, Verdict expected, @TempDir Path directory) throws Exception {
    try (SimulatedFarm farm =
        new SimulatedFarm(directory, 1, Set.of(Bug.LOST_UPDATE), Duration.ofHours(1), 1)) {
      farm.runUntil(report -> !report.cases().isEmpty());
      String caseId = farm.getReport().cases().get(0).id();
      farm.addProgram("correct", () -> farm.startInstance(Set.of(), EnumSet.allOf(Feature.class)));
      farm.submitCampaign("correct", "snapshot-isolation", "snapshot-isolation");
      farm.submitCampaign("in-memory", isolation, "snapshot-isolation");

      TaskResult result = runTask(farm, new Task.Backdate(0, "c3", caseId, List.of(), false, "c2"));

      assertThat(((TaskResult.Backdated) result).baseline().verdict()).isEqualTo(expected);
    }
  }

  /** The program of a baseline can lie outside its bundle, and be replaced between campaigns. */
  @Test
  void baselineGivesItsPresentBuildReplyAlthoughTheWorkerHasAnEarlierOne(@TempDir Path directory)
      throws Exception {
    try (SimulatedFarm farm =
        new SimulatedFarm(directory, 1, Set.of(Bug.LOST_UPDATE), Duration.ofHours(1), 1)) {
      farm.runUntil(report -> !report.cases().isEmpty());
      String caseId = farm.getReport().cases().get(0).id();
      AtomicReference<String> reply = new AtomicReference<>("earlier");
      farm.addProgram(
          "replaced",
          () -> farm.startInstance(Set.of(), EnumSet.allOf(Feature.class), reply.get()));
      farm.submitCampaign("replaced", "snapshot-isolation", "snapshot-isolation");
      WorkerContext context = farm.workers.get(0).context();
      try (SlotBuilds otherSlot = openSlotBuilds(context)) {
        assertThat(otherSlot.getInstances("c2").fetchTargetInfo().build()).isEqualTo("earlier");
        reply.set("present");

        TaskResult result =
            runTask(farm, new Task.Backdate(0, "c1", caseId, List.of(), false, "c2"));

        assertThat(((TaskResult.Backdated) result).baseline().build()).isEqualTo("present");
      }
    }
  }

  private static SlotBuilds openSlotBuilds(WorkerContext context) {
    return new SlotBuilds(
        context.builds(), StartConcurrency.createSerial(), SlotCores.createUnpinned());
  }

  private static TaskResult runTask(SimulatedFarm farm, Task task) throws Exception {
    WorkerContext context = farm.workers.get(0).context();
    farm.workers.get(0).slots().forEach(Slot::close);
    try (SlotBuilds builds = openSlotBuilds(context)) {
      return new TaskRunner(
              context.link(), context.outbox(), builds, context.state().getIdentity(), farm)
          .runTask(task, new HeldTask(0));
    }
  }
}

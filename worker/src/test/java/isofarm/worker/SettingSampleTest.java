package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.work.Task;
import isofarm.config.Campaign;
import isofarm.history.format.FindingFormat;
import isofarm.search.SearchGuide;
import isofarm.standin.engine.Bug;
import isofarm.worker.build.SlotBuilds;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import isofarm.worker.task.HeldTask;
import isofarm.worker.task.TaskRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingSampleTest {
  /** The clock stands still during the runs, so triage gets no time. */
  @Test
  void firstSightingOfEachValueIsStoredWithoutTriage(@TempDir Path directory) throws Exception {
    try (SimulatedFarm farm =
        new SimulatedFarm(directory, 1, Set.of(Bug.LOST_UPDATE), Duration.ofSeconds(1), 1)) {
      String target =
          "{command: [server, '{port}', '{setting:mode}'], settings: {mode: [a, b, c, d, e, f, g, h]}}";
      Files.writeString(
          directory.resolve("main.yaml"),
          "{isolation: snapshot-isolation, target: " + target + "}");
      farm.submitTarget(
          target + "\nbaseline: main.yaml", "snapshot-isolation", "snapshot-isolation");
      farm.startCampaigns();
      Campaign campaign = farm.coordinator.getDefinition("c2").campaign();
      WorkerContext context = farm.workers.get(0).context();
      Set<Map<String, String>> sightedSettings = new HashSet<>();
      try (SlotBuilds builds =
          new SlotBuilds(
              context.builds(), StartConcurrency.createSerial(), SlotCores.createUnpinned())) {
        TaskRunner runner =
            new TaskRunner(
                context.link(), context.outbox(), builds, context.state().getIdentity(), farm);
        for (long seed = 1; sightedSettings.size() < 8; seed++) {
          Task.Fuzz task =
              new Task.Fuzz(
                  0,
                  "c2",
                  seed,
                  new SearchGuide(campaign).chooseParameters(seed),
                  Duration.ofMinutes(1));
          if (!runner.runSeed(task, new HeldTask(0)).sightingCounts().isEmpty()) {
            sightedSettings.add(campaign.target().drawSettings(seed).settings());
          }
          context.outbox().flushOutbox();
        }
      }

      assertThat(farm.listFindings())
          .map(
              each ->
                  FindingFormat.decodeFinding(farm.coordinator.downloadFinding(each.id()))
                      .origin()
                      .target()
                      .settings())
          .containsAll(sightedSettings);
    }
  }
}

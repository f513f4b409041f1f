package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.FindingState;
import isofarm.api.report.FindingSummary;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.Task;
import isofarm.history.finding.Label;
import isofarm.standin.engine.Bug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(300)
class WorkerSimulationTest {
  static final Set<Bug> BUGS = EnumSet.of(Bug.LOST_UPDATE);
  private static final Duration DURATION = Duration.ofMinutes(2);

  @TempDir Path directory;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("isofarm.simulationSeeds", 12));
  }

  private static boolean hasEnded(CampaignReport report) {
    return report.summary().state().hasEnded();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void losesNoSeedAndNoSightingUnderFaults(long seed) throws Exception {
    try (SimulatedFarm farm = new SimulatedFarm(directory, seed, BUGS, DURATION, 2)) {
      farm.runUntil(report -> report.summary().seeds().issued() >= 4);
      farm.faultProbability = 0.03;
      farm.runUntil(
          report ->
              hasEnded(report) || report.summary().elapsedSeconds() > 2 * DURATION.toSeconds());
      farm.faultProbability = 0;
      farm.runUntil(WorkerSimulationTest::hasEnded);

      CampaignSummary summary = farm.getReport().summary();
      assertThat(summary.seeds().completed()).isEqualTo(summary.seeds().issued());
      assertThat(summary.unfinishedTaskCount()).isZero();
      assertThat(summary.totals().seedCount()).isEqualTo(farm.results.size());
      assertThat(summary.totals().lostSightingCount()).isZero();
      assertThat(farm.listFindings())
          .extracting(FindingSummary::id)
          .hasSameElementsAs(farm.storedFindingIds);
      assertThat(farm.getReport().cases())
          .isNotEmpty()
          .allMatch(published -> published.label() != Label.FLAKY);
    }
  }

  @Test
  void spoolsBoundedSampleDuringOutageAndDeliversItAfterRestart() throws Exception {
    try (SimulatedFarm farm = new SimulatedFarm(directory, 1, BUGS, DURATION, 1)) {
      SimulatedFarm.SimulatedWorker worker = farm.workers.get(0);
      worker.slots().get(0).runNextTask();
      worker.context().sendHeartbeat();
      farm.beginOutage(Duration.ofSeconds(30));
      for (int runCount = 0; runCount < 100; runCount++) {
        worker.slots().get(0).runNextTask();
        worker.context().outbox().flushOutbox();
      }
      // The set-up check and the leased seed took three instances.
      assertThat(farm.startCount).hasValue(103);
      assertThat(worker.context().outbox().countUnsentSightings()).isBetween(1, 50);

      farm.restartWorker(0, true);
      farm.beginOutage(Duration.ZERO);
      WorkerContext restarted = farm.workers.get(0).context();
      restarted.outbox().flushOutbox();
      // The further sightings of a key become duplicates only once its first one is stored.
      restarted.outbox().flushOutbox();

      assertThat(farm.listFindings()).isNotEmpty();
      assertThat(restarted.outbox().countUnsentSightings()).isZero();
    }
  }

  @Test
  void slotReturnsAShrinkThatItCannotDownloadAndFuzzesOffline() throws Exception {
    try (SimulatedFarm farm = new SimulatedFarm(directory, 1, BUGS, DURATION, 1)) {
      SimulatedFarm.SimulatedWorker worker = farm.workers.get(0);
      worker.slots().get(0).runNextTask();
      worker.context().outbox().flushOutbox();
      worker.context().sendHeartbeat();
      farm.replyMapping =
          (methodName, reply) -> {
            farm.beginOutage(Duration.ofSeconds(50));
            return reply;
          };

      worker.slots().get(0).runNextTask();
      worker.slots().get(0).runNextTask();

      assertThat(Duration.ofNanos(farm.getNanos())).isLessThan(Duration.ofSeconds(50));
      assertThat(farm.listTasks().get(1)).isInstanceOf(Task.FindingTask.class);
      farm.replyMapping = (methodName, reply) -> reply;
      farm.beginOutage(Duration.ZERO);
      worker.context().sendHeartbeat();
      worker.context().outbox().flushOutbox();
      // A result follows its sightings, of which each flush sends one for each new key.
      worker.context().outbox().flushOutbox();
      assertThat(farm.getReport().summary().totals().offlineSeedCount()).isOne();
      assertThat(farm.listFindings())
          .extracting(FindingSummary::state)
          .containsOnly(FindingState.QUEUED);
    }
  }

  @Test
  void sightingsCountAsLostUntilCoordinatorHasDiskSpace() throws Exception {
    try (SimulatedFarm farm = new SimulatedFarm(directory, 1, BUGS, DURATION, 1)) {
      farm.isDiskFull = true;
      farm.runUntil(WorkerSimulationTest::hasEnded);
      assertThat(farm.listFindings()).isEmpty();
      assertThat(farm.getReport().summary().totals().lostSightingCount()).isPositive();

      farm.isDiskFull = false;
      farm.runUntil(report -> report.summary().totals().lostSightingCount() == 0);
      assertThat(farm.listFindings()).isNotEmpty();
    }
  }

  @Test
  void reductionsReuseInstanceOfEarlierTask() throws Exception {
    try (SimulatedFarm farm = new SimulatedFarm(directory, 1, BUGS, DURATION, 1)) {
      SimulatedFarm.SimulatedWorker worker = farm.workers.get(0);
      for (int reductionCount = 0; reductionCount < 5; ) {
        int startCount = farm.startCount.get();
        int taskCount = farm.listTasks().size();
        worker.slots().get(0).runNextTask();
        if (farm.listTasks().get(taskCount) instanceof Task.Reduce) {
          assertThat(farm.startCount).hasValue(startCount);
          reductionCount++;
        }
        worker.context().outbox().flushOutbox();
        worker.context().sendHeartbeat();
        farm.coordinator.advanceTime(Duration.ofSeconds(1));
      }
    }
  }

  @Test
  void runEndsAtFirstProgressCallIfInstructionPrecedesIt() throws Exception {
    try (SimulatedFarm farm = new SimulatedFarm(directory, 1, Set.of(), DURATION, 1)) {
      SimulatedFarm.SimulatedWorker worker = farm.workers.get(0);
      worker.slots().get(0).runNextTask();
      Task.Fuzz first = (Task.Fuzz) farm.listTasks().get(0);
      worker
          .context()
          .state()
          .applyReply(
              new HeartbeatReply(
                  List.of(), List.of(first.taskId() + 1), List.of(), 2, Duration.ZERO, ""));
      worker.slots().get(0).runNextTask();
      worker.slots().get(0).runNextTask();

      assertThat(farm.results.get(first.seed()).statistics().operationCount())
          .isGreaterThanOrEqualTo(600);
      assertThat(farm.results.get(first.seed() + 1).statistics().operationCount()).isLessThan(200);
    }
  }
}

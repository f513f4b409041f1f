package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.Task;
import isofarm.coordinator.Samples;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.FailOn;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class LostWorkersTest {
  private static final String DISCONNECTED = "most of the workers were disconnected";
  private static final String ANNOUNCED = "announced a sighting";

  private final FarmDriver farm = new FarmDriver();
  private final Map<String, Task> runsByWorker = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"true, true", "false, false"})
  void deadlineFailsACampaignWhoseWorkersAreDisconnected(boolean isDisconnected, boolean expected) {
    String id = startCampaignWithDeadlineIn200Seconds();
    runWorkers(175, "a", "b");

    // Worker b is silent in both cases.
    runWorkers(30, isDisconnected ? new String[0] : new String[] {"a"});

    assertShortfall(id, DISCONNECTED, expected);
  }

  @Test
  void silentWorkerThatReportedASpooledFindingFailsTheCampaign() {
    String id = submitCampaignWithDeadlineIn200Seconds();
    assertThat(farm.leaseTask("b")).isInstanceOf(Task.Fuzz.class);
    farm.coordinator.sendHeartbeat(
        new Heartbeat(
            farm.createIdentity("b"),
            List.of(),
            1,
            0,
            Duration.ZERO,
            List.of(id),
            null,
            List.of(id),
            null));

    runWorkers(205, "a");

    assertShortfall(id, ANNOUNCED, true);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, false"})
  void announcedSightingCountsBesideTheSpoolOfAnotherCampaign(
      boolean hasSighting, boolean expected) {
    String id = startCleanCampaignWithDeadlineIn200Seconds();
    List<String> unsentIds = List.of("c0", id);
    farm.coordinator.sendHeartbeat(
        new Heartbeat(
            farm.createIdentity("b"),
            List.of(),
            2,
            0,
            Duration.ZERO,
            unsentIds,
            null,
            hasSighting ? unsentIds : List.of("c0"),
            null));

    runWorkers(205, "a");

    assertShortfall(id, ANNOUNCED, expected);
  }

  /** Until the deadline, worker c equals a dead one, beside which the campaign must pass. */
  @Test
  @ExpectedToFail(value = "core-27", withExceptions = AssertionError.class)
  void campaignDoesNotPassWhileADisconnectedWorkerHoldsAFinding() {
    String id = finishCampaignWithoutOneWorker();
    int deliveredExitCode = computeExitCode(id);

    farm.addFinding(id, "key");

    assertThat(deliveredExitCode).isEqualTo(computeExitCode(id));
  }

  @Test
  void findingOfAReconnectedWorkerRejectsABuildThatHadPassed() {
    String id = finishCampaignWithoutOneWorker();
    assertThat(computeExitCode(id)).isZero();

    farm.addFinding(id, "key");

    assertThat(computeExitCode(id)).isOne();
  }

  private String finishCampaignWithoutOneWorker() {
    String id = startCleanCampaignWithDeadlineIn200Seconds();
    runWorkers(10, "a", "b", "c");
    runWorkers(200, "a", "b");
    return id;
  }

  private int computeExitCode(String id) {
    return ReportVerdict.judgeReport(farm.getReport(id), List.of(FailOn.NEW)).getExitCode();
  }

  @Test
  void campaignThatFailedForDisconnectedWorkersReportsTheirLateFindings() {
    String id = startCampaignWithDeadlineIn200Seconds();
    assertThat(farm.leaseTask("b")).isInstanceOf(Task.Fuzz.class);
    farm.advanceSeconds(175, "a", "b");
    farm.advanceSeconds(30);
    assertShortfall(id, DISCONNECTED, true);

    farm.addFinding(id, "key");

    assertThat(computeExitCode(id)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"a,200,true", "a,4000,true", "a b,200,false", "a replacement,200,false"})
  void campaignFailsIfMostWorkersStayDisconnectedAlthoughTheirSeedsWereReassigned(
      String connectedIds, int seconds, boolean expected) {
    String id =
        farm.submitCampaign(
            Samples.createCampaign(Duration.ofSeconds(seconds)).withFloor(null, null), null, false);
    runWorkers(2, "a", "b", "c");

    runWorkers(seconds + 1100, connectedIds.split(" "));

    assertShortfall(id, DISCONNECTED, expected);
  }

  @Test
  void restartedWorkerReplacesALostOneThatHadMoreSlots() {
    NightDriver nights = new NightDriver(farm);
    nights.campaign = Samples.createCampaign(Duration.ofSeconds(100)).withFloor(null, null);
    nights.startBuild("first", false);
    runWorkers(2, "killed");

    farm.slotCount = 1;
    runWorkers(110, "restarted");

    assertShortfall("c1", DISCONNECTED, false);
  }

  @Test
  void restartedSurvivorDoesNotReplaceALostWorker() {
    String id = startCleanCampaignWithDeadlineIn200Seconds();
    runWorkers(10, "a", "b", "c");
    runWorkers(100, "a");
    farm.coordinator.deregisterWorker("a");

    runWorkers(100, "restarted-a");

    assertShortfall(id, DISCONNECTED, true);
  }

  @Test
  void workersThatDeregisterAfterALossDoNotMakeItAMajority() {
    String id = startCleanCampaignWithDeadlineIn200Seconds();
    runWorkers(10, "a", "b", "c", "d", "e");
    runWorkers(100, "a", "b", "c");
    List.of("b", "c").forEach(farm.coordinator::deregisterWorker);

    runWorkers(100, "a");

    assertShortfall(id, DISCONNECTED, false);
  }

  @Test
  void workerThatDeregistersIsNotDisconnected() {
    String id = startCampaignWithDeadlineIn200Seconds();
    runWorkers(175, "a", "b");
    farm.coordinator.deregisterWorker("a");
    farm.coordinator.deregisterWorker("b");

    farm.advanceSeconds(30);

    assertShortfall(id, DISCONNECTED, false);
  }

  /** The campaign has one slot of each worker, as beside other campaigns. */
  @ParameterizedTest
  @CsvSource({"0", "90"})
  void campaignWithFewSlotsFailsIfMostWorkersAreDisconnected(int secondsBetweenLosses) {
    String id = submitCampaignWithDeadlineIn200Seconds();
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Fuzz.class);
    assertThat(farm.leaseTask("b")).isInstanceOf(Task.Fuzz.class);
    assertThat(farm.leaseTask("c")).isInstanceOf(Task.Fuzz.class);
    farm.advanceSeconds(175 - secondsBetweenLosses, "a", "b", "c");
    farm.advanceSeconds(secondsBetweenLosses, "a", "b");

    farm.advanceSeconds(30, "a");

    assertShortfall(id, DISCONNECTED, true);
  }

  @Test
  void campaignWithAFindingFailsIfMostWorkersAreSilent() {
    String id = startCampaignWithDeadlineIn200Seconds();
    List.of("b", "c").forEach(farm::leaseTask);
    farm.advanceSeconds(175, "a", "b", "c");

    farm.advanceSeconds(30, "a");

    assertShortfall(id, DISCONNECTED, true);
  }

  /** Cluster time stands still during the outage, so by it b and c were heard 6 s ago. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void workerThatIsSilentSinceAnOutageLeavesItsSeedWithoutResult(
      boolean reconnects, boolean expected) {
    farm.slotCount = 1;
    String id = submitCampaignWithDeadlineIn200Seconds();
    Map<String, Task> tasks = new TreeMap<>();
    List.of("a", "b", "c").forEach(workerId -> tasks.put(workerId, farm.leaseTask(workerId)));
    farm.advanceSeconds(134, "a", "b", "c");
    farm.coordinator.simulateOutage(Duration.ofSeconds(60));

    String[] workerIds = reconnects ? new String[] {"a", "b", "c"} : new String[] {"a"};
    for (String workerId : workerIds) {
      farm.reportOutcome(workerId, tasks.get(workerId), FarmDriver.SEED_OUTCOME);
    }
    farm.advanceSeconds(20, workerIds);

    assertShortfall(id, "no result", expected);
  }

  @Test
  void loneWorkerThatIsKilledTwiceAndRestartedPasses() {
    farm.slotCount = 1;
    String id =
        farm.submitCampaign(
            Samples.createCampaign(Duration.ofSeconds(45)).withFloor(null, null), null, false);
    for (int number = 0; number < 2; number++) {
      Task.Fuzz run = (Task.Fuzz) farm.leaseTask("w" + number);
      farm.advanceSeconds(13, "w" + number);
      farm.reportOutcome("w" + number, run, FarmDriver.SEED_OUTCOME);
      farm.leaseTask("w" + number);
      farm.advanceSeconds(1, "w" + number);
      sendHeartbeat("w" + (number + 1), List.of(), "w" + number);
    }
    Task run = farm.leaseTask("w2");
    farm.advanceSeconds(17, "w2");
    farm.reportOutcome("w2", run, FarmDriver.SEED_OUTCOME);
    farm.advanceSeconds(2, "w2");

    assertThat(farm.getSummary(id).state()).isEqualTo(CampaignState.FINISHED);
    assertThat(farm.getSummary(id).shortfall()).isNull();
  }

  @Test
  void workerOnACopyOfALiveWorkersDirectoryRevokesItsLeasesOnlyOnce() {
    String id = farm.submitCampaign(Duration.ofHours(1));
    farm.advanceSeconds(2, "original");
    sendHeartbeat("copy", List.of(), "original");
    farm.advanceSeconds(2);
    farm.leaseTask("original");

    sendHeartbeat("copy", List.of(), "original");
    farm.advanceSeconds(1);

    assertThat(farm.getSummary(id).seeds().leased()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void undeliveredSampleCountsBesideAStoredFindingUntilASuccessorTakesTheSpool(
      boolean isRestarted, boolean expected) {
    String id = startCampaignWithDeadlineIn200Seconds();
    sendHeartbeat("b", List.of(id), null);
    farm.advanceSeconds(2, "a");

    sendHeartbeat("c", List.of(), isRestarted ? "b" : null);
    runWorkers(205, "a", "c");

    assertShortfall(id, ANNOUNCED, expected);
  }

  private void sendHeartbeat(
      String workerId, List<String> sightingCampaignIds, String predecessorId) {
    farm.coordinator.sendHeartbeat(
        new Heartbeat(
            farm.createIdentity(workerId),
            List.of(),
            sightingCampaignIds.size(),
            0,
            Duration.ZERO,
            sightingCampaignIds,
            null,
            sightingCampaignIds,
            predecessorId));
    farm.advanceSeconds(1);
  }

  /**
   * Each of {@code workerIds} sends heartbeats, and completes a seed each second if it gets one.
   */
  private void runWorkers(int seconds, String... workerIds) {
    for (int second = 0; second < seconds; second++) {
      for (String workerId : workerIds) {
        Task run = runsByWorker.remove(workerId);
        if (run != null) {
          farm.reportOutcome(workerId, run, FarmDriver.SEED_OUTCOME);
        }
        if (farm.leaseTask(workerId) instanceof Task.Fuzz next) {
          runsByWorker.put(workerId, next);
        }
      }
      farm.advanceSeconds(1, workerIds);
    }
  }

  /** Unless {@code expected}, the campaign must have no shortfall of any kind. */
  private void assertShortfall(String id, String text, boolean expected) {
    assertThat(farm.getSummary(id).state()).isEqualTo(CampaignState.FINISHED);
    if (expected) {
      assertThat(farm.getSummary(id).shortfall()).contains(text);
    } else {
      assertThat(farm.getSummary(id).shortfall()).isNull();
    }
  }

  /** The campaign has a job that never ends, so only its deadline ends its drain. */
  private String startCampaignWithDeadlineIn200Seconds() {
    String id = submitCampaignWithDeadlineIn200Seconds();
    farm.addFinding(id, "key");
    farm.leaseTask("a");
    return id;
  }

  private String startCleanCampaignWithDeadlineIn200Seconds() {
    String id = submitCampaignWithDeadlineIn200Seconds();
    runWorkers(1, "a");
    return id;
  }

  private String submitCampaignWithDeadlineIn200Seconds() {
    return farm.submitCampaign(
        Samples.createCampaign(Duration.ofSeconds(200), FarmDriver.START.plusSeconds(200), null)
            .withFloor(null, null),
        null,
        false);
  }
}

package isofarm.coordinator.state;

import static isofarm.coordinator.state.FarmDriver.BASE_SEED;
import static isofarm.coordinator.state.FarmDriver.SEED_OUTCOME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.report.SeedCounts;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.report.SeedLedgerReport.SeedRange;
import isofarm.api.report.SeedLedgerReport.SeedState;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Label;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** P4: no seed is silently dropped, and each result is recorded once. */
class LeaseRulesTest {
  private final FarmDriver farm = new FarmDriver();
  private final String campaignId = farm.submitCampaign(Duration.ofHours(8));

  @Test
  void repeatedRequestReturnsTheSameTask() {
    Task task = farm.leaseTask("a", "request");

    assertThat(farm.leaseTask("a", "request")).isEqualTo(task);
    assertThat(countSeeds().issued()).isEqualTo(1);
  }

  @Test
  void repeatedResultIsCountedOnce() {
    Task task = farm.leaseTask("a");

    assertThat(farm.reportOutcome("a", task, SEED_OUTCOME)).isEqualTo(ResultStatus.RECORDED);
    assertThat(farm.reportOutcome("a", task, SEED_OUTCOME)).isEqualTo(ResultStatus.RECORDED);
    assertThat(farm.getSummary(campaignId).totals().statistics()).isEqualTo(Samples.STATISTICS);
  }

  @Test
  void silentWorkerLosesItsSeedAfterSixtySecondsAndIsFenced() {
    Task.Fuzz first = (Task.Fuzz) farm.leaseTask("a");
    farm.advanceSeconds(59, "b");
    assertThat(countSeeds().leased()).isEqualTo(1);
    farm.advanceSeconds(1, "b");

    Task.Fuzz second = (Task.Fuzz) farm.leaseTask("b");
    assertThat(second.seed()).isEqualTo(first.seed());
    assertThat(second.parameters()).isEqualTo(first.parameters());
    farm.advanceSeconds(1, "a");
    assertThat(farm.sendHeartbeat("a").droppedTaskIds()).containsExactly(first.taskId());
    assertThat(farm.reportOutcome("a", first, SEED_OUTCOME)).isEqualTo(ResultStatus.FENCED);
    assertThat(farm.reportOutcome("a", second, SEED_OUTCOME)).isEqualTo(ResultStatus.FENCED);
    assertThat(farm.reportOutcome("b", second, SEED_OUTCOME)).isEqualTo(ResultStatus.RECORDED);
    assertThat(countSeeds()).isEqualTo(new SeedCounts(1, 0, 0, 1, 0, 0, 1));
  }

  @Test
  void leadersWithSkewedClocksNeitherExpireLiveWorkersNorKeepDeadOnes() {
    farm.leaseTask("live");
    farm.leaseTask("dead");
    for (int change = 0; change < 10; change++) {
      farm.coordinator.changeLeader();
      farm.coordinator.shiftWallClock(Duration.ofHours(change % 2 == 0 ? 5 : -9));
      farm.advanceSeconds(5);
      farm.advanceSeconds(2, "live");
    }

    assertThat(farm.getSeeds(campaignId).ranges())
        .containsExactly(
            new SeedRange(BASE_SEED, 1, SeedState.LEASED),
            new SeedRange(BASE_SEED + 1, 1, SeedState.PENDING));
  }

  @Test
  void uploadsThatCommitLateDoNotAdvanceTheClock() {
    farm.leaseTask("a");
    for (int upload = 0; upload < 20; upload++) {
      farm.coordinator.shiftWallClock(Duration.ofSeconds(-8));
      farm.addFinding(campaignId, "shape");
      farm.coordinator.shiftWallClock(Duration.ofSeconds(8));
      farm.advanceSeconds(1);
    }

    assertThat(countSeeds().leased()).isEqualTo(1);
  }

  @Test
  void leaseWhoseReplyWasLostIsReleased() {
    farm.forgetTask("a", farm.leaseTask("a"));
    farm.advanceSeconds(14, "a");
    assertThat(countSeeds().pending()).isZero();
    farm.advanceSeconds(1, "a");
    assertThat(countSeeds().pending()).isEqualTo(1);
  }

  @Test
  void stuckTaskOfLiveWorkerIsReassigned() {
    farm.leaseTask("a");
    for (int second = 0; second < 700; second++) {
      assertThat(countSeeds().pending()).isEqualTo(second > 670 ? 1 : 0);
      farm.coordinator.sendHeartbeat(farm.createHeartbeat("a", 7));
      farm.advanceSeconds(1);
    }
  }

  @Test
  void seedThatKillsWorkersGetsRecordedFailureAndOthersDoNot() {
    for (int attempt = 0; attempt < 12; attempt++) {
      String workerId = "w" + attempt;
      List<Task> tasks = farm.leaseTasks(workerId, 3);
      if (tasks.stream().noneMatch(task -> ((Task.Fuzz) task).seed() == BASE_SEED)) {
        tasks.forEach(task -> farm.reportOutcome(workerId, task, SEED_OUTCOME));
      }
      farm.advanceSeconds(60);
    }

    SeedLedgerReport seeds = farm.getSeeds(campaignId);
    assertThat(seeds.ranges().get(0)).isEqualTo(new SeedRange(BASE_SEED, 1, SeedState.FAILED));
    assertThat(seeds.failureCauses()).containsOnlyKeys(BASE_SEED);
    assertThat(seeds.failureCauses().get(BASE_SEED)).contains("5 attempts", "stopped responding");
  }

  @Test
  void resultOfTheWrongTypeIsRefusedAndKeepsTheLease() {
    Task task = farm.leaseTask("a");

    assertThatThrownBy(
            () -> farm.reportOutcome("a", task, farm.createCase(4, Label.FLAKY, Samples.CAUSE)))
        .hasMessageContaining("does not match");
    assertThat(countSeeds().leased()).isEqualTo(1);
  }

  @Test
  void offlineResultsAreCountedOnceInAnyOrderAndApartFromLeasedSeeds() {
    for (long number : new long[] {2, 0, 2, 1, 0, 1}) {
      farm.apply(
          new Command.RecordOffline(campaignId, "a", number, 7, SEED_OUTCOME), ResultStatus.class);
    }

    assertThat(farm.getSummary(campaignId).totals().offlineSeedCount()).isEqualTo(3);
    assertThat(countSeeds().issued()).isZero();
  }

  @Test
  void stateDoesNotGrowWithResultsOrSightings() throws IOException {
    int[] sizes = new int[2];
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 2000; index++) {

        farm.reportOutcome(
            "a",
            farm.leaseTask("a"),
            new Outcome.Seed("b", Samples.STATISTICS, Map.of("crash", 1), true));
      }
      sizes[round] = FarmDriver.writeSnapshot(farm.machine).length;
    }

    assertThat(sizes[1]).isLessThan(sizes[0] + 20);
    assertThat(farm.getSummary(campaignId).totals().targetFailureCount()).isEqualTo(4000);
  }

  private SeedCounts countSeeds() {
    return farm.getSummary(campaignId).seeds();
  }
}

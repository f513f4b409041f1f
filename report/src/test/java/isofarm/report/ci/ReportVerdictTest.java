package isofarm.report.ci;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.report.GroupStatus;
import isofarm.api.report.RetestSummary;
import isofarm.api.report.SeedCounts;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.FailureKind;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.FaultType;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.ReplayCounts;
import isofarm.report.Cases;
import isofarm.report.FakeSource;
import isofarm.verdict.FailOn;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ReportVerdictTest {
  private final FakeSource source = new FakeSource();
  private final Case writeSkew = Cases.createCase("a", Cases.WRITE_SKEW);

  @Test
  void cleanCampaignPasses() {
    assertVerdict(FailOn.ANY, 0, "No anomaly in 10,000 transactions from 100 seeds.");
  }

  @ParameterizedTest
  @CsvSource({
    "NEW,ANY,1", "NEW,NEW,1", "NEW,REGRESSED,0",
    "REGRESSED,ANY,1", "REGRESSED,NEW,0", "REGRESSED,REGRESSED,1",
    "STILL_FAILING,ANY,1", "STILL_FAILING,NEW,0", "STILL_FAILING,REGRESSED,0"
  })
  void failOnSelectsGroupsByStatus(GroupStatus status, FailOn failOn, int expectedExitCode) {
    source.publishCase(writeSkew, status, false);
    assertVerdict(failOn, expectedExitCode, "1 " + status + " group");
  }

  @Test
  void campaignThatReachedNoneOfItsFaultsIsInconclusive() {
    source.faultCounts = Map.of();
    assertVerdict(FailOn.ANY, 3, "no run reached a fault");
  }

  @ParameterizedTest
  @CsvSource({
    "KILL, kill",
    "PAUSE, pause",
    "PARTITION, stall",
    "PARTITION, delay-message",
    "SLOW_DISK, hold-write",
    "SLOW_DISK, hold-sync",
    "POWER_LOSS, power-loss",
    "DISK_ERROR, fill-disk",
    "CLOCK, shift-clock"
  })
  void passNeedsEachListedFault(FaultType type, String stepName) {
    boolean isKill = type == FaultType.KILL;
    source.faults = List.of(isKill ? FaultType.POWER_LOSS : FaultType.KILL, type);
    String otherName = isKill ? "power-loss" : "kill";
    source.faultCounts = Map.of(otherName, 9L);
    assertVerdict(FailOn.ANY, 3, "no run reached a fault of the kind " + type);

    source.faultCounts = Map.of(otherName, 9L, stepName, 1L);
    assertVerdict(FailOn.ANY, 0, "");
  }

  @ParameterizedTest
  @CsvSource({
    "ABSENT,false,1,'1 introduced group. For group-a, the waived build does not have it.'",
    "REPRODUCED,false,0,1 new group",
    ",false,3,no build has been accepted; `isofarm accept nightly-1`",
    ",true,0,muted"
  })
  void failOnIntroducedNeedsEvidenceFromTheBaseline(
      Verdict verdict, boolean isMuted, int expectedExitCode, String expectedReason) {
    source.baseline = verdict == null ? null : new BaselineResult("main", verdict, "", null);
    source.publishCase(writeSkew, GroupStatus.NEW, isMuted);
    assertVerdict(FailOn.INTRODUCED, expectedExitCode, expectedReason);
  }

  @Test
  void unreducedFindingsFailANightButAreNotCountedAsGroups() {
    source.isProvisional = true;
    source.addPendingGroup(Cases.createCase("b", Cases.LOST_UPDATE), GroupStatus.NEW, false);
    assertVerdict(FailOn.NEW, 1, "Anomalies found: unreduced findings of 1 new type.");
    source.publishCase(writeSkew, GroupStatus.NEW, false);
    assertVerdict(FailOn.NEW, 1, "1 new group, and unreduced findings of 1 new type.");
  }

  @Test
  void mutedGroupPassesAndIsNamed() {
    source.publishCase(writeSkew, GroupStatus.NEW, true);
    source.sightingCount = 5;
    assertVerdict(FailOn.ANY, 0, "muted");
  }

  @Test
  void anomalyTakesPrecedenceOverFailure() {
    source.publishCase(writeSkew, GroupStatus.NEW, false);
    source.state = CampaignState.CANCELLED;
    source.committedCount = 0;
    assertVerdict(FailOn.ANY, 1, "1 new group");
  }

  @ParameterizedTest
  @CsvSource({"NEW,false,1", "NEW,true,0", "STILL_FAILING,false,0"})
  void pendingFindingCountsAsItsGroup(GroupStatus status, boolean muted, int expectedExitCode) {
    source.addPendingGroup(writeSkew, status, muted);
    assertVerdict(FailOn.NEW, expectedExitCode, "1 " + status + " group");
  }

  @Test
  void failedSeedIsInconclusive() {
    source.seeds = new SeedCounts(100, 0, 0, 99, 1, 0, 4);

    assertVerdict(FailOn.ANY, 3, "1 seed failed");
  }

  @Test
  void sightingWithoutFindingIsInconclusive() {
    source.publishCase(writeSkew, GroupStatus.NEW, true);
    source.lostSightingCount = 2;
    assertVerdict(FailOn.ANY, 3, "2 sightings");
  }

  @ParameterizedTest
  @EnumSource(names = {"QUEUED", "FUZZING", "DRAINING", "CANCELLED"})
  void unfinishedCampaignIsInconclusive(CampaignState state) {
    source.state = state;
    assertVerdict(FailOn.ANY, 3, state.toString());
  }

  @ParameterizedTest
  @CsvSource({"INVALID_SETUP,2", "FAILED_SETUP,3"})
  void setupFailureGivesItsCause(FailureKind kind, int expectedExitCode) {
    source.state = CampaignState.FAILED;
    source.failure = new TaskResult.Failed(kind, "no such level");
    assertVerdict(FailOn.ANY, expectedExitCode, "no such level");
  }

  @ParameterizedTest
  @CsvSource({"1000,0,No anomaly", "999,3,floor of 10%"})
  void commitRateHasFloor(long committedCount, int expectedExitCode, String expectedReason) {
    source.committedCount = committedCount;
    assertVerdict(FailOn.ANY, expectedExitCode, expectedReason);
  }

  @ParameterizedTest
  @CsvSource({"80,0,No anomaly", "79,3,79 of 100 seeds", "0,3,no seed completed"})
  void completedSeedsHaveFloor(long completed, int expectedExitCode, String expectedReason) {
    source.seeds = new SeedCounts(100, 0, 0, completed, 0, 100 - completed, 0);
    assertVerdict(FailOn.ANY, expectedExitCode, expectedReason);
  }

  @ParameterizedTest
  @CsvSource({"50,0,but the target crashed or hung in 50 runs", "51,3,51 of 100 runs"})
  void targetFailuresHaveThreshold(long failureCount, int expectedExitCode, String expectedReason) {
    source.targetFailureCount = failureCount;
    assertVerdict(FailOn.ANY, expectedExitCode, expectedReason);
  }

  @ParameterizedTest
  @CsvSource({"FIXED,FIXED,0", "INCONCLUSIVE,ABSENT,0", "INCONCLUSIVE,INCONCLUSIVE,3"})
  void onlyDivergedRetestIsInconclusive(
      GroupStatus status, CaseVerdict verdict, int expectedExitCode) {
    source.addRetest(
        writeSkew, status, new RetestSummary.Result(verdict, "", new ReplayCounts(20, 0), null));
    assertVerdict(FailOn.ANY, expectedExitCode, expectedExitCode == 0 ? "No anomaly" : "retest");
  }

  @Test
  void absentGroupWithoutControlNamesTheBundleKey() {
    source.addRetest(
        writeSkew,
        GroupStatus.INCONCLUSIVE,
        new RetestSummary.Result(CaseVerdict.ABSENT, "", new ReplayCounts(20, 0), null));
    assertVerdict(FailOn.ANY, 0, "(target.bundle keeps it): 1 group.");
  }

  private void assertVerdict(FailOn failOn, int expectedExitCode, String expectedReason) {
    ReportVerdict verdict = ReportVerdict.judgeReport(source.createReport(), List.of(failOn));
    assertThat(verdict.reason()).contains(expectedReason);
    assertThat(verdict.getExitCode()).isEqualTo(expectedExitCode);
  }
}

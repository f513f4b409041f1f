package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Submission;
import isofarm.api.report.GroupStatus;
import isofarm.api.work.FailureKind;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.FaultType;
import isofarm.config.Limit;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.queue.Job;
import isofarm.history.finding.ReplayCounts;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.FailOn;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The evidence that a fix, a lapse, a build range and an announcement need. */
class GroupEvidenceTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  @ParameterizedTest
  @CsvSource({"REPRODUCED,still-failing", "ABSENT,fixed"})
  void groupIsFixedOnlyAfterEveryCaseOfAVariant(Verdict secondVerdict, String expected) {
    publishFirstCase();
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c2", "x", "key");
    nights.startBuild("third", true);
    nights.reportVerdict(nights.listRetests().get(0), Verdict.ABSENT, null);
    assertThat(nights.listStatuses()).containsExactly("g1 inconclusive");
    nights.reportAllRetests(secondVerdict);
    assertThat(nights.listStatuses()).containsExactly("g1 " + expected);
  }

  @Test
  void retestOfIntroducedCaseGetsThePlainCauseKey() {
    nights.startBuild("good", true);
    nights.startBuild("first", true);
    farm.publishCase("c2", "x", FarmDriver.createCause("key", "x").asIntroduced().key());
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.startBuild("partly fixed", true);
    assertThat(nights.listRetests()).extracting(Task.Retest::causeKey).containsExactly("key");
  }

  @Test
  void allowedCaseDoesNotFailEvenTheSameBuild() {
    String bundleHash = farm.createHash();
    nights.startNight(bundleHash);
    farm.publishCase("c1", "x", "key");
    farm.addFinding("c1", "fingerprint");
    ObjectNode weaker = Json.MAPPER.valueToTree(nights.campaign);
    nights.campaign =
        Json.MAPPER.convertValue(weaker.put("model", "snapshot-isolation"), Campaign.class);
    nights.startNight(bundleHash);
    nights.reportAllRetests(Verdict.ALLOWED);
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
    assertThat(nights.getReport().pending()).isEmpty();
    assertThat(ReportVerdict.judgeReport(nights.getReport(), List.of(FailOn.ANY)).reason())
        .contains("Allowed by the model snapshot-isolation: 1 group");
  }

  @Test
  void fixedGroupStaysFixedAfterItsFeatureIsRetired() {
    publishFirstCase();
    nights.startBuild("fixed", true);
    nights.reportAllRetests(Verdict.ABSENT);
    nights.startBuild("without the task", true);
    nights.reportResult(
        nights.listRetests().get(0),
        new TaskResult.Retested(Verdict.UNDECIDABLE, "", new ReplayCounts(0, 0), null, null));
    assertThat(nights.listStatuses()).containsExactly("g1 fixed");
  }

  @Test
  void absenceStandsIfTheControlDoesNotStart() {
    publishFirstCase();
    nights.startBuild("fixed", true);
    nights.reportResult(
        nights.listRetests().get(0),
        new TaskResult.Retested(Verdict.ABSENT, "", NightDriver.NO_HIT, null, null));
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @Test
  void unfinishedRepetitionsOfAbsentFindingsDoNotFailACorrectBuild() {
    nights.startBuild("flood", true);
    IntStream.range(0, 30).forEach(index -> farm.addFinding("c1", "fingerprint" + index));
    nights.startBuild("fixed", true);
    nights.reportAllRetests(Verdict.ABSENT);
    nights.startBuild("later", true);
    nights.reportVerdict(nights.listRetests().get(0), Verdict.ABSENT, null);
    assertThat(nights.computeExitCode(FailOn.ANY)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"4,false,LAPSED", "1,false,INCONCLUSIVE", "4,true,INCONCLUSIVE"})
  void lapseCountsRunsAndOnlyFuzzingThatCanReachTheBug(
      int sightingRunCount, boolean disablesScan, GroupStatus expected) {
    nights.startNight(null);
    farm.addFinding("c1", "fingerprint");
    for (int index = 0; index < 4; index++) {
      nights.recordSeed(index, index < sightingRunCount ? Map.of("fingerprint", 300) : Map.of());
    }
    if (disablesScan) {
      nights.campaign =
          nights.campaign.withSearch(
              nights.campaign.search().withDisabledFeatures(List.of("scan")));
    }
    nights.startNight(null);
    nights.reportAllRetests(Verdict.UNDECIDABLE);
    IntStream.range(0, 4).forEach(index -> nights.recordSeed(index, Map.of()));
    assertThat(nights.getFirstGroup().status()).isEqualTo(expected);
  }

  @Test
  void rangeUsesTheReplaysOfACaseFromALaterNight() {
    List.of("good", "bad-1", "bad-2").forEach(build -> nights.startBuild(build, true));
    farm.addFinding("c3", "fingerprint");
    nights.startBuild("bad-3", true);
    nights.reportVerdict(
        nights.listRetests().get(0), Verdict.REPRODUCED, farm.publishCase("c4", "x", "key"));
    nights.reportAllComparisons(
        task -> task.definitionId().equals("c1") ? Verdict.ABSENT : Verdict.REPRODUCED);
    assertThat(nights.getFirstGroup().firstBadBuild().name()).isEqualTo("bad-1");
    assertThat(nights.getFirstGroup().lastGoodBuild().name()).isEqualTo("good");
  }

  @Test
  void buildOnWhichANewCaseFailsIsNotTheLastGoodOne() {
    publishFirstCase();
    for (String build : List.of("fix", "later")) {
      nights.startBuild(build, true);
      nights.reportAllRetests(Verdict.ABSENT);
    }
    farm.publishCase("c3", "x", "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);
    assertThat(nights.getFirstGroup().firstBadBuild().name()).isEqualTo("first");
    assertThat(nights.getFirstGroup().lastGoodBuild()).isNull();
  }

  @Test
  void failedComparisonAppearsInTheReport() {
    nights.startBuild("good", true);
    publishFirstCase();
    Task.Compare task = nights.listComparisons().get(0);
    for (int attempt = 0; attempt < Backlog.MAX_FAILURE_COUNT; attempt++) {
      farm.runTask(
          task, new Outcome.Failed(new TaskResult.Failed(FailureKind.ERROR, "closed pool"), true));
    }
    farm.advanceSeconds(3);
    assertThat(nights.getReport().cases().get(0).baseline().reason()).contains("closed pool");
    assertThat(nights.getFirstGroup().introduced()).isNull();
  }

  @Test
  void groupThatALaterComparisonRemovesIsNotAnnounced() {
    publishFirstCase();
    nights.startBuild("fixed", true);
    nights.reportAllRetests(Verdict.ABSENT);
    nights.webhook = Submission.WEBHOOK_VARIABLE;
    nights.startBuild("returned", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c3", "x", "key");

    nights.reportAllComparisons(Verdict.ABSENT);
    nights.finishNight();
    assertThat(farm.machine.readState(StateView::listNotifications)).containsOnlyKeys("g1");
  }

  @Test
  void leaderWithoutTheWebhookUrlKeepsTheCall() {
    nights.webhook = Submission.WEBHOOK_VARIABLE;
    publishFirstCase();
    farm.advanceSeconds(3);
    assertThat(farm.machine.readState(StateView::listNotifications)).containsOnlyKeys("g1");
  }

  @Test
  void groupLapsesInTheThirdNightWithoutItsFault() {
    Campaign withoutFault = nights.campaign;
    Campaign withFault =
        withoutFault.withTarget(
            withoutFault.target().withNodesAndFaults(1, List.of(FaultType.KILL)));
    nights.campaign = withFault;
    publishFirstCase();
    nights.recordSeed(1, Map.of("x", 1));
    nights.recordSeed(2, Map.of("x", 1));

    List<Integer> exitCodes = new ArrayList<>();
    for (int night = 0; night < 5; night++) {
      nights.campaign = night < 4 ? withoutFault : withFault;
      nights.startBuild("build-" + night, true);
      nights.reportAllRetests(Verdict.UNDECIDABLE);
      IntStream.range(0, night < 4 ? 9 : 1).forEach(index -> nights.recordSeed(index, Map.of()));
      exitCodes.add(nights.computeExitCode(FailOn.ANY));
    }

    assertThat(exitCodes).containsExactly(3, 3, 0, 0, 3);
  }

  @ParameterizedTest
  @CsvSource({"ABSENT,true", "ABSENT,false", "UNDECIDABLE,true", "UNDECIDABLE,false"})
  void nightsThatFinishFewRetestsStillClearAFlood(Verdict verdict, boolean hasBundle) {
    nights.startBuild("flood", hasBundle);
    IntStream.range(0, 30).forEach(index -> farm.addFinding("c1", "fingerprint" + index));

    List<Integer> exitCodes = new ArrayList<>();
    for (int night = 0; night < 7; night++) {
      nights.startBuild("fixed-" + night, hasBundle);
      for (int retestCount = 0; retestCount < 5 && !nights.listRetests().isEmpty(); retestCount++) {
        nights.reportVerdict(getNextRetest(), verdict, null);
      }
      exitCodes.add(nights.computeExitCode(FailOn.ANY));
    }

    assertThat(exitCodes).containsExactly(3, 3, 3, 3, 3, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({"true,false,1", "true,true,1", "false,false,0"})
  void archivedFailureCountsAgainstItsBundle(
      boolean repeatsBundle, boolean isDeleted, int expected, @TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    String bundleHash = archiving.farm.createHash();
    archiving.startNight(archiving.farm.createHash());
    String caseId = archiving.farm.publishCase("c1", "x", "key");
    for (int night = 2; night <= 12; night++) {
      archiving.startNight(night == 3 ? bundleHash : archiving.farm.createHash());
      archiving.reportAllRetests(Verdict.REPRODUCED);
      archiving.farm.coordinator.archiveDueCampaigns();
    }
    archiving.farm.publishCase("c12", "x", "key");
    if (isDeleted) {
      archiving.farm.deleteFinding(caseId);
    }
    archiving.startNight(repeatsBundle ? bundleHash : archiving.farm.createHash());
    while (!archiving.listRetests().isEmpty()) {
      archiving.reportAllRetests(Verdict.ABSENT);
    }

    assertThat(archiving.computeExitCode(FailOn.ANY)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"ALLOWED,0", "REPRODUCED,1"})
  void declaredLimitStillAllowsAnErrorAfterItsRejectionIsArchived(
      Verdict verdict, int expected, @TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    String bundleHash = archiving.farm.createHash();
    archiving.farm.anomaly = "error-reply";
    archiving.startNight(bundleHash);
    archiving.farm.addFinding("c1", "x");
    for (int night = 2; night <= 6; night++) {
      archiving.startNight(bundleHash);
      archiving.reportAllRetests(Verdict.REPRODUCED);
      archiving.farm.coordinator.archiveDueCampaigns();
    }
    TargetSpec target = archiving.campaign.target();
    archiving.campaign =
        archiving.campaign.withTarget(
            target.withTolerances(target.statementTimeout(), Map.of(Limit.VALUE_BYTES, 1000L)));
    for (int night = 7; night <= 12; night++) {
      archiving.startNight(bundleHash);
      archiving.reportAllRetests(verdict);
      archiving.farm.coordinator.archiveDueCampaigns();

      assertThat(archiving.computeExitCode(FailOn.ANY)).as("night %d", night).isEqualTo(expected);
    }
  }

  /** Returns the retest that a drain starts next. */
  private Task.Retest getNextRetest() {
    return farm.machine.readState(
        view ->
            (Task.Retest)
                view.state.getBacklog(view.state.getCampaign(nights.campaignId)).listJobs().stream()
                    .min(Comparator.comparing(Job::jobClass).thenComparing(Job.ORDER))
                    .orElseThrow()
                    .task());
  }

  @Test
  void callForAGroupThatEndsMutedLeavesTheOutbox() {
    nights.webhook = Submission.WEBHOOK_VARIABLE;
    publishFirstCase();
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.finishNight();

    farm.advanceSeconds(3);

    int callCount = farm.machine.readState(view -> view.state.notifications.size());
    assertThat(callCount).isZero();
  }

  private void publishFirstCase() {
    nights.startBuild("first", true);
    farm.publishCase(nights.campaignId, "x", "key");
  }
}

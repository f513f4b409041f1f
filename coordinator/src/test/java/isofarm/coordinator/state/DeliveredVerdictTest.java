package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Identifier;
import isofarm.api.campaign.Submission;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.command.Timeouts;
import isofarm.history.finding.Label;
import isofarm.history.run.RunStatistics;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a campaign that finished and delivered its verdict is a baseline or a report. */
class DeliveredVerdictTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  @BeforeEach
  void startSecondNight() {
    nights.startNight(farm.createHash());
    nights.startNight(farm.createHash());
  }

  @Test
  void runningCampaignIsNoBaseline() {
    nights.recordSeed(0, Map.of());
    nights.startCampaign(farm.createHash());
    assertThat(getBaselineId("c3")).isEqualTo("c1");
  }

  @Test
  void campaignWithoutSeedIsNoBaseline() {
    nights.endCampaign();
    nights.startCampaign(farm.createHash());
    assertThat(getBaselineId("c3")).isEqualTo("c1");
  }

  @Test
  void campaignWithTooLittleEvidenceIsNoBaseline() {
    farm.reportOutcome(
        "a", farm.leaseTask("a"), new Outcome.Seed("build-1", RunStatistics.ZERO, Map.of(), false));
    nights.endCampaign();
    nights.startCampaign(farm.createHash());
    assertThat(getBaselineId("c3")).isEqualTo("c1");
  }

  @ParameterizedTest
  @CsvSource({"UNUSABLE,c1", "ABSENT,c2", "REPRODUCED,c2"})
  void campaignIsBaselineOnlyIfItsComparisonsDecided(Verdict verdict, String expectedId) {
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(verdict);
    nights.startNight(farm.createHash());
    assertThat(getBaselineId("c3")).isEqualTo(expectedId);
  }

  @Test
  void queuedCampaignGetsItsBaselineWhenItStarts() {
    farm.submitCampaign(nights.campaign, farm.createHash(), true);
    nights.finishNight();
    farm.leaseTask("a");
    assertThat(getBaselineId("c3")).isEqualTo("c2");
  }

  @Test
  void findingThatReopensItsCampaignIsNewInTheNext() {
    nights.finishNight();
    farm.advanceSeconds(1);
    changePhase(CampaignState.FINISHED, CampaignState.DRAINING);
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    changePhase(CampaignState.DRAINING, CampaignState.FINISHED);
    assertThirdNightReportsNewGroup();
  }

  @Test
  void runningCampaignIsNoReportEvenAfterItHasFinished() {
    farm.publishCase("c2", "x", "key");
    nights.startCampaign(farm.createHash());
    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.finishNight();
    assertThat(nights.listStatuses()).containsExactly("g1 new");
    farm.advanceSeconds(1);
    changePhase(CampaignState.FUZZING, CampaignState.FINISHED);
    assertThat(nights.listStatuses()).containsExactly("g1 new");
  }

  @Test
  void finishedCampaignOfAKilledRunIsNoReport() {
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.finishNight();
    farm.apply(new Command.Cancel("c2", true), Identifier.class);
    assertThirdNightReportsNewGroup();
  }

  @ParameterizedTest
  @CsvSource({"never,new,c2", "early,new,c2", "at-end,still-failing,c3"})
  void awaitedCampaignIsAReportOnlyOnceItsVerdictIsAcknowledged(
      String acknowledgement, String expectedStatus, String expectedBaselineId) {
    startAwaitedNight();
    farm.publishCase("c3", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    if (acknowledgement.equals("early")) {
      acknowledgeVerdict();
    }
    nights.finishNight();
    if (acknowledgement.equals("at-end")) {
      acknowledgeVerdict();
    }
    farm.advanceSeconds(15);
    nights.startCampaign(farm.createHash());
    nights.reportAllRetests(Verdict.REPRODUCED);

    assertThat(nights.listStatuses()).containsExactly("g1 " + expectedStatus);
    assertThat(getBaselineId("c4")).isEqualTo(expectedBaselineId);
    nights.finishNight();
    farm.advanceSeconds(1);
    farm.apply(new Command.AcknowledgeVerdict("c3"), Identifier.class);
    assertThat(nights.listStatuses()).containsExactly("g1 " + expectedStatus);
  }

  @Test
  void lateAcknowledgementDoesNotMakeAMissingBaselineAnExpiredOne() {
    nights.startNight(null);
    nights.recordSeed(0, Map.of());
    startAwaitedNight();
    nights.finishNight();
    farm.advanceSeconds(15);
    nights.startCampaign(farm.createHash());
    nights.finishNight();
    farm.advanceSeconds(1);
    assertThat(getBaselineId("c5")).isNull();

    farm.apply(new Command.AcknowledgeVerdict("c4"), Identifier.class);

    boolean hasExpiredBaseline =
        farm.machine.readState(
            view -> BaselinePolicy.hasExpiredBaseline(view.state, view.state.getCampaign("c5")));
    assertThat(hasExpiredBaseline).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true,c3", "false,c2"})
  void queuedCampaignWaitsBrieflyForTheAcknowledgementOfItsBaseline(
      boolean isAcknowledged, String expectedId) {
    startAwaitedNight();
    farm.submitCampaign(nights.campaign, farm.createHash(), true);
    nights.finishNight();
    assertThat(farm.leaseTask("a")).isNull();
    if (isAcknowledged) {
      acknowledgeVerdict();
    } else {
      farm.advanceSeconds(15);
    }

    assertThat(farm.leaseTask("a").campaignId()).isEqualTo("c4");
    assertThat(getBaselineId("c4")).isEqualTo(expectedId);
  }

  private void startAwaitedNight() {
    nights.finishNight();
    String bundleHash = farm.createHash();
    farm.apply(new Command.AddBundle(bundleHash), Boolean.class);
    nights.campaignId =
        farm.coordinator.submitCampaign(
            new Submission(
                "awaited", nights.campaign, 1, bundleHash, false, false, null, true, List.of()));
    farm.machine
        .readState(view -> view.getScheduling(Timeouts.DEFAULT).planStarts())
        .forEach(start -> farm.apply(start, Boolean.class));
  }

  private void acknowledgeVerdict() {
    farm.apply(new Command.AcknowledgeVerdict(nights.campaignId), Identifier.class);
  }

  @Test
  void resumedCancellationEndsAsCancelled() {
    farm.addFinding("c2", "x");
    farm.cancelCampaign("c2");

    resumeSecondNight();
    assertThat(farm.getSummary("c2").state()).isEqualTo(CampaignState.DRAINING);
    changePhase(CampaignState.DRAINING, CampaignState.FINISHED);
    assertThat(farm.getSummary("c2").state()).isEqualTo(CampaignState.CANCELLED);
  }

  @Test
  void mutedGroupWithoutAComparisonDoesNotHoldTheBaseline() {
    farm.addFinding("c2", "x");
    nights.editGroup(nights.getFirstGroup().id(), new GroupEdit.Mute(true));
    nights.startNight(farm.createHash());
    assertThat(getBaselineId("c3")).isEqualTo("c2");
  }

  @Test
  void bugThatReturnsAfterASkippedNightIsIntroduced() {
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.startBuild("fixed", true);
    nights.reportAllRetests(Verdict.ABSENT);
    farm.addFinding("c3", "other bug");
    nights.startBuild("returned", true);
    nights.reportVerdict(nights.listRetests().get(0), Verdict.REPRODUCED, null);
    nights.reportAllRetests(Verdict.ABSENT);
    farm.publishCase("c4", "x", "key");
    nights.reportAllComparisons(Verdict.REPRODUCED);
    assertThat(getBaselineId("c4")).isEqualTo("c2");
    assertThat(nights.computeExitCode(FailOn.INTRODUCED)).isOne();
    assertThat(nights.getFirstGroup().lastGoodBuild().name()).isEqualTo("fixed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void campaignStaysTheBaselineAfterEveryCampaignIsArchived(
      boolean isFormat3, @TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    archiving.startBuild("first", true);
    archiving.farm.publishCase("c1", "x", "key");
    for (int night = 2; night <= 5; night++) {
      archiving.startBuild("build-" + night, true);
      archiving.reportAllRetests(Verdict.REPRODUCED);
    }
    archiving.finishNight();
    archiving.farm.coordinator.shiftWallClock(Duration.ofDays(8));
    archiving.farm.advanceSeconds(1);
    archiving.farm.coordinator.archiveDueCampaigns();
    if (isFormat3) {
      archiving
          .farm
          .machine
          .readState(view -> view.state.campaigns)
          .forEach(campaign -> campaign.hadCompleteComparison = null);
    }
    archiving.startCampaign(archiving.farm.createHash());
    assertThat(archiving.farm.coordinator.getDefinition("c6").baselineId()).isEqualTo("c5");
  }

  @ParameterizedTest
  @CsvSource({"key,c3", "added bug,c2"})
  void addedSettingHoldsTheBaselineOnlyForAGroupThatTheBaselineMayLack(
      String causeKey, String expectedId, @TempDir Path directory) throws IOException {
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.setAlternatives(directory, "[1MB, 2MB]");
    nights.startNight(farm.createHash());
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c3", "x", causeKey);
    nights.reportAllComparisons(Verdict.UNUSABLE);
    nights.startNight(farm.createHash());
    assertThat(getBaselineId("c4")).isEqualTo(expectedId);
  }

  @ParameterizedTest
  @CsvSource({"ABSENT,c2", "UNUSABLE,c1"})
  void deletionDoesNotChangeTheBaseline(Verdict verdict, String expectedId) {
    String caseId = farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(verdict);
    if (verdict == Verdict.ABSENT) {
      farm.addReducedFinding("c2", "y", "key");
    }
    nights.finishNight();

    farm.deleteFinding(caseId);
    nights.startCampaign(farm.createHash());

    assertThat(getBaselineId("c3")).isEqualTo(expectedId);
  }

  @Test
  void addedValueOfASettingDoesNotHoldTheBaseline(@TempDir Path directory) throws IOException {
    nights.setAlternatives(directory, "[1MB, 2MB]");
    nights.startNight(farm.createHash());
    farm.publishCase("c3", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.setAlternatives(directory, "[1MB, 3MB]");
    nights.startNight(farm.createHash());
    nights.reportAllRetests(Verdict.REPRODUCED);
    farm.publishCase("c4", "x", "key");
    nights.reportAllComparisons(Verdict.UNUSABLE);

    nights.startNight(farm.createHash());

    assertThat(getBaselineId("c5")).isEqualTo("c4");
  }

  @Test
  void comparisonThatAResumptionCompletesMakesNoBaseline() {
    String id = farm.addReducedFinding("c2", "x", "key");
    nights.finishNight();
    resumeSecondNight();
    nights.publishFinding(
        id, farm.createCase(4, Label.CONFIRMED, FarmDriver.createCause("key", "x")));
    nights.reportAllComparisons(Verdict.ABSENT);
    changePhase(CampaignState.DRAINING, CampaignState.FINISHED);

    nights.startCampaign(farm.createHash());

    assertThat(getBaselineId("c3")).isEqualTo("c1");
  }

  @Test
  void bugThatReturnsAfterACancelledNightIsAnnounced() {
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.startBuild("fixed", true);
    nights.reportAllRetests(Verdict.ABSENT);
    farm.cancelCampaign("c3");
    nights.webhook = Submission.WEBHOOK_VARIABLE;
    nights.startBuild("returned", true);

    nights.reportAllRetests(Verdict.REPRODUCED);

    assertThat(farm.machine.readState(StateView::listNotifications)).containsOnlyKeys("g1");
  }

  @Test
  void firstCampaignWithoutSeedIsNoBaseline() {
    NightDriver empty = new NightDriver();
    empty.startNight(empty.farm.createHash());
    empty.endCampaign();

    empty.startCampaign(empty.farm.createHash());

    assertThat(empty.farm.coordinator.getDefinition("c2").baselineId()).isNull();
  }

  @Test
  void lateOfflineResultChangesTheRevisionThatAnArchivingChecks() {
    nights.finishNight();
    Function<StateView, String> query =
        view -> ArchiveRules.computeRevision(view.state, view.state.getCampaign("c2"));
    String revision = farm.machine.readState(query);

    farm.apply(
        new Command.AmendCampaign(
            "c2", new Command.RecordOffline("c2", "late", 0, 1, FarmDriver.SEED_OUTCOME)),
        ResultStatus.class);

    assertThat(farm.machine.readState(query)).isNotEqualTo(revision);
  }

  @Test
  void campaignWithALostSightingIsNoBaseline() {
    nights.recordSeed(0, Map.of("lost", 1));

    nights.startNight(farm.createHash());

    assertThat(getBaselineId("c3")).isEqualTo("c1");
  }

  @ParameterizedTest
  @CsvSource({"ABSENT,c3", "REPRODUCED,c4"})
  void campaignThatDidNotRetestAFixedCaseIsNoBaseline(Verdict earlierVerdict, String expectedId) {
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.startBuild("retested", true);
    nights.reportAllRetests(earlierVerdict);
    nights.startBuild("not retested", true);

    nights.startBuild("later", true);

    assertThat(getBaselineId("c5")).isEqualTo(expectedId);
  }

  private void resumeSecondNight() {
    Submission first =
        farm.machine.readState(view -> view.state.getCampaign("c2").header.submission());
    farm.coordinator.submitCampaign(
        new Submission(
            first.idempotencyKey(),
            first.campaign(),
            first.baseSeed(),
            first.bundleHash(),
            false,
            true));
  }

  private void assertThirdNightReportsNewGroup() {
    nights.startNight(farm.createHash());
    nights.reportAllRetests(Verdict.REPRODUCED);
    assertThat(nights.listStatuses()).containsExactly("g1 new");
    assertThat(getBaselineId("c3")).isEqualTo("c1");
  }

  private void changePhase(CampaignState from, CampaignState to) {
    farm.apply(new Command.ChangePhase("c2", from, to, null, null), Boolean.class);
  }

  private String getBaselineId(String campaignId) {
    return farm.machine.readState(view -> view.getDefinition(campaignId).baselineId());
  }
}

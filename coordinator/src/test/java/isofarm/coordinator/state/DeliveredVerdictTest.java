package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Identifier;
import isofarm.api.campaign.Submission;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.run.RunStatistics;
import isofarm.verdict.FailOn;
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

/** Only a delivered verdict reports a failure, and only a user moves the baseline. */
class DeliveredVerdictTest {
  private final NightDriver nights = new NightDriver();
  private final FarmDriver farm = nights.farm;

  @BeforeEach
  void startSecondNight() {
    nights.startNight(farm.createHash());
    nights.startNight(farm.createHash());
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNUSABLE", "ABSENT", "REPRODUCED"})
  void baselineMovesOnlyWhenABuildIsAccepted(Verdict verdict) {
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(verdict);
    nights.startNight(farm.createHash());
    nights.startNight(farm.createHash());
    assertThat(getBaselineId("c4")).isEqualTo("c1");

    farm.apply(new Command.AcceptBuild("c3"), Identifier.class);
    nights.startNight(farm.createHash());
    assertThat(getBaselineId("c5")).isEqualTo("c3");
  }

  @Test
  void queuedCampaignGetsItsBaselineWhenItStarts() {
    farm.submitCampaign(nights.campaign, farm.createHash(), true);
    nights.finishNight();
    nights.acceptBuild();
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
  @CsvSource({"never,new", "early,new", "at-end,still-failing"})
  void awaitedCampaignIsAReportOnlyOnceItsVerdictIsAcknowledged(
      String acknowledgement, String expectedStatus) {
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

    nights.finishNight();
    farm.advanceSeconds(1);
    farm.apply(new Command.AcknowledgeVerdict("c3"), Identifier.class);
    assertThat(nights.listStatuses()).containsExactly("g1 " + expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queuedCampaignWaitsBrieflyForTheAcknowledgementOfTheLastVerdict(boolean isAcknowledged) {
    startAwaitedNight();
    farm.publishCase("c3", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    farm.submitCampaign(nights.campaign, farm.createHash(), true);
    nights.finishNight();
    assertThat(farm.leaseTask("a")).isNull();
    if (isAcknowledged) {
      acknowledgeVerdict();
    } else {
      farm.advanceSeconds(15);
    }

    assertThat(farm.leaseTask("a").campaignId()).isEqualTo("c4");
    assertThat(farm.coordinator.getDefinition("c4").waivedIds())
        .isEqualTo(isAcknowledged ? List.of("c1", "c3") : List.of("c1"));
  }

  private void startAwaitedNight() {
    nights.finishNight();
    String bundleHash = farm.createHash();
    farm.apply(new Command.AddBundle(bundleHash), Boolean.class);
    nights.campaignId =
        farm.coordinator.submitCampaign(
            new Submission(
                "awaited",
                nights.campaign,
                1,
                bundleHash,
                false,
                false,
                null,
                true,
                List.of(),
                false,
                false,
                ""));
    farm.startCampaigns();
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
  void bugThatReturnsAfterAFixIsIntroducedAlthoughTheAcceptedBuildHasIt() {
    farm.publishCase("c2", "x", "key");
    nights.reportAllComparisons(Verdict.ABSENT);
    nights.acceptBuild();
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

  @Test
  void acceptedBuildStaysTheBaselineAfterEveryCampaignIsArchived(@TempDir Path directory) {
    NightDriver archiving = new NightDriver(new FarmDriver(directory));
    archiving.startBuild("first", true);
    archiving.farm.publishCase("c1", "x", "key");
    for (int night = 2; night <= 5; night++) {
      archiving.startBuild("build-" + night, true);
      archiving.reportAllRetests(Verdict.REPRODUCED);
    }
    archiving.finishNight();
    archiving.acceptBuild();
    archiving.farm.coordinator.shiftWallClock(Duration.ofDays(8));
    archiving.farm.advanceSeconds(1);
    archiving.farm.coordinator.archiveDueCampaigns();

    archiving.startCampaign(archiving.farm.createHash());
    assertThat(archiving.farm.coordinator.getDefinition("c6").baselineId()).isEqualTo("c5");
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
    farm.advanceSeconds(1);
    assertThat(farm.machine.readState(StateView::listNotifications)).containsOnlyKeys("g1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"no seed", "little evidence", "lost sighting", "running"})
  void firstCampaignThatCouldNotPassIsNoBaseline(String defect) {
    NightDriver first = new NightDriver();
    first.startNight(first.farm.createHash());
    if (defect.equals("little evidence")) {
      first.farm.reportOutcome(
          "a",
          first.farm.leaseTask("a"),
          new Outcome.Seed("build-1", RunStatistics.ZERO, Map.of(), false));
    } else if (!defect.equals("no seed")) {
      first.recordSeed(0, defect.equals("lost sighting") ? Map.of("lost", 1) : Map.of());
    }
    if (!defect.equals("running")) {
      first.endCampaign();
    }

    first.startCampaign(first.farm.createHash());

    assertThat(first.farm.coordinator.getDefinition("c2").baselineId()).isNull();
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

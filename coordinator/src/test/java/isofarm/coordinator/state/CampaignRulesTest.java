package isofarm.coordinator.state;

import static isofarm.coordinator.state.FarmDriver.SEED_OUTCOME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.api.work.FailureKind;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CampaignRulesTest {
  private static final TaskResult.Failed SETUP_FAILURE =
      new TaskResult.Failed(FailureKind.FAILED_SETUP, "no such file");

  private final FarmDriver farm = new FarmDriver();

  private String submitOneInstanceCampaign() {
    TargetSpec limitedTarget =
        Json.MAPPER.convertValue(
            Json.MAPPER.<ObjectNode>valueToTree(Samples.TARGET).put("max_instances", 1),
            TargetSpec.class);
    return farm.submitCampaign(
        Samples.createCampaign(Duration.ofHours(1)).withTarget(limitedTarget), null, false);
  }

  @Test
  void workersOfOneHostShareMaxInstancesUntilOneIsLost() {
    submitOneInstanceCampaign();
    submitOneInstanceCampaign();
    farm.host = "shared";
    farm.reportOutcome("a", farm.leaseTask("a"), SEED_OUTCOME);
    assertThat(farm.leaseTask("b")).isNull();

    farm.advanceSeconds(60, "b");
    assertThat(farm.leaseTask("b")).isNotNull();
    assertThat(farm.leaseTask("a")).isNull();

    farm.host = "other";
    assertThat(farm.leaseTask("c")).isNotNull();
  }

  @Test
  void slotBeyondMaxInstancesGetsOnlyOtherCampaigns() {
    String limited = submitOneInstanceCampaign();
    assertThat(farm.leaseTask("a").campaignId()).isEqualTo(limited);

    assertThat(farm.leaseTask("a")).isNull();
    assertThat(readSlotLimit()).isEqualTo(1);

    String unlimited = farm.submitCampaign(Duration.ofHours(1));
    assertThat(farm.leaseTasks("a", 4)).extracting(Task::campaignId).containsOnly(unlimited);
    assertThat(readSlotLimit()).isEqualTo(Integer.MAX_VALUE);
  }

  private int readSlotLimit() {
    farm.advanceSeconds(1, "a");
    return farm.sendHeartbeat("a").slotLimit();
  }

  @Test
  void clockStartsAtTheFirstLeaseAndCampaignFinishesOnceDrained() {
    String id = farm.submitCampaign(Duration.ofSeconds(10));
    farm.advanceSeconds(30);
    Task task = farm.leaseTask("a");
    farm.advanceSeconds(10, "a");

    assertThat(getState(id)).isEqualTo(CampaignState.DRAINING);
    assertThat(farm.leaseTask("a")).isNull();
    assertThat(farm.sendHeartbeat("a").expiringTaskIds()).containsExactly(task.taskId());
    farm.reportOutcome("a", task, SEED_OUTCOME);
    farm.advanceSeconds(1, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.FINISHED);
    assertThat(farm.getSummary(id).totals().fuzzSeconds()).isEqualTo(10);
  }

  @Test
  void seedOfDeadWorkerRunsDuringTheDrain() {
    String id = farm.submitCampaign(Duration.ofSeconds(10));
    farm.leaseTask("dead");
    farm.advanceSeconds(61, "b");

    Task.Fuzz task = (Task.Fuzz) farm.leaseTask("b");
    assertThat(task.timeLimit()).isPositive();
    farm.reportOutcome("b", task, SEED_OUTCOME);
    assertThat(farm.getSummary(id).seeds().completed()).isEqualTo(1);
  }

  @Test
  void cancelledCampaignAccountsForEverySeed() {
    String id = farm.submitCampaign(Duration.ofHours(1));
    List<Task> tasks = farm.leaseTasks("a", 3);
    farm.reportOutcome("a", tasks.get(1), SEED_OUTCOME);
    farm.cancelCampaign(id);

    assertThat(farm.reportOutcome("a", tasks.get(0), SEED_OUTCOME)).isEqualTo(ResultStatus.FENCED);
    assertThat(farm.getSeeds(id).ranges())
        .extracting(range -> range.state().toString())
        .containsExactly("abandoned", "completed", "abandoned");
  }

  @Test
  void seedWithAnUnattributedTargetFailureIsNotRepeated() {
    String id = farm.submitCampaign(Duration.ofHours(1));
    Task task = farm.leaseTasks("a", 1).get(0);

    farm.reportOutcome(
        "a",
        task,
        new Outcome.Failed(new TaskResult.Failed(FailureKind.UNATTRIBUTED, "EINTR"), false));

    assertThat(farm.getSeeds(id).ranges())
        .extracting(range -> range.state().toString())
        .containsExactly("failed");
  }

  @Test
  void submissionIsIdempotentAndRefusesAnotherTarget() {
    Campaign campaign = Samples.createCampaign(Duration.ofHours(1));
    Submission submission = new Submission("key", campaign, 1, null, false, false);
    Campaign other = campaign.withTarget(TargetSpec.forCommand(List.of("other")));

    assertThat(farm.coordinator.submitCampaign(submission))
        .isEqualTo(farm.coordinator.submitCampaign(submission));
    assertThatThrownBy(
            () ->
                farm.coordinator.submitCampaign(
                    new Submission("key", other, 1, null, false, false)))
        .hasMessageContaining("different target");
  }

  @Test
  void resumedCampaignContinuesUnfinishedShrinkFromItsCheckpoint() {
    Submission submission =
        new Submission("key", Samples.createCampaign(Duration.ZERO), 1, null, false, true);
    String id = farm.coordinator.submitCampaign(submission);
    String findingId = farm.addFinding(id, "shape");
    farm.saveCheckpoint(findingId, farm.leaseTask("a").taskId(), 50, null);
    farm.advanceSeconds(1801, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.FINISHED);
    assertThat(farm.getReport(id).pending().get(0).bestSize().operationCount()).isEqualTo(50);
    assertThat(farm.leaseTask("b")).isNull();

    farm.coordinator.submitCampaign(submission);
    assertThat(((Task.Reduce) farm.leaseTask("b")).hasCheckpoint()).isTrue();
  }

  @Test
  void resumedCampaignRunsTheVariantsAndLabelsThatItsDrainSkipped() {
    Submission submission =
        new Submission("key", Samples.createCampaign(Duration.ZERO), 1, null, false, true);
    String id = farm.coordinator.submitCampaign(submission);
    String caseId = farm.publishCase(id, "first", "cause");
    String variantId = farm.addReducedFinding(id, "second", "cause");
    farm.advanceSeconds(20, "a"); // The drain's timeout for the label.
    farm.advanceSeconds(5, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.FINISHED);

    farm.coordinator.submitCampaign(submission);
    farm.advanceSeconds(5, "a");

    assertThat(getState(id)).isEqualTo(CampaignState.DRAINING);
    assertThat(farm.leaseTasks("a", 2))
        .map(Task::getJobId)
        .containsExactly("publish/" + variantId, "confirm/" + caseId);
  }

  @Test
  void lateFindingReopensCampaignThatDrainedEarly() {
    String id = farm.submitCampaign(Duration.ZERO);
    farm.leaseTask("a");
    farm.advanceSeconds(2, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.FINISHED);

    farm.addFinding(id, "shape");
    farm.advanceSeconds(1, "a");
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Reduce.class);
  }

  @Test
  void deadlineEndsFuzzingEarlyAndLeavesUnfinishedFindingsPending() {
    String id =
        farm.submitCampaign(
            Samples.createCampaign(Duration.ofHours(8), FarmDriver.START.plusSeconds(1000), null),
            null,
            false);
    farm.addFinding(id, "shape");
    farm.leaseTask("a");
    farm.advanceSeconds(870, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.FUZZING);
    farm.advanceSeconds(15, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.DRAINING);
    farm.advanceSeconds(115, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.FINISHED);
    assertThat(farm.getReport(id).pending()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "100, false", "100, true"})
  void briefClockJumpPastTheDeadlineDoesNotInterruptFuzzing(
      int startSeconds, boolean changesLeader) {
    String id = startCampaignWithDeadlineInTwoHours();
    farm.advanceSeconds(startSeconds, "a");

    farm.coordinator.shiftWallClock(Duration.ofHours(3));
    if (changesLeader) {
      farm.coordinator.changeLeader();
    }
    for (int second = 0; second < 60; second++) {
      farm.coordinator.shiftWallClock(Duration.ofHours(second == 5 ? -3 : 0));
      farm.advanceSeconds(1, "a");
      assertThat(getState(id)).isEqualTo(CampaignState.FUZZING);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "-2, false", "-2, true"})
  void deadlineHoldsAlthoughTheLeadersClockIsWrong(int skewHours, boolean changesLeader) {
    String id = startCampaignWithDeadlineIn200Seconds();
    farm.advanceSeconds(10, "a");
    farm.coordinator.shiftWallClock(Duration.ofHours(skewHours));
    if (changesLeader) {
      farm.coordinator.changeLeader();
    }

    for (int second = 11; second <= 260; second++) {
      farm.advanceSeconds(1, "a");
      assertThat(getState(id))
          .as("second %d", second)
          .isEqualTo(
              second < 134
                  ? CampaignState.FUZZING
                  : second < 200 ? CampaignState.DRAINING : CampaignState.FINISHED);
    }
  }

  @Test
  void campaignThatIsSubmittedToALeaderWithAWrongClockFuzzes() {
    farm.coordinator.shiftWallClock(Duration.ofHours(2));
    farm.advanceSeconds(30);
    farm.advanceSeconds(1, "a", "b");

    String id = startCampaignWithDeadlineIn200Seconds();
    farm.advanceSeconds(130, "a", "b");

    assertThat(getState(id)).isEqualTo(CampaignState.FUZZING);
  }

  @ParameterizedTest
  @CsvSource({"c1,DRAINING", "c2,FINISHED"})
  void drainWaitsOnlyForTheSpoolOfItsOwnCampaign(String spooledId, CampaignState expected) {
    NightDriver nights = new NightDriver(farm);
    nights.campaign = Samples.createCampaign(Duration.ofSeconds(3));
    nights.startBuild("first", false);

    for (int second = 0; second < 8; second++) {
      farm.coordinator.sendHeartbeat(
          new Heartbeat(
              farm.createIdentity("a"),
              List.of(),
              1,
              0,
              Duration.ZERO,
              List.of(spooledId),
              null,
              List.of(spooledId),
              null));
      farm.advanceSeconds(1);
    }

    assertThat(getState("c1")).isEqualTo(expected);
  }

  @Test
  void outagesCountTowardsTheDeadline() {
    String id = startCampaignWithDeadlineIn200Seconds();
    for (int outage = 0; outage < 2; outage++) {
      farm.advanceSeconds(35, "a");
      farm.coordinator.simulateOutage(Duration.ofSeconds(60));
    }

    farm.advanceSeconds(9, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.DRAINING);
    farm.advanceSeconds(1, "a");
    assertThat(getState(id)).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void finishedCampaignStaysFinishedUnderALoneLeaderWhoseClockIsBehind() {
    String id = startCampaignWithDeadlineIn200Seconds();
    farm.advanceSeconds(200, "a");

    farm.coordinator.shiftWallClock(Duration.ofHours(-2));
    farm.coordinator.changeLeader();
    farm.advanceSeconds(90);

    assertThat(getState(id)).isEqualTo(CampaignState.FINISHED);
  }

  /** The campaign has a job that never ends, so only its deadline ends its drain. */
  private String startCampaignWithDeadlineIn200Seconds() {
    String id =
        farm.submitCampaign(
            Samples.createCampaign(
                Duration.ofHours(1),
                FarmDriver.START.plusNanos(farm.coordinator.getNanos()).plusSeconds(200),
                null),
            null,
            false);
    farm.addFinding(id, "key");
    farm.leaseTask("a");
    return id;
  }

  private String startCampaignWithDeadlineInTwoHours() {
    String id =
        farm.submitCampaign(
            Samples.createCampaign(
                Duration.ofHours(1), FarmDriver.START.plus(Duration.ofHours(2)), null),
            null,
            false);
    farm.leaseTask("a");
    return id;
  }

  @Test
  void findingThatIsCommittedAfterTheDecisionToFinishKeepsTheCampaignDraining() {
    String id = farm.submitCampaign(Duration.ZERO);
    farm.leaseTask("a");
    farm.advanceSeconds(1, "a");

    farm.addFinding(id, "key");
    farm.apply(
        new Command.ChangePhase(id, CampaignState.DRAINING, CampaignState.FINISHED, 0, null),
        Boolean.class);

    assertThat(getState(id)).isEqualTo(CampaignState.DRAINING);
  }

  @Test
  void campaignsShareWorkersEquallyUnlessQueued() {
    String first = farm.submitCampaign(Duration.ofHours(1));
    String second = farm.submitCampaign(Duration.ofHours(1));
    String queued = farm.submitCampaign(Samples.createCampaign(Duration.ofHours(1)), null, true);

    assertThat(farm.leaseTasks("a", 4))
        .extracting(Task::campaignId)
        .containsExactly(first, second, first, second);
    farm.cancelCampaign(first);
    assertThat(farm.leaseTask("a").campaignId()).isEqualTo(second);
    farm.cancelCampaign(second);
    assertThat(farm.leaseTask("a").campaignId()).isEqualTo(queued);
  }

  @Test
  void targetThatStartsNowhereFailsTheCampaignEarly() {
    String id = farm.submitCampaign(Duration.ofHours(8));
    for (int attempt = 0; attempt < 2; attempt++) {
      farm.reportResult("a", farm.leaseTask("a"), SETUP_FAILURE);
      assertThat(farm.leaseTask("a")).isNull();
      farm.advanceSeconds(1, "a");
    }

    assertThat(getState(id)).isEqualTo(CampaignState.FAILED);
    assertThat(farm.getSummary(id).failure()).isEqualTo(SETUP_FAILURE);
  }

  @Test
  void targetThatStartsNowhereFailsTheCampaignEarlyAlthoughCasesAwaitTheirRetests() {
    assertFailsEarlyBesideRetests(/* seedCount= */ null);
  }

  @Test
  @ExpectedToFail(value = "unstartable-build-holds-campaign", withExceptions = AssertionError.class)
  void targetThatStartsNowhereFailsACampaignOfOneSeedEarly() {
    assertFailsEarlyBesideRetests(/* seedCount= */ 1);
  }

  private void assertFailsEarlyBesideRetests(Integer seedCount) {
    NightDriver nights = new NightDriver(farm);
    nights.startNight(farm.createHash());
    for (int index = 0; index < 4; index++) {
      farm.publishCase("c1", "variant" + index, "key" + index);
    }
    if (seedCount != null) {
      nights.campaign = nights.campaign.withFloor(null, seedCount);
    }
    nights.startNight(farm.createHash());

    for (int second = 0; second < 120; second++) {
      Task task = farm.leaseTask("a");
      if (task != null) {
        farm.reportResult("a", task, SETUP_FAILURE);
      }
      farm.advanceSeconds(1, "a");
    }

    assertThat(getState("c2")).isEqualTo(CampaignState.FAILED);
  }

  @Test
  void controlBuildThatStartsNowhereDoesNotFailTheCampaignBesideABrokenWorker() {
    NightDriver nights = new NightDriver(farm);
    nights.startNight(farm.createHash());
    for (int index = 0; index < 4; index++) {
      farm.publishCase("c1", "variant" + index, "key" + index);
    }
    nights.startNight(farm.createHash());
    Task retest = farm.leaseTask("healthy");
    while (retest instanceof Task.Fuzz) {
      farm.reportResult("healthy", retest, new TaskResult.Released());
      retest = farm.leaseTask("healthy");
    }
    assertThat(retest).isInstanceOf(Task.Retest.class);
    farm.reportResult("healthy", retest, SETUP_FAILURE);

    for (int second = 0; second < 20; second++) {
      Task task = farm.leaseTask("broken");
      if (task != null) {
        farm.reportResult("broken", task, SETUP_FAILURE);
      }
      farm.advanceSeconds(1, "healthy", "broken");
    }

    assertThat(getState("c2")).isEqualTo(CampaignState.FUZZING);
    assertThat(farm.leaseTask("healthy")).isInstanceOf(Task.Fuzz.class);
  }

  @Test
  void oneBrokenWorkerFailsNeitherTheCampaignNorSeeds() {
    String id = farm.submitCampaign(Duration.ofHours(8));
    farm.leaseTask("healthy");
    for (int attempt = 0; attempt < 10; attempt++) {
      farm.reportResult("broken", farm.leaseTask("broken"), SETUP_FAILURE);
      farm.advanceSeconds(65, "healthy", "broken");
    }

    assertThat(getState(id)).isEqualTo(CampaignState.FUZZING);
    assertThat(farm.getSummary(id).seeds().failed()).isZero();
  }

  private CampaignState getState(String campaignId) {
    return farm.getSummary(campaignId).state();
  }

  @Test
  void campaignsTakeTurnsWhenTheyOutnumberTheSlots() {
    List<String> campaignIds =
        Stream.generate(() -> farm.submitCampaign(Duration.ofHours(1))).limit(3).toList();
    List<String> servedIds = new ArrayList<>();
    for (int turn = 0; turn < 3; turn++) {
      Task task = farm.leaseTask("a");
      servedIds.add(task.campaignId());
      farm.reportOutcome("a", task, FarmDriver.SEED_OUTCOME);
    }
    assertThat(servedIds).isEqualTo(campaignIds);
  }

  @Test
  void campaignWithoutSlotTakesOneFromAnotherOnceItsRunIsOneSecondOld() {
    String first = farm.submitCampaign(Duration.ofHours(1));
    List<Task> runs = farm.leaseTasks("a", 2);
    String second = farm.submitCampaign(Duration.ofHours(1));

    farm.coordinator.advanceTime(Duration.ofMillis(900));
    assertThat(farm.sendHeartbeat("a").expiringTaskIds()).isEmpty();
    farm.advanceSeconds(1, "a");
    assertThat(farm.sendHeartbeat("a").expiringTaskIds()).containsExactly(runs.get(0).taskId());
    // A run that is slow to end, as during its target's start, causes no second preemption.
    farm.advanceSeconds(29, "a");
    assertThat(farm.sendHeartbeat("a").expiringTaskIds()).containsExactly(runs.get(0).taskId());

    farm.reportOutcome("a", runs.get(0), SEED_OUTCOME);
    assertThat(farm.getSeeds(first).counts().leased()).isEqualTo(1);
    assertThat(farm.leaseTask("a").campaignId()).isEqualTo(second);
  }
}

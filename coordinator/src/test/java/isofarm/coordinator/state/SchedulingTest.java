package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.FailureKind;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.LeaseReply;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.leader.LeaderLoop;
import isofarm.coordinator.queue.JobClass;
import isofarm.coordinator.queue.Slot;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader's priorities, preemption, backup leases and replay jobs. */
class SchedulingTest {
  private final FarmDriver farm = new FarmDriver();
  private final String campaignId = farm.submitCampaign(Duration.ofMinutes(10));

  @Test
  void firstFindingPreemptsTheOldestRunWithoutWaitingForAHeartbeat() {
    Task oldest = farm.leaseTask("a");
    farm.advanceSeconds(2, "a");
    farm.leaseTasks("a", 7);
    CompletableFuture<HeartbeatReply> poll =
        farm.coordinator.getServices().heartbeats().acceptHeartbeat(farm.createHeartbeat("a", 0));
    assertThat(poll).isNotDone();

    farm.addFinding(campaignId, "key");
    farm.coordinator.advanceTime(LeaderLoop.PERIOD);

    assertThat(poll.getNow(null).expiringTaskIds()).containsExactly(oldest.taskId());
    farm.advanceSeconds(3, "a");
    assertThat(farm.sendHeartbeat("a").expiringTaskIds()).containsExactly(oldest.taskId());
  }

  @Test
  void firstFindingWaitsForTheEndOfARunThatCountsAsOneOfTheRequiredSeeds() {
    farm.cancelCampaign(campaignId);
    String id =
        farm.submitCampaign(
            Samples.createCampaign(Duration.ofMinutes(10)).withFloor(null, 100), null, false);
    List<Task> runs = farm.leaseTasks("a", 8);

    farm.addFinding(id, "key");
    farm.advanceSeconds(130, "a");

    assertThat(farm.sendHeartbeat("a").expiringTaskIds()).isEmpty();
    farm.reportOutcome("a", runs.get(0), FarmDriver.SEED_OUTCOME);
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Reduce.class);
  }

  @Test
  void idleSlotIsWokenInsteadOfPreemptingARun() throws IOException {
    Task owner = leasePublishTask();
    addReplays(owner, 1);
    Task replay = farm.leaseTask("a");
    farm.leaseTasks("a", 6);
    TaskReport report =
        new TaskReport("a", replay.taskId(), new TaskResult.ReplayOutput(new byte[0]));
    CompletableFuture<LeaseReply> poll =
        farm.coordinator
            .getServices()
            .dispatcher()
            .leaseTask(
                new LeaseRequest(
                    farm.createIdentity("a"), 1, "poll", report, Duration.ofSeconds(5)));
    assertThat(poll).isNotDone();

    addReplays(owner, 2);

    assertThat(((Task.Replay) poll.getNow(null).task()).replayId()).isEqualTo(2);
    farm.coordinator.advanceTime(LeaderLoop.PERIOD);
    assertThat(farm.sendHeartbeat("a").expiringTaskIds()).isEmpty();
  }

  @Test
  void replaysOfAFirstCasePreemptOneRunEach() {
    Task owner = leasePublishTask();
    farm.leaseTasks("a", 7);

    assertThat(addReplays(owner, 1, 2, 3).helperCount()).isEqualTo(7);
    farm.coordinator.advanceTime(LeaderLoop.PERIOD);
    assertThat(farm.sendHeartbeat("a").expiringTaskIds()).hasSize(3);
  }

  @Test
  void floodLeavesMostSlotsFuzzingAndANewKeyGoesFirst() {
    farm.publishCase(campaignId, "common", "g");
    List<String> ids =
        IntStream.range(0, 50)
            .mapToObj(
                index ->
                    farm.addFinding(
                        campaignId,
                        new Fingerprint("common", List.of(), index == 30 ? 10 : 50),
                        null,
                        null))
            .toList();
    String rare = farm.addFinding(campaignId, new Fingerprint("rare", List.of(), 500), null, null);

    List<Task> tasks = farm.leaseTasks("a", 8);

    assertThat(tasks)
        .filteredOn(Task.Reduce.class::isInstance)
        .extracting(task -> ((Task.Reduce) task).findingId())
        .containsExactly(rare, ids.get(30));
    assertThat(tasks).filteredOn(Task.Fuzz.class::isInstance).hasSize(5);
  }

  @Test
  void furtherVariantDoesNotDelayTheEndOfADrain() {
    farm.labelFinding(campaignId, farm.publishCase(campaignId, "first", "g"));
    String variantId = farm.addReducedFinding(campaignId, "second", "g");
    Task.Publish variant = (Task.Publish) farm.leaseTask("a");
    farm.advanceSeconds(602, "a");
    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.FINISHED);
    assertThat(farm.sendHeartbeat("a").droppedTaskIds()).containsExactly(variant.taskId());
    assertThat(farm.getReport(campaignId).pending())
        .singleElement()
        .matches(finding -> finding.id().equals(variantId));
  }

  @Test
  void drainWaitsForOneLabelOfEachCause() {
    farm.publishCase(campaignId, "first", "g");
    farm.publishCase(campaignId, "second", "g");
    farm.publishCase(campaignId, "first", "other");
    farm.advanceSeconds(602, "a");
    List<Task> labels = farm.leaseTasks("a", 3).stream().filter(Objects::nonNull).toList();
    assertThat(labels).hasSize(2).hasOnlyElementsOfType(Task.Confirm.class);
    for (Task label : labels) {
      assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
      farm.reportResult("a", label, FarmDriver.CONFIRMED_REPLAYS);
      farm.advanceSeconds(1, "a");
    }
    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void drainDoesNotWaitForAFailedPublicationOfAFurtherVariant() {
    farm.labelFinding(campaignId, farm.publishCase(campaignId, "first", "g"));
    farm.addReducedFinding(campaignId, "second", "g");
    for (int index = 0; index < Backlog.MAX_FAILURE_COUNT; index++) {
      Task.Publish variant = (Task.Publish) farm.leaseTask("a");
      farm.reportResult("a", variant, new TaskResult.Failed(FailureKind.ERROR, "error"));
    }

    farm.advanceSeconds(602, "a");

    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void drainWaitsForAVariantThatIsMuchShorterThanTheOnlyCase() {
    String firstId = farm.addReducedFinding(campaignId, "first", "g");
    var cause = FarmDriver.createCause("g", "first");
    farm.runTask(
        new Task.Publish(0, campaignId, firstId, cause, false, 0),
        farm.createCase(8, Label.CONFIRMED, cause));
    farm.runTask(
        new Task.Reduce(0, campaignId, farm.addFinding(campaignId, "second"), false, 0),
        new Outcome.Reduced(farm.createSchedule(4), FarmDriver.createCause("g", "second")));

    farm.advanceSeconds(601, "a");

    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Publish.class);
  }

  @ParameterizedTest
  @CsvSource({
    "5, stale read, DRAINING",
    "4, lost update, DRAINING",
    "4, stale read, FINISHED",
  })
  void drainWaitsForAVariantThatIsShorterOrHasTheAnomalyOfItsTitle(
      int caseOperationCount, String title, CampaignState expected) {
    String firstId = farm.addReducedFinding(campaignId, "first", "g");
    Cause cause = FarmDriver.createCause("g", "first");
    CaseRef published = farm.createCase(caseOperationCount, Label.CONFIRMED, cause).shrunkCase();
    farm.runTask(
        new Task.Publish(0, campaignId, firstId, cause, false, 0),
        new Outcome.Shrunk(published, "phantom:wr,rw", cause, null, null, null));
    farm.labelFinding(campaignId, firstId);
    farm.runTask(
        new Task.Reduce(0, campaignId, farm.addFinding(campaignId, "second"), false, 0),
        new Outcome.Reduced(farm.createSchedule(4), new Cause("g", "second", title, "")));

    farm.advanceSeconds(602, "a");

    assertThat(farm.getSummary(campaignId).state()).isEqualTo(expected);
  }

  @Test
  void drainWaitsForTheLabelOfTheFindingBehindACase() {
    var cause = FarmDriver.createCause("g", "first");
    String findingId = farm.addReducedFinding(campaignId, "first", "g");
    farm.runTask(
        new Task.Publish(0, campaignId, findingId, cause, false, 0),
        farm.createCase(4, Label.CONFIRMED, cause));

    farm.advanceSeconds(601, "a");

    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
  }

  @Test
  @ExpectedToFail(value = "known-18", withExceptions = AssertionError.class)
  void drainWaitsForALabelThatTakesLongerThanTheFuzzing() {
    farm.publishCase(campaignId, "first", "g");

    farm.advanceSeconds(1300, "a");

    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
  }

  @Test
  @ExpectedToFail(value = "known-25", withExceptions = AssertionError.class)
  void furtherVariantIsStillOfferedAfterTheDrain() {
    farm.labelFinding(campaignId, farm.publishCase(campaignId, "first", "g"));
    farm.addReducedFinding(campaignId, "second", "g");

    farm.advanceSeconds(810, "a");

    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Publish.class);
  }

  @Test
  void furtherVariantYieldsItsSlotOnceOnlyALabelHoldsTheDrain() {
    farm.slotCount = 1;
    farm.publishCase(campaignId, "first", "g");
    farm.addReducedFinding(campaignId, "second", "g");
    Task.Publish variant = (Task.Publish) farm.leaseTask("a");

    farm.advanceSeconds(801, "a");

    assertThat(farm.sendHeartbeat("a").droppedTaskIds()).containsExactly(variant.taskId());
    farm.forgetTask("a", variant);
    Task label = farm.leaseTask("a");
    assertThat(label).isInstanceOf(Task.Confirm.class);
    farm.reportResult("a", label, FarmDriver.CONFIRMED_REPLAYS);
    farm.advanceSeconds(1, "a");
    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void witnessedScheduleIsOfferedBesideAFlakyCase() {
    var cause = FarmDriver.createCause("g", "first");
    farm.runTask(
        new Task.Publish(
            0, campaignId, farm.addReducedFinding(campaignId, "first", "g"), cause, false, 0),
        new Outcome.Shrunk(
            farm.createCase(4, Label.FLAKY, cause).shrunkCase(),
            "signature",
            cause,
            farm.createCase(5, Label.WITNESSED, cause).shrunkCase(),
            null,
            null));

    assertThat(farm.getReport(campaignId).cases().get(0).confirmedSize()).isNotNull();
  }

  @Test
  void publicationAfterFlakyCasesIsToldTheirNumber() {
    var cause = FarmDriver.createCause("g", "first");
    for (int index = 0; index < 2; index++) {
      String findingId = farm.addReducedFinding(campaignId, "first", "g");
      farm.runTask(
          new Task.Publish(0, campaignId, findingId, cause, false, 0),
          farm.createCase(4, Label.FLAKY, cause));
      farm.labelFinding(campaignId, findingId);
    }
    farm.addReducedFinding(campaignId, "first", "g");

    assertThat(((Task.Publish) farm.leaseTask("a")).flakyCaseCount()).isEqualTo(2);
  }

  @Test
  void drainGivesEverySlotToRequiredJobsAndRevokesOptionalOnes() {
    farm.publishCase(campaignId, "first", "g");
    farm.addReducedFinding(campaignId, "second", "g");
    Task variant = farm.leaseTask("a");
    farm.advanceSeconds(600, "a");
    IntStream.range(0, 8).forEach(index -> farm.addFinding(campaignId, "first"));

    assertThat(farm.leaseTasks("a", 7)).hasOnlyElementsOfType(Task.Reduce.class);
    farm.advanceSeconds(1, "a");

    assertThat(farm.sendHeartbeat("a").droppedTaskIds()).containsExactly(variant.taskId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void jobOfASilentWorkerGetsASecondOneAndTheFirstResultCounts(boolean backupWins) {
    farm.addFinding(campaignId, "key");
    Task original = farm.leaseTask("silent");
    farm.advanceSeconds(3, "b");
    assertThat(farm.leaseTask("b")).isInstanceOf(Task.Fuzz.class);

    farm.advanceSeconds(1, "b");
    Task backup = farm.leaseTask("b");
    assertThat(backup.getJobId()).isEqualTo(original.getJobId());
    assertThat(farm.leaseTask("c")).isInstanceOf(Task.Fuzz.class);

    Outcome result = farm.createReduction(Samples.CAUSE);
    assertThat(
            backupWins
                ? farm.reportOutcome("b", backup, result)
                : farm.reportOutcome("silent", original, result))
        .isEqualTo(ResultStatus.RECORDED);
    assertThat(
            backupWins
                ? farm.reportOutcome("silent", original, result)
                : farm.reportOutcome("b", backup, result))
        .isEqualTo(ResultStatus.FENCED);
  }

  @Test
  void replayOfASilentHelperGoesToAnotherWithItsContent() {
    addReplays(leasePublishTask(), 5);
    farm.leaseTask("silent");
    farm.advanceSeconds(4, "a", "b");

    assertThat(((Task.Replay) farm.leaseTask("b")).content()).containsExactly(5);
  }

  @Test
  void replayIsReportedLostAfterAFailureOrALeaderChange() {
    Task owner = leasePublishTask();
    addReplays(owner, 1, 2);
    ReplayBatch poll =
        new ReplayBatch("a", owner.taskId(), List.of(), List.of(), List.of(1L, 2L), Duration.ZERO);

    farm.reportResult("b", farm.leaseTask("b"), new TaskResult.Failed(FailureKind.ERROR, "cause"));
    assertThat(farm.coordinator.exchangeReplays(poll).lostIds()).containsExactly(1L);

    farm.coordinator.changeLeader();
    assertThat(farm.coordinator.exchangeReplays(poll).lostIds()).containsExactly(1L, 2L);
  }

  @Test
  void helperIsToldToDropAReplayWhoseResultIsNoLongerNeeded() {
    Task owner = leasePublishTask();
    addReplays(owner, 1, 2);
    Task cancelled = farm.leaseTask("b");
    Task needed = farm.leaseTask("b");

    farm.coordinator.exchangeReplays(
        new ReplayBatch("a", owner.taskId(), List.of(), List.of(1L), List.of(), Duration.ZERO));
    farm.advanceSeconds(2, "a", "b");
    assertThat(farm.sendHeartbeat("b").droppedTaskIds()).containsExactly(cancelled.taskId());

    farm.reportResult("a", owner, new TaskResult.Released());
    farm.advanceSeconds(2, "a", "b");
    assertThat(farm.sendHeartbeat("b").droppedTaskIds()).contains(needed.taskId());
  }

  @Test
  void replaysEndWithTheirCancellationOrTheirOwnersLease() {
    Task owner = leasePublishTask();
    addReplays(owner, 1, 2, 3);

    farm.coordinator.exchangeReplays(
        new ReplayBatch("a", owner.taskId(), List.of(), List.of(1L), List.of(), Duration.ZERO));
    assertThat(((Task.Replay) farm.leaseTask("b")).replayId()).isEqualTo(2);

    farm.reportResult("a", owner, new TaskResult.Released());
    assertThat(farm.leaseTasks("b", 3)).noneMatch(Task.Replay.class::isInstance);
  }

  @Test
  void jobsOfADrainShareTheSlotsWithoutAJob() {
    Task owner = leasePublishTask();
    assertThat(addReplays(owner).idleCount()).isZero();

    farm.advanceSeconds(100, "a", "b");
    assertThat(addReplays(owner).idleCount()).isZero();
    farm.advanceSeconds(101, "a", "b");
    ReplayBatchReply slow = addReplays(owner);
    assertThat(slow.idleCount()).isEqualTo(slow.helperCount() / 2).isPositive();

    farm.advanceSeconds(400, "a", "b");
    int slotCount = addReplays(owner).helperCount() + 1;
    assertThat(addReplays(owner, 1).idleCount()).isEqualTo(slotCount - 1).isPositive();
    assertThat(farm.leaseTask("b")).isInstanceOf(Task.Replay.class);
    assertThat(addReplays(owner).idleCount()).isEqualTo(slotCount - 1);

    farm.addReducedFinding(campaignId, "w", "h");
    Task other = farm.leaseTask("a");
    assertThat(other).isInstanceOf(Task.Publish.class);
    assertThat(addReplays(owner).idleCount()).isEqualTo((slotCount - 1) / 2);

    addReplays(other, LongStream.range(0, slotCount).toArray());
    assertThat(addReplays(owner).idleCount()).isZero();
  }

  @Test
  void replayBeyondTheMemoryLimitIsRefusedUntilMemoryIsFree() {
    long ownerId = leasePublishTask().taskId();
    byte[] content = new byte[1 << 20];
    List<ReplayBatch.Entry> added =
        LongStream.range(0, 128).mapToObj(id -> new ReplayBatch.Entry(id, content)).toList();

    assertThat(
            farm.coordinator
                .exchangeReplays(
                    new ReplayBatch("a", ownerId, added, List.of(), List.of(), Duration.ZERO))
                .lostIds())
        .containsExactly(127L);
    assertThat(
            farm.coordinator
                .exchangeReplays(
                    new ReplayBatch(
                        "a",
                        ownerId,
                        added.subList(127, 128),
                        List.of(0L),
                        List.of(),
                        Duration.ZERO))
                .lostIds())
        .isEmpty();
  }

  @Test
  void jobOccupiesAsManySlotsAsItHasCores() {
    String findingId = farm.addReducedFinding(campaignId, "v", "g");
    Task task = new Task.Publish(0, campaignId, findingId, Samples.CAUSE, false, 0);

    farm.apply(
        new Command.GrantLease(
            new Slot(farm.createIdentity("a"), 7), "wide", task, false, JobClass.FIRST_CASE, 6),
        LeaseReply.class);

    assertThat(farm.leaseTasks("a", 4)).filteredOn(Objects::nonNull).hasSize(2);
  }

  @Test
  void longPublicationsLeaveSlotsForFuzzingAndThenWaitForTheirBudget() {
    IntStream.range(0, 8).forEach(index -> farm.addReducedFinding(campaignId, "v", "g" + index));
    List<Task> tasks = farm.leaseTasks("a", 8);
    assertThat(tasks).filteredOn(Task.Fuzz.class::isInstance).hasSize(6);

    addReplays(tasks.get(0), 1, 2, 3, 4, 5, 6);
    tasks.subList(2, 8).forEach(run -> farm.reportOutcome("a", run, FarmDriver.SEED_OUTCOME));
    assertThat(farm.leaseTasks("a", 6)).hasOnlyElementsOfType(Task.Replay.class);
    farm.advanceSeconds(80, "a");
    farm.reportOutcome(
        "a",
        tasks.get(0),
        farm.createCase(4, Label.CONFIRMED, ((Task.Publish) tasks.get(0)).cause()));

    assertThat(farm.leaseTask("a")).isNotInstanceOf(Task.Publish.class);
  }

  @Test
  void variantsThatHaveSpentTheirBudgetDoNotDeferAReductionToTheDrain() {
    farm.labelFinding(campaignId, farm.publishCase(campaignId, "first", "g"));
    IntStream.range(0, 3).forEach(index -> farm.addReducedFinding(campaignId, "v" + index, "g"));
    List<Task> variants = farm.leaseTasks("a", 2);
    farm.advanceSeconds(120, "a");
    variants.forEach(task -> farm.reportResult("a", task, FarmDriver.NOT_REPRODUCED));
    assertThat(farm.leaseTasks("a", 2))
        .filteredOn(Task.Publish.class::isInstance)
        .noneMatch(task -> ((Task.Publish) task).missCount() == 0);

    farm.addFinding(campaignId, "key");

    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Reduce.class);
  }

  @Test
  void awaitedLabelsUseTheSharesThatOtherClassesHaveNotSpent() {
    List<Task> runs = farm.leaseTasks("a", 8);
    farm.advanceSeconds(100, "a");
    runs.forEach(run -> farm.reportOutcome("a", run, FarmDriver.SEED_OUTCOME));
    IntStream.range(0, 6).forEach(index -> farm.publishCase(campaignId, "k" + index, "g" + index));

    List<Task> tasks = farm.leaseTasks("a", 8);

    assertThat(tasks).filteredOn(Task.Confirm.class::isInstance).hasSize(4);
    assertThat(tasks).filteredOn(Task.Fuzz.class::isInstance).isNotEmpty();
  }

  @Test
  void optionalLabelsKeepToTheShareOfTheirClass() {
    farm.labelFinding(campaignId, farm.publishCase(campaignId, "first", "g"));
    List<Task> runs = farm.leaseTasks("a", 8);
    farm.advanceSeconds(100, "a");
    runs.forEach(run -> farm.reportOutcome("a", run, FarmDriver.SEED_OUTCOME));
    IntStream.range(0, 6).forEach(index -> farm.publishCase(campaignId, "k" + index, "g"));

    assertThat(farm.leaseTasks("a", 8)).filteredOn(Task.Confirm.class::isInstance).hasSize(1);
  }

  @Test
  void drainGivesEveryFindingItsAttemptsInParallel() {
    farm.labelFinding(campaignId, farm.publishCase(campaignId, "key", "g"));
    farm.slotCount = 20;
    farm.advanceSeconds(599, "a");
    IntStream.range(0, 20).forEach(index -> farm.addFinding(campaignId, "key"));
    farm.advanceSeconds(1, "a");

    for (int effort = 0; effort < Backlog.REQUIRED_ATTEMPT_COUNT; effort++) {
      List<Task> tasks = farm.leaseTasks("a", 20);
      farm.advanceSeconds(10 << effort, "a");
      assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
      assertThat(tasks).extracting(task -> ((Task.Reduce) task).missCount()).containsOnly(effort);
      tasks.forEach(task -> farm.reportResult("a", task, FarmDriver.NOT_REPRODUCED));
    }

    farm.advanceSeconds(1, "a");
    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void smallFarmStartsNoFurtherSampleWhileAFirstCaseRuns() {
    farm.slotCount = 4;
    IntStream.range(0, 3).forEach(index -> farm.addFinding(campaignId, "key"));

    assertThat(farm.leaseTasks("a", 4)).filteredOn(Task.Reduce.class::isInstance).hasSize(1);
  }

  @Test
  void replaysOfAFirstCaseTakeTheSlotsOfSlowFurtherSamples() {
    farm.slotCount = 4;
    farm.publishCase(campaignId, "key", "earlier");
    IntStream.range(0, 3).forEach(index -> farm.addFinding(campaignId, "key"));
    farm.advanceSeconds(600, "a");
    List<Task> samples = farm.leaseTasks("a", 3);
    addReplays(leasePublishTask(), 1, 2, 3, 4);
    farm.advanceSeconds(9, "a");
    assertThat(farm.sendHeartbeat("a").droppedTaskIds()).isEmpty();

    farm.advanceSeconds(4, "a");

    assertThat(farm.sendHeartbeat("a").droppedTaskIds()).hasSize(3);
    samples.forEach(sample -> farm.forgetTask("a", sample));
    assertThat(farm.leaseTasks("a", 3)).hasOnlyElementsOfType(Task.Replay.class);
  }

  @Test
  void slowFirstCaseLetsThatOfAnotherCauseStartOnASmallFarm() {
    farm.slotCount = 4;
    farm.publishCase(campaignId, "key", "earlier");
    leasePublishTask();
    String waitingId = farm.addReducedFinding(campaignId, "v", "later");
    assertThat(farm.leaseTask("a")).isNotInstanceOf(Task.Publish.class);

    farm.advanceSeconds(16, "a");

    assertThat(farm.leaseTask("a"))
        .isInstanceOfSatisfying(
            Task.Publish.class, task -> assertThat(task.findingId()).isEqualTo(waitingId));
  }

  @Test
  void introducedCauseGoesFirstAndEveryCausePrecedesASecondCase() {
    farm.publishCase(campaignId, "first", "published");
    String variantId = farm.addReducedFinding(campaignId, "second", "published");
    String oldId = farm.addReducedFinding(campaignId, "v", "old");
    farm.advanceSeconds(1);
    String introducedId =
        farm.addReducedFinding(
            campaignId, "v", FarmDriver.createCause("new", "v").asIntroduced().key());
    farm.advanceSeconds(1, "a");

    assertThat(farm.leaseTasks("a", 3))
        .extracting(task -> ((Task.Publish) task).findingId())
        .containsExactly(introducedId, oldId, variantId);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void nightWithRetestsStillFuzzes(int slotCount) {
    IntStream.range(0, 4).forEach(index -> farm.publishCase(campaignId, "v", "g" + index));
    farm.cancelCampaign(campaignId);
    farm.advanceSeconds(1, "dead");
    farm.slotCount = slotCount;
    farm.submitCampaign(Duration.ofSeconds(5));

    assertThat(farm.leaseTasks("a", slotCount)).hasAtLeastOneElementOfType(Task.Fuzz.class);
  }

  @Test
  void drainDoesNotWaitLongForTheSpoolOfADeadWorker() {
    farm.reportOutcome("a", farm.leaseTask("a"), FarmDriver.SEED_OUTCOME);
    farm.advanceSeconds(599, "a");
    farm.coordinator.sendHeartbeat(
        new Heartbeat(farm.createIdentity("dead"), List.of(), 1, 0, Duration.ZERO));

    farm.advanceSeconds(10, "a");
    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
    farm.advanceSeconds(1, "a");
    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void drainWaitsForAFurtherSampleThatTakesFarLongerThanTheOthers() {
    farm.labelFinding(campaignId, farm.publishCase(campaignId, "key", "g"));
    farm.advanceSeconds(599, "a");
    farm.addFinding(campaignId, "key");
    farm.leaseTask("a");

    farm.advanceSeconds(600, "a");

    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
    assertThat(farm.getSummary(campaignId).unfinishedTaskCount()).isEqualTo(1);
  }

  @Test
  void drainWaitsForARaceFindingAlthoughAnotherFindingHasACase() {
    farm.publishCase(campaignId, "key", "g");
    farm.addFinding(campaignId, Fingerprint.RACE_PREFIX + "COMMIT:key");

    assertThat(farm.getSummary(campaignId).unfinishedTaskCount()).isEqualTo(1);
  }

  private Task leasePublishTask() {
    farm.addReducedFinding(campaignId, "v", "g");
    return farm.leaseTask("a");
  }

  private ReplayBatchReply addReplays(Task owner, long... ids) {
    List<ReplayBatch.Entry> added =
        LongStream.of(ids)
            .mapToObj(id -> new ReplayBatch.Entry(id, new byte[] {(byte) id}))
            .toList();
    return farm.coordinator.exchangeReplays(
        new ReplayBatch("a", owner.taskId(), added, List.of(), List.of(), Duration.ZERO));
  }
}

package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.report.FindingState;
import isofarm.api.report.FindingSummary;
import isofarm.api.work.FailureKind;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.history.finding.ReplayCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain waits for the first case of a cause, and each attempt keeps the earlier work (P5). */
class FirstCaseTest {
  private final FarmDriver farm = new FarmDriver();
  private final String campaignId = farm.submitCampaign(Duration.ofSeconds(15));

  /** Adds {@code findingCount} reduced findings of one variant, and ends the fuzzing. */
  private void startDrain(int findingCount) {
    Task seed = farm.leaseTask("a");
    farm.reportOutcome("a", seed, FarmDriver.SEED_OUTCOME);
    IntStream.range(0, findingCount).forEach(index -> farm.addReducedFinding(campaignId, "v", "g"));
    farm.advanceSeconds(30, "a");
  }

  /** Reports {@code result} for each task, and returns the tasks up to the campaign's end. */
  private List<Task.Publish> finishDrain(TaskResult result) {
    List<Task.Publish> tasks = new ArrayList<>();
    while (farm.getSummary(campaignId).state() == CampaignState.DRAINING) {
      Task.Publish task = (Task.Publish) farm.leaseTask("a");
      if (task != null) {
        tasks.add(task);
        farm.reportResult("a", task, result);
      }
      farm.advanceSeconds(10, "a");
    }
    return tasks;
  }

  @Test
  void effortRisesAcrossDuplicatesUntilOneFindingHadFourAttempts() {
    startDrain(14);

    List<Task.Publish> tasks = finishDrain(FarmDriver.NOT_REPRODUCED);

    assertThat(tasks).extracting(Task.Publish::missCount).containsExactly(0, 1, 2, 3, 3, 3);
    assertThat(
            tasks.stream()
                .collect(Collectors.groupingBy(Task.Publish::findingId, Collectors.counting()))
                .values())
        .containsExactlyInAnyOrder(1L, 1L, 4L);
    assertThat(farm.getReport(campaignId).pending())
        .singleElement()
        .matches(finding -> finding.state() == FindingState.NOT_REPRODUCED);
  }

  @Test
  void findingThatReproducesWithoutACaseIsNotMinimalAfterFourAttempts() {
    startDrain(1);

    assertThat(finishDrain(new TaskResult.NotMinimal(new ReplayCounts(40, 9)))).hasSize(4);

    assertThat(farm.getReport(campaignId).pending())
        .singleElement()
        .matches(finding -> finding.state() == FindingState.NOT_MINIMAL)
        .extracting(FindingSummary::failureCause)
        .isEqualTo("9 of 40 fresh replays failed in the last attempt");
  }

  @Test
  void findingIsNotReproducedOnlyAfterFreshReplays() {
    farm.reportOutcome("a", farm.leaseTask("a"), FarmDriver.SEED_OUTCOME);
    farm.addFinding(campaignId, "key");
    farm.advanceSeconds(30, "a");

    farm.reportResult(
        "a", farm.leaseTask("a"), new TaskResult.NotReproduced(new ReplayCounts(0, 0)));
    FindingSummary unmeasured = farm.getReport(campaignId).pending().get(0);
    farm.reportResult(
        "a", farm.leaseTask("a"), new TaskResult.NotReproduced(new ReplayCounts(17, 0)));
    FindingSummary measured = farm.getReport(campaignId).pending().get(0);

    assertThat(unmeasured.state()).isEqualTo(FindingState.QUEUED);
    assertThat(unmeasured.failureCause()).isNull();
    assertThat(measured.state()).isEqualTo(FindingState.NOT_REPRODUCED);
    assertThat(measured.failureCause()).startsWith("0 of 17 fresh replays failed");
  }

  @Test
  void drainWaitsForADuplicateOfFailedFindings() {
    startDrain(5);

    List<Task.Publish> tasks = finishDrain(new TaskResult.Failed(FailureKind.ERROR, "error"));

    assertThat(tasks.stream().map(Task.Publish::findingId).distinct()).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void errorsDelayAShrinkButDoNotEndIt(boolean isReduced) {
    farm.reportOutcome("a", farm.leaseTask("a"), FarmDriver.SEED_OUTCOME);
    String findingId =
        isReduced ? farm.addReducedFinding(campaignId, "v", "g") : farm.addFinding(campaignId, "v");
    farm.advanceSeconds(30, "a");
    List<Integer> delaySeconds = new ArrayList<>();

    for (int seconds = 0;
        farm.getSummary(campaignId).state() == CampaignState.DRAINING;
        seconds++) {
      Task task = farm.leaseTask("a");
      if (task != null) {
        farm.reportResult("a", task, new TaskResult.Failed(FailureKind.ERROR, "error"));
        delaySeconds.add(seconds);
        seconds = 0;
      }
      farm.advanceSeconds(1, "a");
    }

    assertThat(delaySeconds).containsExactly(0, 1, 1, 1, 1, 10, 20, 40, 80, 160);
    assertThat(farm.getReport(campaignId).pending())
        .singleElement()
        .matches(
            finding -> finding.id().equals(findingId) && finding.state() == FindingState.FAILED);
  }

  private void failLeases() {
    for (int index = 0; index < Backlog.MAX_FAILURE_COUNT; index++) {
      farm.reportResult(
          "a", farm.leaseTask("a"), new TaskResult.Failed(FailureKind.ERROR, "error"));
      farm.advanceSeconds(1, "a");
    }
  }

  @Test
  void missesAfterErrorsEndTheDrain() {
    startDrain(1);
    failLeases();

    assertThat(finishDrain(FarmDriver.NOT_REPRODUCED)).hasSizeBetween(1, 6);
    assertThat(farm.getReport(campaignId).pending())
        .singleElement()
        .matches(finding -> finding.state() == FindingState.NOT_REPRODUCED);
  }

  @Test
  void errorsAfterAMissAreReportedAsFailed() {
    startDrain(1);
    farm.reportResult("a", farm.leaseTask("a"), FarmDriver.NOT_REPRODUCED);

    failLeases();

    assertThat(farm.getReport(campaignId).pending())
        .singleElement()
        .matches(finding -> finding.state() == FindingState.FAILED);
  }

  @Test
  void publicationIsOfferedACheckpointThatIsLargerThanItsReducedSchedule() {
    startDrain(1);
    Task.Publish first = (Task.Publish) farm.leaseTask("a");
    farm.saveCheckpoint(first.findingId(), first.taskId(), 400, null);

    farm.advanceSeconds(70, "b");

    assertThat(((Task.Publish) farm.leaseTask("b")).hasCheckpoint()).isTrue();
  }

  @Test
  void slowFirstReductionDoesNotKeepTheOtherSlotsIdle() {
    farm.slotCount = 4;
    farm.reportOutcome("a", farm.leaseTask("a"), FarmDriver.SEED_OUTCOME);
    IntStream.range(0, 3).forEach(index -> farm.addFinding(campaignId, "key"));
    farm.advanceSeconds(30, "a");
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Reduce.class);
    assertThat(farm.leaseTask("a")).isNull();

    farm.advanceSeconds(61, "a");

    assertThat(farm.leaseTasks("a", 2)).allMatch(Task.Reduce.class::isInstance);
  }

  @Test
  void lostWorkersDelayAPublicationButDoNotEndIt() {
    startDrain(1);
    List<Integer> delaySeconds = new ArrayList<>();

    for (int index = 0; index < 9; index++) {
      int seconds = 0;
      for (; farm.leaseTask("w" + index) == null; seconds++) {
        assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
        farm.advanceSeconds(1, "w" + index);
      }
      delaySeconds.add(seconds);
      farm.advanceSeconds(62, "w" + (index + 1));
    }

    assertThat(delaySeconds).startsWith(0, 0, 0, 0, 0).isSorted();
    assertThat(delaySeconds.get(8)).isBetween(70, 80);
  }
}

package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingState;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.GroupSummary;
import isofarm.api.work.FailureKind;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** P5, and the jobs that lead from a finding to its case. */
class FindingRulesTest {
  private static final Cause CAUSE = FarmDriver.createCause("g", "v");

  private final FarmDriver farm = new FarmDriver();
  private final String campaignId = farm.submitCampaign(Duration.ofHours(8));

  @Test
  void checkpointNeverRegresses() {
    String id = farm.addFinding(campaignId, "key");

    assertThat(farm.saveCheckpoint(id, 0, 2000, null)).isEqualTo(1000);
    assertThat(farm.saveCheckpoint(id, 0, 30, null)).isEqualTo(30);
    assertThat(farm.saveCheckpoint(id, 0, 40, null)).isEqualTo(30);
    assertThat(farm.machine.listReferencedBlobs()).hasSize(2);
  }

  @Test
  void jobThatAdvancesOutlastsAnyNumberOfLostWorkers() {
    String id = farm.addReducedFinding(campaignId, "v", "g");
    for (int attempt = 0; attempt < 2 * Backlog.MAX_FAILURE_COUNT; attempt++) {
      Task.Publish task = (Task.Publish) farm.leaseTasks("worker-" + attempt, 4).get(0);
      farm.saveCheckpoint(id, task.taskId(), 100 - attempt, null);
      farm.advanceSeconds(60);
    }

    assertThat(listStates()).containsExactly(FindingState.QUEUED);
  }

  @Test
  void findingWhoseAttemptsAllFailIsReplacedByItsDuplicate() {
    farm.addReducedFinding(campaignId, "v", "g");
    farm.addReducedFinding(campaignId, "v", "g");
    assertThat(listStates()).containsExactly(FindingState.QUEUED, FindingState.DUPLICATE);

    for (int attempt = 0; attempt < Backlog.MAX_FAILURE_COUNT; attempt++) {
      farm.reportResult(
          "a", farm.leaseTask("a"), new TaskResult.Failed(FailureKind.ERROR, "out of memory"));
    }

    assertThat(listStates()).containsExactly(FindingState.FAILED, FindingState.QUEUED);
    assertThat(farm.coordinator.listFindings(campaignId).get(0).failureCause())
        .contains("out of memory");
  }

  @Test
  void smallerFlakyCaseDoesNotDisplaceTheConfirmedSchedule() {
    String id = farm.addReducedFinding(campaignId, "v", "g");
    Task task = farm.leaseTask("a");
    farm.saveCheckpoint(id, task.taskId(), 9, new ReplayCounts(20, 20));
    farm.saveCheckpoint(id, task.taskId(), 12, new ReplayCounts(20, 20));
    farm.reportOutcome("a", task, farm.createCase(4, Label.FLAKY, CAUSE));

    CaseSummary published = farm.getReport(campaignId).cases().get(0);
    assertThat(published.size().operationCount()).isEqualTo(4);
    assertThat(published.confirmedSize().operationCount()).isEqualTo(9);
  }

  @Test
  void caseThatIsLargerThanLateCheckpointIsPublishedAgain() {
    String id = farm.addReducedFinding(campaignId, "v", "g");
    Task expired = farm.leaseTask("old");
    farm.advanceSeconds(60, "new");
    Task current = farm.leaseTask("new");

    farm.saveCheckpoint(id, expired.taskId(), 4, null);
    farm.reportOutcome("new", current, farm.createCase(6, Label.CONFIRMED, CAUSE));
    assertThat(farm.getReport(campaignId).cases()).isEmpty();

    Task.Publish repeated = (Task.Publish) farm.leaseTask("new");
    farm.reportOutcome("new", repeated, farm.createCase(4, Label.CONFIRMED, CAUSE));
    assertThat(repeated.hasCheckpoint()).isTrue();
    assertThat(farm.getReport(campaignId).cases().get(0).size().operationCount()).isEqualTo(4);
  }

  @Test
  void caseWithoutMinimalityStaysPendingAndIsAttemptedAgain() {
    farm.addReducedFinding(campaignId, "v", "g");
    CaseRef reference =
        new CaseRef(farm.createSchedule(5), Label.FLAKY, new ReplayCounts(40, 9), false);

    farm.reportOutcome(
        "a",
        farm.leaseTask("a"),
        new Outcome.Shrunk(reference, "signature", CAUSE, null, null, null));

    assertThat(farm.getReport(campaignId).cases()).isEmpty();
    assertThat(listStates()).containsExactly(FindingState.NOT_MINIMAL);
    assertThat(((Task.Publish) farm.leaseTask("a")).missCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"FLAKY, QUEUED", "CONFIRMED, DUPLICATE", "WITNESSED, DUPLICATE"})
  void secondFindingOfAVariantIsPublishedOnlyIfTheFirstCaseIsFlaky(
      Label label, FindingState expected) {
    farm.addReducedFinding(campaignId, "v", "g");
    farm.addReducedFinding(campaignId, "v", "g");
    Task first = farm.leaseTask("a");
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Fuzz.class);

    farm.reportOutcome("a", first, farm.createCase(4, label, CAUSE));

    assertThat(listStates()).containsExactly(FindingState.PUBLISHED, expected);
  }

  @ParameterizedTest
  @CsvSource({"true, DUPLICATE", "false, QUEUED"})
  void caseOfAnotherCauseServesTheFindingsOwnOnlyWithAMaskedCase(
      boolean isRetained, FindingState expected) {
    farm.addReducedFinding(campaignId, "v", "rare");
    farm.addReducedFinding(campaignId, "v", "rare");
    CaseRef shrunk = farm.createCase(4, Label.CONFIRMED, CAUSE).shrunkCase();
    CaseRef retained = isRetained ? farm.createCase(9, Label.CONFIRMED, CAUSE).shrunkCase() : null;

    farm.reportOutcome(
        "a",
        farm.leaseTask("a"),
        new Outcome.Shrunk(shrunk, "signature", CAUSE, null, retained, null));

    assertThat(listStates()).containsExactly(FindingState.PUBLISHED, expected);
  }

  @Test
  void attemptAfterACaseOfAnotherCauseTakesAnotherAnomaly() {
    farm.addReducedFinding(campaignId, "v", "rare");
    farm.addReducedFinding(campaignId, "v", "rare");
    farm.anomaly = "aborted-read";
    String expectedId = farm.addReducedFinding(campaignId, "v", "rare");
    CaseRef shrunk = farm.createCase(4, Label.CONFIRMED, CAUSE).shrunkCase();

    farm.reportOutcome(
        "a", farm.leaseTask("a"), new Outcome.Shrunk(shrunk, "signature", CAUSE, null, null, null));

    assertThat(farm.getReport(campaignId).groups())
        .extracting(GroupSummary::title)
        .contains("title of rare");
    assertThat(((Task.Publish) farm.leaseTask("a")).findingId()).isEqualTo(expectedId);
  }

  @Test
  void findingThatDoesNotReproduceIsAttemptedAgainWithGrowingEffortAndDelay() {
    farm.addFinding(campaignId, "key");
    List<Integer> missCounts = new ArrayList<>();

    for (int second = 0; second < 600; second++) {
      Task task = farm.leaseTask("a");
      if (task instanceof Task.Reduce reduce) {
        missCounts.add(reduce.missCount());
      }
      farm.reportResult(
          "a",
          task,
          task instanceof Task.Reduce ? FarmDriver.NOT_REPRODUCED : Samples.createSeedResult());
      farm.advanceSeconds(1, "a");
    }

    // Four immediate attempts, and then delays of 16, 32, ..., 256 s.
    assertThat(missCounts).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8);
    assertThat(listStates()).containsExactly(FindingState.NOT_REPRODUCED);
  }

  @Test
  void findingBehindACaseGetsItsLabel() {
    farm.publishCase(campaignId, "v", "g");
    TaskResult.Replayed replayed = new TaskResult.Replayed(Label.FLAKY, new ReplayCounts(10, 8));

    farm.reportResult("a", farm.leaseTask("a"), replayed);

    assertThat(farm.getReport(campaignId).cases().get(0).findingConfirmation()).isEqualTo(replayed);
  }

  @Test
  void caseHasItsOwnAnomalyType() {
    farm.addReducedFinding(campaignId, "v", "g");
    CaseRef shrunk = farm.createCase(4, Label.CONFIRMED, CAUSE).shrunkCase();

    farm.reportOutcome(
        "a",
        farm.leaseTask("a"),
        new Outcome.Shrunk(shrunk, "phantom:wr,predicate-rw", CAUSE, null, null, null));

    assertThat(farm.getReport(campaignId).cases().get(0).anomaly()).isEqualTo("phantom");
    assertThat(farm.getReport(campaignId).groups().get(0).anomaly()).isEqualTo("phantom");
  }

  @Test
  void deletedFindingLosesItsLeaseAndItsBlobs() {
    String id = farm.publishCase(campaignId, "v", "g");
    Task confirm = farm.leaseTask("a");

    farm.apply(new Command.DeleteFinding(id), Boolean.class);

    assertThat(farm.reportResult("a", confirm, new TaskResult.Released()))
        .isEqualTo(ResultStatus.FENCED);
    assertThat(farm.getReport(campaignId).groups()).isEmpty();
    assertThat(farm.machine.listReferencedBlobs()).isEmpty();
  }

  private List<FindingState> listStates() {
    return farm.coordinator.listFindings(campaignId).stream().map(FindingSummary::state).toList();
  }
}

package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.finding.ScheduleSize;
import isofarm.api.finding.Shape;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingState;
import isofarm.api.report.FindingSummary;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** P5 and the order of shrinks. */
class FindingRulesTest {
  private final FarmDriver farm = new FarmDriver();
  private final String campaignId = farm.submitCampaign(Duration.ofHours(8));

  @Test
  void checkpointNeverRegresses() {
    String id = farm.addFinding(campaignId, "shape");

    assertThat(farm.saveCheckpoint(id, 0, 2000, null)).isEqualTo(1000);
    assertThat(farm.saveCheckpoint(id, 0, 30, null)).isEqualTo(30);
    assertThat(farm.saveCheckpoint(id, 0, 40, null)).isEqualTo(30);
    assertThat(farm.machine.listReferencedBlobs()).hasSize(2);
  }

  @Test
  void shrinkThatAdvancesOutlastsAnyNumberOfLostWorkers() {
    String id = farm.addFinding(campaignId, "shape");
    for (int attempt = 0; attempt < 2 * Job.MAX_FAILURE_COUNT; attempt++) {
      // The seeds give shrinks their share of the slot time.
      List<Task> tasks = farm.leaseTasks("worker-" + attempt, 4);
      assertThat(tasks.get(0)).isInstanceOf(Task.Shrink.class);
      farm.saveCheckpoint(id, tasks.get(0).taskId(), 100 - attempt, null);
      farm.advanceSeconds(60);
    }

    assertThat(farm.getReport(campaignId).pending().get(0).state()).isEqualTo(FindingState.QUEUED);
  }

  @Test
  void smallerFlakyCaseDoesNotDisplaceTheConfirmedSchedule() {
    String id = farm.addFinding(campaignId, "shape");
    Task task = farm.leaseTask("a");
    farm.saveCheckpoint(id, task.taskId(), 9, new ReplayCounts(20, 20));
    farm.saveCheckpoint(id, task.taskId(), 12, new ReplayCounts(20, 20));
    farm.reportOutcome("a", task, farm.createCase(4, Label.FLAKY, "g"));

    CaseSummary published = farm.getReport(campaignId).cases().get(0);
    assertThat(published.size().operationCount()).isEqualTo(4);
    assertThat(published.confirmedSize().operationCount()).isEqualTo(9);
  }

  @Test
  void caseThatIsLargerThanLateCheckpointIsShrunkAgain() {
    String id = farm.addFinding(campaignId, "shape");
    Task expired = farm.leaseTask("old");
    farm.advanceSeconds(60, "new");
    farm.reportOutcome("new", farm.leaseTask("new"), new Outcome.Plain(new TaskResult.Released()));
    Task current = farm.leaseTask("new");
    farm.saveCheckpoint(id, expired.taskId(), 4, null);
    farm.reportOutcome("new", current, farm.createCase(6, Label.CONFIRMED, "g"));
    assertThat(farm.getReport(campaignId).cases()).isEmpty();

    farm.reportOutcome("new", farm.leaseTask("new"), farm.createCase(4, Label.CONFIRMED, "g"));
    assertThat(farm.getReport(campaignId).cases().get(0).size().operationCount()).isEqualTo(4);
  }

  @Test
  void caseWithoutMinimalityStaysPending() {
    farm.addFinding(campaignId, "shape");
    CaseRef reference =
        new CaseRef(
            new ScheduleRef(farm.createHash(), new ScheduleSize(5, 2, 0)),
            Label.FLAKY,
            new ReplayCounts(40, 9),
            false);
    farm.reportOutcome(
        "a", farm.leaseTask("a"), new Outcome.Shrunk(reference, "signature", "g", null));

    assertThat(farm.getReport(campaignId).cases()).isEmpty();
    assertThat(farm.getReport(campaignId).pending())
        .extracting(FindingSummary::state)
        .containsExactly(FindingState.NOT_MINIMAL);
  }

  @Test
  void surplusFindingOfReducedShapeIsShrunkOnlyIfTheFirstIsUnreliable() {
    farm.addFinding(campaignId, "shape");
    String second = farm.addFinding(campaignId, "shape");
    Task first = farm.leaseTask("a");
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Fuzz.class);

    farm.reportOutcome("a", first, farm.createCase(4, Label.FLAKY, "g"));
    assertThat(((Task.Shrink) farm.leaseTask("a")).findingId()).isEqualTo(second);
  }

  @Test
  void floodLeavesThreeQuartersOfTheSlotsFuzzingAndRareGroupGoesFirst() {
    for (int index = 0; index < 100; index++) {
      farm.addFinding(campaignId, "common|" + index);
    }
    assertThat(farm.leaseTasks("a", 7)).filteredOn(Task.Shrink.class::isInstance).hasSize(2);

    String rare = farm.addFinding(campaignId, new Shape("rare|0", true), "rare signature");
    assertThat(((Task.Shrink) farm.leaseTask("a")).findingId()).isEqualTo(rare);
  }

  @Test
  void shrinkOfDeadWorkerGoesBeforeQueuedOnes() {
    farm.addFinding(campaignId, "common|0");
    farm.addFinding(campaignId, "common|1");
    farm.leaseTask("a");
    Task.Shrink interrupted = (Task.Shrink) farm.leaseTask("dead");
    for (int index = 0; index < 100; index++) {
      farm.addFinding(campaignId, "other" + index + "|0");
    }
    farm.advanceSeconds(70, "a");

    assertThat(((Task.Shrink) farm.leaseTask("a")).findingId()).isEqualTo(interrupted.findingId());
  }

  @Test
  void findingThatWasReducedFurtherIsAlsoShrunkAndGoesFirst() {
    String large = farm.addFinding(campaignId, new Shape("x|0", true, 7), "signature");
    String small = farm.addFinding(campaignId, new Shape("x|0", true, 4), "signature");
    farm.addFinding(campaignId, new Shape("x|0", true, 4), "signature");

    assertThat(farm.leaseTasks("a", 3))
        .filteredOn(Task.Shrink.class::isInstance)
        .extracting(task -> ((Task.Shrink) task).findingId())
        .containsExactly(small, large);
  }

  @Test
  void unreducedFindingsOfOneGroupAreShrunkInTurn() {
    farm.addFinding(campaignId, new Shape("x|0", false), "signature");
    String second = farm.addFinding(campaignId, new Shape("x|1", false), "signature");
    Task first = farm.leaseTask("a");
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Fuzz.class);

    farm.reportOutcome("a", first, farm.createCase(4, Label.CONFIRMED, "g"));
    assertThat(((Task.Shrink) farm.leaseTask("a")).findingId()).isEqualTo(second);
  }

  @Test
  void predictedGroupWithoutShrinkGoesBeforeVariants() {
    farm.slotCount = 16;
    String first = farm.addFinding(campaignId, "x|0");
    String variant = farm.addFinding(campaignId, "x|1");
    String other = farm.addFinding(campaignId, "y|0");

    assertThat(farm.leaseTasks("a", 3))
        .extracting(task -> ((Task.Shrink) task).findingId())
        .containsExactly(first, other, variant);
  }

  @Test
  void singleSlotAlternatesBetweenShrinkingAndFuzzingByTime() {
    farm.slotCount = 1;
    farm.addFinding(campaignId, "x");
    farm.addFinding(campaignId, "y");
    Task shrink = farm.leaseTask("a");
    farm.advanceSeconds(5, "a");
    farm.reportOutcome("a", shrink, farm.createCase(4, Label.CONFIRMED, "g"));
    Task.Fuzz fuzz = (Task.Fuzz) farm.leaseTask("a");
    farm.advanceSeconds(5, "a");
    farm.reportOutcome("a", fuzz, FarmDriver.SEED_OUTCOME);

    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Shrink.class);
  }

  @Test
  void longFindingIsConfirmedAfterItsCase() {
    farm.publishCase(campaignId, "shape", "g");
    TaskResult.Replayed replayed = new TaskResult.Replayed(Label.FLAKY, new ReplayCounts(10, 8));
    farm.reportResult("a", (Task.Confirm) farm.leaseTask("a"), replayed);

    assertThat(farm.getReport(campaignId).cases().get(0).findingConfirmation()).isEqualTo(replayed);
  }

  @Test
  void confirmationWaitsForQueuedShrinks() {
    farm.publishCase(campaignId, "x|0", "x");
    IntStream.range(1, 10).forEach(index -> farm.addFinding(campaignId, "x|" + index));

    assertThat(farm.leaseTasks("a", 8)).noneMatch(Task.Confirm.class::isInstance);
  }

  @Test
  void unreducedFindingsShareAnEighthOfTheSlotsOnceThereIsACase() {
    farm.slotCount = 4; // On each of two workers.
    farm.publishCase(campaignId, "x|0", "x");
    farm.addFinding(campaignId, new Shape("y|0", false), "signature");
    farm.addFinding(campaignId, new Shape("z|0", false), "signature");
    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Shrink.class);
    IntStream.range(1, 10).forEach(index -> farm.addFinding(campaignId, "x|" + index));

    assertThat(farm.leaseTasks("a", 7)).filteredOn(Task.Shrink.class::isInstance).hasSize(2);
  }

  @Test
  void shapeWithoutShrinkGoesBeforeASecondFindingOfAnother() {
    farm.addFinding(campaignId, new Shape("x|0", true, 5), "signature");
    farm.leaseTask("a");
    farm.addFinding(campaignId, new Shape("x|0", true, 4), "signature");
    String variant = farm.addFinding(campaignId, new Shape("x|1", true, 9), "signature");

    assertThat(((Task.Shrink) farm.leaseTask("a")).findingId()).isEqualTo(variant);
  }

  @Test
  void furtherShrinksOfAnUnpublishedGroupLeaveItHelpers() {
    farm.slotCount = 16;
    farm.addFinding(campaignId, "x|0");
    farm.addFinding(campaignId, "x|1");
    List<Task> shrinks = farm.leaseTasks("a", 2);
    assertThat(farm.machine.<Integer>readState(StateView::countHelperSlots)).isEqualTo(12 - 2);

    farm.reportOutcome("a", shrinks.get(0), farm.createCase(4, Label.CONFIRMED, "x"));
    assertThat(farm.machine.<Integer>readState(StateView::countHelperSlots)).isEqualTo(4 - 1);

    farm.addFinding(campaignId, "y|0");
    farm.addFinding(campaignId, "y|1");
    farm.leaseTasks("a", 2);
    assertThat(farm.machine.<Integer>readState(StateView::countHelperSlots)).isEqualTo(8 - 3);
  }

  @Test
  void caseHasItsOwnAnomalyType() {
    farm.addFinding(campaignId, "shape");
    CaseRef shrunk = ((Outcome.Shrunk) farm.createCase(4, Label.CONFIRMED, "g")).shrunkCase();
    farm.reportOutcome(
        "a", farm.leaseTask("a"), new Outcome.Shrunk(shrunk, "phantom:wr,predicate-rw", "g", null));

    assertThat(farm.getReport(campaignId).cases().get(0).anomaly()).isEqualTo("phantom");
    assertThat(farm.getReport(campaignId).groups().get(0).anomaly()).isEqualTo("phantom");
  }

  @Test
  void deletedFindingLosesItsLeaseAndItsBlobs() {
    String id = farm.publishCase(campaignId, "shape", "g");
    Task confirm = farm.leaseTask("a");
    farm.apply(new Command.DeleteFinding(id), Boolean.class);

    assertThat(farm.reportResult("a", confirm, new TaskResult.Released()))
        .isEqualTo(ResultStatus.FENCED);
    assertThat(farm.getReport(campaignId).groups()).isEmpty();
    assertThat(farm.machine.listReferencedBlobs()).isEmpty();
  }

  @Test
  void longShrinkQueueStartsNovelGroupsFirstAndAlternatesGroups() {
    FarmDriver flooded = new FarmDriver();
    flooded.slotCount = 400;
    String id = flooded.submitCampaign(Duration.ofHours(1));
    Map<String, String> groupsByFinding = new HashMap<>();
    for (int number = 0; number < 500; number++) {
      String group = number == 250 ? "rare" : "common" + number / 100;
      groupsByFinding.put(
          flooded.addFinding(
              id, new Shape(group + "|" + number, true), number == 250 ? "rare" : "common"),
          group);
    }
    flooded.advanceSeconds(1);

    List<String> startedGroups =
        flooded.leaseTasks("a", 11).stream()
            .map(task -> groupsByFinding.get(((Task.Shrink) task).findingId()))
            .toList();
    assertThat(startedGroups.subList(0, 6)).doesNotHaveDuplicates().contains("rare");
    assertThat(startedGroups.subList(6, 11)).doesNotHaveDuplicates();

    String arrival = flooded.addFinding(id, new Shape("late|1", true), "late");
    assertThat(((Task.Shrink) flooded.leaseTask("a")).findingId()).isEqualTo(arrival);
  }
}

package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import isofarm.api.work.Exchange;
import isofarm.api.work.ExchangeReply;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.WorkerIdentity;
import isofarm.coordinator.Samples;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A full farm of workers that send exchanges, in steps of virtual time. */
class FairSharesTest {
  private static final Duration STEP = Duration.ofMillis(250);

  private final FarmDriver farm = new FarmDriver();
  private final Random random = new Random(1);
  private final List<List<SimulatedSlot>> workers = new ArrayList<>();
  private final Map<String, Integer> slotStepCounts = new HashMap<>();
  private int meanRunStepCount = 20;
  private int leaseCount;
  private int buildChangeCount;
  private long requestCount;

  private static final class SimulatedSlot {
    Task task;
    int remainingStepCount;
  }

  @ParameterizedTest
  @CsvSource({"25, 16, 50", "25, 16, 10", "2, 16, 20"})
  void nightGetsTheShareOfItsPriorityBesideFiftyPullRequests(
      int workerCount, int slotCount, int priority) {
    addWorkers(workerCount, slotCount);
    String nightId = submitCampaign("night", priority);
    runSteps(4);
    List<String> pullRequestIds =
        IntStream.range(0, 50).mapToObj(number -> submitCampaign("pr" + number, 1)).toList();
    runSteps(12);
    slotStepCounts.clear();

    runSteps(80);

    double share = (double) priority / (priority + 50);
    assertThat(slotStepCounts.get(nightId) / (80.0 * workerCount * slotCount))
        .isCloseTo(share, within(0.1 * share));
    assertThat(slotStepCounts).containsKeys(pullRequestIds.toArray(String[]::new));
  }

  @Test
  void newCampaignGetsItsShareFromLongRunsWithinThreeSeconds() {
    addWorkers(25, 16);
    meanRunStepCount = 10_000;
    String nightId = submitCampaign("night", 3);
    runSteps(4);
    leaseCount = 0;

    String id = submitCampaign("pr", 1);
    runSteps(12);

    assertThat(countSlots(id)).isBetween(90L, 100L);
    assertThat(countSlots(nightId)).isEqualTo(400 - countSlots(id));
    assertThat(leaseCount).as("the runs that ended").isLessThanOrEqualTo(105);
  }

  @Test
  void campaignWithASeedCountYieldsSlotsOnlyAtTheEndsOfItsRuns() {
    addWorkers(1, 4);
    meanRunStepCount = 10_000;
    farm.submitCampaign(
        Samples.createCampaign(Duration.ofHours(8)).withFloor(null, 100), null, false);
    runSteps(4);
    leaseCount = 0;

    String id = submitCampaign("pr", 1);
    runSteps(200);
    assertThat(leaseCount).as("the runs that ended").isZero();

    workers.get(0).get(0).remainingStepCount = 1;
    runSteps(1);
    assertThat(countSlots(id)).isOne();
  }

  @Test
  void slotsKeepTheirBuilds() {
    addWorkers(25, 16);
    submitCampaign("night", 10);
    IntStream.range(0, 50).forEach(number -> submitCampaign("pr" + number, 1));
    runSteps(12);
    leaseCount = 0;
    buildChangeCount = 0;

    submitCampaign("late", 1);
    runSteps(80);

    assertThat(leaseCount).isGreaterThan(1000);
    assertThat(buildChangeCount).isBetween(1, leaseCount / 20);
  }

  @Test
  void campaignWithAShareBelowOneSlotTakesTurns() {
    addWorkers(1, 2);
    submitCampaign("night", 9);
    String id = submitCampaign("pr", 1);
    runSteps(200);
    slotStepCounts.clear();

    runSteps(1600);

    assertThat(slotStepCounts.get(id)).isBetween(1, 2 * 1600 / 10);
  }

  private String submitCampaign(String name, int priority) {
    return farm.submitCampaign(
        Samples.createCampaign(Duration.ofHours(8)).withNameAndPriority(name, priority),
        null,
        false);
  }

  private void addWorkers(int workerCount, int slotCount) {
    farm.slotCount = slotCount;
    for (int index = 0; index < workerCount; index++) {
      workers.add(Stream.generate(SimulatedSlot::new).limit(slotCount).toList());
    }
  }

  private long countSlots(String campaignId) {
    return workers.stream()
        .flatMap(List::stream)
        .filter(slot -> slot.task.campaignId().equals(campaignId))
        .count();
  }

  /** All results of a step are recorded before its first lease, as on a busy leader. */
  private void runSteps(int count) {
    for (int step = 0; step < count; step++) {
      for (int index = 0; index < workers.size(); index++) {
        endRuns(farm.createIdentity("w" + index), workers.get(index));
      }
      for (int index = 0; index < workers.size(); index++) {
        startRuns(farm.createIdentity("w" + index), workers.get(index));
      }
      farm.coordinator.advanceTime(STEP);
    }
  }

  private void endRuns(WorkerIdentity worker, List<SimulatedSlot> slots) {
    List<SimulatedSlot> busy = slots.stream().filter(slot -> slot.task != null).toList();
    List<Heartbeat.HeldTask> held =
        busy.stream()
            .map(slot -> new Heartbeat.HeldTask(slot.task.taskId(), requestCount, 0))
            .toList();
    List<Long> expiringIds =
        farm.coordinator
            .sendHeartbeat(new Heartbeat(worker, held, 0, 0, Duration.ZERO))
            .expiringTaskIds();
    List<TaskReport> reports = new ArrayList<>();
    for (SimulatedSlot slot : busy) {
      slotStepCounts.merge(slot.task.campaignId(), 1, Integer::sum);
      if (--slot.remainingStepCount == 0 || expiringIds.contains(slot.task.taskId())) {
        slot.remainingStepCount = 0;
        reports.add(new TaskReport(worker.id(), slot.task.taskId(), Samples.createSeedResult()));
      }
    }
    farm.coordinator.exchangeTasks(new Exchange(null, reports, List.of()));
  }

  private void startRuns(WorkerIdentity worker, List<SimulatedSlot> slots) {
    List<Exchange.SlotRequest> requests =
        IntStream.range(0, slots.size())
            .filter(index -> slots.get(index).remainingStepCount == 0)
            .mapToObj(index -> new Exchange.SlotRequest(index, "r" + requestCount++, false))
            .toList();
    ExchangeReply reply = farm.coordinator.exchangeTasks(new Exchange(worker, List.of(), requests));
    for (Exchange.SlotRequest request : requests) {
      SimulatedSlot slot = slots.get(request.slotIndex());
      Task task = reply.findGrant(request.requestId()).orElseThrow().task();
      leaseCount++;
      buildChangeCount +=
          slot.task == null || slot.task.campaignId().equals(task.campaignId()) ? 0 : 1;
      slot.task = task;
      slot.remainingStepCount = 1 + random.nextInt(2 * meanRunStepCount);
    }
  }
}

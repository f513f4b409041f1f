package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.campaign.CampaignState;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.FindingState;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.SeedCounts;
import isofarm.api.report.SeedLedgerReport;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.FailureKind;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.Campaign;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.queue.Job;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.FindingStatus;
import isofarm.verdict.MatchOutcome;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Random command sequences with duplicated, late and lost messages, checked against the promises.
 */
class StateSimulationTest {
  private static final int STEP_COUNT = 2500;

  private final FarmDriver farm = new FarmDriver();
  private final List<String> campaignIds = new ArrayList<>();
  private final List<Grant> grants = new ArrayList<>();
  private final Map<String, Set<Long>> recordingTasksBySeed = new HashMap<>();
  private final Map<String, Integer> bestSizes = new TreeMap<>();
  private Random random;

  private record Grant(String workerId, Task task, boolean succeeds) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void promisesHoldAndReplicaRestoredFromSnapshotsAgrees(long seed) throws IOException {
    random = new Random(seed);
    // Tasks that are never reported keep their slots.
    farm.slotCount = 256;
    submitCampaign();
    for (int step = 0; step < STEP_COUNT; step++) {
      takeRandomStep();
      if (step % 25 == 0) {
        campaignIds.forEach(this::checkCampaign);
      }
    }
    assertThat(recordingTasksBySeed)
        .isNotEmpty()
        .allSatisfy((unused, taskIds) -> assertThat(taskIds).hasSize(1));

    StateMachine replica = new StateMachine();
    for (byte[] entry : farm.coordinator.getLog()) {
      replica.applyCommand(entry);
      if (random.nextInt(200) == 0) {
        replica.readSnapshot(new ByteArrayInputStream(FarmDriver.writeSnapshot(replica)));
      }
    }
    assertThat(FarmDriver.writeSnapshot(replica)).isEqualTo(FarmDriver.writeSnapshot(farm.machine));
  }

  @Test
  void unknownSnapshotFormatIsRefused() {
    byte[] snapshot = "{\"format\": 7, \"state\": {\"other\": 1}}".getBytes(UTF_8);

    assertThatThrownBy(() -> farm.machine.readSnapshot(new ByteArrayInputStream(snapshot)))
        .hasMessageStartingWith("the snapshot has format 7; this version reads format");
  }

  private void takeRandomStep() {
    int roll = random.nextInt(1000);
    String workerId = "w" + random.nextInt(6);
    if (roll < 3) {
      submitCampaign();
    } else if (roll < 4) {
      farm.cancelCampaign(pickElement(campaignIds));
    } else if (roll < 7) {
      farm.coordinator.changeLeader();
    } else if (roll < 24) {
      farm.advanceSeconds(random.nextInt(70), workerId, "w0", "w1");
    } else if (roll < 60) {
      String campaignId = campaignIds.get(campaignIds.size() - 1);
      bestSizes.put(farm.addFinding(campaignId, "shape|" + random.nextInt(8)), 1000);
    } else if (roll < 120 && !bestSizes.isEmpty()) {
      String findingId = pickElement(List.copyOf(bestSizes.keySet()));
      int size = farm.saveCheckpoint(findingId, 0, 4 + random.nextInt(1200), null);
      assertThat(size).isLessThanOrEqualTo(bestSizes.put(findingId, size));
    } else if (roll < 450 || grants.isEmpty()) {
      Optional.ofNullable(farm.leaseTask(workerId))
          .ifPresent(task -> grants.add(new Grant(workerId, task, random.nextInt(5) > 0)));
    } else {
      reportGrant(pickElement(grants.subList(Math.max(0, grants.size() - 12), grants.size())));
    }
  }

  private void submitCampaign() {
    Campaign campaign = Samples.createCampaign(Duration.ofSeconds(300 + random.nextInt(600)));
    campaignIds.add(farm.submitCampaign(campaign, farm.createHash(), random.nextInt(4) == 0));
  }

  private void reportGrant(Grant grant) {
    Task task = grant.task();
    // Only the first report of a seed can count it.
    boolean isSeed =
        grant.succeeds()
            && task instanceof Task.Fuzz seed
            && !recordingTasksBySeed.containsKey(task.campaignId() + " " + seed.seed())
            && farm.getSummary(task.campaignId()).state() == CampaignState.FUZZING;
    if (isSeed) {
      campaignIds.forEach(id -> checkBacklog(id, /* followsSeed= */ false));
    }
    ResultStatus status =
        grant.succeeds()
            ? farm.reportOutcome(grant.workerId(), task, createOutcome(task))
            : farm.reportResult(
                grant.workerId(),
                task,
                pickElement(
                    List.of(
                        new TaskResult.Released(),
                        new TaskResult.Failed(
                            pickElement(List.of(FailureKind.values())), "cause"))));
    if (status == ResultStatus.RECORDED && grant.succeeds() && task instanceof Task.Fuzz fuzz) {
      recordingTasksBySeed
          .computeIfAbsent(task.campaignId() + " " + fuzz.seed(), unused -> new HashSet<>())
          .add(task.taskId());
    }
    if (isSeed) {
      campaignIds.forEach(id -> checkBacklog(id, /* followsSeed= */ true));
      // Any later difference then shows a missed invalidation.
      farm.machine.readState(
          view -> {
            view.state.invalidateGates(view.state.getCampaign(task.campaignId()));
            return true;
          });
    }
  }

  private Outcome createOutcome(Task task) {
    ReplayCounts replays = new ReplayCounts(10, 10);
    String keyPrefix = random.nextBoolean() ? "key" : "key+preemption:";
    Cause cause =
        FarmDriver.createCause(keyPrefix + random.nextInt(3), "variant" + random.nextInt(3));
    if (task instanceof Task.Fuzz) {
      return FarmDriver.SEED_OUTCOME;
    } else if (task instanceof Task.Compare) {
      return new Outcome.Plain(
          new TaskResult.Compared(
              new BaselineResult("", pickElement(List.of(Verdict.values())), "", null),
              replays,
              replays));
    } else if (task instanceof Task.Match) {
      return new Outcome.Plain(
          new TaskResult.Matched(pickElement(List.of(MatchOutcome.values())), ""));
    } else if (task instanceof Task.Confirm) {
      return new Outcome.Plain(new TaskResult.Replayed(Label.CONFIRMED, replays));
    } else if (task instanceof Task.Retest) {
      return new Outcome.Plain(
          new TaskResult.Retested(pickElement(List.of(Verdict.values())), "", replays, null, null));
    } else if (random.nextInt(4) == 0) {
      return new Outcome.Plain(FarmDriver.NOT_REPRODUCED);
    }
    return task instanceof Task.Reduce
        ? farm.createReduction(cause)
        : farm.createCase(4, pickElement(List.of(Label.values())), cause);
  }

  private void checkCampaign(String campaignId) {
    SeedLedgerReport seeds = farm.getSeeds(campaignId);
    SeedCounts counts = seeds.counts();
    assertThat(
            counts.pending()
                + counts.leased()
                + counts.completed()
                + counts.failed()
                + counts.abandoned())
        .isEqualTo(counts.issued());
    List<String> completed =
        seeds.ranges().stream()
            .filter(range -> range.state() == SeedLedgerReport.SeedState.COMPLETED)
            .flatMapToLong(
                range -> LongStream.range(range.firstSeed(), range.firstSeed() + range.count()))
            .mapToObj(seed -> campaignId + " " + seed)
            .toList();
    assertThat(completed).hasSize((int) counts.completed());
    assertThat(Set.copyOf(completed))
        .isEqualTo(
            recordingTasksBySeed.keySet().stream()
                .filter(key -> key.startsWith(campaignId + " "))
                .collect(Collectors.toSet()));
    checkBacklog(campaignId, /* followsSeed= */ false);
    CampaignReport report = farm.getReport(campaignId);
    Set<FindingState> settledStates =
        Set.of(
            FindingState.PUBLISHED,
            FindingState.SHRINKING,
            FindingState.DUPLICATE,
            FindingState.FAILED);
    List<String> idsWithJob =
        farm.machine.readState(
            view ->
                view.state.getBacklog(view.state.getCampaign(campaignId)).listJobs().stream()
                    .map(Job::task)
                    .filter(task -> task instanceof Task.Reduce || task instanceof Task.Publish)
                    .map(task -> ((Task.FindingTask) task).findingId())
                    .toList());
    assertThat(farm.coordinator.listFindings(campaignId))
        .filteredOn(finding -> !settledStates.contains(finding.state()))
        .extracting(FindingSummary::id)
        .isSubsetOf(idsWithJob);
    assertThat(report.summary().findingCount())
        .isEqualTo(
            bestSizes.keySet().stream().filter(id -> id.startsWith(campaignId + "-")).count());
  }

  /** The cached gates may lack a lapse that the latest seed of a fuzzing campaign completed. */
  private void checkBacklog(String campaignId, boolean followsSeed) {
    farm.machine.readState(
        view -> {
          CampaignRecord campaign = view.state.getCampaign(campaignId);
          Backlog updated = view.state.getBacklog(campaign);
          Backlog rebuilt = new Backlog(view.state, campaign);
          CampaignGate latest = view.state.evaluateGate(campaign);
          rebuilt.updateReplayJobs(latest);
          Predicate<Job> isOutdated =
              job ->
                  followsSeed
                      && !rebuilt.listJobs().contains(job)
                      && job.task() instanceof Task.Compare compare
                      && latest
                          .gate
                          .findVerdict(compare.findingId())
                          .filter(verdict -> verdict.status() == FindingStatus.LAPSED)
                          .isPresent();
          assertThat(updated.listLeasedJobs())
              .filteredOn(isOutdated.negate())
              .containsExactlyInAnyOrderElementsOf(rebuilt.listLeasedJobs());
          return assertThat(updated.listJobs())
              .filteredOn(isOutdated.negate())
              .containsExactlyInAnyOrderElementsOf(rebuilt.listJobs());
        });
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}

package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.report.CampaignReport;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The priority function over a whole campaign in virtual time: a flood of one bug with many
 * variants, and three rarer bugs with the same fingerprint key.
 */
class QueueSimulationTest {
  private static final int STEP_MILLIS = 100;
  private static final int FUZZ_SECONDS = 120;
  private static final int REPLAYS_PER_CASE = 40;
  private static final int STEPS_PER_REPLAY = 3;

  /** By bug, the probability of a sighting in one step of one run. */
  private static final double[] SIGHTING_RATES = {0.9, 0.05, 0.01, 0.005};

  private final FarmDriver farm = new FarmDriver();
  private final String campaignId = farm.submitCampaign(Duration.ofSeconds(FUZZ_SECONDS));
  private final Map<String, Integer> bugsByFinding = new HashMap<>();
  private Random random;
  private int fuzzStepCount;
  private final Set<String> publishedKeys = new HashSet<>();

  /** The publications that started after the first case of their cause. */
  private final Set<Long> variantTaskIds = new HashSet<>();

  private final Set<String> variantFindingIds = new HashSet<>();
  private int variantStepCount;
  private int elapsedStepCount;

  /** The last step in which a worker ran a task that does not belong to a further variant. */
  private int lastOtherStepIndex;

  private int variantCountPerBug;

  /** A case takes 12 s of one core, which is what it gets while two workers publish two bugs. */
  @ParameterizedTest(name = "{0} workers, seed {1}, {5} variants")
  @CsvSource({
    "2, 1, 0.6, 0.55, 13, 50",
    "8, 1, 0.75, 0.7, 5, 50",
    "8, 2, 0.75, 0.7, 5, 50",
    "8, 3, 0.75, 0.7, 5, 50",
    "48, 1, 0.85, 0.75, 5, 50",
    "2, 1, 0.6, 0.6, 13, 1",
    "8, 1, 0.75, 0.75, 5, 1",
    "8, 2, 0.75, 0.75, 5, 1",
    "8, 3, 0.75, 0.75, 5, 1",
    "48, 1, 0.85, 0.85, 5, 1"
  })
  void everyBugIsPublishedWhileFuzzingKeepsMostOfTheCores(
      int workerCount,
      long seed,
      double minFuzzAndVariantShare,
      double minFuzzShare,
      double maxFirstCaseSeconds,
      int variantCount) {
    variantCountPerBug = variantCount;
    random = new Random(seed);
    farm.slotCount = 1;
    List<SimulatedWorker> workers =
        IntStream.range(0, workerCount)
            .mapToObj(index -> new SimulatedWorker("w" + index))
            .toList();

    while (!farm.machine.readState(StateView::listActiveCampaignIds).isEmpty()) {
      elapsedStepCount++;
      workers.forEach(SimulatedWorker::takeStep);
      farm.coordinator.advanceTime(Duration.ofMillis(STEP_MILLIS));
      if (random.nextInt(500) == 0) {
        farm.coordinator.changeLeader();
      }
    }

    CampaignReport report = farm.getReport(campaignId);
    assertThat(report.groups())
        .hasSize(SIGHTING_RATES.length)
        .noneMatch(group -> group.caseIds().isEmpty());
    assertThat(report.cases().get(0).publishedAfterSeconds()).isLessThan(maxFirstCaseSeconds);
    assertThat(fuzzStepCount * (STEP_MILLIS / 1000.0) / FUZZ_SECONDS / workerCount)
        .isGreaterThan(minFuzzShare);
    // Only further variants may use the share of reductions.
    assertThat(
            (fuzzStepCount + variantStepCount)
                * (STEP_MILLIS / 1000.0)
                / FUZZ_SECONDS
                / workerCount)
        .isGreaterThan(minFuzzAndVariantShare);
    assertThat(lastOtherStepIndex * (STEP_MILLIS / 1000.0)).isLessThan(FUZZ_SECONDS + 5);
    assertThat(report.summary().elapsedSeconds()).isLessThan(FUZZ_SECONDS + 5);
    assertThat(report.summary().totals().lostSightingCount()).isZero();
  }

  private final class SimulatedWorker {
    private final String id;
    private final NavigableSet<Long> openReplayIds = new TreeSet<>();
    private Task task;
    private int remainingStepCount;

    SimulatedWorker(String id) {
      this.id = id;
    }

    void takeStep() {
      HeartbeatReply reply = farm.sendHeartbeat(id);
      if (task != null && reply.expiringTaskIds().contains(task.taskId())) {
        reportOutcome(FarmDriver.SEED_OUTCOME);
      } else if (task != null && reply.droppedTaskIds().contains(task.taskId())) {
        farm.forgetTask(id, task);
        task = null;
      }
      if (task == null) {
        leaseTask();
      }
      if (task instanceof Task.Fuzz) {
        fuzzStepCount++;
        offerSightings();
      }
      if (isVariantTask()) {
        variantStepCount += elapsedStepCount * STEP_MILLIS <= FUZZ_SECONDS * 1000 ? 1 : 0;
      } else if (task != null) {
        lastOtherStepIndex = elapsedStepCount;
      }
      if (task != null && --remainingStepCount == 0) {
        completeWork();
      }
    }

    private boolean isVariantTask() {
      return (task instanceof Task.Replay replay && variantTaskIds.contains(replay.ownerTaskId()))
          || (task instanceof Task.FindingTask findingTask
              && variantFindingIds.contains(findingTask.findingId()));
    }

    private void leaseTask() {
      task = farm.leaseTask(id);
      remainingStepCount = STEPS_PER_REPLAY;
      if (task instanceof Task.Fuzz) {
        remainingStepCount = 50 + random.nextInt(100);
      } else if (task instanceof Task.Publish publish) {
        if (publishedKeys.contains(publish.cause().key())) {
          variantTaskIds.add(publish.taskId());
          variantFindingIds.add(publish.findingId());
        }
        openReplayIds.clear();
        LongStream.range(0, REPLAYS_PER_CASE).forEach(openReplayIds::add);
        exchangeReplays(
            openReplayIds.stream()
                .map(replayId -> new ReplayBatch.Entry(replayId, new byte[0]))
                .toList(),
            List.of());
      }
    }

    private void offerSightings() {
      for (int bug = 0; bug < SIGHTING_RATES.length; bug++) {
        if (random.nextDouble() < SIGHTING_RATES[bug]) {
          offerSighting(bug, "key", null);
          // Triage reduces a sighting of a rare bug, and few of the common one.
          if (bug > 0 || random.nextInt(20) == 0) {
            Cause cause =
                FarmDriver.createCause("bug" + bug, "variant" + random.nextInt(variantCountPerBug));
            offerSighting(bug, cause.key() + cause.variant(), farm.createReduction(cause));
          }
        }
      }
    }

    private void offerSighting(int bug, String sampleKey, Outcome.Reduced reduction) {
      Fingerprint fingerprint = new Fingerprint("key", List.of());
      OfferReply reply =
          farm.coordinator.offerFingerprints(
              campaignId, new Offer(List.of(fingerprint), List.of(sampleKey)));
      if (reply.decisions().get(0) == OfferReply.Decision.UPLOAD) {
        bugsByFinding.put(farm.addFinding(campaignId, fingerprint, sampleKey, reduction), bug);
      }
    }

    private void completeWork() {
      if (task instanceof Task.Fuzz) {
        reportOutcome(FarmDriver.SEED_OUTCOME);
      } else if (task instanceof Task.Reduce reduce) {
        Cause cause =
            FarmDriver.createCause(
                "bug" + bugsByFinding.get(reduce.findingId()),
                "variant" + random.nextInt(variantCountPerBug));
        reportOutcome(
            random.nextInt(10) == 0
                ? new Outcome.Plain(FarmDriver.NOT_REPRODUCED)
                : farm.createReduction(cause));
      } else if (task instanceof Task.Publish publish) {
        // The owner has run the last replay itself.
        exchangeReplays(List.of(), List.of(openReplayIds.pollLast()));
        remainingStepCount = STEPS_PER_REPLAY;
        if (openReplayIds.isEmpty()) {
          publishedKeys.add(publish.cause().key());
          reportOutcome(farm.createCase(4, Label.CONFIRMED, publish.cause()));
        }
      } else {
        farm.reportResult(
            id,
            task,
            task instanceof Task.Replay
                ? new TaskResult.ReplayOutput(new byte[0])
                : new TaskResult.Replayed(Label.CONFIRMED, new ReplayCounts(10, 10)));
        task = null;
      }
    }

    private void exchangeReplays(List<ReplayBatch.Entry> added, List<Long> cancelledIds) {
      farm.coordinator
          .exchangeReplays(
              new ReplayBatch(
                  id,
                  task.taskId(),
                  added,
                  cancelledIds,
                  List.copyOf(openReplayIds),
                  Duration.ZERO))
          .results()
          .forEach(result -> openReplayIds.remove(result.id()));
    }

    private void reportOutcome(Outcome outcome) {
      farm.reportOutcome(id, task, outcome);
      task = null;
    }
  }
}

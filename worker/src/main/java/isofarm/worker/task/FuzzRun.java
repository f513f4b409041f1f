package isofarm.worker.task;

import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.config.TargetSpec;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.Sighting;
import isofarm.target.Instance;
import isofarm.worker.build.Build;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.outbox.Candidate;
import isofarm.worker.outbox.RunPrefix;
import isofarm.worker.triage.Triage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One seed on one fresh instance. It hands its sightings to the outbox and to triage, and never
 * waits for I/O.
 */
final class FuzzRun implements RunListener {
  private final TaskRunner runner;
  private final Task.Fuzz task;
  private final HeldTask held;
  private final Instance instance;
  private final RunOrigin origin;
  private final long startNanos;
  private final Map<String, Integer> sightingCounts = new TreeMap<>();

  private final Triage triage;
  private final Duration startTime;
  private final Build build;
  private long sightingCount;

  FuzzRun(
      TaskRunner runner,
      Task.Fuzz task,
      HeldTask held,
      SlotInstances instances,
      TargetSpec target,
      Instance instance) {
    triage = instances.getBuild().getTriage();
    startTime = instances.getStartTime();
    build = instances.getBuild();
    this.runner = runner;
    this.task = task;
    this.held = held;
    this.instance = instance;
    origin =
        RunOrigin.forCampaign(
            instances.getCampaign().withTarget(target),
            task.seed(),
            Json.MAPPER.valueToTree(task.parameters().withCurrentFormat()),
            instance.getInfo().build());
    startNanos = runner.clock().getNanos();
  }

  @Override
  public void acceptSightings(List<Step> steps, List<Sighting> sightings) {
    sightings.forEach(
        sighting -> sightingCounts.merge(sighting.fingerprint().key(), 1, Integer::sum));
    boolean needsLog =
        sightings.stream().anyMatch(sighting -> sighting.failure() instanceof TargetFailure);
    RunPrefix prefix =
        new RunPrefix(
            origin,
            steps,
            runner.worker().host(),
            needsLog ? instance.readLog() : "",
            runner.clock().getWallTime());
    String campaignId = runner.builds().qualifyId(task.campaignId());
    for (Sighting sighting : sightings) {
      runner.outbox().addCandidate(campaignId, Candidate.forUnexamined(prefix, sighting));
    }
    if (!build.listWaivedIds().isEmpty() && !sightings.isEmpty()) {
      // An added bug can have an old one's fingerprint key, and differ only in its settings.
      for (String value : origin.target().listDrawnValues()) {
        if (triage.addSightedValue(value)) {
          runner
              .outbox()
              .addCandidate(
                  campaignId, Candidate.forUnexaminedValue(prefix, sightings.get(0), value));
        }
      }
    }
    triage.addSightings(prefix, sightings);
    sightingCount += sightings.size();
  }

  @Override
  public boolean acceptProgress(RunStatistics statistics) {
    held.recordProgress();
    held.setTransactionCount(statistics.transactionCount());
    boolean isFlooded =
        sightingCount >= Triage.chooseSightingLimit(task.seed())
            && runner.clock().hasElapsed(startNanos, startTime);
    return !held.isEnding()
        && !isFlooded
        && !runner.clock().hasElapsed(startNanos, task.timeLimit());
  }

  TaskResult.Fuzzed createResult(
      RunResult run, int replayedSightingCount, List<String> missingBuildIds) {
    return new TaskResult.Fuzzed(
        origin.build(),
        run.statistics(),
        run.feedback(),
        sightingCounts,
        run.failure() != null
            && TargetFailure.FATAL_NAMES.contains(run.failure().anomaly())
            && !(run.failure() instanceof TargetFailure.Crash crash && crash.hasSanitizerReport()),
        replayedSightingCount,
        missingBuildIds,
        build.hasChangedFiles());
  }
}

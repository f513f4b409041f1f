package isofarm.worker.task;

import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.Sighting;
import isofarm.target.Instance;
import isofarm.worker.outbox.Candidate;
import isofarm.worker.outbox.RunPrefix;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One seed on one fresh instance. It hands its sightings to the outbox and never waits for I/O. */
final class FuzzRun implements RunListener {
  private final TaskRunner runner;
  private final Task.Fuzz task;
  private final HeldTask held;
  private final Instance instance;
  private final RunOrigin origin;
  private final long startNanos;
  private final Map<String, Integer> sightingCounts = new TreeMap<>();

  FuzzRun(TaskRunner runner, Task.Fuzz task, HeldTask held, Campaign campaign, Instance instance) {
    this.runner = runner;
    this.task = task;
    this.held = held;
    this.instance = instance;
    origin =
        RunOrigin.forCampaign(
            campaign,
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
    for (Sighting sighting : sightings) {
      runner.outbox().addCandidate(task.campaignId(), Candidate.forUnexamined(prefix, sighting));
    }
  }

  @Override
  public boolean acceptProgress(RunStatistics statistics) {
    held.recordProgress();
    held.setTransactionCount(statistics.transactionCount());
    return !held.isEnding() && !runner.clock().hasElapsed(startNanos, task.timeLimit());
  }

  TaskResult.Fuzzed createResult(RunResult run) {
    return new TaskResult.Fuzzed(
        origin.build(),
        run.statistics(),
        run.feedback(),
        sightingCounts,
        run.failure() != null && TargetFailure.FATAL_NAMES.contains(run.failure().anomaly()),
        0);
  }
}

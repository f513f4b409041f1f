package isofarm.worker.task;

import isofarm.api.work.SandboxUse;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.execution.doctor.SetupCrash;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.run.RunParameters;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SandboxCheck;
import isofarm.search.SeedRunner;
import isofarm.search.Sighting;
import isofarm.search.feedback.Fingerprinter;
import isofarm.search.feedback.RoundLog;
import isofarm.target.ErrorTemplates;
import isofarm.target.Instance;
import isofarm.worker.build.Build;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.outbox.Candidate;
import isofarm.worker.outbox.RunPrefix;
import isofarm.worker.triage.Triage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One seed on one fresh instance. It hands its sightings to the outbox and to triage, and never
 * waits for I/O.
 */
final class FuzzRun implements RunListener {
  /** A run waits for the check of the sandbox for at most this fraction of the campaign. */
  private static final int CAMPAIGN_TO_WAIT_RATIO = 4;

  private final TaskRunner runner;
  private final Task.Fuzz task;
  private final HeldTask held;
  private final SlotInstances instances;
  private final Build build;
  private final Triage triage;

  /** Includes the sightings of a sandboxed attempt that ended with an error of the sandbox. */
  private final Map<String, Integer> sightingCounts = new TreeMap<>();

  private @Nullable Attempt attempt;
  private long sightingCount;

  /** The current attempt has had a sighting that only its snapshot may have caused. */
  private boolean isAttemptRejected;

  /** The repetition of a rejected attempt does not end before it has this many statements. */
  private long minStatementCount;

  /** The run in one mode. */
  private record Attempt(
      Instance instance, RunOrigin origin, Duration startTime, long startNanos) {}

  FuzzRun(TaskRunner runner, Task.Fuzz task, HeldTask held, SlotInstances instances) {
    this.runner = runner;
    this.task = task;
    this.held = held;
    this.instances = instances;
    build = instances.getBuild();
    triage = build.getTriage(task.parameters().races());
  }

  RunResult executeRun() throws InterruptedException {
    build.checkFiles();
    Campaign campaign = instances.getCampaign();
    TargetSpec target = campaign.target().drawSettings(task.seed());
    runner.builds().selectSettings(target);
    build.getModes().prepareRun(task.parameters());
    List<SetupCrash> setupCrashes = new ArrayList<>();
    instances.checkSetup(task.parameters(), setupCrashes::add);
    long startNanos = runner.clock().getNanos();
    Duration maxWait = campaign.duration().dividedBy(CAMPAIGN_TO_WAIT_RATIO);
    try {
      return build
          .getModes()
          .executeRun(
              task.parameters(),
              () -> held.isEnding() || runner.clock().hasElapsed(startNanos, maxWait),
              parameters -> executeAttempt(parameters.mode().selectExecution(target), parameters));
    } finally {
      setupCrashes.forEach(setup -> addSetupCrash(campaign.withTarget(target), setup));
    }
  }

  /**
   * Reports {@code setup} as a sighting of this seed, with a history of its own, unless the run has
   * had the same crash.
   */
  private void addSetupCrash(Campaign campaign, SetupCrash setup) {
    build.checkFiles();
    List<Step> steps = setup.steps();
    Fingerprint fingerprint =
        new Fingerprinter(
                steps, Transactions.splitSteps(steps), new RoundLog(), new ErrorTemplates())
            .createFingerprint(setup.crash());
    if (sightingCounts.containsKey(fingerprint.key())) {
      return;
    }
    addSightings(
        createOrigin(campaign, task.parameters(), setup.build()),
        steps,
        setup.targetLog(),
        List.of(new Sighting(setup.crash(), fingerprint, steps.size())));
    triage.closeRun(task.seed(), /* hasOneHistory= */ true);
  }

  private RunOrigin createOrigin(Campaign campaign, RunParameters parameters, String buildName) {
    return RunOrigin.forCampaign(
        campaign, task.seed(), Json.MAPPER.valueToTree(parameters.withCurrentFormat()), buildName);
  }

  private RunResult executeAttempt(TargetSpec target, RunParameters parameters)
      throws InterruptedException {
    runner.builds().selectSettings(target);
    RunResult result =
        executeOnInstance(
            instances.omitsDiskFaults(parameters)
                ? instances.startInstanceWithoutDiskFaults(parameters.races())
                : instances.acquireInstanceForRun(parameters, task.seed()),
            target,
            parameters);
    if (isAttemptRejected) {
      build.getExcuses().countExcuse(Excuse.SNAPSHOT_FAILURE);
      minStatementCount = result.statistics().statementCount();
      result =
          executeOnInstance(
              instances.startSandboxWithoutSnapshot(parameters, task.seed()), target, parameters);
    }
    if (target.usesSandbox()) {
      build.getSnapshotUse().recordRun(parameters.races(), sightingCount > 0);
    }
    return result;
  }

  private RunResult executeOnInstance(
      Instance instance, TargetSpec target, RunParameters parameters) throws InterruptedException {
    held.allowInterrupts(HeldTask.Interrupts.IF_DROPPED);
    isAttemptRejected = false;
    boolean isReusable = false;
    try {
      RunOrigin origin =
          createOrigin(
              instances.getCampaign().withTarget(target), parameters, instance.getInfo().build());
      Duration startTime = instances.getStartTime();
      attempt = new Attempt(instance, origin, startTime, runner.clock().getNanos());
      RunResult result =
          SeedRunner.runSeed(
              instance, startTime, instances.getCheckedCampaign(), task.seed(), parameters, this);
      // A race run has lowered the priority of its instance.
      isReusable =
          result.failure() == null
              && !instances.omitsDiskFaults(parameters)
              && !parameters.races().racesStatements();
      return result;
    } finally {
      // Only a run without a result leaves any counts in its instance.
      build.getExcuses().addCounts(instance.getExcuses().takeCounts());
      triage.closeRun(task.seed(), !parameters.races().racesStatements());
      instances.returnInstance(instance, isReusable);
    }
  }

  private Attempt getAttempt() {
    return Objects.requireNonNull(attempt, "the run has not started");
  }

  @Override
  public void acceptSightings(List<Step> steps, List<Sighting> sightings) {
    isAttemptRejected = isAttemptRejected || !confirmSightings(steps, sightings);
    if (isAttemptRejected) {
      return;
    }
    if (!sightings.isEmpty()) {
      build.checkFiles();
    }
    boolean needsLog =
        sightings.stream().anyMatch(sighting -> sighting.failure() instanceof TargetFailure);
    addSightings(
        getAttempt().origin, steps, needsLog ? getAttempt().instance.readLog() : "", sightings);
    sightingCount += sightings.size();
  }

  private void addSightings(
      RunOrigin origin, List<Step> steps, String targetLog, List<Sighting> sightings) {
    sightings.forEach(
        sighting -> sightingCounts.merge(sighting.fingerprint().key(), 1, Integer::sum));
    RunPrefix prefix =
        new RunPrefix(
            origin, steps, runner.worker().host(), targetLog, runner.clock().getWallTime());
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
  }

  private boolean confirmSightings(List<Step> steps, List<Sighting> sightings) {
    Instance instance = getAttempt().instance;
    if (!instance.hasSnapshot() || sightings.isEmpty()) {
      return true;
    }
    try {
      RealStartCheck.Result result =
          new RealStartCheck(getAttempt().origin.model(), held::recordProgress)
              .checkSightings(instance, steps, sightings);
      if (result == RealStartCheck.Result.REFUTED) {
        instance.rejectSnapshot();
      }
      return result == RealStartCheck.Result.CONFIRMED;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public boolean acceptProgress(RunStatistics statistics) {
    held.recordProgress();
    held.setTransactionCount(statistics.transactionCount());
    long startNanos = getAttempt().startNanos;
    boolean isFlooded =
        sightingCount >= Triage.chooseSightingLimit(task.seed())
            && runner.clock().hasElapsed(startNanos, getAttempt().startTime);
    TargetSpec target = getAttempt().origin.target();
    isFlooded |=
        target.usesSandbox()
            && !target.faults().isEmpty()
            && triage.needsSlot(
                task.seed(),
                Duration.ofNanos(runner.clock().getNanos() - startNanos),
                getAttempt().startTime);
    // Each further sighting on a snapshot would cost a replay of the whole run.
    isFlooded |= sightingCount > 0 && getAttempt().instance.hasSnapshot();
    return statistics.statementCount() < minStatementCount
        || (hasTimeFor(Duration.ZERO) && !isFlooded);
  }

  @Override
  public boolean hasTimeFor(Duration duration) {
    return !isAttemptRejected
        && !held.isEnding()
        && !runner.clock().hasElapsed(getAttempt().startNanos, task.timeLimit().minus(duration));
  }

  TaskResult.Fuzzed createResult(
      RunResult run, int replayedSightingCount, List<String> missingBuildIds) {
    build.checkFiles();
    RunOrigin origin = getAttempt().origin;
    boolean isUndecided = getAttempt().instance.hasUndecidedRate();
    SandboxCheck.Problem problem = build.getModes().getProblem();
    return new TaskResult.Fuzzed(
        origin.build(),
        run.statistics()
            .addExcuses(build.getExcuses().takeCounts())
            .addExcuses(isUndecided ? Map.of(Excuse.UNDECIDED_RATE, 1L) : Map.of()),
        run.feedback(),
        sightingCounts,
        // A run continues after a report or a failed start, and isofarm decides how often it
        // pauses.
        run.failure() != null
            && TargetFailure.FATAL_NAMES.contains(run.failure().anomaly())
            && !(run.failure() instanceof TargetFailure.Crash crash
                && (crash.hasSanitizerReport() || crash.hasOccasion())),
        replayedSightingCount,
        missingBuildIds,
        /* hasChangedFiles= */ false,
        new SandboxUse(
            origin.target().usesSandbox(), problem == null ? null : problem.getSummary()));
  }
}

package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.work.FailureKind;
import isofarm.api.work.OfflineResult;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.SandboxUse;
import isofarm.api.work.ShrunkCase;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.RunOrigin;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Verifies task results, moves their schedules into blobs, and commits them. */
public final class ResultIntake {
  /** A worker keeps 32 KiB of the log of each node; this holds those of 15 nodes. */
  private static final int MAX_CASE_LOG_LENGTH = 512 << 10;

  private static final Outcome RELEASED = new Outcome.Plain(new TaskResult.Released());

  private final ReplicatedState state;
  private final ScheduleStore schedules;
  private final FindingIntake findings;

  ResultIntake(ReplicatedState state, ScheduleStore schedules, FindingIntake findings) {
    this.state = state;
    this.schedules = schedules;
    this.findings = findings;
  }

  public CompletableFuture<ResultStatus> recordOffline(String campaignId, OfflineResult result) {
    Inputs.requireName("worker_id", result.workerId(), Inputs.MAX_NAME_LENGTH);
    Inputs.require(
        result.sequenceNumber() >= 0 && result.sequenceNumber() < Long.MAX_VALUE,
        "sequence_number must be non-negative and below 2^63 - 1");
    return state.submitCommand(
        new Command.AmendCampaign(
            campaignId,
            new Command.RecordOffline(
                campaignId,
                result.workerId(),
                result.sequenceNumber(),
                result.seed(),
                convertSeed(result.result()))),
        ResultStatus.class);
  }

  /**
   * Commits {@code reports} as one command, and returns their statuses. A result that fails
   * verification counts as a failed attempt, so that a task cannot repeat without bound, and all
   * reports are then refused.
   *
   * @param observer gets each result whose lease has not ended, before its commit
   */
  CompletableFuture<List<ResultStatus>> recordResults(
      List<TaskReport> reports, BiConsumer<Task, TaskResult> observer) throws IOException {
    if (reports.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<String> blobs = new ArrayList<>();
    List<Command.RecordResult> commands = new ArrayList<>();
    for (TaskReport report : reports) {
      Command.GrantLease grant = state.getMachine().findGrant(report.taskId()).orElse(null);
      if (grant == null || !grant.slot().worker().id().equals(report.workerId())) {
        // Only the state machine's answer matters.
        commands.add(new Command.RecordResult(report.workerId(), report.taskId(), RELEASED));
      } else if (report.requestId() != null && !report.requestId().equals(grant.requestId())) {
        // A restored cluster has issued the task id again. No lease has the id 0.
        commands.add(new Command.RecordResult(report.workerId(), 0, RELEASED));
      } else {
        observer.accept(grant.task(), report.result());
        commands.add(verifyResult(grant.task(), report, blobs));
      }
    }
    return state
        .submitCommand(new Command.RecordResults(commands), blobs, ResultStatus[].class)
        .thenApply(List::of);
  }

  private Command.RecordResult verifyResult(Task task, TaskReport report, List<String> blobs)
      throws IOException {
    try {
      return new Command.RecordResult(
          report.workerId(), report.taskId(), convertResult(task, report, blobs));
    } catch (ApiException e) {
      if (e.getCode() == ErrorCode.INVALID) {
        TaskResult.Failed failure =
            new TaskResult.Failed(FailureKind.ERROR, "invalid result: " + e.getMessage());
        Outcome outcome = new Outcome.Failed(failure, true);
        state
            .submitCommand(
                new Command.RecordResult(report.workerId(), report.taskId(), outcome),
                ResultStatus.class)
            .join();
      }
      throw e;
    }
  }

  private static Outcome.Seed convertSeed(TaskResult.Fuzzed result) {
    result
        .sightingCounts()
        .forEach(
            (key, count) -> {
              Inputs.requireName("a key of sighting_counts", key, Inputs.MAX_TEXT_LENGTH);
              Inputs.require(count > 0, "the values of sighting_counts must be positive");
            });
    result
        .missingBuildIds()
        .forEach(
            id -> Inputs.requireName("an id of missing_build_ids", id, Inputs.MAX_NAME_LENGTH));
    String problem = result.sandbox().problem();
    return new Outcome.Seed(
        Inputs.keepHead(result.build(), Inputs.MAX_TEXT_LENGTH),
        result.statistics(),
        result.sightingCounts(),
        result.endedByFailure(),
        result.replayedSightingCount(),
        result.missingBuildIds(),
        result.hasChangedFiles(),
        new SandboxUse(
            result.sandbox().isSandboxed(),
            problem == null ? null : Inputs.keepHead(problem, Inputs.MAX_TEXT_LENGTH)),
        Math.max(0, result.openMillis()));
  }

  /** Appends the blobs that it stages to {@code blobs}. */
  private Outcome convertResult(Task task, TaskReport report, List<String> blobs)
      throws IOException {
    TaskResult result = report.result();
    Optional<String> problem = findWorkerProblem(result);
    if (problem.isPresent()
        && state.readLocal(view -> view.hasUntriedWorker(report.workerId(), task))) {
      return new Outcome.Failed(
          new TaskResult.Failed(
              FailureKind.ERROR, Inputs.keepHead(problem.get(), Inputs.MAX_TEXT_LENGTH)),
          /* countsAsAttempt= */ false);
    }
    if (result instanceof TaskResult.Fuzzed fuzzed) {
      return convertSeed(fuzzed);
    } else if (result instanceof TaskResult.Reduced reduced) {
      Inputs.require(
          task instanceof Task.Reduce, "task " + task.taskId() + " is not a reduce task");
      return convertReduced(((Task.Reduce) task).findingId(), reduced, blobs);
    } else if (result instanceof TaskResult.Shrunk shrunk) {
      Inputs.require(
          task instanceof Task.Publish, "task " + task.taskId() + " is not a publish task");
      return convertShrunk(((Task.Publish) task).findingId(), shrunk, blobs);
    } else if (result instanceof TaskResult.ReplayOutput) {
      return new Outcome.Plain(new TaskResult.ReplayOutput(new byte[0]));
    } else if (result instanceof TaskResult.Matched matched) {
      return new Outcome.Plain(
          new TaskResult.Matched(
              matched.outcome(), Inputs.keepHead(matched.reason(), Inputs.MAX_TEXT_LENGTH)));
    } else if (result instanceof TaskResult.Failed failed) {
      return new Outcome.Failed(
          new TaskResult.Failed(
              failed.kind(), Inputs.keepHead(failed.cause(), Inputs.MAX_TEXT_LENGTH)),
          state.readLocal(view -> view.countsAsAttempt(report.workerId(), task, failed.kind())));
    } else if (result instanceof TaskResult.Replayed replayed
        && task instanceof Task.Confirm confirm) {
      boolean isConfirmable =
          state.readLocal(view -> view.getFinding(confirm.findingId())).upload().confirmable();
      LabelRules.validateFindingLabel(replayed.label(), replayed.replays(), isConfirmable);
    }
    return new Outcome.Plain(result);
  }

  /**
   * Returns why a retest or a comparison could not run one of its builds. The cause can be the
   * worker, so such a result is recorded only if no other worker is left.
   */
  private static Optional<String> findWorkerProblem(TaskResult result) {
    if (result instanceof TaskResult.Compared compared
        && compared.result().verdict() == Verdict.UNUSABLE
        && compared.replays().runs() == 0) {
      return Optional.of(compared.result().reason());
    }
    if (!(result instanceof TaskResult.Retested retested)) {
      return Optional.empty();
    }
    return retested.verdict() == Verdict.UNUSABLE && retested.replays().runs() == 0
        ? Optional.of(retested.reason())
        : Optional.ofNullable(retested.controlProblem());
  }

  private Outcome convertReduced(String findingId, TaskResult.Reduced result, List<String> blobs)
      throws IOException {
    RunOrigin origin = state.readLocal(view -> view.getFinding(findingId)).upload().origin();
    Outcome.Reduced reduction = findings.stageReduction(result, origin.model());
    blobs.add(reduction.schedule().hash());
    return reduction;
  }

  private Outcome convertShrunk(String findingId, TaskResult.Shrunk result, List<String> blobs)
      throws IOException {
    Inputs.validateCause(result.cause());
    ShrunkCase confirmed = result.smallestConfirmed();
    return new Outcome.Shrunk(
        stageCase(findingId, result.shrunkCase(), blobs),
        result.shrunkCase().counterexample().failure().signature(),
        result.cause(),
        confirmed == null ? null : stageCase(findingId, confirmed, blobs),
        result.retained() == null ? null : stageCase(findingId, result.retained(), blobs),
        result.retained() == null
            ? null
            : result.retained().counterexample().failure().signature());
  }

  private CaseRef stageCase(String findingId, ShrunkCase shrunk, List<String> blobs)
      throws IOException {
    Counterexample counterexample = shrunk.counterexample();
    findings.verifySchedule(findingId, counterexample);
    LabelRules.validateCaseLabel(
        shrunk.label(), shrunk.replays(), counterexample.failure().isConfirmable());
    ScheduleRef schedule =
        schedules.stageSchedule(
            counterexample,
            shrunk.minimality(),
            Inputs.keepTail(shrunk.targetLog(), MAX_CASE_LOG_LENGTH));
    blobs.add(schedule.hash());
    return new CaseRef(schedule, shrunk.label(), shrunk.replays(), shrunk.minimality() != null);
  }
}

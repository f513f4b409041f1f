package isofarm.coordinator.leader;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.work.FailureKind;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.ShrunkCase;
import isofarm.api.work.TargetCrash;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.coordinator.command.ScheduleRef;
import isofarm.history.finding.Counterexample;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Verifies task results, and moves their schedules into blobs. */
final class ResultIntake {
  private static final int MAX_TEXT_LENGTH = 4096;
  private static final int MAX_LOG_LENGTH = 16_384;

  private final ReplicatedState state;
  private final ScheduleStore schedules;
  private final FindingIntake findings;

  /** A command and the staged blobs that it references. */
  record Prepared(Command.RecordResult command, List<String> blobs) {}

  ResultIntake(ReplicatedState state, ScheduleStore schedules, FindingIntake findings) {
    this.state = state;
    this.schedules = schedules;
    this.findings = findings;
  }

  /**
   * Converts a result. One that fails verification counts as a failed attempt, so that a task
   * cannot repeat without bound, and is then refused.
   *
   * @param task null if the lease has ended, in which case only the state machine's answer matters
   */
  Prepared prepareResult(TaskReport report, @Nullable Task task) throws IOException {
    List<String> blobs = new ArrayList<>();
    try {
      Outcome outcome =
          task == null
              ? new Outcome.Plain(new TaskResult.Released())
              : convertResult(task, report.result(), blobs);
      return new Prepared(
          new Command.RecordResult(report.workerId(), report.taskId(), outcome), blobs);
    } catch (ApiException e) {
      if (e.getCode() == ErrorCode.INVALID) {
        Outcome failure =
            new Outcome.Plain(
                new TaskResult.Failed(FailureKind.ERROR, "invalid result: " + e.getMessage()));
        state
            .submitCommand(
                new Command.RecordResult(report.workerId(), report.taskId(), failure),
                ResultStatus.class)
            .join();
      }
      throw e;
    }
  }

  /** Converts a seed's result, and appends the blobs that it stages to {@code blobs}. */
  Outcome.Seed convertSeed(String campaignId, TaskResult.Fuzzed result, List<String> blobs)
      throws IOException {
    Outcome.Crash crash = null;
    if (result.targetFailure() != null) {
      TargetCrash failure = result.targetFailure();
      String cause = Inputs.keepHead(failure.cause(), MAX_TEXT_LENGTH);
      crash = new Outcome.Crash(cause, "", null);
      if (state.readLocal(view -> view.needsCrashExample(campaignId, cause))) {
        String hash = schedules.stageBytes(failure.schedule());
        blobs.add(hash);
        crash = new Outcome.Crash(cause, Inputs.keepTail(failure.log(), MAX_LOG_LENGTH), hash);
      }
    }
    return new Outcome.Seed(
        Inputs.keepHead(result.build(), MAX_TEXT_LENGTH),
        result.statistics(),
        result.sightingCount(),
        result.skippedSightingCount(),
        crash);
  }

  private Outcome convertResult(Task task, TaskResult result, List<String> blobs)
      throws IOException {
    if (result instanceof TaskResult.Fuzzed fuzzed) {
      return convertSeed(task.campaignId(), fuzzed, blobs);
    }
    if (result instanceof TaskResult.Shrunk shrunk) {
      Inputs.require(
          task instanceof Task.Shrink, "task " + task.taskId() + " is not a shrink task");
      return convertShrunk(((Task.Shrink) task).findingId(), shrunk, blobs);
    }
    if (result instanceof TaskResult.Replayed replayed && task instanceof Task.Confirm confirm) {
      boolean isConfirmable =
          state.readLocal(view -> view.getFinding(confirm.findingId())).upload().confirmable();
      LabelRules.validateFindingLabel(replayed.label(), replayed.replays(), isConfirmable);
    }
    if (result instanceof TaskResult.Failed failed) {
      return new Outcome.Plain(
          new TaskResult.Failed(failed.kind(), Inputs.keepHead(failed.cause(), MAX_TEXT_LENGTH)));
    }
    return new Outcome.Plain(result);
  }

  private Outcome convertShrunk(String findingId, TaskResult.Shrunk result, List<String> blobs)
      throws IOException {
    Inputs.requireName("group_key", result.groupKey(), MAX_TEXT_LENGTH);
    ShrunkCase confirmed = result.smallestConfirmed();
    return new Outcome.Shrunk(
        stageCase(findingId, result.shrunkCase(), blobs),
        result.shrunkCase().counterexample().anomaly().signature(),
        result.groupKey(),
        confirmed == null ? null : stageCase(findingId, confirmed, blobs));
  }

  private CaseRef stageCase(String findingId, ShrunkCase shrunk, List<String> blobs)
      throws IOException {
    Counterexample counterexample = shrunk.counterexample();
    findings.verifySchedule(findingId, counterexample);
    LabelRules.validateCaseLabel(
        shrunk.label(), shrunk.replays(), counterexample.anomaly().isConfirmable());
    ScheduleRef schedule =
        schedules.stageSchedule(
            counterexample,
            shrunk.minimality(),
            Inputs.keepTail(shrunk.targetLog(), MAX_LOG_LENGTH));
    blobs.add(schedule.hash());
    return new CaseRef(schedule, shrunk.label(), shrunk.replays(), shrunk.minimality() != null);
  }
}

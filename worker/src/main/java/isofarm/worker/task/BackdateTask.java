package isofarm.worker.task;

import isofarm.api.ApiException;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.shrinker.retest.ReplayReport;
import isofarm.shrinker.retest.ReplaySeries;
import isofarm.worker.replay.SpreadReplayer;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Replays a case on the baseline, and finds the first build that shows it. It goes back one build
 * at a time, since a reproduction takes one replay and an absence at least 40.
 *
 * @param ownBuild replays on the build of the task's campaign
 */
record BackdateTask(TaskRunner runner, Task.Backdate task, Replayer ownBuild) {
  /**
   * If both builds fail at one rate and have equal run counts, all of this many hits fall on the
   * tested build with probability 2^-20, whatever that rate is.
   */
  private static final int REQUIRED_HIT_COUNT = 20;

  /** A round gives about 14 hits at the lowest rate that its absence test assumes. */
  private static final int MAX_ROUND_COUNT = 4;

  /** The difference becomes part of the replicated state, so a reply of many rows is left out. */
  private static final int MAX_DIFFERENCE_LENGTH = 32_768;

  TaskResult backdateCase(HeldTask held) throws IOException, InterruptedException {
    Case stored =
        runner.link().awaitCall(api -> api.getRetestCase(task.findingId(), task.retained()));
    BaselineResult baseline =
        task.baselineId() == null ? null : replayOnBuild(task.baselineId(), stored, held);
    String firstBadId = task.campaignId();
    for (String earlierId : task.earlierCampaignIds()) {
      BaselineResult result =
          baseline != null && earlierId.equals(task.baselineId())
              ? baseline
              : replayOnBuild(earlierId, stored, held);
      if (result.verdict() == Verdict.ABSENT) {
        return new TaskResult.Backdated(earlierId, firstBadId, baseline);
      } else if (result.verdict() == Verdict.REPRODUCED) {
        firstBadId = earlierId;
      }
    }
    return new TaskResult.Backdated(null, firstBadId, baseline);
  }

  private BaselineResult replayOnBuild(String definitionId, Case stored, HeldTask held)
      throws IOException, InterruptedException {
    try (SpreadReplayer otherBuild = runner.openOtherBuild(definitionId, held)) {
      String build = runner.builds().getInstances(definitionId).fetchTargetInfo().build();
      return compareBuilds(stored, ownBuild, otherBuild, build);
    } catch (InconclusiveException | InvalidInputException | ApiException e) {
      String cause = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      return new BaselineResult("", Verdict.UNUSABLE, cause, null);
    }
  }

  /**
   * Decides on the stored schedule alone, because its neighbors would meet the other build's old
   * bugs. The label of a flaky case can overstate its rate, so its absence is compared with new
   * replays on {@code ownBuild}.
   */
  static BaselineResult compareBuilds(
      Case stored, Replayer ownBuild, Replayer otherBuild, String otherName)
      throws InterruptedException {
    int runCount = 0;
    int hitCount = 0;
    for (int round = 0; round < MAX_ROUND_COUNT && (round == 0 || hitCount > 0); round++) {
      ReplayReport report = createSeries(stored, otherBuild).replayUntilDecided();
      if (report.outcome() != ReplayReport.Outcome.ABSENT) {
        return describeFailure(stored, report, otherName);
      }
      runCount += report.runs().size();
      boolean isReliable =
          round == 0
              && stored.label() != Label.FLAKY
              && createSeries(stored, ownBuild).replayOnce().reproduction() != null;
      if (!isReliable) {
        hitCount +=
            createSeries(stored, ownBuild)
                .replayRuns(report.runs().size())
                .countRuns(ReplayReport.Outcome.REPRODUCED);
      }
      if (isReliable || hitCount >= REQUIRED_HIT_COUNT) {
        return new BaselineResult(
            otherName,
            Verdict.ABSENT,
            "none of " + runCount + " replays failed",
            findDifference(report));
      }
    }
    return new BaselineResult(
        otherName,
        Verdict.UNUSABLE,
        "the case failed in only "
            + hitCount
            + " of "
            + runCount
            + " replays on the tested build, which is too rare for a comparison",
        null);
  }

  private static BaselineResult describeFailure(Case stored, ReplayReport report, String build) {
    if (report.reproduction() != null) {
      return new BaselineResult(build, Verdict.REPRODUCED, "a replay gave the same failure", null);
    } else if (report.otherFailures().isEmpty()) {
      return new BaselineResult(build, Verdict.UNUSABLE, String.valueOf(report.doubt()), null);
    }
    // One bug gives anomalies of several names. A failure of the serial run is not one of the case.
    Failure other = report.otherFailures().get(0).failure();
    boolean failsOnBoth =
        other instanceof Anomaly
            && stored.counterexample().failure() instanceof Anomaly
            && report.countRuns(ReplayReport.Outcome.DIVERGED) > 0;
    return new BaselineResult(
        build,
        failsOnBoth ? Verdict.REPRODUCED : Verdict.OTHER_FAILURE,
        "a replay gave " + other.anomaly(),
        null);
  }

  private static BaselineResult.@Nullable Difference findDifference(ReplayReport report) {
    return report.runs().stream()
        .filter(run -> run.outcome() == ReplayReport.Outcome.ABSENT)
        .map(ReplayReport.Run::firstDivergence)
        .filter(Objects::nonNull)
        .findFirst()
        .map(divergence -> new BaselineResult.Difference(divergence.index(), divergence.actual()))
        .filter(
            difference ->
                Json.MAPPER.valueToTree(difference).toString().length() <= MAX_DIFFERENCE_LENGTH)
        .orElse(null);
  }

  private static ReplaySeries createSeries(Case stored, Replayer build) {
    return new ReplaySeries(
        new Finding(stored.origin(), stored.counterexample()), stored.replays(), build);
  }
}

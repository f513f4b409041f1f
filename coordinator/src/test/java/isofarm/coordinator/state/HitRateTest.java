package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.GroupEdit;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.FaultType;
import isofarm.coordinator.command.CaseRef;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.verdict.FailOn;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A case of the tested build always fails, and fails in an eighth of the muted build's replays. */
class HitRateTest {
  @ParameterizedTest
  @CsvSource({
    "false, key, , CONFIRMED, 1",
    "true, key, , CONFIRMED, 1",
    "true, key+fault:kill, , CONFIRMED, 0",
    "true, key+unreachable-node, , CONFIRMED, 0",
    "true, crash/page, false, CONFIRMED, 1",
    "true, crash/page, true, CONFIRMED, 0",
    "true, key, false, FLAKY, 1",
    "true, key, , FLAKY, 0"
  })
  void higherRateFailsUnlessTheCaseNeedsAFault(
      boolean campaignHasFaults,
      String causeKey,
      Boolean scheduleHasFault,
      Label label,
      int expectedExitCode) {
    NightDriver nights = new NightDriver();
    FarmDriver farm = nights.farm;
    farm.scheduleHasFault = scheduleHasFault;
    farm.findingTarget =
        farm.findingTarget.withNodesAndFaults(
            1, campaignHasFaults ? List.of(FaultType.KILL) : List.of());
    nights.startBuild("first", true);
    publishCase(nights, causeKey, label);
    nights.editGroup("g1", new GroupEdit.Mute(true));
    nights.startBuild("second", true);
    nights.reportAllRetests(Verdict.REPRODUCED);
    nights.reportAllComparisons(Verdict.REPRODUCED);
    publishCase(nights, causeKey, label);
    for (Task.Compare task : nights.listComparisons()) {
      farm.runTask(
          task,
          new Outcome.Plain(
              new TaskResult.Compared(
                  new BaselineResult("", Verdict.REPRODUCED, "", null),
                  new ReplayCounts(128, 16),
                  new ReplayCounts(128, 128))));
    }

    assertThat(nights.computeExitCode(FailOn.ANY)).isEqualTo(expectedExitCode);
  }

  /** With faults, a cause without conditions would count as one of format 2. */
  private static void publishCase(NightDriver nights, String causeKey, Label label) {
    Cause cause = new Cause(causeKey, "get", "title", "Description.", List.of("symptom:cycle"));
    String findingId = nights.farm.addFinding(nights.campaignId, "get");
    nights.reduceFinding(findingId, cause);
    CaseRef published = nights.farm.createCase(4, label, cause).shrunkCase();
    String signature = causeKey.startsWith("crash") ? "crash:page" : "signature";
    nights.publishFinding(
        findingId, new Outcome.Shrunk(published, signature, cause, null, null, null));
  }
}

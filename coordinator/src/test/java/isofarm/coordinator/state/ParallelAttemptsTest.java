package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.config.ExecutionMode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ParallelAttemptsTest {
  private final FarmDriver farm = new FarmDriver();
  private final String campaignId = farm.submitCampaign(Duration.ofMinutes(10));

  @BeforeEach
  void missTheFirstAttemptInTheDrain() {
    farm.labelFinding(campaignId, farm.publishCase(campaignId, "key", "g"));
    farm.advanceSeconds(599, "a");
    farm.addFinding(campaignId, "other");
    farm.advanceSeconds(2, "a");
    List<Task.Reduce> first = leaseReductions(3);
    assertThat(first).hasSize(1);
    farm.reportResult("a", first.get(0), FarmDriver.NOT_REPRODUCED);
  }

  @Test
  void drainEndsWhenAllParallelAttemptsHaveMissed() {
    List<Task.Reduce> attempts = leaseReductions(5);
    assertThat(attempts).extracting(Task.Reduce::missCount).containsExactly(1, 2, 3);

    for (int index : List.of(2, 0, 1)) {
      farm.advanceSeconds(1, "a");
      assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.DRAINING);
      assertThat(leaseReductions(1)).isEmpty();
      farm.reportResult("a", attempts.get(index), FarmDriver.NOT_REPRODUCED);
    }

    farm.advanceSeconds(1, "a");
    assertThat(farm.getSummary(campaignId).state()).isEqualTo(CampaignState.FINISHED);
  }

  @Test
  void firstResultEndsTheOtherAttempts() {
    List<Task.Reduce> attempts = leaseReductions(3);

    farm.reportOutcome(
        "a", attempts.get(1), farm.createReduction(FarmDriver.createCause("h", "v")));
    farm.advanceSeconds(1, "a");

    assertThat(farm.sendHeartbeat("a").droppedTaskIds())
        .containsExactlyInAnyOrder(attempts.get(0).taskId(), attempts.get(2).taskId());
    assertThat(farm.reportResult("a", attempts.get(0), FarmDriver.NOT_REPRODUCED))
        .isEqualTo(ResultStatus.FENCED);
  }

  @Test
  void releasedAttemptIsRepeatedAtItsOwnEffort() {
    List<Task.Reduce> attempts = leaseReductions(3);

    farm.reportResult("a", attempts.get(0), new TaskResult.Released());

    assertThat(leaseReductions(2)).extracting(Task.Reduce::missCount).containsExactly(1);
  }

  @Test
  void sandboxedFindingGetsItsSecondAttemptAlone() {
    assertThat(leaseReductions(3)).hasSize(3);
    farm.findingTarget = farm.findingTarget.withExecution(ExecutionMode.SANDBOX);
    farm.addFinding(campaignId, "sandboxed");
    farm.reportResult("a", leaseReductions(1).get(0), FarmDriver.NOT_REPRODUCED);

    List<Task.Reduce> second = leaseReductions(3);
    assertThat(second).extracting(Task.Reduce::missCount).containsExactly(1);
    farm.reportResult("a", second.get(0), FarmDriver.NOT_REPRODUCED);

    assertThat(leaseReductions(3)).extracting(Task.Reduce::missCount).containsExactly(2, 3);
  }

  private List<Task.Reduce> leaseReductions(int count) {
    return farm.leaseTasks("a", count).stream()
        .filter(Task.Reduce.class::isInstance)
        .map(Task.Reduce.class::cast)
        .toList();
  }
}

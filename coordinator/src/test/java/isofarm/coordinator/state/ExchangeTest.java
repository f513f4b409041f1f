package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.ApiException;
import isofarm.api.report.SeedCounts;
import isofarm.api.work.Exchange;
import isofarm.api.work.ExchangeReply;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.WorkerIdentity;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.leader.LeaderLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One request for all slots of a worker, and what stays out of the log. */
class ExchangeTest {
  private final FarmDriver farm = new FarmDriver();
  private final WorkerIdentity worker = farm.createIdentity("a");

  @Test
  void repeatedExchangeGetsTheSameReplyAndCountsNothingTwice() {
    String campaignId = farm.submitCampaign(Duration.ofHours(8));
    List<TaskReport> reports = createReports(sendExchange(List.of(), "first", 8));
    int entryCount = farm.coordinator.getLog().size();

    ExchangeReply reply = sendExchange(reports, "second", 8);

    assertThat(farm.coordinator.getLog()).hasSize(entryCount + 2);
    assertThat(reply.statuses()).hasSize(8).containsOnly(ResultStatus.RECORDED);
    assertThat(reply.grants())
        .extracting(grant -> ((Task.Fuzz) grant.task()).seed() - FarmDriver.BASE_SEED)
        .containsExactly(8L, 9L, 10L, 11L, 12L, 13L, 14L, 15L);
    farm.coordinator.changeLeader();
    assertThat(sendExchange(reports, "second", 8)).isEqualTo(reply);
    assertThat(farm.getSummary(campaignId).seeds()).isEqualTo(new SeedCounts(16, 0, 8, 8, 0, 0, 0));
  }

  @Test
  void eachReportOfAnExchangeHasItsOwnStatus() {
    farm.submitCampaign(Duration.ofHours(8));
    List<TaskReport> reports = createReports(sendExchange(List.of(), "first", 3));
    farm.apply(new Command.RevokeLease(reports.get(1).taskId(), null), Boolean.class);

    assertThat(sendExchange(reports, "second", 0).statuses())
        .containsExactly(ResultStatus.RECORDED, ResultStatus.FENCED, ResultStatus.RECORDED);
  }

  @Test
  void heartbeatNamesIdleSlotsOnceThereAreJobs() {
    farm.advanceSeconds(1, "a");
    assertThat(sendExchange(List.of(), "first", 2).grants()).isEmpty();
    CompletableFuture<HeartbeatReply> poll =
        farm.coordinator.getServices().heartbeats().acceptHeartbeat(farm.createHeartbeat("a", 0));
    farm.coordinator.advanceTime(LeaderLoop.PERIOD);
    assertThat(poll).isNotDone();

    farm.submitCampaign(Duration.ofHours(8));
    farm.coordinator.advanceTime(LeaderLoop.PERIOD);

    assertThat(poll.getNow(null).readySlotIndexes()).containsExactly(0, 1);
    assertThat(farm.sendHeartbeat("a").readySlotIndexes()).isEmpty();
  }

  @Test
  void slotsWithoutAWorkerAreRefused() {
    Exchange exchange =
        new Exchange(null, List.of(), List.of(new Exchange.SlotRequest(0, "r", false)));

    assertThatThrownBy(() -> farm.coordinator.exchangeTasks(exchange))
        .isInstanceOf(ApiException.class)
        .hasMessage("an exchange with slots needs a worker");
  }

  @Test
  void logHasNoProgressOfTasks() {
    farm.submitCampaign(Duration.ofHours(8));
    farm.leaseTasks("a", 8);
    int entryCount = farm.coordinator.getLog().size();

    farm.advanceSeconds(5, "a");

    assertThat(
            farm.coordinator.getLog().stream()
                .skip(entryCount)
                .map(entry -> new String(entry, UTF_8)))
        .hasSize(5)
        .noneMatch(entry -> entry.contains("task_id"));
  }

  @Test
  void newLeaderGivesAnOmittedLeaseAFullTimeout() {
    String campaignId = farm.submitCampaign(Duration.ofHours(8));
    farm.forgetTask("a", farm.leaseTask("a"));
    farm.advanceSeconds(10, "a");

    farm.coordinator.changeLeader();

    farm.advanceSeconds(14, "a");
    assertThat(farm.getSummary(campaignId).seeds().pending()).isZero();
    farm.advanceSeconds(1, "a");
    assertThat(farm.getSummary(campaignId).seeds().pending()).isOne();
  }

  private ExchangeReply sendExchange(List<TaskReport> reports, String prefix, int slotCount) {
    return farm.coordinator.exchangeTasks(
        new Exchange(
            worker,
            reports,
            IntStream.range(0, slotCount)
                .mapToObj(index -> new Exchange.SlotRequest(index, prefix + index, false))
                .toList()));
  }

  private List<TaskReport> createReports(ExchangeReply reply) {
    return reply.grants().stream()
        .map(
            grant ->
                new TaskReport(
                    worker.id(),
                    grant.task().taskId(),
                    Samples.createSeedResult(),
                    grant.requestId()))
        .toList();
  }
}

package isofarm.worker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.campaign.Submission;
import isofarm.api.work.LeaseRequest;
import isofarm.api.work.ResultStatus;
import isofarm.api.work.Task;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.api.work.WorkerIdentity;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.coordinator.state.StateMachine;
import isofarm.history.format.FindingFormat;
import isofarm.worker.task.HeldTask;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker that keeps running while its cluster is restored from a backup. */
class RestoreTest {
  private static final Duration DURATION = Duration.ofHours(1);

  @TempDir Path directory;
  private SimulatedFarm farm;
  private WorkerContext context;
  private Slot slot;

  @BeforeEach
  void startFarm() throws IOException {
    farm = new SimulatedFarm(directory, 1, WorkerSimulationTest.BUGS, DURATION, 1);
    context = farm.workers.get(0).context();
    slot = farm.workers.get(0).slots().get(0);
  }

  @AfterEach
  void closeFarm() {
    farm.close();
  }

  @Test
  void spoolAndOfflineResultsOutlastTheEmptyCluster() throws Exception {
    byte[] backup = writeSnapshot(farm.coordinator.getMachine());
    fuzzDuringOutage();

    restoreSnapshot(writeSnapshot(new StateMachine()));
    flushWorker();
    assertThat(context.outbox().countUnsentSightings()).isZero();
    restoreSnapshot(backup);
    flushWorker();

    assertThat(farm.listFindings()).isNotEmpty();
    assertThat(farm.getReport().summary().totals().offlineSeedCount()).isEqualTo(5);
    assertThat(farm.getReport().summary().totals().lostSightingCount()).isZero();
  }

  @Test
  void campaignWithAReusedIdGetsNeitherTheFindingsNorTheBuildOfTheLostOne() throws Exception {
    Campaign lost = farm.coordinator.getDefinition("c1").campaign();
    fuzzDuringOutage();
    restoreSnapshot(writeSnapshot(new StateMachine()));
    TargetSpec target = TargetSpec.forCommand(List.of("other-build", "{port}"));
    farm.coordinator.submitCampaign(
        new Submission("key", lost.withTarget(target), 7, null, false, false));

    flushWorker();
    assertThat(farm.listFindings()).isEmpty();

    while (farm.listFindings().isEmpty()) {
      slot.runNextTask();
      flushWorker();
    }
    byte[] finding = farm.coordinator.downloadFinding(farm.listFindings().get(0).id());
    assertThat(FindingFormat.decodeFinding(finding).origin().target().command())
        .isEqualTo(target.command());
  }

  @Test
  void failureThatOnlyTheLostClusterStoredIsUploadedAgain() throws Exception {
    byte[] backup = writeSnapshot(farm.coordinator.getMachine());
    for (int round = 0; round < 2; round++) {
      restoreSnapshot(backup);
      farm.results.clear();
      flushWorker();
      slot.runNextTask();
      for (int outage = 0; outage < 4; outage++) {
        fuzzOffline();
        flushWorker();
      }

      assertThat(farm.getReport().summary().totals().lostSightingCount()).isZero();
    }
  }

  @Test
  void resultOfALostLeaseIsFencedAlthoughItsTaskIdWasIssuedAgain() {
    WorkerIdentity worker = context.state().getIdentity();
    Task task =
        farm.coordinator.leaseTask(new LeaseRequest(worker, 0, "new", null, Duration.ZERO)).task();

    assertThat(
            farm.coordinator.reportResult(
                new TaskReport(worker.id(), task.taskId(), new TaskResult.Released(), "lost")))
        .isEqualTo(ResultStatus.FENCED);
  }

  @Test
  void offlineRunDelaysItsDrainAndEndsAtTheFirstHeartbeatReply() throws Exception {
    HeldTask run = context.state().holdOfflineRun("c1");
    assertThat(context.state().buildHeartbeat(context.outbox()).unsentCampaignIds())
        .containsExactly("c1");

    context.sendHeartbeat();

    assertThat(run.isEnding()).isTrue();
  }

  private void fuzzDuringOutage() throws InterruptedException {
    slot.runNextTask();
    fuzzOffline();
  }

  private void fuzzOffline() throws InterruptedException {
    context.sendHeartbeat();
    farm.beginOutage(DURATION);
    for (int run = 0; run < 5; run++) {
      slot.runNextTask();
      context.outbox().flushOutbox();
    }
    farm.beginOutage(Duration.ZERO);
  }

  private void flushWorker() throws InterruptedException {
    for (int flush = 0; flush < 3; flush++) {
      context.sendHeartbeat();
      context.outbox().flushOutbox();
      farm.coordinator.advanceTime(Duration.ofSeconds(1));
    }
  }

  private void restoreSnapshot(byte[] snapshot) throws IOException {
    farm.coordinator.getMachine().readSnapshot(new ByteArrayInputStream(snapshot));
    farm.coordinator.changeLeader();
  }

  private static byte[] writeSnapshot(StateMachine machine) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    machine.writeSnapshot(output);
    return output.toByteArray();
  }
}

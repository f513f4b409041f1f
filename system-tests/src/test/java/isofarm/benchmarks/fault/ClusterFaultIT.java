package isofarm.benchmarks.fault;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.benchmarks.fault.check.RecordChecker;
import isofarm.benchmarks.fault.check.Verdict;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Checks P1 to P5 on real processes while they fail. benchmarks/README.md lists the properties. */
class ClusterFaultIT {
  private static final int REPLICA_COUNT = Integer.getInteger("isofarm.faultReplicas", 3);
  private static final int SLOT_COUNT = Integer.getInteger("isofarm.faultSlots", 1);
  private static final int ROUND_COUNT = Integer.getInteger("isofarm.faultRounds", 1);
  private static final long SEED = Long.getLong("isofarm.faultSeed", 1);
  private static final Duration LEASE_TIMEOUT =
      Duration.ofSeconds(Integer.getInteger("isofarm.faultLeaseSeconds", 8));
  private static final int SHRINK_KILL_COUNT = Integer.getInteger("isofarm.faultShrinkKills", 0);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void keepsGuaranteesWhileCoordinatorsAndWorkersFail() throws Throwable {
    System.out.println("logs and record: " + directory);
    Random random = new Random(SEED);
    try (FaultRun run = new FaultRun(directory, REPLICA_COUNT, SLOT_COUNT, LEASE_TIMEOUT, SEED)) {
      run.startLoad();
      for (int round = 0; round < ROUND_COUNT; round++) {
        List<Executable> faults = listFaults(run, round);
        Collections.shuffle(faults, random);
        for (Executable fault : faults) {
          fault.execute();
        }
      }
      Verdict verdict = run.checkGuarantees();

      assertThat(verdict.listViolations()).isEmpty();
      assertThat(verdict.getEventCount(RecordChecker.UNDRAINED_CAMPAIGNS)).isZero();
      assertThat(verdict.getEventCount("seeds abandoned")).isZero();
      assertThat(verdict.getEventCount("seeds failed")).isZero();
      assertThat(verdict.getEventCount("findings failed")).isZero();
      assertThat(verdict.getEventCount("findings published")).isPositive();
      assertThat(verdict.getEventCount(RecordChecker.UNANSWERED_UPLOADS)).isPositive();
      for (String type : List.of("fuzz", "reduce", "publish", "confirm")) {
        assertThat(verdict.getEventCount(RecordChecker.UNREPORTED_PREFIX + type))
            .as(type)
            .isPositive();
      }
      assertThat(verdict.listSeconds(RecordChecker.REASSIGNMENT_TIME)).isNotEmpty();
      if (FaultCampaigns.IS_BACKDATING) {
        run.checkBackdatings(verdict);
      }
    }
  }

  /** The first round hits the leader, the second only followers, and so on. */
  private static List<Executable> listFaults(FaultRun run, int round) {
    List<Executable> faults = new ArrayList<>();
    for (ReplicaFault fault : ReplicaFault.values()) {
      faults.add(() -> run.injectFault(fault, round % 2 == 0));
    }
    for (RejoinFault fault : RejoinFault.values()) {
      faults.add(() -> run.injectRejoin(fault, round % 2 == 0));
    }
    for (WorkerActivity activity : WorkerActivity.values()) {
      faults.add(() -> run.killWorker(activity));
    }
    for (int kill = 0; kill < SHRINK_KILL_COUNT; kill++) {
      faults.add(() -> run.killWorker(WorkerActivity.CHECKPOINTING));
    }
    faults.add(run::pauseWorker);
    return faults;
  }
}

package isofarm.benchmarks.fault;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.status.ReplicaSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A replica restarts cleanly, and reaches only a minority that lacks the latest acknowledged
 * findings. Together they are a majority, which may serve only if its disk is current.
 */
enum RejoinFault {
  CURRENT_DISK,
  OLD_DISK,
  EMPTY_DISK;

  /** Several election timeouts, within which a replica that wrongly votes would open. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(4);

  void injectFault(
      ReplicaGroup group, List<String> laggingIds, Random random, Runnable progressWait)
      throws IOException, InterruptedException {
    group.setBlockedLinks((from, to) -> laggingIds.contains(from) != laggingIds.contains(to));
    progressWait.run();
    List<String> otherIds = new ArrayList<>(group.listIds());
    otherIds.removeAll(laggingIds);
    String id = otherIds.remove(random.nextInt(otherIds.size()));
    group.setBlockedLinks((from, to) -> otherIds.contains(from) != otherIds.contains(to));
    group.getProcess(id).terminateProcess();
    if (this == OLD_DISK) {
      group.getFiles().restoreDisk(id);
    } else if (this == EMPTY_DISK) {
      group.getFiles().eraseDisk(id);
    }
    group.getProcess(id).startProcess();
    FaultRun.awaitCondition().until(() -> group.probeState(id) != ReplicaSummary.State.UNREACHABLE);
    if (this == CURRENT_DISK) {
      progressWait.run();
    } else {
      Thread.sleep(OBSERVATION_TIME.toMillis());
      assertThat(group.probeState(id))
          .as("%s on %s", id, this)
          .isEqualTo(ReplicaSummary.State.CLOSED);
      for (String laggingId : laggingIds) {
        assertThat(group.probeState(laggingId))
            .as(laggingId)
            .isNotEqualTo(ReplicaSummary.State.LEADER);
      }
    }
    group.setBlockedLinks((from, to) -> false);
    group.startReplicas();
  }
}

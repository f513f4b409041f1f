package isofarm.replication.fault;

import static isofarm.replication.fixture.LocalGroup.awaitCondition;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Injects every fault into replica processes under load, and checks what clients were told.
 *
 * <p>The system properties {@code isofarm.faultRounds} and {@code isofarm.faultSeed} extend the
 * run. Even rounds include the leader in the faulty minority; odd rounds draw it at random.
 */
class ProcessFaultIT {
  private static final int ROUND_COUNT = Integer.getInteger("isofarm.faultRounds", 1);
  private static final long SEED = Long.getLong("isofarm.faultSeed", 1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path root;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void noAcknowledgedWriteIsLostAndNoReadIsStale(int size) throws Exception {
    Random random = new Random(SEED);
    try (ProcessGroup group = new ProcessGroup(root, size)) {
      group.startAll();
      backUpAllDisks(group);
      for (int round = 0; round < ROUND_COUNT; round++) {
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        Collections.shuffle(faults, random);
        for (Fault fault : faults) {
          List<String> ids = drawMinority(group, round % 2 == 0, random);
          System.out.printf(
              "%tT %d replicas: %s of %s%n", System.currentTimeMillis(), size, fault, ids);
          fault.injectFault(group, ids, random);
          group.startAll();
        }
        group.verifyRecord();
      }
    }
  }

  /** The snapshot of a has a stop record that was valid, and b has missed all writes since. */
  @ParameterizedTest
  @ValueSource(strings = {"b", "c"})
  void laggingPeerDoesNotConfirmARestoredSnapshot(String isolatedId) throws Exception {
    try (ProcessGroup group = new ProcessGroup(root, 3)) {
      group.startAll();
      group.setBlockedLinks((from, to) -> from.equals(isolatedId) || to.equals(isolatedId));
      group.stopReplica("a");
      group.getFiles().backUpDisk("a");
      group.startAll();
      group.setBlockedLinks((from, to) -> from.equals("b") || to.equals("b"));
      group.awaitProgress();

      group.killReplica("a");
      group.killReplica("c");
      group.getFiles().restoreDisk("a");
      group.setBlockedLinks((from, to) -> false);
      group.startReplica("a");

      awaitCondition()
          .during(Duration.ofSeconds(3))
          .until(group.getProcess("a")::getState, state -> state.contains("no reply from c"));
      group.startAll();
      group.verifyRecord();
    }
  }

  private static void backUpAllDisks(ProcessGroup group) throws Exception {
    for (String id : group.listIds()) {
      group.killReplica(id);
      group.getFiles().backUpDisk(id);
    }
    group.startAll();
  }

  private static List<String> drawMinority(ProcessGroup group, boolean withLeader, Random random) {
    List<String> ids = new ArrayList<>(group.listIds());
    Collections.shuffle(ids, random);
    if (withLeader) {
      Collections.swap(ids, 0, ids.indexOf(group.awaitLeaderId()));
    }
    return ids.subList(0, ids.size() / 2);
  }
}

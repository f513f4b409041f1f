package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.replicated.Election;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the persistent engines under random faults; {@code -Dstandin.seedCount} runs longer. */
class FaultSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("standin.seedCount", 150);
  private static final int EVENT_COUNT = 20_000;

  @ParameterizedTest
  @EnumSource(names = {"DURABLE", "REPLICATED"})
  void correctEngineIsStrictlySerializableAndRecovers(EngineKind engine) {
    long commitCount = 0;
    long faultCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      FaultSimulation simulation =
          new FaultSimulation(
              engine, Election.values()[(int) seed % Election.values().length], Set.of(), seed);
      assertThat(simulation.findAnomalies(EVENT_COUNT)).as("seed %d", seed).isEmpty();
      commitCount += simulation.countCommits();
      faultCount += simulation.faultCount;
    }
    System.out.printf("%s: %d commits, %d faults%n", engine, commitCount, faultCount);
    assertThat(commitCount).isGreaterThan(30L * SEED_COUNT);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "TORN_TAIL_KEPT",
        "COMPACTION_DROPS_TOMBSTONES",
        "ACK_BY_INDEX",
        "UNILATERAL_ABORT",
        "SNAPSHOT_OMITS_LOCKS",
        "READ_BEFORE_TERM_COMMIT"
      })
  void simulationDetectsBug(Bug bug) {
    assertThat(
            LongStream.range(0, 2000)
                .mapToObj(seed -> new FaultSimulation(bug.getEngine(), Set.of(bug), seed))
                .anyMatch(simulation -> !simulation.findAnomalies(EVENT_COUNT).isEmpty()))
        .isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"DURABLE", "REPLICATED"})
  void engineWithAllBugsStillRecovers(EngineKind engine) {
    Set<Bug> bugs = Set.copyOf(FaultScriptTest.listBugs().filter(engine::supportsBug).toList());
    int anomalyCount = 0;
    for (long seed = 0; seed < SEED_COUNT / 3; seed++) {
      anomalyCount += new FaultSimulation(engine, bugs, seed).findAnomalies(EVENT_COUNT).size();
    }
    assertThat(anomalyCount).isPositive();
  }

  @Test
  void lateRequestsDoNotCrossReset() {
    SimulatedCluster cluster = new SimulatedCluster(EngineKind.REPLICATED, Set.of());
    ClusterHistory.Client client = new ClusterHistory().connectClient(cluster.nodes.get(1));
    SimulatedCluster.Link link = cluster.getLink(2, 1);
    List<byte[]> copies = new ArrayList<>();
    for (String request :
        "BEGIN serializable;PUT x 1;COMMIT;RESET;BEGIN serializable;PUT xx 2;COMMIT"
            .split(";", -1)) {
      client.sendRequest(request.split(" ", -1));
      link.isStalled = true;
      cluster.deliverMessages();
      while (!link.messages.isEmpty()) {
        copies.add(link.messages.element());
        link.passCount = 1;
        cluster.deliverMessages();
      }
      assertThat(client.isBlocked()).isFalse();
      assertThat(client.lastReply).isEqualTo("+OK");
    }
    link.isStalled = false;
    link.messages.addAll(copies);
    cluster.deliverMessages();
    client.sendRequest("BEGIN", "serializable");
    client.sendRequest("SCAN", "a", "z");
    cluster.deliverMessages();
    assertThat(client.lastReply).isEqualTo("[xx 2]");
  }
}

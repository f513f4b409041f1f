package isofarm.replication.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private static final Set<String> MEMBERS = Set.of("a", "b", "c");
  private static final LogPosition OLD = new LogPosition(2, 10);
  private static final LogPosition NEW = new LogPosition(3, 12);

  private final RecoveryGate gate = new RecoveryGate("a", 1, null);

  private void recordReport(String id, GateState state, long term, LogPosition lastEntry) {
    gate.recordReport(
        new ReplicaReport(id, state, term, lastEntry, MEMBERS, false, StartCounter.NONE));
  }

  @Test
  void withAnOpenMajorityTheReplicaCountsTowardNoQuorum() {
    recordReport("a", GateState.CLOSED, 2, OLD);
    recordReport("b", GateState.OPEN, 3, NEW);
    recordReport("c", GateState.OPEN, 3, NEW);

    assertThat(gate.allowsRegistration()).isTrue();
    assertThat(gate.countsAcknowledgement(9)).isFalse();
    assertThat(gate.allowsVote(9, NEW)).isFalse();
  }

  @Test
  void coldStartAllowsOnlyHigherTermsAndTheNewestLog() {
    recordReport("a", GateState.CLOSED, 2, OLD);
    recordReport("b", GateState.CLOSED, 4, NEW);
    assertThat(gate.describeObstacle()).get().asString().endsWith("no reply from c");
    recordReport("c", GateState.OPEN, 3, OLD);

    assertThat(gate.allowsVote(5, NEW)).isTrue();
    assertThat(gate.allowsVote(4, NEW)).isFalse();
    assertThat(gate.allowsVote(5, OLD)).isFalse();
    assertThat(gate.countsAcknowledgement(4)).isTrue();
    assertThat(gate.countsAcknowledgement(3)).isFalse();
  }

  @Test
  void coldStartWaitsForTheMembersOfTheNewestLog() {
    recordReport("a", GateState.CLOSED, 2, OLD);
    gate.recordReport(
        new ReplicaReport(
            "b", GateState.CLOSED, 3, NEW, Set.of("a", "b", "d"), false, StartCounter.NONE));
    recordReport("c", GateState.CLOSED, 2, OLD);

    assertThat(gate.describeObstacle()).get().asString().endsWith("no reply from d");
  }

  @Test
  void emptyMajorityBlocksAColdStartOnceTheGroupHadData() {
    recordReport("a", GateState.CLOSED, 0, LogPosition.EMPTY);
    recordReport("b", GateState.CLOSED, 0, LogPosition.EMPTY);
    recordReport("c", GateState.CLOSED, 3, NEW);

    assertThat(gate.getState()).isEqualTo(GateState.CLOSED);
    assertThat(gate.describeObstacle()).get().asString().contains("empty or corrupt log (a, b)");
  }

  @Test
  void rejoinRequiresConfirmationWithinTheRecordedMembership() {
    StartCounter counter = new StartCounter(5, 7, 1);
    RecoveryGate restarted =
        new RecoveryGate("a", 8, new StopRecord(2, OLD, MEMBERS, Map.of("b", counter)));
    restarted.recordReport(
        new ReplicaReport("a", GateState.CLOSED, 2, OLD, MEMBERS, false, StartCounter.NONE));
    StartCounter confirmation = counter.recordRequest(8);

    restarted.recordReport(
        new ReplicaReport("b", GateState.OPEN, 3, NEW, Set.of("a", "b", "d"), false, confirmation));
    assertThat(restarted.getState()).isEqualTo(GateState.CLOSED);

    restarted.recordReport(
        new ReplicaReport("b", GateState.OPEN, 3, NEW, MEMBERS, false, confirmation));
    assertThat(restarted.getState()).isEqualTo(GateState.RESTRICTED);
  }

  /** With two records of one start, a rejoin through one would not invalidate the other. */
  @Test
  void oneStartCreatesAtMostOneStopRecord() {
    gate.openGate();
    gate.prepareStop();
    recordReport("c", GateState.OPEN, 3, NEW);
    gate.stopGate();
    ReplicaReport finalReport =
        new ReplicaReport("a", GateState.OPEN, 3, NEW, MEMBERS, false, StartCounter.NONE);

    assertThat(gate.createStopRecord(finalReport).orElseThrow().witnesses()).containsOnlyKeys("c");
    assertThat(gate.createStopRecord(finalReport)).isEmpty();
  }

  @Test
  void forcedColdStartStillNeedsAMajorityAndTriesEveryMember() {
    gate.forceColdStart();
    recordReport("a", GateState.CLOSED, 2, OLD);
    gate.recordUnreachable("b");
    assertThat(gate.getState()).isEqualTo(GateState.CLOSED);
    recordReport("b", GateState.CLOSED, 2, OLD);
    assertThat(gate.getState()).isEqualTo(GateState.CLOSED);

    gate.recordUnreachable("c");
    assertThat(gate.getState()).isEqualTo(GateState.RESTRICTED);
  }

  @Test
  void forcedColdStartSkipsAMemberThatHasRepliedOnlyIfForcedAgain() {
    gate.forceColdStart();
    gate.recordLoading("c");
    recordReport("a", GateState.CLOSED, 0, LogPosition.EMPTY);
    recordReport("b", GateState.CLOSED, 0, LogPosition.EMPTY);
    gate.recordUnreachable("c");
    assertThat(gate.getState()).isEqualTo(GateState.CLOSED);

    gate.forceColdStart();
    gate.recordUnreachable("c");
    assertThat(gate.getState()).isEqualTo(GateState.RESTRICTED);
  }

  /** d runs on a copy of the directory of c. */
  @Test
  void forcedColdStartDoesNotDiscardTheNewestLogOfARunningReplicaWithAnotherId() {
    gate.forceColdStart();
    recordReport("d", GateState.CLOSED, 2, NEW);
    recordReport("a", GateState.CLOSED, 0, LogPosition.EMPTY);
    recordReport("b", GateState.CLOSED, 0, LogPosition.EMPTY);
    gate.recordUnreachable("c");

    assertThat(gate.getState()).isEqualTo(GateState.CLOSED);
    assertThat(gate.describeObstacle()).get().asString().contains("d has the newest", "[a, b, c]");

    gate.recordUnreachable("d");
    assertThat(gate.getState()).isEqualTo(GateState.RESTRICTED);
  }

  @Test
  void bypassedMemberIsPolledUntilItReplies() {
    gate.forceColdStart();
    recordReport("a", GateState.CLOSED, 2, OLD);
    recordReport("b", GateState.CLOSED, 2, OLD);
    gate.recordUnreachable("c");
    gate.openGate();
    assertThat(gate.isBypassed("c")).isTrue();

    recordReport("c", GateState.OPEN, 2, OLD);
    assertThat(gate.isBypassed("c")).isFalse();
  }

  /** d and e can have formed a quorum with a, whose disk is now from before their addition. */
  @Test
  void coldStartWaitsForEveryPeerThatTheDiskHasNeverKnown() {
    gate.recordUnknownPeers(Set.of("d", "e"), 5);
    MEMBERS.forEach(id -> recordReport(id, GateState.CLOSED, 2, OLD));
    assertThat(gate.getState()).isEqualTo(GateState.CLOSED);
    assertThat(gate.describeObstacle()).get().asString().endsWith("no reply from d, e");

    recordReport("d", GateState.CLOSED, 0, LogPosition.EMPTY);
    assertThat(gate.getState()).isEqualTo(GateState.CLOSED);

    gate.forceColdStart();
    gate.recordUnreachable("e");
    assertThat(gate.getState()).isEqualTo(GateState.RESTRICTED);
  }
}

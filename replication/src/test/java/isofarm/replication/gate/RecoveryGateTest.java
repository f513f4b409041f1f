package isofarm.replication.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class RecoveryGateTest {
  private static final Set<String> MEMBERS = Set.of("a", "b", "c");
  private static final LogPosition OLD = new LogPosition(2, 10);
  private static final LogPosition NEW = new LogPosition(3, 12);

  private final RecoveryGate gate = new RecoveryGate("a", 1, Promises.UNKNOWN);

  private void recordReport(String id, GateState state, long term, LogPosition lastEntry) {
    gate.recordReport(new ReplicaReport(id, state, term, lastEntry, MEMBERS, false, 0, 0));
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
        new ReplicaReport("b", GateState.CLOSED, 3, NEW, Set.of("a", "b", "d"), false, 0, 0));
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
  void requestWithAnotherRecordRevokesConfirmationUntilNextPoll() {
    ReplicaReport offer = new ReplicaReport("b", GateState.OPEN, 2, OLD, MEMBERS, false, 7, 0);
    ReportRequest request = new ReportRequest("b", 7);
    gate.startPoll("b");
    gate.recordReport(offer);
    assertThat(gate.recordRequest(request)).isEqualTo(7);

    gate.startPoll("b");
    gate.recordRequest(new ReportRequest("b", 8));
    gate.recordReport(offer);
    assertThat(gate.recordRequest(request)).isEqualTo(Promises.NO_RECORD);

    gate.startPoll("b");
    gate.recordReport(offer);
    assertThat(gate.recordRequest(request)).isEqualTo(7);
  }

  @Test
  void rejoinRequiresConfirmationWithinTheMembershipOnDisk() {
    RecoveryGate restarted = new RecoveryGate("a", 8, new Promises(7, 2, OLD));
    ReplicaReport ownReport =
        new ReplicaReport("a", GateState.CLOSED, 2, OLD, MEMBERS, false, 0, 0);
    restarted.validatePromises(ownReport);
    restarted.recordReport(ownReport);

    restarted.recordReport(
        new ReplicaReport("b", GateState.OPEN, 3, NEW, Set.of("a", "b", "d"), false, 0, 7));
    assertThat(restarted.getState()).isEqualTo(GateState.CLOSED);

    restarted.recordReport(new ReplicaReport("b", GateState.OPEN, 3, NEW, MEMBERS, false, 0, 7));
    assertThat(restarted.getState()).isEqualTo(GateState.RESTRICTED);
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
}

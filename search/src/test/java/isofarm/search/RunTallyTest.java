package isofarm.search;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.FaultType;
import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.run.RunEvidence;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.search.feedback.PatternCoverage;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunTallyTest {
  /** Three nodes, of which only node 3 has sent messages, to node 2. */
  private record Cluster(long messageCount) implements FaultState {
    @Override
    public int getNodeCount() {
      return 3;
    }

    @Override
    public long getMessageCount(int from, int to) {
      return from == 3 && to == 2 ? messageCount : 0;
    }

    @Override
    public int findLeader(int timeoutMillis) {
      return 0;
    }

    @Override
    public long getClockMillis() {
      return 0;
    }

    @Override
    public void awaitService(int node, int timeoutMillis) {}
  }

  private static List<FaultType> listUninjectedFaultsAfterStall(long messageCount) {
    StatementSource source =
        new StatementSource() {
          @Override
          public Release chooseRelease() {
            return new Release(0, new Action.Stall(1, 2, 0));
          }

          @Override
          public void acceptReply(int session, Reply reply) {}
        };
    RunTally tally = new RunTally(source, new PatternCoverage());
    tally.acceptFaultState(new Cluster(messageCount));
    assertThat(tally.chooseRelease()).isNotNull();
    return tally
        .summarizeCounts(RunEvidence.NONE)
        .evidence()
        .listUninjectedFaults(List.of(FaultType.PARTITION));
  }

  @Test
  void stallCountsOnlyIfALinkHasHadAMessage() {
    assertThat(listUninjectedFaultsAfterStall(0)).containsExactly(FaultType.PARTITION);
    assertThat(listUninjectedFaultsAfterStall(1)).isEmpty();
  }
}

package isofarm.target;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitGraphTest {
  @Test
  void onlyMembersOfACycleAreOnIt() {
    WaitGraph graph = new WaitGraph(new int[] {3, 1, 4, 1, 1, 2, 2, 3});

    assertThat(IntStream.rangeClosed(1, 5).filter(graph::isOnCycle)).containsExactly(1, 2, 3);
    assertThat(IntStream.rangeClosed(1, 5).filter(graph::isWaiting)).containsExactly(1, 2, 3, 4);
  }

  @Test
  void lockUpgradeAndUnknownHoldersFormNoCycle() {
    WaitGraph graph =
        new WaitGraph(
            new int[] {1, 1, 1, 2, 3, WaitGraph.UNKNOWN_SESSION, WaitGraph.UNKNOWN_SESSION, 3});

    assertThat(IntStream.rangeClosed(1, 3).filter(graph::isOnCycle)).isEmpty();
  }
}

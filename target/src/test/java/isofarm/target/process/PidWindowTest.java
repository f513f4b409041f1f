package isofarm.target.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PidWindowTest {
  @Test
  void filterExcludesOlderProcessesOnBothSides() {
    assertThat(PidWindow.createFilter(500, 520, 21)).accepts(500, 510, 520).rejects(499, 521);
  }

  @Test
  void filterFollowsAWraparound() {
    assertThat(PidWindow.createFilter(32_760, 310, 20))
        .accepts(32_760, 32_767, 300, 310)
        .rejects(311, 32_759);
  }

  @Test
  void filterAcceptsEveryProcessIfIdentifiersMayHaveBeenReusedOrForksAreNotCounted() {
    assertThat(PidWindow.createFilter(500, 520, 32_500)).accepts(1, 499, 521);
    assertThat(PidWindow.createFilter(500, 520, 0)).accepts(1, 499, 521);
  }
}

package isofarm.yardstick;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import isofarm.yardstick.catalog.Build;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ScenarioTest {
  @Test
  void fiveSeedsGiveEachSizeAndAddOneBugOnTheSecondNight() throws Exception {
    var sizes = new ArrayList<Integer>();
    for (int seed = 1; seed <= 5; seed++) {
      List<Build> nights = Scenario.NIGHTS.drawJob("lsm", seed);
      List<String> oldBugs = nights.get(0).bugNames();
      sizes.add(oldBugs.size());

      assertThat(Scenario.CAMPAIGN.drawJob("lsm", seed)).containsExactly(nights.get(0));
      assertThat(nights.get(1).bugNames()).containsAll(oldBugs).hasSize(oldBugs.size() + 1);
      assertThat(nights.get(2)).isEqualTo(Build.parseName(nights.get(1).formatName()));
      assertThat(oldBugs.contains("lsm-coin-toss-validation")).isEqualTo(seed % 2 == 1);
    }
    assertThat(sizes).containsExactlyInAnyOrder(3, 4, 5, 6, 7);
  }

  @Test
  void refusesBugsOfDifferentEngines() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Build.parseName("lsm-phantom-insert+sharded-clock-skew"));
  }
}

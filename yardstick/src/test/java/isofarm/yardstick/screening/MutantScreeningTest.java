package isofarm.yardstick.screening;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.yardstick.catalog.Build;
import isofarm.yardstick.catalog.BuildReplayer;
import isofarm.yardstick.catalog.CampaignOptions;
import isofarm.yardstick.catalog.Catalog;
import isofarm.yardstick.catalog.ScreenedMutant;
import isofarm.yardstick.mutation.MutantEnumerator;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MutantScreeningTest {
  @Test
  void enumeratesEveryListedMutant() throws Exception {
    Set<String> names = new HashSet<>(MutantEnumerator.listMutantNames("h2"));
    names.addAll(MutantEnumerator.listMutantNames("je"));

    assertThat(Catalog.readMutants())
        .isNotEmpty()
        .allMatch(mutant -> names.contains(mutant.name()));
  }

  /** Fails if the schedules or the library changed without a new screening. */
  @Test
  void listedMutantFailsExactlyItsListedSeeds() throws Exception {
    ScreenedMutant mutant = Catalog.readMutants().get(0);
    Build build = Build.parseName(mutant.name());
    BitSet seeds = mutant.failingSeeds();
    try (var replayer = new BuildReplayer(new CampaignOptions())) {
      assertThat(seeds.stream().limit(10))
          .allMatch(seed -> MutantScreening.failsSeed(replayer, build, seed));
      assertThat(MutantScreening.failsSeed(replayer, build, seeds.nextClearBit(0))).isFalse();
    }
  }

  @Test
  void mutantIsNotDistinctIfOthersFailMostOfItsSchedules() {
    ScreenedMutant first = new ScreenedMutant("a", false, BitSet.valueOf(new long[] {0b001111}));
    ScreenedMutant similar = new ScreenedMutant("b", false, BitSet.valueOf(new long[] {0b011110}));
    ScreenedMutant distinct = new ScreenedMutant("c", false, BitSet.valueOf(new long[] {0b111000}));

    assertThat(MutantCombiner.areDistinct(List.of(first, similar))).isFalse();
    assertThat(MutantCombiner.areDistinct(List.of(first, distinct))).isTrue();
  }
}

package isofarm.sandbox.binary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class AccessWeightsTest {
  private static final int SITE_COUNT = 500;
  private static final int STEP_COUNT = 30_000;

  private final AccessWeights weights = new AccessWeights(SITE_COUNT);

  /** Returns the preemptions by site, in steps that each execute their first sites in order. */
  private int[] runSteps(IntUnaryOperator countExecutedSites) {
    BitSet candidates = new BitSet();
    candidates.set(0, SITE_COUNT);
    int[] counts = new int[SITE_COUNT];
    for (int step = 0; step < STEP_COUNT; step++) {
      int index = weights.drawSites(candidates, step).nextSetBit(0);
      if (index >= 0 && index < countExecutedSites.applyAsInt(step)) {
        weights.recordPreemption(index);
        counts[index]++;
      }
    }
    return counts;
  }

  @Test
  void aThirdOfTheStepsHaveAPreemptionAndRareSitesGetTheirs() {
    int[] counts = runSteps(step -> step % 100 == 0 ? SITE_COUNT : SITE_COUNT - 10);

    assertThat(Arrays.stream(counts).sum()).isBetween(9_500, 10_500);
    assertThat(counts).doesNotContain(0);
  }

  @Test
  void siteWithAConflictGetsSeveralTimesAsManyPreemptions() {
    weights.recordConflict(100);

    int[] counts = runSteps(step -> SITE_COUNT);

    assertThat(counts[100]).isGreaterThan(4 * counts[101]);
  }
}

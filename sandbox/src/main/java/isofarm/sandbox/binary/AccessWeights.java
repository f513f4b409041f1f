package isofarm.sandbox.binary;

import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * Draws the few plain accesses of a binary that get a breakpoint in one step. A site's probability
 * falls with the preemptions that all instances have had at it, so a site that is rarely executed
 * is nearly always drawn (journal/race-search.md).
 */
public final class AccessWeights {
  /** The preemptions at a site with a conflict count this many times less. */
  private static final double CONFLICT_DIVISOR = 32;

  private static final double INITIAL_SCALE = 0.05;

  /** Each draw multiplies {@link #scale} by this. */
  private static final double SCALE_GROWTH = 1.03;

  /** Each preemption undoes the growth of this many draws, so one in so many draws has one. */
  private static final int DRAWS_PER_PREEMPTION = 3;

  private final int[] preemptionCounts;
  private final BitSet conflictingSites = new BitSet();

  /** The probability of a site without preemptions, before it is limited to 1. */
  private double scale = INITIAL_SCALE;

  AccessWeights(int siteCount) {
    preemptionCounts = new int[siteCount];
  }

  /** Returns a subset of {@code candidates}, which are indexes of {@link Binary#listSites}. */
  public synchronized BitSet drawSites(BitSet candidates, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    BitSet drawn = new BitSet();
    for (int index = candidates.nextSetBit(0);
        index >= 0;
        index = candidates.nextSetBit(index + 1)) {
      double charge =
          1 + preemptionCounts[index] / (conflictingSites.get(index) ? CONFLICT_DIVISOR : 1);
      if (random.nextDouble() * charge * charge < scale) {
        drawn.set(index);
      }
    }
    scale *= drawn.equals(candidates) ? 1 : SCALE_GROWTH;
    return drawn;
  }

  /** Records a preemption at a drawn site. */
  public synchronized void recordPreemption(int siteIndex) {
    preemptionCounts[siteIndex]++;
    scale /= StrictMath.pow(SCALE_GROWTH, DRAWS_PER_PREEMPTION);
  }

  /**
   * Records that another thread has changed the operand of a site at which a thread was suspended.
   * Unlike a lockset, that proves a race (Erickson et al., "Effective data-race detection for the
   * kernel", 2010).
   */
  public synchronized void recordConflict(int siteIndex) {
    conflictingSites.set(siteIndex);
  }
}

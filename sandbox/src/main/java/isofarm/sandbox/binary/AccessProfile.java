package isofarm.sandbox.binary;

import java.util.BitSet;

/**
 * What all instances have learned about the plain accesses of one binary. A bit's index is that of
 * a site in {@link Binary#listSites}. The profile decides which hits a selector is offered, and
 * never how a thread executes.
 */
public final class AccessProfile {
  /** How often a site is sampled in one instance. */
  public static final int SAMPLE_COUNT = 12;

  /**
   * A site that this often touches memory which no other thread can reach is never sampled again.
   */
  private static final int MAX_PRIVATE_COUNT = 2;

  /** The samples that need not be paid for by other hits. They take about two seconds. */
  private static final long INITIAL_BUDGET = 100_000;

  /** After those, this many hits pay for one sample. */
  private static final int HITS_PER_SAMPLE = 3;

  public final AccessWeights weights;

  private final int[] sampleCounts;
  private final byte[] privateCounts;
  private final BitSet rareSites = new BitSet();
  private final BitSet reachableSites = new BitSet();
  private volatile BitSet racingSites = new BitSet();
  private long balance = INITIAL_BUDGET * HITS_PER_SAMPLE;

  AccessProfile(int siteCount) {
    weights = new AccessWeights(siteCount);
    sampleCounts = new int[siteCount];
    privateCounts = new byte[siteCount];
    rareSites.set(0, siteCount);
    reachableSites.set(0, siteCount);
  }

  /** Returns the sites that are known to race. The result never changes. */
  public BitSet getRacingSites() {
    return racingSites;
  }

  public synchronized void addRacingSite(Site site) {
    if (!racingSites.get(site.index)) {
      BitSet sites = (BitSet) racingSites.clone();
      sites.set(site.index);
      racingSites = sites;
    }
  }

  /**
   * Returns the sites for a new instance to sample: all while the budget lasts, or the rare ones.
   */
  public synchronized BitSet chooseSampledSites() {
    return (BitSet) (balance > 0 ? reachableSites : rareSites).clone();
  }

  /** Returns whether {@code site} is worth another sample. */
  public synchronized boolean recordSample(Site site, boolean isPrivate) {
    balance -= HITS_PER_SAMPLE;
    if (++sampleCounts[site.index] >= SAMPLE_COUNT) {
      rareSites.clear(site.index);
    }
    if (isPrivate
        && privateCounts[site.index] < MAX_PRIVATE_COUNT
        && ++privateCounts[site.index] == sampleCounts[site.index]
        && privateCounts[site.index] == MAX_PRIVATE_COUNT) {
      rareSites.clear(site.index);
      reachableSites.clear(site.index);
    }
    return reachableSites.get(site.index);
  }

  public synchronized void recordHit() {
    balance++;
  }
}

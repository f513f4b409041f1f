package isofarm.search.preempt;

import isofarm.sandbox.preempt.Hit;
import isofarm.search.swarm.SeededRandom;
import java.util.HashMap;
import java.util.Map;

/**
 * Chooses the hits at which threads are suspended, without a profiling pass. The probability falls
 * with the preemptions that a location has had, so a rare location gets about as many as a frequent
 * one.
 */
final class LocationSelector {
  /** The later hits of one location in a step, as in a loop, share their count. */
  private static final int HIT_CLASS_COUNT = 3;

  /** The share of the armed steps that should suspend a thread. */
  private static final double TARGET_RATE = 0.3;

  private static final double SCALE_STEP = 0.05;
  private static final double MAX_SCALE = 1e6;

  private final SeededRandom random;
  private final Map<String, int[]> countsByLocation = new HashMap<>();
  private final Map<Integer, Long> firstThreadsByNode = new HashMap<>();
  private boolean hasSeenSecondThread;
  private double scale = 1;
  private long stepSeed;

  LocationSelector(SeededRandom random) {
    this.random = random;
  }

  void startStep() {
    stepSeed = random.drawSeed();
  }

  /**
   * The draw depends only on the step, the location and the hit count. So a node's hit is selected
   * only if it is the first with these values, which is the one that a replay selects.
   */
  boolean selectHit(Hit hit) {
    if (!hasSeenSecondThread) {
      hasSeenSecondThread =
          firstThreadsByNode.computeIfAbsent(hit.node(), unused -> hit.threadId())
              != hit.threadId();
    }
    int[] counts = countsByLocation.get(hit.location());
    double weight = 1 + (counts == null ? 0 : counts[findHitClass(hit)]);
    double probability =
        Math.min(scale / (weight * weight), 1 / Math.sqrt(weight)) / hit.hitCount();
    long key = ((long) hit.location().hashCode() << Integer.SIZE) + hit.hitCount();
    return new SeededRandom(stepSeed ^ key).drawFraction() < probability;
  }

  boolean hasSeenSecondThread() {
    return hasSeenSecondThread;
  }

  private static int findHitClass(Hit hit) {
    return Math.min(hit.hitCount(), HIT_CLASS_COUNT) - 1;
  }

  void recordMiss() {
    scale = Math.min(MAX_SCALE, scale * (1 + SCALE_STEP * TARGET_RATE));
  }

  /** Returns the number of earlier preemptions at the location of {@code hit}. */
  int recordPreemption(Hit hit) {
    scale = Math.max(1, scale * (1 - SCALE_STEP * (1 - TARGET_RATE)));
    return countsByLocation
        .computeIfAbsent(hit.location(), unused -> new int[HIT_CLASS_COUNT])[findHitClass(hit)]++;
  }
}

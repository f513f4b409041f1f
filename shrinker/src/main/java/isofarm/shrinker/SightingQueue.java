package isofarm.shrinker;

import isofarm.history.proof.Anomaly;
import isofarm.shrinker.Screening.Need;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** Sightings by descending novelty for their size, and equal ones in the order of their arrival. */
final class SightingQueue {
  /**
   * A violation with no cycle does not cite the writers that it needs, so its reduction costs more
   * than its size suggests, and its case cannot be confirmed.
   */
  private static final int ACYCLIC_COST_FACTOR = 16;

  /** {@code stepCount}, the size of the proof's transactions, estimates the cost of a triage. */
  record Sighting(Anomaly anomaly, BitSet features, int featureHash, int stepCount, Need need) {
    Sighting withNeed(Need newNeed) {
      return new Sighting(anomaly, features, featureHash, stepCount, newNeed);
    }
  }

  private record Entry(Sighting sighting, int arrivalIndex, double priority) {}

  private final NoveltyModel novelty;
  private final Queue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingDouble(Entry::priority)
              .reversed()
              .thenComparingInt(Entry::arrivalIndex));
  private int arrivalCount;

  SightingQueue(NoveltyModel novelty) {
    this.novelty = novelty;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void addSighting(Sighting sighting) {
    entries.add(new Entry(sighting, arrivalCount++, computePriority(sighting)));
  }

  /** Priorities only fall as sightings are triaged, so stale ones are refreshed on removal. */
  Sighting removeMostNovel() {
    while (true) {
      Entry head = entries.remove();
      double priority = computePriority(head.sighting());
      if (priority >= head.priority()) {
        return head.sighting();
      }
      entries.add(new Entry(head.sighting(), head.arrivalIndex(), priority));
    }
  }

  private double computePriority(Sighting sighting) {
    int costFactor = sighting.anomaly().proof().cycle().isEmpty() ? ACYCLIC_COST_FACTOR : 1;
    return novelty.computeNovelty(sighting.features(), sighting.need())
        / costFactor
        / Math.sqrt(sighting.stepCount());
  }
}

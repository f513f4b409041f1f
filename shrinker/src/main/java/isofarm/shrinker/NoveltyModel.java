package isofarm.shrinker;

import isofarm.shrinker.Screening.Need;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Predicts from {@link SightingFeatures} and the {@link Screening} whether a sighting would reduce
 * to a known shape. The triaged sightings of one shape and need form a cluster, whose most frequent
 * features approximate a bug's trigger. A sighting that lacks one of those has few precedents in
 * the cluster, even if some of its members had another cause and were reduced into that bug.
 */
final class NoveltyModel {
  /** Keeps the order by precedents and by cost once no feature is rare. */
  private static final double MINIMUM_RARITY = 1e-4;

  /** Rare features mostly mark large transactions, so they count much less than precedents. */
  private static final double RARITY_EXPONENT = 0.15;

  /** An expensive sighting counts as several, so that the clusters get equal time. */
  private static final int STATEMENTS_PER_PRECEDENT = 1000;

  private static final class Cluster {
    private final Need need;
    private int sightingCount;

    /** By feature index, the number of the sightings that had the feature. */
    private int[] featureCounts = new int[0];

    /** The feature indexes by descending count. */
    private int[] typicalFeatures = new int[0];

    Cluster(Need need) {
      this.need = need;
    }

    void addSighting(BitSet features, int weight) {
      sightingCount += weight;
      featureCounts =
          Arrays.copyOf(featureCounts, Math.max(featureCounts.length, features.length()));
      features.stream().forEach(index -> featureCounts[index] += weight);
      typicalFeatures = IntStream.range(0, featureCounts.length).toArray();
      IntArrays.quickSort(typicalFeatures, (a, b) -> featureCounts[b] - featureCounts[a]);
    }

    /** Returns how many sightings lacked the most typical feature that {@code features} lacks. */
    int countPrecedents(BitSet features) {
      for (int index : typicalFeatures) {
        if (!features.get(index)) {
          return sightingCount - featureCounts[index];
        }
      }
      return sightingCount;
    }
  }

  private record ClusterKey(String shape, Need need) {}

  private final Object2IntOpenHashMap<String> featureIndexes = new Object2IntOpenHashMap<>();

  /** By feature index, the number of triaged sightings that had the feature. */
  private final IntArrayList featureCounts = new IntArrayList();

  private final Map<ClusterKey, Cluster> clusters = new HashMap<>();

  /** Returns {@code features} as a bit set, the form that the other methods take. */
  BitSet encodeFeatures(Set<String> features) {
    BitSet encoded = new BitSet();
    for (String feature : features) {
      featureIndexes.putIfAbsent(feature, featureIndexes.size());
      encoded.set(featureIndexes.getInt(feature));
    }
    featureCounts.size(featureIndexes.size());
    return encoded;
  }

  /** Records that a triage of {@code statementCount} statements gave {@code shape}. */
  void addSighting(BitSet features, Need need, String shape, long statementCount) {
    clusters
        .computeIfAbsent(new ClusterKey(shape, need), unused -> new Cluster(need))
        .addSighting(features, 1 + (int) (statementCount / STATEMENTS_PER_PRECEDENT));
    features.stream().forEach(index -> featureCounts.set(index, featureCounts.getInt(index) + 1));
  }

  boolean hasShape(String shape) {
    return clusters.keySet().stream().anyMatch(key -> key.shape().equals(shape));
  }

  boolean isExplained(BitSet features, Need need) {
    return countPrecedents(features, need) > 0;
  }

  /** Returns a positive score that is high for a likely new shape. It never rises. */
  double computeNovelty(BitSet features, Need need) {
    // The squares let one rare feature outweigh several moderately common ones.
    double rarity = MINIMUM_RARITY;
    for (int index = features.nextSetBit(0); index >= 0; index = features.nextSetBit(index + 1)) {
      double count = 1.0 + featureCounts.getInt(index);
      rarity += 1 / (count * count);
    }
    double precedentCount = 1.0 + countPrecedents(features, need);
    return Math.pow(rarity, RARITY_EXPONENT) / (precedentCount * precedentCount);
  }

  private int countPrecedents(BitSet features, Need need) {
    int count = 0;
    for (Cluster cluster : clusters.values()) {
      if (need == Need.UNKNOWN || need == cluster.need) {
        count += cluster.countPrecedents(features);
      }
    }
    return count;
  }
}

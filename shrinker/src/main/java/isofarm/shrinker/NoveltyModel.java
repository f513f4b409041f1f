package isofarm.shrinker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Predicts from {@link SightingFeatures} whether a sighting would reduce to a known shape. For each
 * shape and each group it keeps a rule: the features that all of its triaged sightings had. This is
 * the elimination algorithm for conjunctions (Valiant, 1984): each wrong prediction removes a
 * feature from a rule, so a flooding bug is explained after a few sightings, and a sighting that
 * lacks a part of that bug's trigger never is.
 */
final class NoveltyModel {
  /** Keeps the order by explanations and by cost once no feature is rare. */
  private static final double MINIMUM_RARITY = 1e-4;

  private static final class Rule {
    long[] features;
    int sightingCount;

    Rule(long[] features) {
      this.features = features;
    }

    boolean explainsSighting(long[] sighting) {
      if (features.length > sighting.length) {
        return false;
      }
      for (int word = 0; word < features.length; word++) {
        if ((features[word] & ~sighting[word]) != 0) {
          return false;
        }
      }
      return true;
    }

    void addSighting(long[] sighting) {
      BitSet common = BitSet.valueOf(features);
      common.and(BitSet.valueOf(sighting));
      features = common.toLongArray();
      sightingCount++;
    }
  }

  private final Object2IntOpenHashMap<String> featureIndexes = new Object2IntOpenHashMap<>();

  /** By feature index, the number of triaged sightings that had the feature. */
  private final IntArrayList featureCounts = new IntArrayList();

  private final Map<String, Rule> groupRules = new HashMap<>();
  private final Map<String, Rule> shapeRules = new HashMap<>();

  /** Returns {@code features} as a bit set, the form that the other methods take. */
  long[] encodeFeatures(Set<String> features) {
    BitSet encoded = new BitSet();
    for (String feature : features) {
      featureIndexes.putIfAbsent(feature, featureIndexes.size());
      encoded.set(featureIndexes.getInt(feature));
    }
    featureCounts.size(featureIndexes.size());
    return encoded.toLongArray();
  }

  void addSighting(long[] features, String group, String shape) {
    groupRules.computeIfAbsent(group, unused -> new Rule(features)).addSighting(features);
    shapeRules.computeIfAbsent(shape, unused -> new Rule(features)).addSighting(features);
    BitSet.valueOf(features).stream()
        .forEach(index -> featureCounts.set(index, featureCounts.getInt(index) + 1));
  }

  boolean hasShape(String shape) {
    return shapeRules.containsKey(shape);
  }

  boolean isExplained(long[] features) {
    return countExplanations(shapeRules, features) > 0;
  }

  /** Returns a positive score that is high for a likely new shape. It never rises. */
  double computeNovelty(long[] features) {
    // The squares let one rare feature outweigh several moderately common ones.
    double rarity = MINIMUM_RARITY;
    BitSet indexes = BitSet.valueOf(features);
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      double count = 1.0 + featureCounts.getInt(index);
      rarity += 1 / (count * count);
    }
    return Math.sqrt(rarity)
        / (1 + countExplanations(groupRules, features) + countExplanations(shapeRules, features));
  }

  private static int countExplanations(Map<String, Rule> rules, long[] features) {
    int count = 0;
    for (Rule rule : rules.values()) {
      count += rule.explainsSighting(features) ? rule.sightingCount : 0;
    }
    return count;
  }
}

package isofarm.worker.triage;

import isofarm.history.finding.Fingerprint;
import isofarm.history.run.KnownGroup;
import isofarm.search.Novelty;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The causes that a worker has classified, and the fingerprints of their sightings. */
final class KnownCauses {
  /** Ranking the whole queue again costs as much as a reduction, so it waits for this growth. */
  private static final double SAMPLE_GROWTH_PER_RANKING = 1.1;

  private final Map<String, KnownGroup> groups = new TreeMap<>();
  private final Map<String, Integer> rankedSampleCounts = new HashMap<>();

  /** By cause key, the smallest set of trigger conditions of its sightings. */
  private final Map<String, Set<String>> conditions = new HashMap<>();

  /** By cause key, the values of alternative settings under which a reduction has shown it. */
  private final Map<String, Set<String>> settingValues = new HashMap<>();

  private Novelty novelty = new Novelty(List.of());

  /** Returns whether {@link #scoreFingerprint} has changed. */
  boolean addSample(String causeKey, Fingerprint fingerprint) {
    KnownGroup group =
        groups.getOrDefault(causeKey, new KnownGroup(causeKey)).addSample(fingerprint);
    groups.put(causeKey, group);
    if (group.sampleCount()
        < SAMPLE_GROWTH_PER_RANKING * rankedSampleCounts.getOrDefault(causeKey, 0)) {
      return false;
    }
    rankedSampleCounts.put(causeKey, group.sampleCount());
    novelty = new Novelty(groups.values());
    return true;
  }

  boolean hasCause(String causeKey) {
    return groups.containsKey(causeKey);
  }

  void addConditions(String causeKey, Collection<String> names) {
    conditions.merge(
        causeKey, Set.copyOf(names), (known, added) -> added.size() < known.size() ? added : known);
  }

  /** Returns those of {@code values} that the cause did not have yet. */
  List<String> addSettingValues(String causeKey, List<String> values) {
    Set<String> known = settingValues.computeIfAbsent(causeKey, unused -> new HashSet<>());
    List<String> added = values.stream().filter(value -> !known.contains(value)).toList();
    known.addAll(added);
    return added;
  }

  double scoreFingerprint(Fingerprint fingerprint) {
    return novelty.scoreFingerprint(fingerprint);
  }

  /**
   * Returns the conditions of each known cause that had all {@code values}, the one most similar to
   * {@code fingerprint} first.
   */
  List<Set<String>> listConditions(Fingerprint fingerprint, List<String> values) {
    return novelty.rankCauseKeys(fingerprint).stream()
        .filter(key -> settingValues.getOrDefault(key, Set.of()).containsAll(values))
        .map(conditions::get)
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }
}

package isofarm.worker.outbox;

import isofarm.api.finding.FindingUpload;
import isofarm.history.finding.Finding;
import isofarm.history.format.FindingFormat;
import isofarm.history.run.KnownGroup;
import isofarm.search.Novelty;
import isofarm.search.Sighting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The most novel sightings of one campaign that the coordinator has not stored, a few for each
 * fingerprint key. It performs no I/O. Thread-safe.
 */
final class SightingSample {
  /** The coordinator admits only a few sightings of a key from one offer. */
  static final int CANDIDATES_PER_KEY = 3;

  /** Each retained candidate can keep the steps of a whole run in memory. */
  static final int RETAINED_COUNT = 4;

  /** The leader's threshold falls with time, and only an offer shows by how much. */
  private static final double THRESHOLD_DECAY = 0.5;

  /** Among equally novel sightings, a short one is the cheapest to store and to reduce. */
  private static final Comparator<Candidate> BEST_FIRST =
      Comparator.comparingDouble(Candidate::novelty)
          .reversed()
          .thenComparingInt(candidate -> candidate.sighting().stepCount());

  private final Map<String, List<Candidate>> candidatesByKey = new TreeMap<>();

  /**
   * Candidates that were sampled out. The coordinator may admit them once its backlog is shorter.
   */
  private final List<Candidate> retained = new ArrayList<>();

  private final Set<String> seenKeys = new HashSet<>();
  private final Set<String> storedKeys = new HashSet<>();
  private final Set<String> sampledOutKeys = new HashSet<>();
  private double noveltyThreshold;
  private volatile Novelty novelty = new Novelty(List.of());
  private long knownGroupsVersion;

  /** A sighting that can be uploaded. */
  record Candidate(RunPrefix run, Sighting sighting, double novelty) {
    String getKey() {
      return sighting.fingerprint().key();
    }

    FindingUpload encodeUpload() {
      Finding finding = new Finding(run.origin(), sighting.cutCounterexample(run.steps()));
      return new FindingUpload(
          sighting.fingerprint(),
          FindingFormat.encodeFinding(finding),
          run.host(),
          run.targetLog(),
          run.checkedAt());
    }
  }

  /** Returns whether {@code sighting} is urgent: the first of its key, or above a threshold. */
  boolean addSighting(RunPrefix run, Sighting sighting) {
    Candidate candidate = scoreSighting(run, sighting);
    synchronized (this) {
      if (candidate.novelty() <= noveltyThreshold && sampledOutKeys.contains(candidate.getKey())) {
        return false;
      }
      insertCandidate(
          candidatesByKey.computeIfAbsent(candidate.getKey(), unused -> new ArrayList<>()),
          candidate,
          CANDIDATES_PER_KEY);
      return seenKeys.add(candidate.getKey())
          || (noveltyThreshold > 0 && storedKeys.contains(candidate.getKey()));
    }
  }

  /** Removes and returns the next offer, best first. It is empty without a new candidate. */
  synchronized List<Candidate> takeCandidates() {
    noveltyThreshold *= THRESHOLD_DECAY;
    if (candidatesByKey.isEmpty()) {
      return List.of();
    }
    List<Candidate> offer =
        Stream.concat(candidatesByKey.values().stream().flatMap(List::stream), retained.stream())
            .map(candidate -> scoreSighting(candidate.run(), candidate.sighting()))
            .sorted(BEST_FIRST)
            .toList();
    candidatesByKey.clear();
    retained.clear();
    return offer;
  }

  /** Retains {@code candidate} unless storage is scarce, which unlike a backlog does not pass. */
  synchronized void recordSampledOut(Candidate candidate) {
    sampledOutKeys.add(candidate.getKey());
    if (noveltyThreshold == 0) {
      insertCandidate(retained, candidate, RETAINED_COUNT);
    }
  }

  synchronized void setNoveltyThreshold(double threshold) {
    noveltyThreshold = threshold;
  }

  synchronized int countCandidates() {
    return candidatesByKey.values().stream().mapToInt(List::size).sum();
  }

  synchronized boolean hasCandidate(String key) {
    return candidatesByKey.containsKey(key);
  }

  /** Records that the coordinator has a durable finding of {@code key}. */
  synchronized void recordStoredKey(String key) {
    storedKeys.add(key);
  }

  synchronized boolean isStored(String key) {
    return storedKeys.contains(key);
  }

  synchronized long getKnownGroupsVersion() {
    return knownGroupsVersion;
  }

  synchronized void setKnownGroups(List<KnownGroup> groups, long version) {
    novelty = new Novelty(groups);
    knownGroupsVersion = version;
  }

  /** Frees what only further fuzzing needs. */
  synchronized void releaseMemory() {
    retained.clear();
    setKnownGroups(List.of(), 0);
  }

  private Candidate scoreSighting(RunPrefix run, Sighting sighting) {
    return new Candidate(run, sighting, novelty.scoreFingerprint(sighting.fingerprint()));
  }

  private static void insertCandidate(List<Candidate> best, Candidate candidate, int limit) {
    best.add(candidate);
    best.sort(BEST_FIRST);
    if (best.size() > limit) {
      best.remove(limit);
    }
  }
}

package isofarm.worker.outbox;

import isofarm.api.finding.Offer;
import isofarm.history.proof.TargetFailure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The candidates of one campaign that wait for an offer: the smallest few of each sample key. It
 * performs no I/O. Thread-safe.
 */
final class SightingSample {
  private static final Comparator<Candidate> SMALLEST_FIRST =
      Comparator.comparingInt((Candidate each) -> each.sighting().fingerprint().stepCount())
          .thenComparingInt(each -> each.sighting().stepCount());

  private final Map<String, List<Candidate>> candidatesBySampleKey = new TreeMap<>();
  private final Set<String> seenKeys = new HashSet<>();
  private final Set<String> fullSampleKeys = new HashSet<>();

  /**
   * Returns whether {@code candidate} is urgent, because it is the first of its cause or other key.
   */
  synchronized boolean addCandidate(Candidate candidate) {
    // A crash or a hang is always offered: the leader learns from them which settings to avoid.
    if (fullSampleKeys.contains(candidate.sampleKey())
        && !TargetFailure.FATAL_NAMES.contains(candidate.sighting().failure().anomaly())) {
      return false;
    }
    List<Candidate> smallest =
        candidatesBySampleKey.computeIfAbsent(candidate.sampleKey(), unused -> new ArrayList<>());
    smallest.add(candidate);
    smallest.sort(SMALLEST_FIRST);
    if (smallest.size() > Offer.FINDINGS_PER_SAMPLE_KEY) {
      smallest.remove(Offer.FINDINGS_PER_SAMPLE_KEY);
    }
    return seenKeys.add(Offer.findCausePrefix(candidate.sampleKey()).orElse(candidate.sampleKey()));
  }

  /** Removes and returns the candidates of the next offer. */
  synchronized List<Candidate> takeCandidates() {
    List<Candidate> candidates = listCandidates();
    candidatesBySampleKey.clear();
    return candidates;
  }

  synchronized List<Candidate> listCandidates() {
    return candidatesBySampleKey.values().stream().flatMap(List::stream).toList();
  }

  synchronized void clearCachedReplies() {
    fullSampleKeys.clear();
  }

  /** Records that the coordinator takes no further finding of {@code sampleKey}. */
  synchronized void recordFullKey(String sampleKey) {
    fullSampleKeys.add(sampleKey);
  }
}

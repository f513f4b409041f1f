package isofarm.verdict;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The findings of a name, by id and by key. */
final class FindingIndex {
  private final Map<String, FindingHistory> historiesById = new LinkedHashMap<>();
  private final Map<String, List<FindingHistory>> historiesByKey = new HashMap<>();
  private final Map<String, List<FindingHistory>> historiesByFingerprint = new HashMap<>();
  private final Set<String> reliableKeys = new HashSet<>();
  private final Map<String, Optional<BitSet>> unexplainedPositions = new HashMap<>();

  FindingIndex(GateInput input, CampaignSequence campaigns) {
    Map<String, List<Replay>> replaysBySchedule =
        input.replays().stream().collect(Collectors.groupingBy(Replay::scheduleId));
    for (FindingFacts finding : input.findings()) {
      FindingHistory history =
          new FindingHistory(
              finding, replaysBySchedule.getOrDefault(finding.scheduleId(), List.of()), campaigns);
      historiesById.put(finding.id(), history);
      historiesByKey.computeIfAbsent(formatKey(finding), unused -> new ArrayList<>()).add(history);
      historiesByFingerprint
          .computeIfAbsent(finding.fingerprint(), unused -> new ArrayList<>())
          .add(history);
      if (history.isReliable(history.origin.build())) {
        reliableKeys.add(formatKey(finding));
      }
    }
  }

  /** Returns the cause of {@code finding}, or until its reduction the fingerprint. */
  static String formatKey(FindingFacts finding) {
    return finding.cause() == null
        ? "fingerprint:" + finding.fingerprint()
        : "cause:" + finding.cause();
  }

  Collection<FindingHistory> listHistories() {
    return historiesById.values();
  }

  Optional<FindingHistory> findHistory(@Nullable String findingId) {
    return Optional.ofNullable(historiesById.get(findingId));
  }

  /** Returns the last finding in the chain of successors. */
  Optional<FindingHistory> findSuccessor(FindingHistory history) {
    return findHistory(history.finding.successorId())
        .map(successor -> findSuccessor(successor).orElse(successor));
  }

  List<FindingHistory> listByKey(String key) {
    return historiesByKey.getOrDefault(key, List.of());
  }

  List<FindingHistory> listByFingerprint(String fingerprint) {
    return historiesByFingerprint.getOrDefault(fingerprint, List.of());
  }

  /**
   * If a cause with a reliable case has {@code fingerprint}, returns the positions of the campaigns
   * that stored this fingerprint without such a cause.
   */
  Optional<BitSet> findUnexplainedPositions(String fingerprint) {
    return unexplainedPositions.computeIfAbsent(fingerprint, this::computeUnexplainedPositions);
  }

  private Optional<BitSet> computeUnexplainedPositions(String fingerprint) {
    BitSet positions = new BitSet();
    boolean isShared = false;
    for (FindingHistory history : listByFingerprint(fingerprint)) {
      if (hasReliableCause(findSuccessor(history).orElse(history).finding)) {
        isShared = true;
      } else {
        positions.set(history.originPosition);
      }
    }
    return isShared ? Optional.of(positions) : Optional.empty();
  }

  private boolean hasReliableCause(FindingFacts finding) {
    return finding.cause() != null && reliableKeys.contains(formatKey(finding));
  }

  /** Returns the findings with the cause of {@code finding}, or its fingerprint if one has none. */
  List<FindingHistory> listPeers(FindingFacts finding) {
    List<FindingHistory> sighted = listByFingerprint(finding.fingerprint());
    return finding.cause() == null
        ? sighted
        : Stream.concat(
                listByKey(formatKey(finding)).stream(),
                sighted.stream().filter(each -> each.finding.cause() == null))
            .toList();
  }
}

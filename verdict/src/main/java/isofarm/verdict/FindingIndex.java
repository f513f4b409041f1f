package isofarm.verdict;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The findings of a name, by id and by key. */
final class FindingIndex {
  private final Map<String, FindingHistory> historiesById = new LinkedHashMap<>();
  private final Map<String, List<FindingHistory>> historiesByKey = new HashMap<>();
  private final Map<String, List<FindingHistory>> historiesByFingerprint = new HashMap<>();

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
    }
  }

  /** Returns the cause of {@code finding}, or until its reduction the fingerprint. */
  static String formatKey(FindingFacts finding) {
    return finding.cause() == null ? formatFingerprintKey(finding) : "cause:" + finding.cause();
  }

  static String formatFingerprintKey(FindingFacts finding) {
    return "fingerprint:" + finding.fingerprint();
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

  List<FindingHistory> listByFingerprint(String fingerprint) {
    return historiesByFingerprint.getOrDefault(fingerprint, List.of());
  }

  /** Returns the findings with the cause of {@code finding}, or its fingerprint if one has none. */
  List<FindingHistory> listPeers(FindingFacts finding) {
    List<FindingHistory> sighted = listByFingerprint(finding.fingerprint());
    return finding.cause() == null
        ? sighted
        : Stream.concat(
                historiesByKey.getOrDefault(formatKey(finding), List.of()).stream(),
                sighted.stream().filter(each -> each.finding.cause() == null))
            .toList();
  }
}

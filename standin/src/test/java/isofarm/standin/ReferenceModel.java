package isofarm.standin;

import isofarm.standin.engine.EngineKind;
import isofarm.standin.engine.IsolationLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The oracle of the random tests. It keeps a copy of the whole database after every commit,
 * predicts each read exactly, and shares no code with the engines.
 */
final class ReferenceModel {
  /** The model's view of one transaction. */
  static final class ModelTransaction {
    final IsolationLevel level;
    final List<List<String>> requests = new ArrayList<>();
    final List<String> replies = new ArrayList<>();
    final Set<String> readKeys = new HashSet<>();
    final Set<String> writtenKeys = new HashSet<>();
    int snapshotIndex = -1;

    ModelTransaction(IsolationLevel level) {
      this.level = level;
    }
  }

  private final boolean isMultiVersion;
  private final List<String> allKeys;
  private final List<ModelTransaction> commits = new ArrayList<>();

  /** Element i is the database after i commits. */
  private final List<TreeMap<String, String>> states = new ArrayList<>(List.of(new TreeMap<>()));

  private final List<String> violations = new ArrayList<>();

  ReferenceModel(EngineKind engine, List<String> allKeys) {
    this.isMultiVersion = engine != EngineKind.LOCKING;
    this.allKeys = allKeys;
  }

  int getCommitCount() {
    return commits.size();
  }

  void recordDataRequest(ModelTransaction transaction) {
    if (transaction.snapshotIndex < 0) {
      transaction.snapshotIndex = commits.size();
    }
  }

  void recordDataReply(ModelTransaction transaction, List<String> request, String reply) {
    TreeMap<String, String> state =
        new TreeMap<>(
            states.get(readsSnapshot(transaction) ? transaction.snapshotIndex : commits.size()));
    transaction.requests.forEach(earlier -> applyRequest(state, earlier));
    compareReplies(request, applyRequest(state, request), reply);
    transaction.requests.add(request);
    transaction.replies.add(reply);
    switch (request.get(0)) {
      case "GET", "GETFORUPDATE" -> transaction.readKeys.add(request.get(1));
      case "SCAN" ->
          allKeys.stream()
              .filter(key -> isInRange(key, request))
              .forEach(transaction.readKeys::add);
      default -> transaction.writtenKeys.add(request.get(1));
    }
  }

  void recordCommit(ModelTransaction transaction) {
    TreeMap<String, String> state = new TreeMap<>(states.get(commits.size()));
    for (int index = 0; index < transaction.requests.size(); index++) {
      List<String> request = transaction.requests.get(index);
      String serialReply = applyRequest(state, request);
      // Strict two-phase locking serializes in commit order.
      if (!isMultiVersion && transaction.level == IsolationLevel.SERIALIZABLE) {
        compareReplies(request, serialReply, transaction.replies.get(index));
      }
    }
    if (readsSnapshot(transaction) && transaction.snapshotIndex >= 0) {
      for (ModelTransaction concurrent :
          commits.subList(transaction.snapshotIndex, commits.size())) {
        if (!Collections.disjoint(concurrent.writtenKeys, transaction.writtenKeys)) {
          violations.add("concurrent commits wrote the same key: " + transaction.requests);
        }
      }
    }
    commits.add(transaction);
    states.add(state);
  }

  /** Returns every violation; call it once, after the last reply. */
  List<String> findViolations() {
    if (isMultiVersion
        && commits.stream().allMatch(commit -> commit.level == IsolationLevel.SERIALIZABLE)) {
      Set<Integer> finished = new HashSet<>();
      for (int index = 0; index < commits.size(); index++) {
        if (reachesCycle(index, new HashSet<>(), finished)) {
          violations.add("dependency cycle reachable from commit " + index);
          break;
        }
      }
    }
    return violations;
  }

  private boolean reachesCycle(int source, Set<Integer> path, Set<Integer> finished) {
    if (finished.contains(source)) {
      return false;
    }
    if (!path.add(source)) {
      return true;
    }
    for (int target = 0; target < commits.size(); target++) {
      if (target != source && mustPrecede(source, target) && reachesCycle(target, path, finished)) {
        return true;
      }
    }
    finished.add(source);
    return false;
  }

  /** Returns whether a ww, wr or rw dependency leads from one commit index to the other. */
  private boolean mustPrecede(int sourceIndex, int targetIndex) {
    ModelTransaction source = commits.get(sourceIndex);
    ModelTransaction target = commits.get(targetIndex);
    return (sourceIndex < targetIndex
            && !Collections.disjoint(source.writtenKeys, target.writtenKeys))
        || (sourceIndex < target.snapshotIndex
            && !Collections.disjoint(source.writtenKeys, target.readKeys))
        || (source.snapshotIndex <= targetIndex
            && !Collections.disjoint(source.readKeys, target.writtenKeys));
  }

  private boolean readsSnapshot(ModelTransaction transaction) {
    return isMultiVersion && transaction.level != IsolationLevel.READ_COMMITTED;
  }

  private void compareReplies(List<String> request, String expected, String actual) {
    if (!expected.equals(actual)) {
      violations.add(request + " returned " + actual + ", expected " + expected);
    }
  }

  private static boolean isInRange(String key, List<String> scan) {
    return scan.get(1).compareTo(key) <= 0 && key.compareTo(scan.get(2)) < 0;
  }

  private static String applyRequest(Map<String, String> state, List<String> request) {
    String key = request.get(1);
    switch (request.get(0)) {
      case "PUT" -> state.put(key, request.get(2));
      case "APPEND" -> state.merge(key, request.get(2), String::concat);
      case "DELETE" -> state.remove(key);
      case "SCAN" -> {
        return "["
            + String.join(
                " ",
                state.keySet().stream()
                    .filter(row -> isInRange(row, request))
                    .map(row -> row + " " + state.get(row))
                    .toList())
            + "]";
      }
      default -> {
        return state.getOrDefault(key, "nil");
      }
    }
    return "+OK";
  }
}

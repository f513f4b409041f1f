package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Verifies a {@code no-valid-order} proof by trying every commit order with every snapshot. */
final class OrderVerifier {
  static final String NAME = "no-valid-order";

  private static final int MAXIMUM_TRANSACTIONS = 8;

  /** A committed transaction, the keys that it changed or locked, and the resulting database. */
  private record Commit(long transaction, Set<String> keys, Map<String, String> rows) {}

  private final RecordedHistory history;
  private final Map<Long, List<Observation>> operations;
  private final ConsistencyModel model;
  private final boolean hasMixedLevels;

  /**
   * The cited deletes that counted a row, which only a cited write of another transaction can have
   * inserted.
   */
  private final List<Observation> rowDeletes;

  private final List<Commit> commits = new ArrayList<>(List.of(new Commit(-1, Set.of(), Map.of())));

  private OrderVerifier(RecordedHistory history, List<Observation> cited, ConsistencyModel model) {
    this.history = history;
    this.model = model;
    rowDeletes = cited.stream().filter(each -> deletesCitedRow(history, cited, each)).toList();
    operations =
        cited.stream()
            .sorted(KeyEvidence.ACCESS_ORDER)
            .collect(Collectors.groupingBy(Observation::transaction));
    hasMixedLevels =
        cited.stream()
            .anyMatch(
                each ->
                    history.getTransaction(each.transaction()).ownModel() != null
                        || LevelVerifier.hasWeakerWriter(history, each.key()));
  }

  static void verifyOrders(RecordedHistory history, ConsistencyModel model, Anomaly anomaly) {
    List<Observation> cited = anomaly.proof().observations();
    require(
        anomaly.adyaClass().equals(NAME) && anomaly.signature().equals(NAME),
        "the signature does not match the name");
    require(Set.copyOf(cited).size() == cited.size(), "an operation is cited twice");
    require(
        anomaly.proof().listTransactions().size() <= MAXIMUM_TRANSACTIONS,
        "the proof has more than " + MAXIMUM_TRANSACTIONS + " transactions");
    for (Observation observation : cited) {
      require(
          history.getTransaction(observation.transaction()).outcome() == Outcome.COMMITTED,
          "a cited transaction is not known to have committed");
      require(
          history.listAccesses(observation.transaction(), observation.key()).contains(observation),
          "the history does not contain " + observation);
      verifyCompleteness(history, cited, observation);
    }
    for (ConsistencyModel each : EnumSet.of(model, anomaly.weakestViolatedModel())) {
      require(
          !new OrderVerifier(history, cited, each).hasValidOrder(),
          each + " allows the cited operations");
    }
  }

  private static boolean deletesCitedRow(
      RecordedHistory history, List<Observation> cited, Observation delete) {
    return history.isRowDelete(delete)
        && history.listWrites(delete.key()).stream()
            .allMatch(
                write ->
                    !KeyEvidence.precedes(write, delete)
                        && (cited.contains(write)
                            || history.getTransaction(write.transaction()).outcome()
                                == Outcome.ABORTED));
  }

  /** Requires that {@code cited} has every write on which {@code observation} may depend. */
  private static void verifyCompleteness(
      RecordedHistory history, List<Observation> cited, Observation observation) {
    List<Observation> writes = history.listWrites(observation.key());
    boolean hasAppends = writes.stream().anyMatch(write -> write.verb() == Verb.APPEND);
    boolean isList =
        writes.stream()
            .allMatch(
                write ->
                    write.verb() == Verb.APPEND
                        && KeyWrites.isOneElement(Objects.requireNonNull(write.value())));
    String result = observation.value();
    for (Observation write : writes) {
      String text = write.value();
      boolean isNeeded;
      if (text == null) {
        isNeeded = result == null || (observation.verb().isRead() && hasAppends);
      } else if (result == null || observation.verb().isWrite()) {
        isNeeded = false;
      } else if (write.verb() == Verb.APPEND) {
        isNeeded =
            isList
                ? List.of(KeyEvidence.splitElements(result)).contains(text)
                : result.contains(text);
      } else {
        isNeeded = hasAppends ? result.startsWith(text) : result.equals(text);
      }
      require(
          observation.verb().isWrite()
              || write.verb() == Verb.APPEND
              || !KeyEvidence.precedes(write, observation),
          "a cited read follows its own put or delete");
      if ((isNeeded || write.transaction() == observation.transaction())
          && !cited.contains(write)
          && history.getTransaction(write.transaction()).outcome() != Outcome.ABORTED) {
        throw new Rejection("the proof omits " + write);
      }
    }
  }

  private boolean hasValidOrder() {
    for (long transaction : operations.keySet()) {
      for (Commit commit : listPossibleCommits(transaction)) {
        commits.add(commit);
        if (hasValidOrder()) {
          return true;
        }
        commits.remove(commits.size() - 1);
      }
    }
    return commits.size() > operations.size();
  }

  private boolean isPromised(long transaction, ConsistencyModel promise) {
    ConsistencyModel own = history.getTransaction(transaction).ownModel();
    return model.implies(promise) && (own == null || own.implies(promise));
  }

  private boolean locksReadRows(long transaction) {
    return !hasMixedLevels && isPromised(transaction, ConsistencyModel.REPEATABLE_READ);
  }

  private int findCommit(long transaction) {
    return commits.stream().map(Commit::transaction).toList().indexOf(transaction);
  }

  /** Returns the ways in which {@code transaction} can commit next. */
  private Set<Commit> listPossibleCommits(long transaction) {
    if (findCommit(transaction) >= 0) {
      return Set.of();
    }
    int oldest = 0;
    for (long other : operations.keySet()) {
      if (history.getTransaction(other).precedesUnder(model, history.getTransaction(transaction))) {
        oldest = Math.max(oldest, findCommit(other) < 0 ? commits.size() : findCommit(other));
      }
    }
    if (!isPromised(transaction, ConsistencyModel.SNAPSHOT_ISOLATION)) {
      return listCommitsWithoutSnapshot(transaction);
    } else if (isPromised(transaction, ConsistencyModel.SERIALIZABLE) && !hasMixedLevels) {
      oldest = Math.max(oldest, commits.size() - 1);
    }
    Set<Commit> possible = new HashSet<>();
    for (int snapshot = oldest; snapshot < commits.size(); snapshot++) {
      commitFromSnapshot(transaction, snapshot).ifPresent(possible::add);
    }
    return possible;
  }

  private List<Observation> getOperations(long transaction) {
    return operations.getOrDefault(transaction, List.of());
  }

  private Map<String, String> getLatestRows() {
    return commits.get(commits.size() - 1).rows;
  }

  private Optional<Commit> commitFromSnapshot(long transaction, int snapshot) {
    Map<String, String> before = commits.get(snapshot).rows;
    Map<String, String> view = new HashMap<>(before);
    Set<String> keys = new HashSet<>();
    for (Observation operation : getOperations(transaction)) {
      if (rowDeletes.contains(operation) && !view.containsKey(operation.key())) {
        return Optional.empty();
      } else if (operation.verb().isWrite()) {
        applyWrite(view, operation);
        keys.add(operation.key());
      } else if (!Objects.equals(operation.value(), view.get(operation.key()))) {
        return Optional.empty();
      }
    }
    // A key that is absent before and after has no row to conflict on.
    keys.removeIf(key -> !before.containsKey(key) && !view.containsKey(key));
    for (Commit concurrent : commits.subList(snapshot + 1, commits.size())) {
      if (!Collections.disjoint(concurrent.keys, keys)) {
        return Optional.empty();
      }
    }
    Map<String, String> rows = new HashMap<>(getLatestRows());
    keys.forEach(key -> rows.compute(key, (unused, old) -> view.get(key)));
    return Optional.of(new Commit(transaction, keys, rows));
  }

  /**
   * Each read may use another state, and a delete before any other write may have missed the row.
   */
  private Set<Commit> listCommitsWithoutSnapshot(long transaction) {
    List<Observation> ownWrites = new ArrayList<>();
    Set<Commit> possible = Set.of(new Commit(transaction, Set.of(), getLatestRows()));
    for (Observation operation : getOperations(transaction)) {
      if (operation.verb().isRead()) {
        if (!isExplainedBySomeState(operation, ownWrites)) {
          return Set.of();
        }
        continue;
      }
      if (rowDeletes.contains(operation)
          && commits.stream()
              .skip(locksReadRows(transaction) ? commits.size() - 1 : 0)
              .noneMatch(commit -> commit.rows.containsKey(operation.key()))) {
        return Set.of();
      }
      ownWrites.add(operation);
      Set<Commit> extended = new HashSet<>();
      for (Commit commit : possible) {
        if (operation.verb() == Verb.DELETE
            && !commit.keys.contains(operation.key())
            && !rowDeletes.contains(operation)) {
          extended.add(commit);
        }
        Commit next =
            new Commit(transaction, new HashSet<>(commit.keys), new HashMap<>(commit.rows));
        next.keys.add(operation.key());
        applyWrite(next.rows, operation);
        extended.add(next);
      }
      possible = extended;
    }
    return possible.stream().map(this::removeTracelessKeys).collect(Collectors.toSet());
  }

  private Commit removeTracelessKeys(Commit commit) {
    Set<String> keys = new HashSet<>(commit.keys);
    keys.removeIf(key -> !getLatestRows().containsKey(key) && !commit.rows.containsKey(key));
    return new Commit(commit.transaction, keys, commit.rows);
  }

  private boolean isExplainedBySomeState(Observation read, List<Observation> ownWrites) {
    boolean holdsRow = read.value() != null && locksReadRows(read.transaction());
    for (Commit commit : commits.subList(holdsRow ? commits.size() - 1 : 0, commits.size())) {
      Map<String, String> view = new HashMap<>(commit.rows);
      ownWrites.forEach(write -> applyWrite(view, write));
      if (Objects.equals(read.value(), view.get(read.key()))) {
        return true;
      }
    }
    return false;
  }

  private static void applyWrite(Map<String, String> rows, Observation write) {
    rows.compute(
        write.key(),
        (key, old) ->
            write.verb() == Verb.APPEND && old != null ? old + write.value() : write.value());
  }
}

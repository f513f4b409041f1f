package isofarm.shrinker;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Edge;
import isofarm.history.step.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.Symptom.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Symptom}s in one history. */
final class SymptomFinder {
  /** The writer of an older value is searched among this many transactions on each side. */
  private static final int NEIGHBOR_COUNT = 64;

  private final List<Step> steps;
  private final Transactions transactions;

  SymptomFinder(List<Step> steps, Transactions transactions) {
    this.steps = steps;
    this.transactions = transactions;
  }

  /** Returns the symptoms on the edges of the cycle of {@code anomaly}, ordered by kind. */
  List<Symptom> listCycleSymptoms(Anomaly anomaly) {
    List<Symptom> symptoms = new ArrayList<>();
    for (Edge edge : anomaly.proof().cycle()) {
      if (edge.key() != null) {
        Transaction from = transactions.getTransaction(edge.from());
        Transaction to = transactions.getTransaction(edge.to());
        addSymptoms(from, to, edge.key(), symptoms);
        addSymptoms(to, from, edge.key(), symptoms);
      }
    }
    symptoms.sort(Comparator.comparing(Symptom::kind));
    return symptoms;
  }

  /** Returns the symptoms of all pairs of transactions, ordered by kind. For short histories. */
  List<Symptom> listAllSymptoms() {
    List<Symptom> symptoms = new ArrayList<>();
    for (Transaction writer : transactions.listTransactions()) {
      for (Transaction peer : transactions.listTransactions()) {
        for (Statement write : writer.operations()) {
          if (writer.id() != peer.id() && write.request().verb().isWrite()) {
            addSymptoms(writer, peer, write.request().first(), symptoms);
          }
        }
      }
    }
    symptoms.sort(Comparator.comparing(Symptom::kind));
    return symptoms;
  }

  /** Adds one symptom of each kind that {@code symptoms} lacks for this pair and key. */
  private void addSymptoms(
      Transaction writer, Transaction peer, String key, List<Symptom> symptoms) {
    for (Statement write : listWrites(writer, key)) {
      for (Kind kind : Kind.values()) {
        findSymptom(kind, writer, write, peer)
            .filter(found -> symptoms.stream().noneMatch(each -> isSameConflict(each, found)))
            .ifPresent(symptoms::add);
      }
    }
  }

  private static boolean isSameConflict(Symptom first, Symptom second) {
    return first.kind() == second.kind()
        && first.getKey().equals(second.getKey())
        && first.writer().id() + first.peer().id() == second.writer().id() + second.peer().id();
  }

  Optional<Symptom> findSymptom(Kind kind, Transaction writer, Statement write, Transaction peer) {
    return peer.operations().stream()
        .filter(access -> access.request().coversKey(write.request().first()))
        .filter(access -> isSuccessful(write) && isSuccessful(access))
        .map(access -> new Symptom(kind, writer, write, peer, access))
        .filter(this::isPresent)
        .findFirst();
  }

  private boolean isPresent(Symptom symptom) {
    Transaction writer = symptom.writer();
    Transaction peer = symptom.peer();
    Statement access = symptom.access();
    boolean isRead = access.request().verb().isRead();
    String value = isRead ? getValue(access, symptom.getKey()) : null;
    boolean hasReadWrite =
        containsWrite(value, symptom.write().request())
            || (isRead && value == null && hasReadDelete(symptom));
    boolean isConcurrent =
        writer.isCommitted() && getReplyIndex(peer.operations().get(0)) < writer.endIndex();
    return switch (symptom.kind()) {
      case DIRTY_READ ->
          hasReadWrite
              && (writer.outcome() == Outcome.ABORTED
                  || getReplyIndex(access) < getLastStatement(writer));
      case STALE_READ ->
          isRead
              && writer.isCommitted()
              && writer.endIndex() < peer.id()
              && isOlderVersion(value, writer, symptom.write());
      case LATE_READ -> hasReadWrite && isConcurrent;
      case WRITE_OVERLAP ->
          !isRead && isConcurrent && peer.isCommitted() && writer.endIndex() <= peer.endIndex();
      case MISSED_LOCK_WAIT ->
          Math.max(getReplyIndex(symptom.write()), getReplyIndex(access))
              < Math.min(getLastStatement(writer), getLastStatement(peer));
    };
  }

  private static boolean isSuccessful(Statement statement) {
    return !(statement.reply() instanceof Reply.Failure);
  }

  static List<Statement> listWrites(Transaction transaction, String key) {
    return transaction.operations().stream()
        .filter(each -> each.request().verb().isWrite() && each.request().first().equals(key))
        .toList();
  }

  /** Returns the index of the step that sent the last statement, normally COMMIT or ROLLBACK. */
  private int getLastStatement(Transaction transaction) {
    int lastIndex = transaction.stepIndexes().getInt(transaction.stepIndexes().size() - 1);
    return Math.min(transaction.endIndex(), transactions.getStatementStart(lastIndex));
  }

  private int getReplyIndex(Statement statement) {
    return statement.replyStepIndex() + steps.get(statement.replyStepIndex()).delay();
  }

  /** Returns what {@code read} returned for {@code key}, or null if the key was absent. */
  private static @Nullable String getValue(Statement read, String key) {
    if (read.reply() instanceof Reply.Rows rows) {
      for (int index = 0; index < rows.keysAndValues().size(); index += 2) {
        if (rows.keysAndValues().get(index).equals(key)) {
          return rows.keysAndValues().get(index + 1);
        }
      }
    }
    return read.reply() instanceof Reply.Value value ? value.text() : null;
  }

  private static boolean containsWrite(@Nullable String value, Request write) {
    return value != null
        && (write.verb() == Verb.APPEND
            ? (Request.ELEMENT_TERMINATOR + value)
                .contains(Request.ELEMENT_TERMINATOR + write.second())
            : write.verb() == Verb.PUT && value.equals(write.second()));
  }

  /** An absent key shows a delete only if the peer would otherwise have read an earlier write. */
  private boolean hasReadDelete(Symptom symptom) {
    return symptom.write().request().verb() == Verb.DELETE
        && streamNeighborWrites(
                symptom.writer(),
                symptom.getKey(),
                each -> each.isCommitted() && each.endIndex() < symptom.peer().id())
            .reduce((earlier, later) -> later)
            .filter(last -> last.verb() != Verb.DELETE)
            .isPresent();
  }

  /**
   * A register's value is older only if the transaction that wrote it ended first, and an absent
   * key only if no later transaction deletes it.
   */
  private boolean isOlderVersion(@Nullable String value, Transaction writer, Statement write) {
    String key = write.request().first();
    if (value == null) {
      return streamNeighborWrites(writer, key, each -> each.endIndex() >= writer.endIndex())
          .noneMatch(each -> each.verb() == Verb.DELETE);
    }
    if (write.request().verb() == Verb.APPEND) {
      return !containsWrite(value, write.request());
    }
    return streamNeighborWrites(writer, key, each -> each.endIndex() < writer.endIndex())
        .anyMatch(each -> containsWrite(value, each));
  }

  /** Returns the writes to {@code key} of the selected transactions around {@code center}. */
  private Stream<Request> streamNeighborWrites(
      Transaction center, String key, Predicate<Transaction> isSelected) {
    List<Transaction> all = transactions.listTransactions();
    int index = Collections.binarySearch(all, center, Comparator.comparingInt(Transaction::id));
    return all
        .subList(Math.max(0, index - NEIGHBOR_COUNT), Math.min(all.size(), index + NEIGHBOR_COUNT))
        .stream()
        .filter(isSelected)
        .flatMap(each -> listWrites(each, key).stream())
        .map(Statement::request);
  }
}

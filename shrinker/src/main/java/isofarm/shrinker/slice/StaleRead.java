package isofarm.shrinker.slice;

import isofarm.history.proof.Observation;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A read or an append that has missed an earlier commit. Most proofs have one, however long their
 * cycle is. This only guides a search, so it ignores savepoints.
 *
 * @param cited the read that shows the miss
 * @param readIndex the step of that read or append
 * @param write the last write of {@code writer} on the key
 */
record StaleRead(Observation cited, int readIndex, Transaction writer, Request write) {
  String key() {
    return cited.key();
  }

  /** Returns the committed writers of {@code key}, in the order of their ends. */
  static List<Transaction> listWriters(Transactions transactions, String key) {
    return transactions.listTransactions().stream()
        .filter(each -> each.isCommitted() && !listWrites(each, key).isEmpty())
        .sorted(Comparator.comparingInt(Transaction::endIndex))
        .toList();
  }

  private static List<Statement> listWrites(Transaction transaction, String key) {
    return transaction.operations().stream()
        .filter(each -> each.request().verb().isWrite() && each.request().coversKey(key))
        .toList();
  }

  /**
   * Looks for the latest of {@code writers} before {@code reader} whose value {@code read} lacks.
   * If an append came between the two, that has read the stale value.
   */
  static Optional<StaleRead> findStaleRead(
      Observation read, Transaction reader, List<Transaction> writers) {
    String value = read.value();
    int citedIndex = reader.operations().get(read.operation()).stepIndex();
    List<Statement> appends =
        new ArrayList<>(
            listWrites(reader, read.key()).stream()
                .filter(each -> isAppend(each) && each.stepIndex() < citedIndex)
                .toList());
    int earlierCount = (int) writers.stream().filter(each -> each.endIndex() < reader.id()).count();
    for (int position = earlierCount - 1; position >= 0; position--) {
      List<Statement> writes = listWrites(writers.get(position), read.key());
      Request last = writes.get(writes.size() - 1).request();
      if (last.verb().carriesValue()
          ? value == null || !value.contains(last.second())
          : value != null && (appends.isEmpty() || value.length() > sumLengths(appends))) {
        int readIndex = appends.isEmpty() ? citedIndex : appends.get(0).stepIndex();
        return Optional.of(new StaleRead(read, readIndex, writers.get(position), last));
      } else if (!writes.stream().allMatch(StaleRead::isAppend)) {
        break;
      }
      appends.addAll(0, writes);
    }
    return Optional.empty();
  }

  private static int sumLengths(List<Statement> appends) {
    return appends.stream().mapToInt(each -> each.request().second().length()).sum();
  }

  private static boolean isAppend(Statement statement) {
    return statement.request().verb() == Verb.APPEND;
  }

  int findCommitIndex(List<Step> history) {
    return findNextCommit(history, writer.id()).orElse(writer.id());
  }

  /** Returns the COMMIT of the transaction that has the step {@code index}, if it has one. */
  private static OptionalInt findNextCommit(List<Step> steps, int index) {
    return IntStream.range(index + 1, steps.size())
        .filter(next -> steps.get(next).session() == steps.get(index).session())
        .takeWhile(next -> !steps.get(next).hasVerb(Verb.BEGIN))
        .filter(next -> steps.get(next).hasVerb(Verb.COMMIT))
        .findFirst();
  }

  /**
   * Returns the commits in {@code slice} before the step {@code endIndex} that write the key.
   *
   * @param isVisible whether to return those of a write that the cited read shows, or of another
   */
  IntStream streamEarlierCommits(List<Step> slice, int endIndex, boolean isVisible) {
    String value = cited.value();
    return IntStream.range(0, endIndex)
        .filter(index -> slice.get(index).isOperation())
        .filter(
            index -> {
              Request request = slice.get(index).request();
              return request.verb().isWrite()
                  && request.coversKey(key())
                  && isVisible
                      == (value != null
                          && request.verb().carriesValue()
                          && value.contains(request.second()));
            })
        .flatMap(index -> findNextCommit(slice, index).stream())
        .filter(index -> index < endIndex);
  }

  /** Returns whether the reply of {@code read} shows the write. */
  boolean isVisibleIn(Step read) {
    Stream<String> values = InitialValues.streamReadValues(read, key());
    return write.verb().carriesValue()
        ? values.anyMatch(each -> each.contains(write.second()))
        : values.findAny().isEmpty();
  }

  /**
   * Returns the steps of the nearest reads of the key by other transactions, before and after this
   * one, and of the last earlier one that saw the write. They show whether the write was ever
   * visible, and whether it is lost for good.
   */
  List<Integer> listWitnessIndexes(List<Step> history, Transactions transactions) {
    int overwriteIndex =
        transactions.listTransactions().stream()
            .filter(each -> each.endIndex() > writer.endIndex() && each.isCommitted())
            .filter(each -> !listWrites(each, key()).stream().allMatch(StaleRead::isAppend))
            .mapToInt(Transaction::endIndex)
            .min()
            .orElse(history.size());
    NavigableSet<Integer> indexes = new TreeSet<>();
    for (Transaction reader : transactions.listTransactions()) {
      if (reader.id() <= writer.endIndex()
          || reader.stepIndexes().contains(readIndex)
          || !listWrites(reader, key()).isEmpty()) {
        continue;
      }
      reader.operations().stream()
          .map(Statement::stepIndex)
          .filter(index -> index < overwriteIndex && isCompleteRead(history.get(index)))
          .forEach(indexes::add);
    }
    return Stream.of(
            indexes.headSet(readIndex, false).descendingSet().stream()
                .filter(index -> isVisibleIn(history.get(index)))
                .findFirst(),
            Optional.ofNullable(indexes.lower(readIndex)),
            Optional.ofNullable(indexes.higher(readIndex)))
        .flatMap(Optional::stream)
        .distinct()
        .toList();
  }

  private boolean isCompleteRead(Step step) {
    return step.request().verb().isRead()
        && step.request().coversKey(key())
        && !step.request().getScanOptions().hasLimit()
        && ObservationMatcher.hasResult(step);
  }
}

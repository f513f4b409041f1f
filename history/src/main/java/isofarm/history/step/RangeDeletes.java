package isofarm.history.step;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Selects the keys of which each range delete of a history counts as a delete: those in its range
 * that the history puts or appends.
 *
 * <p>Their total can be quadratic, as for a log that is always truncated from its first key. A key
 * then keeps the range deletes that overlap an access of it, and {@link #NEIGHBOR_COUNT} of each
 * kind before and after. In real-time order, the others explain no further result.
 */
final class RangeDeletes {
  /** All keys are selected up to this total, or up to one for each operation. */
  private static final int MINIMUM_KEY_BUDGET = 1 << 20;

  /** The rules of the checker distinguish no deleter of a key, one, and several. */
  private static final int NEIGHBOR_COUNT = 2;

  /** The lifetime of a transaction, or its mirror image. */
  private record Span(int start, int end) {
    static Span fromTransaction(Transaction transaction, boolean isMirrored) {
      return isMirrored
          ? new Span(-transaction.endIndex(), -transaction.id())
          : new Span(transaction.id(), transaction.endIndex());
    }
  }

  /** A range delete of the keys from {@code startRank} up to but excluding {@code endRank}. */
  private record Delete(
      Transaction transaction, boolean isUndone, int startRank, int endRank, IntList ranks) {}

  /** A transaction, and the ranks of the keys that it names or that its scans return. */
  private record Accessor(Span span, int[] ranks) {}

  private final List<String> sortedKeys;
  private final Map<Integer, Delete> deletesByStep = new HashMap<>();
  private final boolean selectsAllKeys;

  RangeDeletes(List<Step> steps, List<Transaction> transactions) {
    sortedKeys =
        transactions.stream()
            .flatMap(transaction -> transaction.operations().stream())
            .map(Statement::request)
            .filter(request -> request.verb().carriesValue())
            .map(Request::first)
            .distinct()
            .sorted()
            .toList();
    long keyCount = 0;
    long operationCount = 0;
    for (Transaction transaction : transactions) {
      operationCount += transaction.operations().size();
      BitSet undoneIndexes = Effects.findUndoneOperations(transaction);
      for (int index = 0; index < transaction.operations().size(); index++) {
        Statement statement = transaction.operations().get(index);
        if (statement.request().verb() == Verb.DELETERANGE) {
          int start = findRank(statement.request().first());
          int end = Math.max(start, findRank(statement.request().second()));
          boolean isUndone = undoneIndexes != null && undoneIndexes.get(index);
          deletesByStep.put(
              statement.stepIndex(),
              new Delete(transaction, isUndone, start, end, new IntArrayList()));
          keyCount += end - start;
        }
      }
    }
    selectsAllKeys = keyCount <= Math.max(MINIMUM_KEY_BUDGET, operationCount);
    if (!selectsAllKeys) {
      selectNeighbors(
          transactions,
          delete ->
              List.of(
                  delete.isUndone ? Outcome.ABORTED : delete.transaction.outcome(),
                  TransactionMode.findOwnModel(steps.get(delete.transaction.id())) == null));
    }
  }

  private int findRank(String key) {
    int index = Collections.binarySearch(sortedKeys, key);
    return index >= 0 ? index : ~index;
  }

  /** Returns the selected keys of {@code rangeDelete} in ascending order. */
  List<String> listKeys(Statement rangeDelete) {
    Delete delete = Objects.requireNonNull(deletesByStep.get(rangeDelete.stepIndex()));
    return selectsAllKeys
        ? sortedKeys.subList(delete.startRank, delete.endRank)
        : delete.ranks.intStream().mapToObj(sortedKeys::get).toList();
  }

  /** Returns the keys that some range delete covers but does not select. */
  List<String> listOmittedKeys() {
    if (selectsAllKeys) {
      return List.of();
    }
    int[] omittedCounts = new int[sortedKeys.size() + 1];
    for (Delete delete : deletesByStep.values()) {
      omittedCounts[delete.startRank]++;
      omittedCounts[delete.endRank]--;
    }
    Arrays.parallelPrefix(omittedCounts, Integer::sum);
    deletesByStep.values().forEach(delete -> delete.ranks.forEach(rank -> omittedCounts[rank]--));
    return IntStream.range(0, sortedKeys.size())
        .filter(rank -> omittedCounts[rank] > 0)
        .mapToObj(sortedKeys::get)
        .toList();
  }

  private void selectNeighbors(List<Transaction> transactions, Function<Delete, Object> getKind) {
    Collection<List<Delete>> kinds =
        deletesByStep.values().stream().collect(Collectors.groupingBy(getKind)).values();
    List<int[]> accessedRanks = transactions.stream().map(this::listAccessedRanks).toList();
    for (boolean isMirrored : List.of(false, true)) {
      List<Accessor> accessors = new ArrayList<>();
      for (int index = 0; index < transactions.size(); index++) {
        accessors.add(
            new Accessor(
                Span.fromTransaction(transactions.get(index), isMirrored),
                accessedRanks.get(index)));
      }
      accessors.sort(Comparator.comparingInt(accessor -> accessor.span.start));
      kinds.forEach(deletes -> new Sweep(accessors, isMirrored).selectKeys(deletes));
    }
    for (Delete delete : deletesByStep.values()) {
      int[] ranks = delete.ranks.intStream().sorted().distinct().toArray();
      delete.ranks.clear();
      delete.ranks.addElements(0, ranks);
    }
  }

  private int[] listAccessedRanks(Transaction transaction) {
    IntList ranks = new IntArrayList();
    for (Statement statement : transaction.operations()) {
      if (statement.request().verb().hasOneKey()) {
        ranks.add(Collections.binarySearch(sortedKeys, statement.request().first()));
      } else if (statement.reply() instanceof Reply.Rows rows) {
        for (int cell = 0; cell < rows.keysAndValues().size(); cell += 2) {
          ranks.add(Collections.binarySearch(sortedKeys, rows.keysAndValues().get(cell)));
        }
      }
    }
    ranks.removeIf(rank -> rank < 0);
    return ranks.toIntArray();
  }

  /** Gives each key to the deletes of one kind that overlap or directly follow its accesses. */
  private final class Sweep {
    private final List<Accessor> accessors;
    private final boolean isMirrored;

    /** The keys whose latest accessor is followed by too few deleters so far. */
    private final NavigableSet<Integer> pendingRanks = new TreeSet<>();

    private final int[] deleterCounts = new int[sortedKeys.size()];

    /** By rank, the end of the latest accessor, or the start of a later deleter. */
    private final int[] lastEnds = new int[sortedKeys.size()];

    private int startedCount;

    Sweep(List<Accessor> accessors, boolean isMirrored) {
      this.accessors = accessors;
      this.isMirrored = isMirrored;
      Arrays.fill(lastEnds, Integer.MIN_VALUE);
      if (!isMirrored) {
        // Without real-time order, a delete before the first access can explain a later read.
        IntStream.range(0, sortedKeys.size()).forEach(pendingRanks::add);
      }
    }

    void selectKeys(List<Delete> deletes) {
      deletes.sort(
          Comparator.comparingInt(
              delete -> Span.fromTransaction(delete.transaction, isMirrored).start));
      for (Delete delete : deletes) {
        Span span = Span.fromTransaction(delete.transaction, isMirrored);
        startAccessors(span.start);
        selectPendingKeys(delete, span);
        for (int index = startedCount;
            index < accessors.size() && accessors.get(index).span.start <= span.end;
            index++) {
          Arrays.stream(accessors.get(index).ranks)
              .filter(rank -> delete.startRank <= rank && rank < delete.endRank)
              .forEach(delete.ranks::add);
        }
      }
    }

    private void startAccessors(int position) {
      while (startedCount < accessors.size()
          && accessors.get(startedCount).span.start <= position) {
        Accessor accessor = accessors.get(startedCount++);
        for (int rank : accessor.ranks) {
          pendingRanks.add(rank);
          deleterCounts[rank] = 0;
          lastEnds[rank] = Math.max(lastEnds[rank], accessor.span.end);
        }
      }
    }

    private void selectPendingKeys(Delete delete, Span span) {
      Iterator<Integer> ranks = pendingRanks.subSet(delete.startRank, delete.endRank).iterator();
      while (ranks.hasNext()) {
        int rank = ranks.next();
        // The range deletes of one transaction count once, and are selected together.
        if (span.start > lastEnds[rank] && ++deleterCounts[rank] > NEIGHBOR_COUNT) {
          ranks.remove();
        } else {
          lastEnds[rank] = Math.max(lastEnds[rank], span.start);
          delete.ranks.add(rank);
        }
      }
    }
  }
}

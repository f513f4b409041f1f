package isofarm.checker.exact;

import static isofarm.history.table.History.NONE;

import isofarm.checker.exact.CommitOrderSearch.Snapshots;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.checker.inference.KeyAccesses;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the keys of a history without a proved anomaly on which one may be hidden. It guesses an
 * execution, and searches around each transaction that the guess does not explain. Unlike a proof,
 * that search may contain transactions with an unknown outcome.
 */
public final class UndecidedKeys {
  private final History history;
  private final Inference inference;
  private final ConsistencyModel model;
  private final KeyAccesses keys;
  private final Contributors contributors;

  /** The reads and deletes of which the dependency graph does not say what they found. */
  private final BitSet undecidedAccesses;

  /** The reads that the model allows in any state. */
  private final BitSet unconstrainedReads = new BitSet();

  private final BitSet undecidedKeys = new BitSet();
  private final BitSet invalidKeys = new BitSet();
  private boolean needsCaseAnalysis;

  /**
   * Examines {@code history}. {@code getGraphOrder} sorts the committed transactions by their
   * edges.
   */
  public UndecidedKeys(
      History history, Inference inference, ConsistencyModel model, Supplier<int[]> getGraphOrder) {
    this.history = history;
    this.inference = inference;
    this.model = model;
    keys = inference.getKeyAccesses();
    contributors = new Contributors(history, keys, true);
    undecidedAccesses = inference.findBlindDeletes();
    undecidedAccesses.or(inference.getUndecidedReads());
    if (model.promisesOnlyAtomicVisibility()) {
      IntStream.range(0, history.getAccessCount())
          .filter(history::mayMissReplacedRow)
          .forEach(unconstrainedReads::set);
    }
    // The dependency graph decides a history of lists.
    if (decideWholeHistory()
        || (undecidedAccesses.isEmpty()
            && IntStream.range(0, history.getSymbols().getKeyCount())
                .allMatch(this::isListOrUnwritten))) {
      return;
    }
    BitSet centers = findUnexplainedTransactions(unconstrainedReads, getGraphOrder);
    if (centers.isEmpty() || (!undecidedAccesses.isEmpty() && hasRealTimeExecution())) {
      return;
    }
    // The graph decides the models without anti-dependencies, if all reads identify their writes.
    needsCaseAnalysis = !undecidedAccesses.isEmpty() || ModelRules.forModel(model).rwMask() != 0;
    if (!undecidedAccesses.isEmpty()) {
      BitSet ignored = findIgnoredAccesses();
      BitSet unexplained =
          ignored.equals(unconstrainedReads)
              ? centers
              : findUnexplainedTransactions(ignored, getGraphOrder);
      unexplained.stream()
          .takeWhile(transaction -> invalidKeys.isEmpty())
          .forEach(center -> searchNeighborhood(center, unexplained));
      // The weaker models have freedoms that no guess uses, so a missing execution says little.
      if (model.implies(ConsistencyModel.SNAPSHOT_ISOLATION)) {
        undecidedAccesses.stream()
            .filter(access -> ignored.get(access) && centers.get(history.getTransaction(access)))
            .map(history::getKey)
            .forEach(undecidedKeys::set);
      }
    }
  }

  /** Concurrent commits can take effect in another order than that of their replies. */
  private boolean hasRealTimeExecution() {
    boolean hasUnknownOutcome =
        IntStream.range(0, history.getTransactionCount())
            .anyMatch(each -> history.getOutcome(each) == Outcome.UNKNOWN);
    return history.hasRealTimeOrder()
        && Stream.of(false, hasUnknownOutcome)
            .distinct()
            .anyMatch(
                allowsLateCommits ->
                    Stream.of(Snapshots.values())
                        .anyMatch(snapshots -> hasRealTimeExecution(snapshots, allowsLateCommits)));
  }

  private boolean hasRealTimeExecution(Snapshots snapshots, boolean allowsLateCommits) {
    return new CommitOrderSearch(
            history,
            new GuessedExecution(history, model, inference.getMixingRule(), unconstrainedReads),
            snapshots,
            allowsLateCommits)
        .findOrder()
        .filter(
            order -> guessExecution(unconstrainedReads, order, each -> Integer.MAX_VALUE).isEmpty())
        .isPresent();
  }

  private boolean isListOrUnwritten(int key) {
    return inference.isList(key)
        || streamAccesses(key).allMatch(access -> history.getVerb(access).isRead());
  }

  /** Returns whether no execution of the whole history is known. */
  public boolean needsCaseAnalysis() {
    return needsCaseAnalysis;
  }

  /** Returns the keys of a part that has no valid execution. */
  public BitSet getInvalidKeys() {
    return invalidKeys;
  }

  /** Returns the keys for which no execution was found within the bounds of the search. */
  public BitSet getUndecidedKeys() {
    return undecidedKeys;
  }

  private boolean decideWholeHistory() {
    if (history.getTransactionCount() > Part.MAXIMUM_TRANSACTIONS) {
      return false;
    }
    int[] accesses = IntStream.range(0, history.getAccessCount()).toArray();
    Part part = createPart(accesses);
    return searchPart(part) != SearchResult.UNDECIDED
        && IntStream.of(accesses).allMatch(part::coversAccess);
  }

  /**
   * Tries the order of the replies, with early and with late snapshots, and then that of the graph.
   */
  private BitSet findUnexplainedTransactions(BitSet ignored, Supplier<int[]> getGraphOrder) {
    int[] replyOrder =
        IntStream.range(0, history.getTransactionCount()).filter(history::isCommitted).toArray();
    IntArrays.stableSort(
        replyOrder,
        (first, second) ->
            Integer.compare(history.getEndPosition(first), history.getEndPosition(second)));
    // Doubling makes each search return an insertion point, although several replies can share a
    // position.
    long[] doubledEnds =
        IntStream.of(replyOrder).mapToLong(each -> 2L * history.getEndPosition(each)).toArray();
    BitSet best =
        guessExecution(
            ignored,
            replyOrder,
            each -> ~Arrays.binarySearch(doubledEnds, 2L * history.getStartPosition(each) - 1));
    for (Supplier<int[]> getOrder : List.<Supplier<int[]>>of(() -> replyOrder, getGraphOrder)) {
      BitSet other =
          best.isEmpty()
              ? best
              : guessExecution(ignored, getOrder.get(), each -> Integer.MAX_VALUE);
      best = other.cardinality() < best.cardinality() ? other : best;
    }
    return best;
  }

  private BitSet guessExecution(
      BitSet ignored, int[] commitOrder, IntUnaryOperator getPreferredSnapshot) {
    return new GuessedExecution(history, model, inference.getMixingRule(), ignored)
        .findUnexplainedTransactions(commitOrder, getPreferredSnapshot);
  }

  /**
   * Returns the accesses that may have found a write with an unknown outcome, which no guess has,
   * or any state.
   */
  private BitSet findIgnoredAccesses() {
    BitSet ignored = new BitSet();
    for (int key = 0; key < history.getSymbols().getKeyCount(); key++) {
      int firstWrite = findFirstUnknownStart(key, Verb::isWrite);
      int firstDelete = findFirstUnknownStart(key, Verb.DELETE::equals);
      for (int rank = keys.getStart(key); rank < keys.getEnd(key); rank++) {
        int access = keys.getAccess(rank);
        boolean isRead = history.getVerb(access).isRead();
        boolean mayFindUnknown =
            history.getEndPosition(history.getTransaction(access))
                >= (isRead && history.getValue(access) == NONE ? firstDelete : firstWrite);
        if (mayFindUnknown && isRead && inference.getAmbiguousKeys().get(key)) {
          undecidedKeys.set(key);
        }
        if (mayFindUnknown || unconstrainedReads.get(access)) {
          ignored.set(access);
        }
      }
    }
    for (int key : undecidedKeys.stream().toArray()) {
      Part part = createPart(streamAccesses(key).toArray());
      undecidedKeys.set(
          key,
          !streamAccesses(key).allMatch(part::coversAccess)
              || searchPart(part) != SearchResult.VALID);
    }
    return ignored;
  }

  private int findFirstUnknownStart(int key, Predicate<Verb> isSelectedVerb) {
    int start = Integer.MAX_VALUE;
    for (int rank = keys.getStart(key); rank < keys.getEnd(key); rank++) {
      int transaction = history.getTransaction(keys.getAccess(rank));
      if (history.getOutcome(transaction) == Outcome.UNKNOWN
          && isSelectedVerb.test(history.getVerb(keys.getAccess(rank)))) {
        start = Math.min(start, history.getStartPosition(transaction));
      }
    }
    return start;
  }

  /**
   * The keys of the {@code unexplained} neighbors are decided only if the search has all their
   * accesses.
   */
  private void searchNeighborhood(int center, BitSet unexplained) {
    int[] centerKeys =
        streamUndecidedKeys(center).filter(key -> !undecidedKeys.get(key)).distinct().toArray();
    if (centerKeys.length == 0) {
      return;
    }
    IntList members = Neighborhood.listTransactions(history, keys, undecidedAccesses, center);
    IntStream neighborAccesses =
        members
            .intStream()
            .flatMap(
                member ->
                    IntStream.range(history.getAccessStart(member), history.getAccessEnd(member)));
    Part part =
        createPart(
            IntStream.concat(
                    IntStream.of(centerKeys)
                        .filter(contributors::isSmallKey)
                        .flatMap(this::streamAccesses),
                    neighborAccesses)
                .toArray());
    int[] memberKeys =
        members
            .intStream()
            .filter(unexplained::get)
            .flatMap(this::streamUndecidedKeys)
            .distinct()
            .toArray();
    if (searchPart(part) == SearchResult.UNDECIDED
        || !IntStream.of(memberKeys).flatMap(this::streamAccesses).allMatch(part::coversAccess)) {
      IntStream.of(memberKeys).forEach(undecidedKeys::set);
    }
  }

  private IntStream streamUndecidedKeys(int transaction) {
    return IntStream.range(history.getAccessStart(transaction), history.getAccessEnd(transaction))
        .filter(undecidedAccesses::get)
        .map(history::getKey)
        .filter(key -> history.getKeyType(key) != KeyType.INCONSISTENT);
  }

  private IntStream streamAccesses(int key) {
    return IntStream.range(keys.getStart(key), keys.getEnd(key)).map(keys::getAccess);
  }

  private Part createPart(int[] accesses) {
    Part part = new Part(history, contributors, inference.getMixingRule());
    IntStream.of(accesses)
        .filter(
            access -> contributors.isSmallKey(history.getKey(access)) && !part.coversAccess(access))
        .forEach(part::addAccess);
    return part;
  }

  private SearchResult searchPart(Part part) {
    SearchResult result = part.decideModel(model);
    if (result == SearchResult.INVALID) {
      IntStream.of(part.sortAccesses()).map(history::getKey).forEach(invalidKeys::set);
    }
    return result;
  }
}

package isofarm.checker;

import static isofarm.history.table.History.NONE;

import isofarm.checker.CommitOrderGuess.Commit;
import isofarm.checker.derivation.Saturation;
import isofarm.checker.exact.ExecutionSearch;
import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.checker.inference.MixingRule;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs an {@link ExecutionSearch} from the order of the recorded times.
 *
 * @param observedTransactions the transactions with an unknown outcome whose writes were read
 * @param stepLimitOmission the cause to report if the search reaches its step limit
 * @param usesDeclaredModels whether a transaction that reinserts a key has the level that it began
 *     with, except for its write conflict with the deleted row
 */
record CaseAnalysis(
    History history,
    Inference inference,
    int closureWords,
    BitSet observedTransactions,
    String stepLimitOmission,
    boolean usesDeclaredModels) {
  private static final int INVERSION_COST_FACTOR = 8;

  /** About 2 s. */
  private static final long BASE_STEP_LIMIT = 200_000_000;

  private static final long STEPS_PER_ACCESS = 1000;
  private static final long QUICK_STEPS_PER_ACCESS = 200;
  private static final long STEPS_PER_GUESS_STEP = 4;
  private static final long LAST_POSITION = Integer.MAX_VALUE;

  /**
   * Returns whether a short search finds an execution under {@code model}. It omits the saturation,
   * which takes most of a full search's time and can only refute.
   */
  boolean hasQuickExecution(ConsistencyModel model) {
    BitSet unknown = listUnknownTransactions();
    ModelRules rules = ModelRules.forModel(model);
    EventGraph events =
        unknown.isEmpty()
            ? new EventGraph(inference.getGraph(), rules, new BitSet())
            : history.assumeCommitted(
                unknown, () -> new EventGraph(inferEdges(model).getGraph(), rules, new BitSet()));
    return searchGraph(
            new EventOrder(events, sortEvents(events, model)),
            model,
            INVERSION_COST_FACTOR,
            QUICK_STEPS_PER_ACCESS * history.getAccessCount())
        .isEmpty();
  }

  /** Returns why the history cannot pass, unless it has an execution under {@code model}. */
  Optional<String> findOmission(ConsistencyModel model) {
    Optional<String> omission = searchExecution(model);
    // The keys of weaker transactions still have snapshot isolation.
    return omission.isEmpty()
            && model.implies(ConsistencyModel.SERIALIZABLE)
            && inference.getMixingRule().hasMixedKey()
        ? searchExecution(model.findCommonModel(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION))
        : omission;
  }

  /** A search that reaches its step limit is repeated with other heuristics. */
  private Optional<String> searchExecution(ConsistencyModel model) {
    Optional<String> omission = searchExecution(model, INVERSION_COST_FACTOR);
    if (!omission.equals(Optional.of(stepLimitOmission))) {
      return omission;
    }
    if (hasGuessedExecution(model)) {
      return Optional.empty();
    }
    // Real-time order leaves the fewest orders to try, and SQL databases keep it.
    if (usesDeclaredModels
        && model != ConsistencyModel.STRONG_SNAPSHOT_ISOLATION
        && searchExecution(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION, INVERSION_COST_FACTOR)
            .isEmpty()) {
      return Optional.empty();
    }
    // Serializability exempts the keys of weaker transactions, which the snapshot models check.
    boolean allowsSerializable =
        !inference.getMixingRule().hasMixedKey() || model.implies(ConsistencyModel.REPEATABLE_READ);
    // Most databases keep session order, with which the search has far fewer orders to try.
    return Stream.of(
                ConsistencyModel.STRONG_SESSION_SNAPSHOT_ISOLATION,
                ConsistencyModel.STRONG_SESSION_SERIALIZABLE)
            .filter(stronger -> stronger != model && stronger.implies(model))
            .filter(
                stronger -> allowsSerializable || !stronger.implies(ConsistencyModel.SERIALIZABLE))
            .anyMatch(stronger -> searchExecution(stronger, INVERSION_COST_FACTOR).isEmpty())
        ? Optional.empty()
        : searchExecution(model, 1);
  }

  private Optional<String> searchExecution(ConsistencyModel model, int inversionCostFactor) {
    EventGraph events = buildAssumedGraph(model);
    return searchGraph(
        new EventOrder(events, sortEvents(events, model)),
        model,
        inversionCostFactor,
        getStepLimit());
  }

  /** Searches from the order of a {@link CommitOrderGuess}, with all other transactions last. */
  private boolean hasGuessedExecution(ConsistencyModel model) {
    Optional<List<Commit>> commits =
        new CommitOrderGuess(
                history,
                this::mayBeNeeded,
                observedTransactions,
                getStepLimit() / STEPS_PER_GUESS_STEP)
            .findCommits();
    if (commits.isEmpty()) {
      return false;
    }
    long[] starts = new long[history.getTransactionCount()];
    long[] ends = new long[starts.length];
    Arrays.fill(starts, LAST_POSITION);
    Arrays.fill(ends, LAST_POSITION);
    for (Commit commit : commits.get()) {
      starts[commit.transaction()] = 2L * (commit.snapshotPosition() + 1) + 1;
      ends[commit.transaction()] = 2L * (history.getEndPosition(commit.transaction()) + 1);
    }
    EventGraph events = buildAssumedGraph(model);
    int[] eventsByTime = sortEvents(events, each -> starts[each], each -> ends[each]);
    return searchGraph(
            new EventOrder(events, eventsByTime), model, INVERSION_COST_FACTOR, getStepLimit())
        .isEmpty();
  }

  private long getStepLimit() {
    return BASE_STEP_LIMIT + STEPS_PER_ACCESS * history.getAccessCount();
  }

  private EventGraph buildAssumedGraph(ConsistencyModel model) {
    // The edges of a reinserted key would imply the excused write conflict.
    return history.assumeCommitted(
        listUnknownTransactions(), () -> applyModels(true, () -> buildGraph(model)));
  }

  private BitSet listUnknownTransactions() {
    BitSet unknown = new BitSet();
    IntStream.range(0, history.getTransactionCount())
        .filter(each -> history.getOutcome(each) == Outcome.UNKNOWN && !history.isPartial(each))
        .forEach(unknown::set);
    return unknown;
  }

  private Optional<String> searchGraph(
      EventOrder order, ConsistencyModel model, int inversionCostFactor, long stepLimit) {
    if (order.hasCycle()) {
      return Optional.of(Omissions.NO_VALID_ORDER);
    }
    ExecutionSearch search =
        applyModels(
            false,
            () ->
                new ExecutionSearch(
                    history,
                    inference,
                    model,
                    order,
                    inversionCostFactor,
                    stepLimit,
                    usesDeclaredModels));
    return switch (search.searchOrders()) {
      case VALID -> Optional.empty();
      case UNDECIDED -> Optional.of(stepLimitOmission);
      case INVALID ->
          Optional.of(
              Omissions.NO_VALID_ORDER
                  + ", at transaction "
                  + history.getTransactionId(search.getUnexplainedTransaction()));
    };
  }

  private <T> T applyModels(boolean skipsReinsertedKeys, Supplier<T> action) {
    return usesDeclaredModels
        ? history.assumeDeclaredModels(skipsReinsertedKeys, action)
        : action.get();
  }

  private Inference inferEdges(ConsistencyModel model) {
    ModelRules rules = ModelRules.forModel(model);
    return new Inference(
        history,
        rules,
        new MixingRule(history, rules, true),
        key -> true,
        new AnomalyCollector(history, model, 1));
  }

  private EventGraph buildGraph(ConsistencyModel model) {
    ModelRules rules = ModelRules.forModel(model);
    Inference assumed = inferEdges(model);
    try (Saturation saturation =
        new Saturation(history, assumed, rules, new BitSet(), closureWords)) {
      return saturation.hasCycle()
          ? saturation.getEventOrder().getGraph()
          : new EventGraph(assumed.getGraph(), rules, new BitSet());
    }
  }

  private int[] sortEvents(EventGraph events, ConsistencyModel model) {
    boolean hasSnapshots = ModelRules.forModel(model).rwMask() != 0;
    IntToLongFunction getStart =
        transaction -> {
          long start = history.getStartPosition(transaction);
          return !mayBeNeeded(transaction)
              ? LAST_POSITION
              : start == NONE ? history.getEndPosition(transaction) : start;
        };
    return sortEvents(
        events,
        getStart,
        transaction ->
            !mayBeNeeded(transaction) || (hasSnapshots && !hasWrite(transaction))
                ? getStart.applyAsLong(transaction)
                : history.getEndPosition(transaction));
  }

  private int[] sortEvents(
      EventGraph events, IntToLongFunction getStart, IntToLongFunction getEnd) {
    LongList entries = new LongArrayList();
    for (int transaction = 0; transaction < history.getTransactionCount(); transaction++) {
      if (history.getOutcome(transaction) == Outcome.ABORTED) {
        continue;
      }
      if (events.getSnapshot(transaction) != events.getCommit(transaction)) {
        entries.add(
            getStart.applyAsLong(transaction) << Integer.SIZE | events.getSnapshot(transaction));
      }
      entries.add(getEnd.applyAsLong(transaction) << Integer.SIZE | events.getCommit(transaction));
    }
    return entries.longStream().sorted().mapToInt(entry -> (int) entry).toArray();
  }

  private boolean hasWrite(int transaction) {
    return streamWrites(transaction).findAny().isPresent();
  }

  /** Returns false for an unknown outcome whose writes no read can have found. */
  private boolean mayBeNeeded(int transaction) {
    return history.isCommitted(transaction)
        || observedTransactions.get(transaction)
        || streamWrites(transaction)
            .anyMatch(
                write ->
                    history.getValue(write) == NONE
                        || !inference.hasUniqueValues(history.getKey(write)));
  }

  private IntStream streamWrites(int transaction) {
    return IntStream.range(history.getAccessStart(transaction), history.getAccessEnd(transaction))
        .filter(access -> history.getVerb(access).isWrite());
  }
}

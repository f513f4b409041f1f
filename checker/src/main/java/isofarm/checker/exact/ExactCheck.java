package isofarm.checker.exact;

import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.table.History;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks the neighborhood of each read that the edges do not explain. */
public final class ExactCheck {
  /** The name, class and signature of every anomaly that this check finds. */
  public static final String NAME = "no-valid-order";

  /** Each proof costs a search for each of its accesses, and a run's first ones suffice. */
  private static final int ANOMALY_LIMIT = 32;

  /** With {@link #STATES_PER_ACCESS}, limits the searches of a history that has an anomaly. */
  private static final int INITIAL_STATE_BUDGET = 5 * OrderSearch.STATE_LIMIT;

  /** The budget grows with the index of the read, so that it covers the whole history. */
  private static final int STATES_PER_ACCESS = 10;

  /** Building a part for a search takes as long as visiting this many states. */
  private static final int STATES_PER_PART = 100;

  /** A longer search mostly enumerates the orders of transactions that no proof needs. */
  private static final int SHORT_STATE_LIMIT = 1_000;

  private final History history;
  private final Inference inference;
  private final BitSet undecidedReads;
  private final Contributors contributors;
  private final ObservedOrder observedOrder;

  /** The transactions that were near the center of a checked neighborhood. */
  private final BitSet coveredTransactions = new BitSet();

  /** The budget applies only after a proof, so it never decides whether a history passes. */
  private boolean hasProof;

  private long stateBudget;
  private long stateCount;

  private ExactCheck(History history, Inference inference, ConsistencyModel model) {
    this.history = history;
    this.inference = inference;
    undecidedReads = inference.getUndecidedReads();
    contributors = new Contributors(history, inference.getKeyAccesses(), false);
    observedOrder = new ObservedOrder(history, contributors, model);
  }

  /**
   * Returns anomalies of {@code model} that have none of {@code invalidTransactions} in their
   * neighborhood, and adds their transactions to that set.
   */
  public static List<Anomaly> findAnomalies(
      History history, Inference inference, ConsistencyModel model, BitSet invalidTransactions) {
    ExactCheck check = new ExactCheck(history, inference, model);
    check.hasProof = !invalidTransactions.isEmpty();
    List<Anomaly> anomalies = new ArrayList<>();
    check.addAnomalies(check.undecidedReads, model, invalidTransactions, anomalies);
    check.addAnomalies(inference.findBlindDeletes(), model, invalidTransactions, anomalies);
    return anomalies;
  }

  /**
   * Returns the anomaly of a history that is as small as one neighborhood, by a search of all its
   * accesses. The 1-minimality of a short case then does not depend on where a search starts.
   */
  public static List<Anomaly> checkWholeHistory(
      History history, Inference inference, ConsistencyModel model) {
    List<Anomaly> anomalies = new ArrayList<>();
    if (canCheckWholeHistory(history)) {
      ExactCheck check = new ExactCheck(history, inference, model);
      Part part = new Part(history, check.contributors, inference.getMixingRule());
      IntStream.range(0, history.getAccessCount())
          .filter(access -> check.contributors.isSmallKey(history.getKey(access)))
          .forEach(part::addAccess);
      if (check.violatesModel(part, model)) {
        check.addProof(part, model, new BitSet(), anomalies);
      }
    }
    return anomalies;
  }

  /** A write that a parser skipped can explain any read, so the history must have no omissions. */
  public static boolean canCheckWholeHistory(History history) {
    return history.getTransactionCount() <= Neighborhood.MAXIMUM_SIZE
        && history.listOmissions().isEmpty();
  }

  /** Searches around each of {@code reads}. A delete reads whether its row exists. */
  private void addAnomalies(
      BitSet reads, ConsistencyModel model, BitSet invalidTransactions, List<Anomaly> anomalies) {
    stateCount = 0;
    for (int read = reads.nextSetBit(0);
        read >= 0 && anomalies.size() < ANOMALY_LIMIT;
        read = reads.nextSetBit(read + 1)) {
      stateBudget = INITIAL_STATE_BUDGET + (long) STATES_PER_ACCESS * read;
      Part part = hasBudget() ? findUnexplainedPart(read, invalidTransactions) : null;
      Part invalidPart = part == null ? null : findInvalidPart(part, model);
      if (invalidPart != null) {
        addProof(invalidPart, model, invalidTransactions, anomalies);
      }
    }
  }

  private boolean hasBudget() {
    return !hasProof || stateCount < stateBudget;
  }

  /** Returns {@code part} or a subset of it that violates {@code model}, or null. */
  private @Nullable Part findInvalidPart(Part part, ConsistencyModel model) {
    if (!violatesOrderedModel(part, model)) {
      return null;
    }
    SearchResult result = searchOrders(part, model, false, SHORT_STATE_LIMIT);
    if (result == SearchResult.UNDECIDED) {
      Part core = minimizePart(part, smaller -> violatesOrderedModel(smaller, model));
      if (violatesModel(core, model)) {
        return core;
      }
      result = searchOrders(part, model, false, OrderSearch.STATE_LIMIT);
    }
    return result == SearchResult.INVALID ? part : null;
  }

  /** Returns false if an execution under {@code model} has these reads, or the search gives up. */
  private boolean violatesModel(Part part, ConsistencyModel model) {
    return violatesOrderedModel(part, model)
        && searchOrders(part, model, false, OrderSearch.STATE_LIMIT) == SearchResult.INVALID;
  }

  /** Few orders agree with real time, and on a correct database one of them is an execution. */
  private boolean violatesOrderedModel(Part part, ConsistencyModel model) {
    return searchOrders(part, model, true, OrderSearch.STATE_LIMIT) == SearchResult.INVALID;
  }

  private SearchResult searchOrders(
      Part part, ConsistencyModel model, boolean addsRealTimeOrder, int stateLimit) {
    OrderSearch search = part.createSearch(model, addsRealTimeOrder);
    SearchResult result = search.searchOrders(stateLimit);
    stateCount += STATES_PER_PART + search.getStateCount();
    return result;
  }

  private void addProof(
      Part part, ConsistencyModel model, BitSet invalidTransactions, List<Anomaly> anomalies) {
    ConsistencyModel weakest = findWeakestViolatedModel(part, model);
    Part minimal = minimizePart(part, smaller -> violatesModel(smaller, weakest));
    // The verifier tries every order, so it needs a small proof.
    if (minimal.getTransactions().size() <= Neighborhood.MAXIMUM_SIZE) {
      anomalies.add(describeAnomaly(minimal, weakest));
      hasProof = true;
    }
    minimal.getTransactions().forEach((int transaction) -> invalidTransactions.set(transaction));
  }

  /** Returns the part around {@code read}, or null if it needs no search. */
  private @Nullable Part findUnexplainedPart(int read, BitSet invalidTransactions) {
    int center = history.getTransaction(read);
    if (coveredTransactions.get(center) || !contributors.isSmallKey(history.getKey(read))) {
      return null;
    }
    coveredTransactions.set(center);
    IntList members =
        Neighborhood.listTransactions(history, inference.getKeyAccesses(), undecidedReads, center);
    if (members.intStream().anyMatch(invalidTransactions::get)) {
      return null;
    }
    Int2IntOpenHashMap writersOfKey = mapWriters(members);
    IntList accesses = IntArrayList.of(read);
    boolean isExplained = true;
    for (int index = 0; index < members.size(); index++) {
      int member = members.getInt(index);
      int start = accesses.size();
      for (int access = history.getAccessStart(member);
          access < history.getAccessEnd(member);
          access++) {
        int key = history.getKey(access);
        if (((writersOfKey.get(key) & ~(1 << index)) != 0
                || undecidedReads.get(access)
                || history.getVerb(access).isWrite())
            && contributors.isSharedKey(key)
            && contributors.isSmallKey(key)) {
          accesses.add(access);
        }
      }
      isExplained =
          isExplained
              && observedOrder.explainsAccesses(member, accesses.subList(start, accesses.size()));
      if (members.size() < Neighborhood.MAXIMUM_SIZE || index < Neighborhood.MAXIMUM_SIZE / 2) {
        coveredTransactions.set(member);
      }
    }
    if (isExplained) {
      return null;
    }
    Part part = new Part(history, contributors, inference.getMixingRule());
    accesses.forEach(part::addAccess);
    part.addDeletedRows();
    return part;
  }

  /** Returns, by key, the mask of the {@code members} that write it. */
  private Int2IntOpenHashMap mapWriters(IntList members) {
    Int2IntOpenHashMap writersOfKey = new Int2IntOpenHashMap();
    for (int index = 0; index < members.size(); index++) {
      int member = members.getInt(index);
      for (int access = history.getAccessStart(member);
          access < history.getAccessEnd(member);
          access++) {
        if (history.getVerb(access).isWrite()) {
          writersOfKey.mergeInt(
              history.getKey(access), 1 << index, (first, second) -> first | second);
        }
      }
    }
    return writersOfKey;
  }

  /**
   * Removes keys, each transaction's accesses to a key, single reads, and the writes that they
   * needed. The result is invalid even if the budget ends the removals.
   */
  private Part minimizePart(Part part, Predicate<Part> isInvalid) {
    List<IntToLongFunction> groupings =
        List.of(
            history::getKey,
            this::identifyCell,
            access -> history.getVerb(access).isRead() ? ~access : identifyCell(access),
            this::identifyCell);
    Part minimal = part;
    for (IntToLongFunction grouping : groupings) {
      for (long group :
          Arrays.stream(minimal.sortAccesses()).mapToLong(grouping).distinct().toArray()) {
        if (!hasBudget()) {
          return minimal;
        }
        Part smaller = minimal.removeAccesses(access -> grouping.applyAsLong(access) == group);
        minimal = isInvalid.test(smaller) ? smaller : minimal;
      }
    }
    return minimal;
  }

  /** Returns a number for the transaction and the key of {@code access}. */
  private long identifyCell(int access) {
    return (long) history.getTransaction(access) << Integer.SIZE | history.getKey(access);
  }

  private ConsistencyModel findWeakestViolatedModel(Part part, ConsistencyModel model) {
    return ConsistencyModel.ATTRIBUTION_ORDER.stream()
        .filter(other -> other == model || (model.implies(other) && violatesModel(part, other)))
        .findFirst()
        .orElseThrow();
  }

  private Anomaly describeAnomaly(Part part, ConsistencyModel weakest) {
    List<Observation> observations =
        Arrays.stream(part.sortAccesses()).mapToObj(history::describeAccess).toList();
    return new Anomaly(NAME, NAME, NAME, weakest, new Proof(List.of(), observations));
  }
}

package isofarm.checker.exact;

import static isofarm.checker.graph.PrecedenceSolver.createArc;
import static isofarm.history.table.History.NONE;

import isofarm.checker.exact.KeyOrder.State;
import isofarm.checker.exact.KeyOrder.Version;
import isofarm.checker.exact.SourceAssignment.StaleRead;
import isofarm.checker.graph.EventGraph;
import isofarm.checker.graph.EventOrder;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.graph.PrecedenceSolver;
import isofarm.checker.inference.Inference;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.KeyType;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for an order of all snapshots and commits of a history that explains every read. It
 * tests the constraints of the model against one order, and lets a {@link PrecedenceSolver} repair
 * each violation. A transaction with an unknown outcome that did not commit can come last.
 */
public final class ExecutionSearch {
  private static final int STEPS_PER_TEST = 8;

  /** A failing {@code test} adds arcs to its argument, of which each valid order has one. */
  private record Constraint(int transaction, Predicate<LongCollection> test) {}

  private final History history;
  private final Inference inference;
  private final ConsistencyModel model;
  private final ModelRules rules;
  private final long inversionCostFactor;
  private final boolean excusesReinsertion;
  private final EventGraph events;
  private final Contributors contributors;
  private final PrecedenceSolver solver;
  private final List<Constraint> constraints = new ArrayList<>();
  private final List<List<StaleRead>> staleReadGroups = new ArrayList<>();
  private final @Nullable KeyOrder[] ordersByKey;
  private final Int2ObjectMap<List<Version>> versionsByCommit;

  /** By transaction, its last version of each key. Only the atomic models fill it. */
  private final Int2ObjectMap<Map<KeyOrder, Version>> atomicWrites = new Int2ObjectOpenHashMap<>();

  private int unexplainedTransaction = NONE;

  /**
   * {@code order} must contain the events of all transactions that were not aborted. {@code
   * inversionCostFactor} multiplies the cost of a repair that inverts the recorded order of two
   * writers. With {@code excusesReinsertion}, a reinserting transaction has no write conflict on a
   * key that is absent at its snapshot and at its commit.
   */
  public ExecutionSearch(
      History history,
      Inference inference,
      ConsistencyModel model,
      EventOrder order,
      long inversionCostFactor,
      long stepLimit,
      boolean excusesReinsertion) {
    this.excusesReinsertion = excusesReinsertion;
    this.inversionCostFactor = inversionCostFactor;
    this.history = history;
    this.inference = inference;
    this.model = model;
    rules = ModelRules.forModel(model);
    events = order.getGraph();
    ordersByKey = new KeyOrder[history.getSymbols().getKeyCount()];
    versionsByCommit = new Int2ObjectOpenHashMap<>(history.getTransactionCount());
    contributors = new Contributors(history, inference.getKeyAccesses(), true);
    solver =
        new PrecedenceSolver(
            order,
            (int) IntStream.range(0, history.getAccessCount()).filter(this::mayBeOptional).count(),
            stepLimit,
            this::reorderVersions);
    for (int position = 0; position < order.getPositionCount(); position++) {
      int vertex = events.getVertex(order.getEvent(position));
      if (vertex < history.getTransactionCount()
          && order.getEvent(position) == events.getCommit(vertex)) {
        addTransaction(vertex);
      }
    }
    for (List<StaleRead> reads : staleReadGroups) {
      reads.replaceAll(StaleRead::identifySource);
      reads.sort(Comparator.comparing(read -> read.onlySource() == null));
    }
    if (rules.includesProcessOrder()) {
      addUnknownSessionOrder();
    }
  }

  private boolean mayBeOptional(int access) {
    return history.getVerb(access).isWrite()
        && (history.getValue(access) == NONE || history.isPartial(history.getTransaction(access)));
  }

  public SearchResult searchOrders() {
    LongCollection clause = new LongArrayList();
    for (int index = 0, satisfiedCount = 0; satisfiedCount < constraints.size(); ) {
      Constraint constraint = constraints.get(index);
      clause.clear();
      solver.addSteps(STEPS_PER_TEST);
      if (constraint.test.test(clause)) {
        satisfiedCount++;
        index = (index + 1) % constraints.size();
        continue;
      }
      satisfiedCount = 0;
      unexplainedTransaction = constraint.transaction;
      if (!solver.satisfyClause(clause, this::computeCost)) {
        return solver.isExhausted() ? SearchResult.UNDECIDED : SearchResult.INVALID;
      }
    }
    return SearchResult.VALID;
  }

  /** Writers mostly commit in the order of their replies, while a snapshot can be of any age. */
  private long computeCost(long arc) {
    int source = PrecedenceSolver.getSource(arc);
    int target = PrecedenceSolver.getTarget(arc);
    boolean invertsCommits =
        versionsByCommit.containsKey(source)
            && versionsByCommit.containsKey(events.getCommit(events.getVertex(target)))
            && history.getEndPosition(events.getVertex(source))
                > history.getEndPosition(events.getVertex(target));
    return solver.measureViolation(arc) * (invertsCommits ? inversionCostFactor : 1);
  }

  /** Returns the transaction at which an unsuccessful search ended. */
  public int getUnexplainedTransaction() {
    return unexplainedTransaction;
  }

  /** A transaction whose writes may have had no effect has several versions of one key. */
  private void reorderVersions(int event) {
    boolean hasMoved = true;
    while (hasMoved) {
      hasMoved = false;
      for (Version version : versionsByCommit.getOrDefault(event, List.of())) {
        hasMoved |= version.key.reorderVersion(version);
      }
    }
  }

  /** A transaction with an unknown outcome may commit late, but not before it began. */
  private void addUnknownSessionOrder() {
    Int2IntOpenHashMap commitsBySession = new Int2IntOpenHashMap();
    for (int transaction = 0; transaction < history.getTransactionCount(); transaction++) {
      int session = history.getSession(transaction);
      if (session != NONE && history.isOrdered(transaction)) {
        commitsBySession.put(session, events.getCommit(transaction));
      } else if (history.getOutcome(transaction) == Outcome.UNKNOWN
          && history.getOwnModel(transaction) == null
          && commitsBySession.containsKey(session)) {
        long arc = createArc(commitsBySession.get(session), events.getSnapshot(transaction));
        addConstraint(
            transaction,
            clause -> {
              clause.add(arc);
              return solver.measureViolation(arc) < 0;
            });
      }
    }
  }

  private void addConstraint(int transaction, Predicate<LongCollection> test) {
    constraints.add(new Constraint(transaction, test));
  }

  private void addTransaction(int transaction) {
    Int2ObjectMap<IntList> accessesByKey =
        new Int2ObjectLinkedOpenHashMap<>(
            history.getAccessEnd(transaction) - history.getAccessStart(transaction));
    for (int access = history.getAccessStart(transaction);
        access < history.getAccessEnd(transaction);
        access++) {
      int key = history.getKey(access);
      // The graph has all constraints of a list, except those of the atomic models.
      if (history.getKeyType(key) != KeyType.INCONSISTENT
          && (!inference.isList(key) || model.promisesOnlyAtomicVisibility())) {
        accessesByKey.computeIfAbsent(key, unused -> new IntArrayList(1)).add(access);
      }
    }
    List<StaleRead> staleReads = new ArrayList<>();
    accessesByKey.values().forEach(accesses -> addAccesses(accesses, staleReads));
    if (model.promisesOnlyAtomicVisibility()) {
      addStaleReads(transaction, staleReads);
    } else {
      staleReads.forEach(read -> addStaleReads(transaction, new ArrayList<>(List.of(read))));
    }
  }

  private void addStaleReads(int transaction, List<StaleRead> reads) {
    staleReadGroups.add(reads);
    addConstraint(
        transaction,
        clause ->
            new SourceAssignment(
                    solver,
                    writer -> atomicWrites.getOrDefault(writer, Map.of()),
                    events.getCommit(transaction),
                    clause)
                .assignSources(reads));
  }

  /** With one event per transaction, a key of a weaker transaction has no anti-dependencies. */
  private ConsistencyModel getLevel(int access) {
    ConsistencyModel own = history.getOwnModel(history.getTransaction(access));
    if (rules.rwMask() != 0
        && !rules.allowsAdjacentRw()
        && inference.getMixingRule().isMixedKey(history.getKey(access))) {
      return ConsistencyModel.READ_COMMITTED;
    }
    return own == null ? model : model.findCommonModel(own);
  }

  /** Adds the {@code accesses} of one transaction to one key. */
  private void addAccesses(IntList accesses, List<StaleRead> staleReads) {
    int transaction = history.getTransaction(accesses.getInt(0));
    KeyOrder key = getKeyOrder(history.getKey(accesses.getInt(0)));
    Version version = null;
    boolean checksReads = history.isCommitted(transaction);
    for (int index = 0; index < accesses.size(); index++) {
      int access = accesses.getInt(index);
      State state = checksReads ? findReadState(access, version) : null;
      if (state != null) {
        addRead(access, key, state, staleReads);
      }
      if (history.getVerb(access).isRead()) {
        continue;
      }
      boolean isAppend = history.getVerb(access) == Verb.APPEND;
      IntList earlierAccesses = accesses.subList(0, index);
      if (version != null
          && (history.isPartial(transaction)
              || (isAppend && isOptionalDelete(version, earlierAccesses)))) {
        addVersion(version, earlierAccesses);
        checksReads = false;
        version = null;
      }
      if (version == null) {
        version = new Version(key, transaction, events.getCommit(transaction));
      }
      String text = history.formatValue(access);
      version.text = isAppend ? Member.appendText(version.text, text) : text;
      version.isAppend &= isAppend;
    }
    if (version != null) {
      addVersion(version, accesses);
    }
  }

  private KeyOrder getKeyOrder(int key) {
    KeyOrder order = ordersByKey[key];
    if (order == null) {
      order = new KeyOrder(solver);
      ordersByKey[key] = order;
    }
    return order;
  }

  /** Returns the state that {@code access} found before {@code ownWrites}, if it shows one. */
  private @Nullable State findReadState(int access, @Nullable Version ownWrites) {
    if (history.getVerb(access).isWrite()) {
      return ownWrites == null && history.isRowDelete(access) ? State.PRESENT : null;
    }
    String result = history.formatValue(access);
    State state = result == null ? State.ABSENT : new State(result, result.length(), false);
    if (ownWrites == null) {
      return state;
    }
    return state.mayEndWith(ownWrites) ? state.removeAppend(ownWrites) : null;
  }

  private void addRead(int access, KeyOrder key, State state, List<StaleRead> staleReads) {
    ConsistencyModel level = getLevel(access);
    if (level.implies(ConsistencyModel.SNAPSHOT_ISOLATION)
        || (level == ConsistencyModel.REPEATABLE_READ
            && (state.isAnyRow() || !rules.isPredicateRead(history, access)))) {
      int snapshot = events.getSnapshot(history.getTransaction(access));
      addConstraint(history.getTransaction(access), key.createStateTest(state, snapshot));
      return;
    }
    int operation = history.getOperation(access);
    int lastWitness = NONE;
    if (model.promisesOnlyAtomicVisibility()
        && level == model
        && !history.mayMissReplacedRow(access)) {
      lastWitness = model == ConsistencyModel.READ_ATOMIC ? Integer.MAX_VALUE : operation - 1;
    } else if (state.mayBeAbsent()) {
      return;
    }
    staleReads.add(new StaleRead(key, state, null, operation, lastWitness));
  }

  private void addVersion(Version version, IntList accesses) {
    ConsistencyModel level = getLevel(accesses.getInt(0));
    boolean hasSnapshot = level.implies(ConsistencyModel.SNAPSHOT_ISOLATION);
    int snapshot = events.getSnapshot(version.transaction);
    version.isOptional =
        history.isPartial(version.transaction) || isOptionalDelete(version, accesses);
    if (version.text == null
        && hasSnapshot
        && !version.isOptional
        && accesses.intStream().noneMatch(contributors::requiresRow)) {
      version.lookup = snapshot;
    }
    version.key.addVersion(version);
    versionsByCommit.computeIfAbsent(version.commit, unused -> new ArrayList<>(2)).add(version);
    if (history.isPartial(version.transaction)) {
      return;
    }
    if (model.promisesOnlyAtomicVisibility()) {
      atomicWrites
          .computeIfAbsent(version.transaction, unused -> new HashMap<>())
          .put(version.key, version);
    } else if (hasSnapshot && snapshot != version.commit) {
      addConstraint(version.transaction, clause -> avoidsWriteConflict(version, snapshot, clause));
    }
  }

  private boolean isOptionalDelete(Version version, IntList accesses) {
    return version.text == null && accesses.intStream().allMatch(this::mayMissRow);
  }

  /** Returns whether {@code access} lets the deletes of its transaction and key have no effect. */
  private boolean mayMissRow(int access) {
    ConsistencyModel level = getLevel(access);
    return !level.implies(ConsistencyModel.SNAPSHOT_ISOLATION)
        && (history.getVerb(access).isRead() || history.getValue(access) == NONE)
        && !contributors.requiresRow(access)
        && !(level == ConsistencyModel.REPEATABLE_READ && contributors.excludesPhantom(access));
  }

  private boolean avoidsWriteConflict(Version version, int snapshot, LongCollection clause) {
    for (Version other = version.key.getPreviousVersion(version);
        other != null && solver.precedes(snapshot, other.commit);
        other = version.key.getPreviousVersion(other)) {
      clause.clear();
      if (!other.isOptional
          && !findsNoRow(version, clause)
          && !findsNoRow(other, clause)
          && !reinsertsRow(version, snapshot, clause)) {
        clause.add(createArc(other.commit, snapshot));
        clause.add(createArc(version.commit, other.commit));
        return false;
      }
    }
    return true;
  }

  private boolean reinsertsRow(Version version, int snapshot, LongCollection clause) {
    return excusesReinsertion
        && version.text != null
        && history.isReinserting(version.transaction)
        && version.key.hasState(State.ABSENT, snapshot, clause)
        && version.key.hasState(State.ABSENT, version.commit, clause);
  }

  private static boolean findsNoRow(Version version, LongCollection clause) {
    return version.lookup != version.commit
        && version.key.hasState(State.ABSENT, version.lookup, clause);
  }
}

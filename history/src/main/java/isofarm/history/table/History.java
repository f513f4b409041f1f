package isofarm.history.table;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Observation;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Outcome;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The writes of all transactions and the reads of committed ones. A reader adds a transaction's
 * accesses and then the transaction itself. The transactions of one session are in session order.
 */
public final class History {
  /** A nil value, the empty list, or the absence of an index. */
  public static final int NONE = -1;

  /** The value of a nil read of a key that has an initial value. No file can spell this text. */
  public static final String ABSENT_VALUE = "nil";

  private static final int INITIAL_CAPACITY = 16;
  private static final Verb[] VERBS = Verb.values();
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final Symbols symbols = new Symbols();
  private final ListTrie lists = new ListTrie(symbols);
  private final BitSet listKeys = new BitSet();
  private final BitSet registerKeys = new BitSet();
  private final BitSet textKeys = new BitSet();
  private final List<MalformedScan> malformedScans = new ArrayList<>();
  private final List<TruncatedScan> truncatedScans = new ArrayList<>();
  private final List<HiddenRead> hiddenReads = new ArrayList<>();
  private final BitSet keysWithOmittedDeletes = new BitSet();

  // Plain arrays, because a check of a short history runs before the JIT compiler inlines lists.
  private long[] transactionIds = new long[INITIAL_CAPACITY];
  private int[] sessions = new int[INITIAL_CAPACITY];
  private int[] startPositions = new int[INITIAL_CAPACITY];
  private int[] endPositions = new int[INITIAL_CAPACITY];
  private int[] accessEnds = new int[INITIAL_CAPACITY];
  private byte[] outcomes = new byte[INITIAL_CAPACITY];
  private int transactionCount;
  private int committedCount;
  private final BitSet partialTransactions = new BitSet();
  private final BitSet repeatableReadTransactions = new BitSet();
  private final BitSet reinsertingTransactions = new BitSet();
  private final BitSet rowDeletes = new BitSet();
  private Int2ObjectOpenHashMap<ConsistencyModel> ownModels = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<ConsistencyModel> declaredModels =
      new Int2ObjectOpenHashMap<>();
  private final Int2ObjectOpenHashMap<ConsistencyModel> modelsUnderSerializable =
      new Int2ObjectOpenHashMap<>();
  private Set<String> reinsertedKeys = Set.of();

  /** Empty if the identifiers ascend. Those of Jepsen's unfinished invocations do not. */
  private final Long2IntOpenHashMap transactionOfId = new Long2IntOpenHashMap();

  /** Holds the transaction in the high half and the operation in the low half. */
  private final LongOpenHashSet unchangedWrites = new LongOpenHashSet();

  private int[] accessTransactions = new int[INITIAL_CAPACITY];
  private int[] accessOperations = new int[INITIAL_CAPACITY];
  private int[] accessKeys = new int[INITIAL_CAPACITY];
  private int[] accessValues = new int[INITIAL_CAPACITY];
  private byte[] accessVerbs = new byte[INITIAL_CAPACITY];
  private int accessCount;
  private long operationCount;
  private boolean hasRealTimeOrder = true;
  private boolean requiresSessionOrder;
  private boolean hasSkippedWrites;
  private final BitSet skippedKeys = new BitSet();
  private FaultLog faults = new FaultLog();
  private final Map<String, String> initialValuesByKey = new HashMap<>();
  private final List<String> warnings = new ArrayList<>();
  private final List<String> omissions = new ArrayList<>();

  /** Adds a write of {@code token}, or a register read that returned it. */
  public void addValueAccess(int operation, Verb verb, int key, int token) {
    (verb == Verb.APPEND ? listKeys : registerKeys).set(key);
    addAccess(operation, verb, key, symbols.internValue(key, token));
  }

  /** Adds a delete, or a read that found no value. */
  public void addNilAccess(int operation, Verb verb, int key) {
    if (verb == Verb.DELETE) {
      registerKeys.set(key);
    }
    addAccess(operation, verb, key, NONE);
  }

  public void addListRead(int operation, Verb verb, int key, int list) {
    listKeys.set(key);
    addAccess(operation, verb, key, list);
  }

  private void addAccess(int operation, Verb verb, int key, int value) {
    if (accessCount == accessKeys.length) {
      resizeAccesses(2 * accessCount);
    }
    accessTransactions[accessCount] = transactionCount;
    accessOperations[accessCount] = operation;
    accessKeys[accessCount] = key;
    accessValues[accessCount] = value;
    accessVerbs[accessCount++] = (byte) verb.ordinal();
  }

  private void resizeAccesses(int capacity) {
    accessTransactions = Arrays.copyOf(accessTransactions, capacity);
    accessOperations = Arrays.copyOf(accessOperations, capacity);
    accessKeys = Arrays.copyOf(accessKeys, capacity);
    accessValues = Arrays.copyOf(accessValues, capacity);
    accessVerbs = Arrays.copyOf(accessVerbs, capacity);
  }

  /**
   * Adds the transaction that made the accesses since the previous call.
   *
   * @param session {@link #NONE} if unknown
   * @param start the position of its first request, or {@link #NONE} if unknown
   * @param end the position of its final reply; it precedes every transaction with a greater start
   */
  public void addTransaction(
      long id, int session, int start, int end, Outcome outcome, int transactionOperationCount) {
    if (transactionCount == sessions.length) {
      resizeTransactions(2 * transactionCount);
    }
    transactionIds[transactionCount] = id;
    sessions[transactionCount] = session;
    startPositions[transactionCount] = start;
    endPositions[transactionCount] = end;
    accessEnds[transactionCount] = accessCount;
    outcomes[transactionCount++] = (byte) outcome.ordinal();
    operationCount += transactionOperationCount;
    committedCount += outcome == Outcome.COMMITTED ? 1 : 0;
  }

  private void resizeTransactions(int capacity) {
    transactionIds = Arrays.copyOf(transactionIds, capacity);
    sessions = Arrays.copyOf(sessions, capacity);
    startPositions = Arrays.copyOf(startPositions, capacity);
    endPositions = Arrays.copyOf(endPositions, capacity);
    accessEnds = Arrays.copyOf(accessEnds, capacity);
    outcomes = Arrays.copyOf(outcomes, capacity);
  }

  /** Records that a write of the transaction that is being added may have had no effect. */
  void markPartial() {
    partialTransactions.set(transactionCount);
  }

  /** Records that a read of the transaction that is being added is a write of no row. */
  void markUnchangedWrite(int operation) {
    unchangedWrites.add((long) transactionCount << Integer.SIZE | operation);
  }

  /** Records that the next access is a delete that reported a removed row. */
  void markRowDelete() {
    rowDeletes.set(accessCount);
  }

  /** Returns whether {@code access} is a delete that replied {@code +OK 1 row}. */
  public boolean isRowDelete(int access) {
    return rowDeletes.get(access);
  }

  /** Records that the transaction that is being added requested the level repeatable read. */
  public void markRepeatableRead() {
    repeatableReadTransactions.set(transactionCount);
  }

  /** Returns whether {@code transaction} ran at repeatable read, which locks no absent row. */
  public boolean isAtRepeatableRead(int transaction) {
    return repeatableReadTransactions.get(transaction);
  }

  public boolean hasRepeatableReadTransaction() {
    return !repeatableReadTransactions.isEmpty();
  }

  /** Records that the transaction that is being added runs below the level of the others. */
  void setOwnModel(ConsistencyModel model) {
    ownModels.put(transactionCount, model);
  }

  /** Records the weaker model that the transaction that is being added began with. */
  void setDeclaredModel(ConsistencyModel model) {
    declaredModels.put(transactionCount, model);
  }

  void setModelUnderSerializable(ConsistencyModel model) {
    modelsUnderSerializable.put(transactionCount, model);
  }

  /** Like {@link #getOwnModel}, where only a weaker writer of the key excuses a reinsertion. */
  public @Nullable ConsistencyModel getModelUnderSerializable(int transaction) {
    return modelsUnderSerializable.get(transaction);
  }

  /**
   * Returns the result of {@code check} on this history with the levels of {@link
   * #getModelUnderSerializable}. No other thread may use the history meanwhile.
   */
  public <T> T assumeSerializable(Supplier<T> check) {
    Int2ObjectOpenHashMap<ConsistencyModel> recordedModels = ownModels;
    ownModels = modelsUnderSerializable;
    try {
      return check.get();
    } finally {
      ownModels = recordedModels;
    }
  }

  /** Records that the transaction that is being added reinserts a key. */
  void markReinserting() {
    reinsertingTransactions.set(transactionCount);
  }

  /** Returns whether {@code transaction} inserts a key after a concurrent insert and delete. */
  public boolean isReinserting(int transaction) {
    return reinsertingTransactions.get(transaction);
  }

  void setReinsertedKeys(Set<String> names) {
    reinsertedKeys = names;
  }

  /** Returns whether a transaction has a weaker model than it began with, as it reinserts a key. */
  public boolean hasReinsertedKey() {
    return !reinsertedKeys.isEmpty();
  }

  /**
   * Returns the result of {@code check} on this history with each transaction at the level that it
   * began with. Under repeatable read, a reinserting one locks no absent row. No other thread may
   * use the history meanwhile.
   */
  public <T> T assumeDeclaredModels(boolean skipsReinsertedKeys, Supplier<T> check) {
    Int2ObjectOpenHashMap<ConsistencyModel> recordedModels = ownModels;
    Set<String> recordedKeys = reinsertedKeys;
    BitSet recordedSkippedKeys = (BitSet) skippedKeys.clone();
    for (int key = 0; skipsReinsertedKeys && key < symbols.getKeyCount(); key++) {
      if (reinsertedKeys.contains(symbols.formatKey(key))) {
        skippedKeys.set(key);
      }
    }
    BitSet recordedRepeatableRead = (BitSet) repeatableReadTransactions.clone();
    repeatableReadTransactions.or(reinsertingTransactions);
    ownModels = declaredModels;
    reinsertedKeys = Set.of();
    try {
      return check.get();
    } finally {
      ownModels = recordedModels;
      reinsertedKeys = recordedKeys;
      skippedKeys.and(recordedSkippedKeys);
      repeatableReadTransactions.and(recordedRepeatableRead);
    }
  }

  /** Returns the model of a transaction below the level of the others, and otherwise null. */
  public @Nullable ConsistencyModel getOwnModel(int transaction) {
    return ownModels.isEmpty() ? null : ownModels.get(transaction);
  }

  /** Returns whether session and real-time order apply to {@code transaction}. */
  public boolean isOrdered(int transaction) {
    return isCommitted(transaction) && getOwnModel(transaction) == null;
  }

  public boolean precedesInSession(int first, int second) {
    return first < second
        && sessions[first] != NONE
        && sessions[first] == sessions[second]
        && isOrdered(first)
        && isOrdered(second);
  }

  public boolean precedesInRealTime(int first, int second) {
    return endPositions[first] < startPositions[second] && isOrdered(first) && isOrdered(second);
  }

  /** Declares that the values of {@code key} are strings, which appends extend. */
  void markText(int key) {
    textKeys.set(key);
  }

  void setFaults(FaultLog newFaults) {
    faults = newFaults;
  }

  /** Returns the faults, whose step indexes are positions of this history. */
  public FaultLog getFaults() {
    return faults;
  }

  void addTruncatedScan(TruncatedScan scan) {
    truncatedScans.add(scan);
  }

  public List<TruncatedScan> listTruncatedScans() {
    return List.copyOf(truncatedScans);
  }

  void addHiddenRead(HiddenRead read) {
    hiddenReads.add(read);
  }

  public List<HiddenRead> listHiddenReads() {
    return List.copyOf(hiddenReads);
  }

  void markOmittedDeletes(int key) {
    keysWithOmittedDeletes.set(key);
  }

  public boolean hasOmittedDeletes() {
    return !keysWithOmittedDeletes.isEmpty();
  }

  /** Returns whether {@code key} lacks the accesses of range deletes far from its other ones. */
  public boolean hasOmittedDeletes(int key) {
    return keysWithOmittedDeletes.get(key);
  }

  void addMalformedScan(MalformedScan scan) {
    malformedScans.add(scan);
  }

  public List<MalformedScan> listMalformedScans() {
    return List.copyOf(malformedScans);
  }

  /** Replaces each transaction's identifier, if those of the input repeat, by its end position. */
  public void renumberTransactions() {
    Arrays.setAll(transactionIds, transaction -> endPositions[transaction]);
  }

  /**
   * Returns the result of {@code check} on this history as it would be if the {@code unknown}
   * transactions had been acknowledged after all others. No other thread may use it meanwhile.
   */
  public <T> T assumeCommitted(BitSet unknown, Supplier<T> check) {
    int[] recordedSessions = sessions;
    int[] recordedEnds = endPositions;
    byte[] recordedOutcomes = outcomes;
    sessions = sessions.clone();
    endPositions = endPositions.clone();
    outcomes = outcomes.clone();
    int end = Arrays.stream(endPositions).max().orElse(0) + 1;
    unknown.stream()
        .forEach(
            transaction -> {
              sessions[transaction] = NONE;
              endPositions[transaction] = end;
              outcomes[transaction] = (byte) Outcome.COMMITTED.ordinal();
            });
    try {
      return check.get();
    } finally {
      sessions = recordedSessions;
      endPositions = recordedEnds;
      outcomes = recordedOutcomes;
    }
  }

  /**
   * Returns the result of {@code check} on this history as it would be if the outcome of each
   * {@code unknown} transaction were {@code outcome}. A commit is acknowledged after all others, so
   * it keeps its session only as the last transaction of that session. No other thread may use the
   * history meanwhile.
   */
  public <T> T assumeOutcome(BitSet unknown, Outcome outcome, Supplier<T> check) {
    int[] recordedSessions = sessions;
    byte[] recordedOutcomes = outcomes;
    if (outcome == Outcome.COMMITTED) {
      return assumeCommitted(
          unknown,
          () -> {
            IntSet laterSessions = new IntOpenHashSet();
            for (int transaction = transactionCount - 1; transaction >= 0; transaction--) {
              if (laterSessions.add(recordedSessions[transaction])) {
                sessions[transaction] = recordedSessions[transaction];
              }
            }
            return check.get();
          });
    }
    outcomes = outcomes.clone();
    unknown.stream().forEach(transaction -> outcomes[transaction] = (byte) outcome.ordinal());
    try {
      return check.get();
    } finally {
      outcomes = recordedOutcomes;
    }
  }

  /** Records that a nil read of {@code key} stands for a read of {@code token}. */
  public void setInitialValue(int key, int token) {
    initialValuesByKey.put(
        symbols.formatKey(key), symbols.formatValue(symbols.internValue(key, token)));
  }

  /** Returns {@code cited} with the result that the input has for it. */
  public Observation restoreInitialValue(Observation cited) {
    String initialValue = initialValuesByKey.get(cited.key());
    if (initialValue == null || (cited.value() != null && !cited.value().equals(ABSENT_VALUE))) {
      return cited;
    }
    return new Observation(
        cited.transaction(),
        cited.operation(),
        cited.verb(),
        cited.key(),
        cited.value() == null ? initialValue : null);
  }

  /** Makes every start unknown, so that no transaction precedes another in real time. */
  public void discardRealTimeOrder() {
    Arrays.fill(startPositions, NONE);
    hasRealTimeOrder = false;
  }

  /** Records that the start of some committed transaction is unknown. */
  public void markRealTimeOrderIncomplete() {
    hasRealTimeOrder = false;
  }

  /** Records that the input has writes that this history lacks, which may concern {@code keys}. */
  public void markSkippedWrites(BitSet keys) {
    hasSkippedWrites = true;
    skippedKeys.or(keys);
  }

  /** Returns whether a value that no access writes may still have been written. */
  public boolean hasSkippedWrites() {
    return hasSkippedWrites;
  }

  /** Declares that the tools of the file's format include session order in every model. */
  public void requireSessionOrder() {
    requiresSessionOrder = true;
  }

  public boolean requiresSessionOrder() {
    return requiresSessionOrder;
  }

  public boolean hasRealTimeOrder() {
    return hasRealTimeOrder;
  }

  /** Records that a part of the input that could show an anomaly cannot be checked. */
  public void addOmission(String omission) {
    omissions.add(omission);
  }

  public List<String> listOmissions() {
    return List.copyOf(omissions);
  }

  /** Records an irregularity of the input that does not affect the verdict. */
  public void addWarning(String warning) {
    warnings.add(warning);
  }

  public List<String> listWarnings() {
    return List.copyOf(warnings);
  }

  /** Returns {@code list-append}, {@code rw-register}, {@code mixed} or {@code empty}. */
  public String detectWorkload() {
    if (listKeys.isEmpty()) {
      return registerKeys.isEmpty() ? "empty" : "rw-register";
    }
    return registerKeys.isEmpty() ? "list-append" : "mixed";
  }

  /** Ends the additions. */
  public void finishAdding() {
    symbols.releaseIndexes();
    if (IntStream.range(1, transactionCount)
        .anyMatch(index -> transactionIds[index - 1] > transactionIds[index])) {
      for (int transaction = 0; transaction < transactionCount; transaction++) {
        transactionOfId.put(transactionIds[transaction], transaction);
      }
    }
    BitSet inconsistentKeys = (BitSet) listKeys.clone();
    inconsistentKeys.and(registerKeys);
    inconsistentKeys.andNot(textKeys);
    if (!inconsistentKeys.isEmpty()) {
      addOmission(
          "a key that is used both as a list and as a register is not checked: "
              + symbols.formatKeys(inconsistentKeys));
    }
  }

  public Symbols getSymbols() {
    return symbols;
  }

  public ListTrie getLists() {
    return lists;
  }

  public KeyType getKeyType(int key) {
    if (skippedKeys.get(key)) {
      return KeyType.INCONSISTENT;
    } else if (!listKeys.get(key)) {
      return KeyType.REGISTER;
    } else if (textKeys.get(key)) {
      return KeyType.TEXT;
    }
    return registerKeys.get(key) ? KeyType.INCONSISTENT : KeyType.LIST;
  }

  public int getTransactionCount() {
    return transactionCount;
  }

  public int getCommittedCount() {
    return committedCount;
  }

  public long getOperationCount() {
    return operationCount;
  }

  public long getTransactionId(int transaction) {
    return transactionIds[transaction];
  }

  /**
   * Returns the transaction with {@code id}. If there is none, a history of steps, whose
   * identifiers ascend, returns the complement of the next one.
   */
  public int findTransaction(long id) {
    return transactionOfId.isEmpty()
        ? Arrays.binarySearch(transactionIds, 0, transactionCount, id)
        : transactionOfId.getOrDefault(id, NONE);
  }

  public int getSession(int transaction) {
    return sessions[transaction];
  }

  public int getNode(int transaction) {
    return faults.getNode(sessions[transaction]);
  }

  public int getStartPosition(int transaction) {
    return startPositions[transaction];
  }

  public int getEndPosition(int transaction) {
    return endPositions[transaction];
  }

  public Outcome getOutcome(int transaction) {
    return OUTCOMES[outcomes[transaction]];
  }

  public boolean isCommitted(int transaction) {
    return getOutcome(transaction) == Outcome.COMMITTED;
  }

  /** Returns whether some write of {@code transaction} may be missing even if it committed. */
  public boolean isPartial(int transaction) {
    return partialTransactions.get(transaction);
  }

  /** Returns whether {@code operation} of {@code transaction} is a write that affected no row. */
  public boolean isUnchangedWrite(int transaction, int operation) {
    return unchangedWrites.contains((long) transaction << Integer.SIZE | operation);
  }

  /** In SQL, a statement that waited for a row's lock finds no row if that row was replaced. */
  public boolean mayMissReplacedRow(int read) {
    return getValue(read) == NONE
        && (getVerb(read) == Verb.GETFORUPDATE
            || isUnchangedWrite(getTransaction(read), getOperation(read)));
  }

  public int getAccessStart(int transaction) {
    return transaction == 0 ? 0 : accessEnds[transaction - 1];
  }

  public int getAccessEnd(int transaction) {
    return accessEnds[transaction];
  }

  public int getAccessCount() {
    return accessCount;
  }

  /** Returns the index of the operation of {@code access} in its transaction. */
  public int getOperation(int access) {
    return accessOperations[access];
  }

  public int getTransaction(int access) {
    return accessTransactions[access];
  }

  public Verb getVerb(int access) {
    return VERBS[accessVerbs[access]];
  }

  public int getKey(int access) {
    return accessKeys[access];
  }

  /** Returns the list that a list read returned, and otherwise the value or {@link #NONE}. */
  public int getValue(int access) {
    return accessValues[access];
  }

  /** Returns {@code access} in the form that a proof cites. */
  public Observation describeAccess(int access) {
    return new Observation(
        getTransactionId(getTransaction(access)),
        accessOperations[access],
        getVerb(access),
        symbols.formatKey(getKey(access)),
        formatValue(access));
  }

  /** Returns the text that {@code access} wrote or returned; null for a delete or a nil read. */
  public @Nullable String formatValue(int access) {
    int value = getValue(access);
    Verb verb = getVerb(access);
    if (value == NONE) {
      return null;
    } else if (getKeyType(getKey(access)) != KeyType.LIST) {
      return symbols.formatValue(value);
    }
    return verb.isRead() ? lists.formatList(value) : symbols.formatElement(value);
  }
}

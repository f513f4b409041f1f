package isofarm.search.audit;

import isofarm.checker.inference.KeyAccesses;
import isofarm.checker.recovery.LostWrites;
import isofarm.checker.recovery.MissingWrite;
import isofarm.checker.recovery.SuspectedWrite;
import isofarm.config.ConsistencyModel;
import isofarm.config.Limit;
import isofarm.history.step.Action;
import isofarm.history.step.FaultLog;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the written keys of one run, and starts a {@link LossConfirmation} if a write is missing. A
 * target that misses no write therefore never waits.
 */
public final class WriteAudit {
  /** The further attempts of a transaction that the target aborts. */
  static final int RETRY_COUNT = 2;

  /** Small transactions stay within a target's limits, and chance seldom aborts them. */
  static final int KEYS_PER_TRANSACTION = 8;

  /** A recovery most often loses the latest writes. Older ones get one transaction's keys. */
  private static final int RECENT_KEYS_PER_VERB = 2 * KEYS_PER_TRANSACTION;

  /** In a brief audit, the keys that all nodes read. */
  private static final int BRIEF_KEY_COUNT = 2;

  /** Bounds the reads at the end of a run on a target with many stale reads. */
  private static final int FINAL_SAMPLE_SIZE = 8 * KEYS_PER_TRANSACTION;

  /** Tabulating this many steps takes milliseconds. The end of the run examines all steps. */
  private static final int RECENT_STEP_COUNT = 20_000;

  /** Makes the number of confirmations logarithmic in that of the recoveries. */
  private static final int BACKOFF_FACTOR = 4;

  /** Bounds the time of an audit, since one outage can take a minute. */
  private static final int MAX_OUTAGE_COUNT = 3;

  private final ConsistencyModel model;
  private final Duration statementTimeout;
  private final Supplier<List<Step>> history;
  private final LongConsumer sleeper;
  private final AuditLimits limits;
  private int recoveryCount;
  private int lastConfirmedRecovery;
  private int confirmationCount;

  /**
   * {@code history} supplies the run's steps so far, and {@code sleeper} waits for a number of
   * milliseconds.
   */
  public WriteAudit(
      ConsistencyModel model,
      Duration statementTimeout,
      Map<Limit, Long> limits,
      Supplier<List<Step>> history,
      LongConsumer sleeper) {
    this.sleeper = sleeper;
    this.limits = new AuditLimits(limits);
    this.model = model;
    this.statementTimeout = statementTimeout;
    this.history = history;
  }

  /**
   * Returns the audit that follows a recovery of all {@code nodeCount} nodes. No fault may start
   * until it is finished, and other statements should be released only while it is blocked.
   *
   * @param endangeredKeys the keys that were written around the faults, most endangered first
   * @param isBrief whether it reads no other keys, since that would cost more than the outage
   * @param newSessions supplies session numbers that the run has not used
   */
  public AuditScript auditRecovery(
      int nodeCount, List<String> endangeredKeys, boolean isBrief, IntSupplier newSessions) {
    List<Step> steps = history.get();
    AuditScript script = createScript(steps, newSessions);
    List<String> keys =
        Stream.concat(
                endangeredKeys.stream().limit(FINAL_SAMPLE_SIZE),
                isBrief ? Stream.empty() : selectKeys(steps).stream())
            .distinct()
            .toList();
    // One node reads all keys, and the others the most recent ones.
    int fullNode = 1 + recoveryCount++ % nodeCount;
    for (int node = 1; node <= nodeCount; node++) {
      int keyCount =
          node == fullNode
              ? keys.size()
              : Math.min(keys.size(), isBrief ? BRIEF_KEY_COUNT : RECENT_KEYS_PER_VERB);
      for (List<String> batch : limits.partitionKeys(keys.subList(0, keyCount))) {
        addRetriedReads(script, node, batch, RETRY_COUNT);
      }
    }
    // With real-time order, the first read that lacks a write already proves an anomaly.
    if (!model.implies(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION)
        && recoveryCount >= BACKOFF_FACTOR * lastConfirmedRecovery) {
      script.addInstruction(
          () -> {
            if (!findMissingWrites(listRecentSteps(history.get()), keys).isEmpty()) {
              addConfirmation(script, keys);
            }
          });
    }
    return script;
  }

  /**
   * Returns the audit that ends a run whose own reads show {@code missingWrites} or {@code
   * suspectedWrites}. It first ends the active faults, and disconnects {@code activeSessions},
   * whose locks could block it.
   */
  public AuditScript auditRun(
      List<MissingWrite> missingWrites,
      List<SuspectedWrite> suspectedWrites,
      List<Integer> activeSessions,
      IntSupplier newSessions) {
    List<Step> steps = history.get();
    AuditScript script = createScript(steps, newSessions);
    FaultLog faults = Transactions.splitSteps(steps).getFaults();
    faults
        .getEndIndexesByFault()
        .forEach(
            (index, endIndex) -> {
              if (endIndex >= steps.size()
                  && steps.get(index).action() instanceof Action.FaultStart start) {
                script.addAction(0, start.createEnd());
              }
            });
    activeSessions.forEach(session -> script.addAction(session, new Action.Disconnect()));
    if (faults.getFaultCount() > 0) {
      script.addRecovery(faults.getHighestNode());
    }
    List<MissingWrite> sample = sampleEvenly(missingWrites, FINAL_SAMPLE_SIZE);
    Map<Integer, List<String>> keysByNode = new TreeMap<>();
    for (MissingWrite each : sample) {
      keysByNode.computeIfAbsent(each.readerNode(), node -> new ArrayList<>()).add(each.getKey());
    }
    keysByNode.forEach(
        (node, keys) ->
            limits.partitionKeys(keys).forEach(batch -> addRetriedReads(script, node, batch, 0)));
    script.addInstruction(
        () -> addConfirmation(script, sample.stream().map(MissingWrite::getKey).toList()));
    addRepetitions(script, suspectedWrites, Restarts.NONE);
    for (SuspectedWrite write : suspectedWrites) {
      for (Restarts restarts : Restarts.findRestarts(steps, write, faults.getHighestNode())) {
        script.addInstruction(() -> addRecoveryRepetitions(script, write, restarts));
      }
    }
    // By then, the steps include the ends of the active faults.
    if (faults.getFaultCount() > 0) {
      script.addInstruction(() -> addOutageRepetitions(script, suspectedWrites));
    }
    return script;
  }

  private void addOutageRepetitions(AuditScript script, List<SuspectedWrite> writes) {
    int outageCount = 0;
    for (SuspectedWrite write : writes) {
      RecordedOutage outage = RecordedOutage.findOutage(history.get(), write).orElse(null);
      if (outage != null && outageCount++ < MAX_OUTAGE_COUNT) {
        script.addInstruction(() -> addRecoveryRepetitions(script, write, outage));
      }
    }
  }

  private void addRepetitions(
      AuditScript script, List<SuspectedWrite> writes, RepeatedFaults restarts) {
    for (SuspectedWrite write : writes) {
      // A delete of no row is a read, whose proof needs no witness.
      if (limits.allowsWitness() || write.verb() == Verb.DELETE) {
        script.addInstruction(() -> addRepetition(script, write, restarts));
      }
      if (!limits.allowsWitness() && limits.getOperationCount() > 1) {
        script.addInstruction(() -> addWriteOnlyRepetition(script, write, restarts, true));
      }
    }
    for (SuspectedWrite write : writes) {
      script.addInstruction(() -> addWriteOnlyRepetition(script, write, restarts, false));
    }
  }

  /** A recovery may have lost {@code write}. One that was only late is visible by now. */
  private void addRecoveryRepetitions(
      AuditScript script, SuspectedWrite write, RepeatedFaults restarts) {
    if (!lacksProof()) {
      return;
    }
    script.addRetriedTransaction(
        write.readerNode(),
        createReads(List.of(write.key())),
        presentKeys -> {
          if (hasSuspectedWrite(0, write.key())) {
            addRepetitions(script, List.of(write), restarts);
          }
        },
        restarts.nodeCount());
  }

  /** Each attempt at a proof costs a statement_timeout and a quiet period, so a run makes two. */
  private boolean lacksProof() {
    List<Step> steps = history.get();
    long periodCount =
        steps.stream().filter(step -> step.action() instanceof Action.Quiesce).count();
    if (periodCount != 1) {
      return periodCount == 0;
    }
    History table = StepTabulator.tabulateSteps(steps);
    return LostWrites.findAnomalies(table, new KeyAccesses(table), model).isEmpty();
  }

  private void addWriteOnlyRepetition(
      AuditScript script, SuspectedWrite write, RepeatedFaults restarts, boolean readsFirst) {
    if (lacksProof()) {
      String key = limits.createKeyPrefix(write.key(), ++confirmationCount) + 1;
      int firstIndex = history.get().size();
      new WriteOnlyRepetition(
              script,
              new VisibilityWait(statementTimeout, sleeper),
              write,
              restarts,
              readsFirst,
              key,
              () -> hasSuspectedWrite(firstIndex, key),
              () -> addConfirmation(script, List.of(key)))
          .addInstructions();
    }
  }

  private boolean hasSuspectedWrite(int firstIndex, String key) {
    List<Step> steps = history.get();
    return !SuspectedWrite.findSuspectedWrites(
            StepTabulator.tabulateSteps(steps.subList(firstIndex, steps.size())), key::equals)
        .isEmpty();
  }

  private void addRepetition(AuditScript script, SuspectedWrite write, RepeatedFaults restarts) {
    if (lacksProof()) {
      new OrderedRepetition(
              script,
              new VisibilityWait(statementTimeout, sleeper),
              write,
              restarts,
              ++confirmationCount,
              keys -> addConfirmation(script, keys))
          .addInstructions();
    }
  }

  private AuditScript createScript(List<Step> steps, IntSupplier newSessions) {
    // A run without a BEGIN has no write either, so its script sends nothing.
    Request begin =
        TransactionMode.findDefaultBegin(listRecentSteps(steps))
            .orElse(new Request(Verb.BEGIN, "", ""));
    return new AuditScript(begin, limits, newSessions);
  }

  /**
   * Returns the latest keys of each write verb, newest first, and then a few from the whole run.
   */
  private static List<String> selectKeys(List<Step> steps) {
    Set<String> keys = new LinkedHashSet<>();
    int[] countsByVerb = new int[Verb.values().length];
    List<Step> recentSteps = listRecentSteps(steps);
    for (int index = recentSteps.size() - 1; index >= 0; index--) {
      Step step = recentSteps.get(index);
      if (isWrite(step)
          && countsByVerb[step.request().verb().ordinal()] < RECENT_KEYS_PER_VERB
          && keys.add(step.request().first())) {
        countsByVerb[step.request().verb().ordinal()]++;
      }
    }
    for (int part = 0; part < KEYS_PER_TRANSACTION; part++) {
      steps.subList(steps.size() / KEYS_PER_TRANSACTION * part, steps.size()).stream()
          .filter(WriteAudit::isWrite)
          .findFirst()
          .ifPresent(write -> keys.add(write.request().first()));
    }
    return List.copyOf(keys);
  }

  private static boolean isWrite(Step step) {
    return step.isRequest() && step.request().verb().isWrite();
  }

  /**
   * The target may abort transactions until it has resolved an interrupted commit. A wait for
   * recovery ends when it serves their keys again, and fails the target if it never does.
   */
  private static void addRetriedReads(
      AuditScript script, int node, List<String> keys, int retryCount) {
    script.addTransaction(
        node,
        createReads(keys),
        presentKeys -> {},
        () -> {
          if (retryCount > 0) {
            script.addAction(0, new Action.AwaitRecovery(node, 0));
            addRetriedReads(script, node, keys, retryCount - 1);
          }
        });
  }

  /** Confirms the missing writes of {@code keys} that have the latest one's nodes. */
  private void addConfirmation(AuditScript script, List<String> keys) {
    List<Step> steps = history.get();
    List<MissingWrite> missingWrites = findMissingWrites(steps, keys);
    if (missingWrites.isEmpty()) {
      return;
    }
    MissingWrite latest = missingWrites.get(missingWrites.size() - 1);
    missingWrites.removeIf(
        each ->
            each.writerNode() != latest.writerNode() || each.readerNode() != latest.readerNode());
    lastConfirmedRecovery = recoveryCount;
    new LossConfirmation(
            script,
            missingWrites,
            ++confirmationCount,
            steps.stream().anyMatch(step -> step.hasVerb(Verb.APPEND)),
            new VisibilityWait(statementTimeout, sleeper),
            missingKeys -> findMissingWrites(history.get(), missingKeys))
        .addAttempt(1);
  }

  private static List<MissingWrite> findMissingWrites(List<Step> steps, Collection<String> keys) {
    return LostWrites.findMissingWrites(StepTabulator.tabulateSteps(steps), keys::contains);
  }

  private static List<Step> listRecentSteps(List<Step> steps) {
    return steps.subList(Math.max(0, steps.size() - RECENT_STEP_COUNT), steps.size());
  }

  private static <T> List<T> sampleEvenly(List<T> elements, int limit) {
    int count = Math.min(limit, elements.size());
    return IntStream.range(0, count)
        .mapToObj(index -> elements.get((int) ((long) index * elements.size() / count)))
        .toList();
  }

  static List<Request> createReads(List<String> keys) {
    return keys.stream().map(key -> new Request(Verb.GET, key, "")).toList();
  }
}

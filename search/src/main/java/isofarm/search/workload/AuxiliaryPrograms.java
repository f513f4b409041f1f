package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Generates the programs that run before, between and after a round's transactions. */
public final class AuxiliaryPrograms {
  private static final int MINIMUM_SLEEP_STEPS = 10;
  private static final int MAXIMUM_SLEEP_STEPS = 20_000;
  private static final int LONG_LIVED_READ_LIMIT = 4;
  private static final int PROBE_READ_LIMIT = 2;
  private static final int MONOTONIC_READ_PERCENT = 25;
  private static final int ABSENT_ROW_PERCENT = 50;
  private static final int FILLER_SAMPLE_THRESHOLD = 3;

  /** Precedes the rank of every other statement. */
  private static final double IDLE_RANK = Double.NEGATIVE_INFINITY;

  private AuxiliaryPrograms() {}

  /** Returns the transaction that writes initial values, or null if the round needs none. */
  public static @Nullable Program createPreload(RoundContext round) {
    List<Key> keys = new ArrayList<>();
    for (Key key : round.keys) {
      // A delete and a repeated value both need a row.
      if (!key.isWritten
          && (round.drawChance(Parameter.PRELOAD)
              || round.drawChance(Parameter.DELETES)
              || round.settings.isEnabled(Parameter.EQUAL_VALUES)
              || (round.hasKnownRows() && !drawInsertIntoDeletedRange(round)))) {
        keys.add(key);
      }
    }
    int contendedCount = keys.size();
    for (int index = 0; index < round.settings.getValue(Parameter.EXTRA_ROWS); index++) {
      keys.add(round.group.createFillerKey());
    }
    if (keys.isEmpty()) {
      return null;
    }
    TransactionBuilder transaction = new TransactionBuilder(round);
    for (int index = 0; index < keys.size(); index++) {
      transaction.addRequest(round.createValueWrite(keys.get(index), index < contendedCount));
      keys.get(index).needsFinalRead = false;
    }
    return transaction.buildAuxiliaryProgram();
  }

  /** Only an insert shows whether a range delete protects the gaps between its rows. */
  private static boolean drawInsertIntoDeletedRange(RoundContext round) {
    return round.settings.isEnabled(Parameter.RANGE_DELETES)
        && round.random.drawChance(ABSENT_ROW_PERCENT);
  }

  /**
   * Returns the transaction that reveals the order of the last writes of {@code rounds} and any
   * that were lost, or null if no key was written since the last one.
   */
  public static @Nullable Program createFinalRead(List<RoundContext> rounds) {
    List<Request> reads =
        rounds.stream()
            .filter(round -> round.settings.isEnabled(Parameter.FINAL_READS))
            .flatMap(round -> listFinalReads(round).stream())
            .toList();
    if (reads.isEmpty()) {
      return null;
    }
    TransactionBuilder transaction = new TransactionBuilder(rounds.get(0));
    reads.forEach(transaction::addRequest);
    return transaction.buildAuxiliaryProgram();
  }

  private static List<Request> listFinalReads(RoundContext round) {
    List<Key> keys = new ArrayList<>(round.group.getContendedKeys());
    keys.removeIf(key -> !key.needsFinalRead);
    keys.forEach(key -> key.needsFinalRead = false);
    List<Key> fillerKeys = round.group.takeWrittenFillerKeys();
    round.workload.addOldRows(fillerKeys);
    // A sample shows a write set that was installed only in part.
    if (fillerKeys.size() > FILLER_SAMPLE_THRESHOLD) {
      keys.add(fillerKeys.get(0));
      keys.add(fillerKeys.get(round.random.drawInteger(1, fillerKeys.size() - 2)));
      keys.add(fillerKeys.get(fillerKeys.size() - 1));
    }
    if (!keys.isEmpty()
        && round.workload.hasFeature(Feature.SCAN)
        && keys.stream().allMatch(key -> key.rangePrefix.equals(keys.get(0).rangePrefix))
        && round.random.drawChance(70)) {
      return List.of(KeySpace.createPrefixScan(keys.get(0).rangePrefix));
    }
    return keys.stream().map(key -> new Request(Verb.GET, key.name, "")).toList();
  }

  /** Returns one maintenance task, all of them in random order, or the round's task series. */
  public static Program createMaintenance(RoundContext round) {
    if (round.settings.isEnabled(Parameter.TASK_SERIES)) {
      return new Program(createTaskSeries(round), round.drawChance(Parameter.YIELDS));
    }
    List<String> tasks = new ArrayList<>(round.workload.getTarget().tasks());
    round.random.shuffleElements(tasks);
    return new Program(
        tasks.stream()
            .limit(round.random.drawChance(50) ? 1 : tasks.size())
            .map(task -> new Statement(new Request(Verb.MAINTAIN, task, "")))
            .toList(),
        round.drawChance(Parameter.YIELDS));
  }

  /**
   * Precedes each task with a commit, because a task that finds no new write usually does nothing.
   */
  private static List<Statement> createTaskSeries(RoundContext round) {
    List<Statement> statements = new ArrayList<>();
    for (int index = 0; index < round.settings.getValue(Parameter.TASK_SERIES); index++) {
      // A write to one of the round's keys could wait for the transaction that is to stay open.
      statements.addAll(createUpdate(round, round.group.createFillerKey()).statements());
      String task = round.random.drawElement(round.workload.getTarget().tasks());
      statements.add(new Statement(new Request(Verb.MAINTAIN, task, "")));
    }
    return statements;
  }

  /**
   * Returns consecutive short transactions. On filler keys they overflow bounded records of recent
   * commits; on one of the round's keys they lengthen its version chain.
   */
  public static Program createBurst(RoundContext round) {
    Key contendedKey = round.random.drawChance(65) ? round.drawKey() : null;
    List<Statement> statements = new ArrayList<>();
    for (int index = 0; index < round.settings.getValue(Parameter.BURST); index++) {
      Key key = contendedKey == null ? round.group.createFillerKey() : contendedKey;
      statements.addAll(createUpdate(round, key).statements());
    }
    return new Program(statements, false);
  }

  /** Returns a transaction that adds one version of {@code key}, at a provable position. */
  static Program createUpdate(RoundContext round, Key key) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    if (!key.isList && key.isWritten) {
      transaction.addRequest(new Request(Verb.GET, key.name, ""));
    }
    transaction.addRequest(round.createValueWrite(key, false));
    return transaction.buildAuxiliaryProgram();
  }

  /**
   * Returns a transaction that starts before the round's own and ends after them. Many of these
   * overflow bounded lists of active transactions.
   */
  public static Program createIdle(RoundContext round) {
    Key key = round.group.createFillerKey();
    Request request =
        round.random.drawChance(50)
            ? round.createValueWrite(key, false)
            : new Request(Verb.GET, key.name, "");
    return new Program(
        List.of(
            round.workload.getBegin().withRank(IDLE_RANK),
            new Statement(request, null, IDLE_RANK, 0),
            new Statement(Request.COMMIT, null, IDLE_RANK, MAXIMUM_SLEEP_STEPS)),
        false);
  }

  /**
   * Returns a transaction that observes what {@code paused} has half done. It reads some of the
   * written keys and ends with a write or a second read, by which time the pause may be over. The
   * round's task series precedes it.
   */
  public static Program createPauseProbe(RoundContext round, Program paused) {
    List<Key> keys = paused.listWrittenKeys();
    if (keys.isEmpty() || round.random.drawChance(25)) {
      keys.add(round.drawKey());
    }
    round.random.shuffleElements(keys);
    TransactionBuilder transaction = new TransactionBuilder(round);
    keys.stream().limit(PROBE_READ_LIMIT).forEach(transaction::addRead);
    boolean isWrite = round.random.drawChance(50);
    transaction.addAccess(
        isWrite && round.random.drawChance(40) ? round.drawKey() : keys.get(0), isWrite);
    Program probe = transaction.buildAuxiliaryProgram();
    List<Statement> statements = createTaskSeries(round);
    statements.addAll(probe.statements());
    return new Program(statements, probe.yielding());
  }

  /**
   * Returns a transaction that must see the writes of {@code committed} or, if that only read, no
   * older versions than it did. Returns null if there is nothing to read.
   */
  public static @Nullable Program createOrderProbe(RoundContext round, Program committed) {
    List<Key> keys = committed.listWrittenKeys();
    if (keys.isEmpty() && round.random.drawChance(MONOTONIC_READ_PERCENT)) {
      keys = committed.listKeys(Verb::isRead);
    }
    if (keys.isEmpty()) {
      return null;
    }
    round.random.shuffleElements(keys);
    TransactionBuilder transaction = new TransactionBuilder(round);
    for (Key key : keys.subList(0, Math.min(PROBE_READ_LIMIT, keys.size()))) {
      // A background program's keys may lie outside the key space of this round's scans.
      Request read =
          round.keys.contains(key) ? round.createRead(key) : new Request(Verb.GET, key.name, "");
      transaction.addStatement(new Statement(read, key, 0, 0));
    }
    return transaction.buildAuxiliaryProgram();
  }

  /** Returns a transaction that takes a snapshot, sleeps, and then accesses the round's keys. */
  public static Program createLongLived(RoundContext round) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    transaction.addRead(
        round.random.drawChance(70) ? round.drawKey() : round.group.createFillerKey());
    int sleepSteps = round.random.drawPareto(MINIMUM_SLEEP_STEPS, MAXIMUM_SLEEP_STEPS);
    transaction.addStatement(
        new Statement(round.createRead(round.keys.get(0)), null, 0, sleepSteps));
    round.keys.stream().limit(LONG_LIVED_READ_LIMIT).skip(1).forEach(transaction::addRead);
    if (round.random.drawChance(50)) {
      transaction.addWrite(round.drawKey());
    }
    return transaction.buildAuxiliaryProgram();
  }
}

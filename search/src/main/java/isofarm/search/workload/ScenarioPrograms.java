package isofarm.search.workload;

import isofarm.config.ConsistencyModel;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.history.step.VolumeFiller;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The programs of one race scenario, on two keys that no other scenario writes. */
public final class ScenarioPrograms {
  /** How the two transactions of a scenario conflict. */
  private enum Shape {
    SAME_KEY,
    WRITE_SKEW,
    READER_AND_WRITER,
    /** They share only ranges, counters, logs and pages. */
    DISJOINT_WRITERS,
    RANDOM
  }

  private static final int[] SHAPE_WEIGHTS = {30, 22, 30, 8, 10};

  /** The first inserts create a structure, and the first reads find none to lock. */
  private static final int[] EMPTY_STORE_WEIGHTS = {15, 50, 5, 25, 5};

  private static final int MAX_BURST_COUNT = 8;

  /** Six such versions fill a page of 8 KB. */
  private static final int BURST_VALUE_SIZE = 1_500;

  private static final int KEY_COUNT = 2;
  private static final int TRANSACTION_COUNT = 4;
  private static final int MAX_RANDOM_ACCESS_COUNT = 3;
  private static final int PRELOAD_PERCENT = 85;
  private static final int ROLLBACK_PERCENT = 14;
  private static final int MAX_INSERT_COUNT = 24;

  private final RoundContext round;
  private final SeededRandom random;
  private final Key first;
  private final Key second;

  /** Only the preload writes it, so a reader that finds it must find the other preloaded keys. */
  private @Nullable Key witness;

  public ScenarioPrograms(Workload workload, Settings settings) {
    round =
        new RoundContext(
            workload,
            settings,
            workload.createKeyGroup(settings, false),
            KEY_COUNT,
            TRANSACTION_COUNT);
    random = round.random;
    first = round.keys.get(0);
    second = round.keys.get(1);
  }

  /**
   * Without real-time order, a reader that misses a commit can precede it. It has no valid position
   * if both have read one version and replaced it, so such a model needs more reads and writes.
   */
  private boolean permitsStaleReads() {
    return !round.getModel().implies(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION);
  }

  /** Returns a transaction that writes the first version of most keys. */
  public Program createPreload() {
    TransactionBuilder transaction = new TransactionBuilder(round);
    for (Key key : round.keys) {
      if (random.drawChance(PRELOAD_PERCENT)) {
        if (permitsStaleReads()) {
          transaction.addRequest(new Request(Verb.GET, key.name, ""));
        }
        transaction.addRequest(round.createValueWrite(key, true));
      }
    }
    if (permitsStaleReads()) {
      witness = round.group.createFillerKey();
      transaction.addRequest(round.createValueWrite(witness, false));
    }
    return transaction.buildAuxiliaryProgram();
  }

  /** Returns two conflicting transactions, in random order. */
  public List<Program> createPair(boolean isStoreEmpty) {
    TransactionBuilder one = new TransactionBuilder(round);
    TransactionBuilder other = new TransactionBuilder(round);
    switch (Shape.values()[
        random.drawWeightedIndex(isStoreEmpty ? EMPTY_STORE_WEIGHTS : SHAPE_WEIGHTS)]) {
      case SAME_KEY -> {
        addUpdate(one);
        addUpdate(other);
      }
      case WRITE_SKEW -> {
        addReadAndWrite(one, first, second);
        addReadAndWrite(other, second, first);
      }
      case READER_AND_WRITER -> {
        addReads(one);
        round.keys.forEach(other::addWrite);
      }
      case DISJOINT_WRITERS -> {
        one.addWrite(first);
        other.addWrite(second);
      }
      case RANDOM -> {
        addRandomAccesses(one);
        addRandomAccesses(other);
      }
    }
    addNeighborInsert(other);
    boolean commits = !random.drawChance(ROLLBACK_PERCENT);
    List<Program> pair =
        new ArrayList<>(List.of(one.buildProgram(true), other.buildProgram(commits)));
    random.shuffleElements(pair);
    round.assignModes(pair);
    return pair;
  }

  /**
   * Returns a reader and a writer. A reader commits whatever it has seen, which is then checked.
   */
  public List<Program> createReaderAndWriter() {
    TransactionBuilder writer = new TransactionBuilder(round);
    round.keys.forEach(writer::addWrite);
    addNeighborInsert(writer);
    return List.of(createObserver(), writer.buildAuxiliaryProgram());
  }

  /** An insert changes the index, which an update of an existing row may not. */
  private void addNeighborInsert(TransactionBuilder transaction) {
    if (random.drawChance(30)) {
      transaction.addRequest(round.createValueWrite(round.group.createFillerKey(), false));
    }
  }

  private static void addReadAndWrite(TransactionBuilder transaction, Key read, Key written) {
    transaction.addRead(read);
    transaction.addWrite(written);
  }

  /** A target that validates reads prevents a lost update twice, so an append is mostly blind. */
  private void addUpdate(TransactionBuilder transaction) {
    if (first.isList && random.drawChance(75)) {
      transaction.addRequest(round.createValueWrite(first, true));
    } else if (round.workload.hasFeature(Feature.LOCK) && random.drawChance(50)) {
      transaction.addRequest(new Request(Verb.GETFORUPDATE, first.name, ""));
      transaction.addRequest(round.createWrite(first));
    } else {
      addReadAndWrite(transaction, first, first);
    }
  }

  private void addRandomAccesses(TransactionBuilder transaction) {
    for (int count = random.drawInteger(1, MAX_RANDOM_ACCESS_COUNT); count > 0; count--) {
      transaction.addAccess(round.drawKey(), random.drawChance(50));
    }
    transaction.addRepeats(true);
  }

  private void addReads(TransactionBuilder transaction) {
    List<Key> keys = new ArrayList<>(round.keys);
    random.shuffleElements(keys);
    keys.forEach(transaction::addRead);
    if (random.drawChance(30)) {
      transaction.addRead(keys.get(0));
    }
    if (witness != null) {
      transaction.addRequest(new Request(Verb.GET, witness.name, ""));
    }
  }

  /** Returns a transaction that reads both keys. */
  public Program createObserver() {
    TransactionBuilder transaction = new TransactionBuilder(round);
    addReads(transaction);
    return transaction.buildAuxiliaryProgram();
  }

  /**
   * Returns a transaction that updates or deletes keys, or inserts enough to split a page, or
   * several that leave old versions to prune.
   */
  public Program createWriter() {
    if (random.drawChance(20)) {
      return createBurst();
    }
    TransactionBuilder transaction = new TransactionBuilder(round);
    if (random.drawChance(15)) {
      for (int count = random.drawLogUniform(1, MAX_INSERT_COUNT); count > 0; count--) {
        transaction.addRequest(round.createValueWrite(round.group.createFillerKey(), false));
      }
    } else {
      (random.drawChance(75) ? round.keys : List.of(round.drawKey()))
          .forEach(transaction::addWrite);
    }
    return transaction.buildAuxiliaryProgram();
  }

  /** Returns whether the scenario is about deleted keys. */
  public boolean hasDeletes() {
    return round.settings.isEnabled(Parameter.DELETES) && !first.isList;
  }

  /** Leaves tombstones for background work to discard, which later writes then replace. */
  public Program createDeletion() {
    TransactionBuilder transaction = new TransactionBuilder(round);
    for (Key key : second.isList || random.drawChance(50) ? List.of(first) : round.keys) {
      transaction.addRequest(new Request(Verb.GET, key.name, ""));
      transaction.addRequest(round.createDelete(key));
    }
    return transaction.buildAuxiliaryProgram();
  }

  private Program createBurst() {
    Key key = round.drawKey();
    int valueSize = key.isList || random.drawChance(50) ? 0 : BURST_VALUE_SIZE;
    List<Statement> statements = new ArrayList<>();
    for (int count = random.drawInteger(2, MAX_BURST_COUNT); count > 0; count--) {
      TransactionBuilder transaction = new TransactionBuilder(round);
      if (!key.isList) {
        transaction.addRequest(new Request(Verb.GET, key.name, ""));
      }
      transaction.addRequest(round.createValueWrite(key, valueSize));
      statements.addAll(transaction.buildAuxiliaryProgram().statements());
    }
    return new Program(statements, false);
  }

  /**
   * Reads by key and by range, because a cache or an index can be wrong for only one of them.
   *
   * @param canLoseAllCommits whether background work or a recovery precedes the transaction
   */
  public Program createFinalRead(boolean canLoseAllCommits) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    round.keys.forEach(key -> transaction.addRequest(new Request(Verb.GET, key.name, "")));
    if (round.workload.hasFeature(Feature.SCAN) && random.drawChance(60)) {
      transaction.addRequest(KeySpace.createPrefixScan(first.rangePrefix));
    }
    if (canLoseAllCommits && permitsStaleReads()) {
      round.keys.forEach(key -> transaction.addRequest(round.createValueWrite(key, false)));
    }
    return transaction.buildAuxiliaryProgram();
  }

  public boolean hasTasks() {
    return round.workload.hasFeature(Feature.MAINTAIN);
  }

  public Program createTasks() {
    return AuxiliaryPrograms.createMaintenance(round);
  }

  /** Returns a commit of a long value; see {@link VolumeFiller#createWrite}. */
  public Program createFiller(int number) {
    return new Program(
        List.of(
            round.workload.getBegin(),
            new Statement(VolumeFiller.createWrite(number)),
            new Statement(Request.COMMIT)),
        false);
  }
}

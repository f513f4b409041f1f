package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.history.step.VolumeFiller;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.workload.Conflict.Observer;
import isofarm.search.workload.Conflict.Stimulus;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Generates the statements of the {@link Conflict}s of one run. */
public final class ConflictGenerator {
  private static final int KEY_LIMIT = 3;

  /** Bounds the length of a list that many preemptions extend. */
  private static final int WRITTEN_BYTE_LIMIT = 4_000;

  private static final int MAX_INSERT_COUNT = 24;
  private static final int MAX_FILLER_COUNT = 6;

  /** About 32 MB for each run. All share one value, so they take no memory in the history. */
  private static final int FILLER_BUDGET = 1_000;

  private static final int OWN_KEY_PERCENT = 75;
  private static final int LATER_READER_PERCENT = 60;

  /**
   * The statements of one conflict.
   *
   * @param program may be empty
   * @param writeCount the number of statements before the stimulus
   * @param sleepIndex the number of statements after which time should pass, or -1
   * @param resumeIndex the number of statements after which the suspended thread should continue
   */
  public record ConflictProgram(Program program, int writeCount, int sleepIndex, int resumeIndex) {}

  /** The program and the statement during which a thread was suspended. */
  public record SuspendedStatement(Program program, Request request) {}

  private int fillerCount;
  private int conflictCount;

  /**
   * Returns {@code conflict} on the keys of {@code suspended}, or else on those of {@code round}.
   */
  public ConflictProgram createProgram(
      RoundContext round, Conflict conflict, @Nullable SuspendedStatement suspended) {
    conflictCount++;
    SeededRandom random = round.random;
    List<Key> keys = selectKeys(round, suspended);
    List<Statement> statements = new ArrayList<>();
    if (conflict.writes() == Conflict.Writes.OTHER_KEYS) {
      statements.addAll(createInserts(round).statements());
    } else if (conflict.writes() != Conflict.Writes.NONE) {
      for (int count = random.drawInteger(1, 2); count > 0; count--) {
        boolean deletes = conflict.writes() == Conflict.Writes.DELETES && count == 1;
        statements.addAll(createUpdate(round, keys, deletes).statements());
      }
    }
    int writeCount = statements.size();
    boolean lacksTasks =
        conflict.stimulus() == Stimulus.TASKS && !round.workload.hasFeature(Feature.MAINTAIN);
    if (conflict.stimulus() == Stimulus.VOLUME || lacksTasks) {
      statements.addAll(createFiller(round).statements());
    } else if (conflict.stimulus() == Stimulus.TASKS) {
      statements.addAll(AuxiliaryPrograms.createMaintenance(round).statements());
    }
    int observerIndex = statements.size();
    int resumeIndex = observerIndex;
    if (conflict.observer() != Observer.NONE) {
      statements.addAll(createObserver(round, keys, conflict.observer(), suspended).statements());
      resumeIndex =
          random.drawChance(35)
              ? statements.size()
              : random.drawInteger(observerIndex + 1, statements.size() - 1);
    }
    if (resumeIndex > 0 && random.drawChance(LATER_READER_PERCENT)) {
      statements.addAll(createLaterReader(round, keys).statements());
    }
    return new ConflictProgram(
        new Program(statements, false),
        writeCount,
        conflict.stimulus() == Stimulus.TIME || lacksTasks ? observerIndex : -1,
        resumeIndex);
  }

  /** Returns commits that fill the target's buffers; none once the run has had its budget. */
  public Program createFiller(RoundContext round) {
    List<Statement> statements = new ArrayList<>();
    for (int count = round.random.drawLogUniform(1, MAX_FILLER_COUNT);
        count > 0 && fillerCount < Math.min(FILLER_BUDGET, MAX_FILLER_COUNT + conflictCount);
        count--) {
      statements.add(round.workload.getBegin());
      statements.add(new Statement(VolumeFiller.createWrite(fillerCount++)));
      statements.add(new Statement(Request.COMMIT));
    }
    return new Program(statements, false);
  }

  /** The first key is mostly that of the suspended statement. */
  private static List<Key> selectKeys(RoundContext round, @Nullable SuspendedStatement suspended) {
    SeededRandom random = round.random;
    List<Key> keys = new ArrayList<>();
    if (suspended != null) {
      keys.addAll(suspended.program.listKeys(random.drawChance(50) ? Verb::isWrite : Verb::isRead));
      if (keys.isEmpty()) {
        keys.addAll(suspended.program.listKeys(Verb::isOperation));
      }
    }
    if (keys.isEmpty()) {
      keys.addAll(round.keys);
    }
    random.shuffleElements(keys);
    if (suspended != null
        && suspended.request.verb().isOperation()
        && random.drawChance(OWN_KEY_PERCENT)) {
      List<Key> covered = new ArrayList<>(suspended.program.listKeys(Verb::isOperation));
      covered.addAll(round.group.getContendedKeys());
      covered.removeIf(key -> !suspended.request.coversKey(key.name));
      if (!covered.isEmpty()) {
        Key own = random.drawElement(covered);
        keys.remove(own);
        keys.add(0, own);
      }
    }
    keys.removeIf(key -> key.writtenByteCount > WRITTEN_BYTE_LIMIT);
    if (keys.isEmpty()) {
      keys.add(round.group.createFillerKey());
    }
    return keys.subList(0, Math.min(KEY_LIMIT, keys.size()));
  }

  private static Program createUpdate(RoundContext round, List<Key> keys, boolean deletes) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    for (Key key : keys.subList(0, round.random.drawInteger(1, keys.size()))) {
      if (deletes && !key.isList && round.workload.hasFeature(Feature.DELETE)) {
        transaction.addRead(key);
        transaction.addRequest(round.createDelete(key));
      } else {
        transaction.addWrite(key);
      }
    }
    return transaction.buildAuxiliaryProgram();
  }

  /** One insert is a further commit, and many split a page. */
  private static Program createInserts(RoundContext round) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    int count = round.random.drawChance(70) ? 1 : round.random.drawLogUniform(2, MAX_INSERT_COUNT);
    for (int index = 0; index < count; index++) {
      transaction.addRequest(round.createValueWrite(round.group.createFillerKey(), false));
    }
    return transaction.buildAuxiliaryProgram();
  }

  /** The last accesses can follow the resumption, and then show a snapshot that has changed. */
  private static Program createObserver(
      RoundContext round,
      List<Key> keys,
      Observer observer,
      @Nullable SuspendedStatement suspended) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    // A preload or a build-up writes keys that are not the round's.
    List<String> bulkKeys =
        suspended == null
            ? List.of()
            : suspended.program.statements().stream()
                .filter(
                    each ->
                        each.key() == null
                            && each.request().verb().isWrite()
                            && !each.request().verb().hasRange())
                .map(Statement::request)
                .filter(write -> !VolumeFiller.isFiller(write))
                .map(Request::first)
                .toList();
    for (int count = Math.min(2, bulkKeys.size()); count > 0; count--) {
      transaction.addRequest(new Request(Verb.GET, round.random.drawElement(bulkKeys), ""));
    }
    keys.forEach(transaction::addRead);
    transaction.addRead(keys.get(0));
    if (observer == Observer.UPDATER) {
      Key other = round.drawKey();
      boolean usesOther =
          other.writtenByteCount <= WRITTEN_BYTE_LIMIT && round.random.drawChance(30);
      transaction.addWrite(usesOther ? other : keys.get(0));
    }
    return transaction.buildAuxiliaryProgram();
  }

  /** Shows what the resumed thread has left behind, such as a stale entry of a cache. */
  private static Program createLaterReader(RoundContext round, List<Key> keys) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    for (Key key : keys) {
      transaction.addStatement(new Statement(new Request(Verb.GET, key.name, ""), key, 0, 0));
    }
    return transaction.buildAuxiliaryProgram();
  }
}

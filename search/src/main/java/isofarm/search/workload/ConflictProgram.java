package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The statements of a {@link Conflict}.
 *
 * @param program may be empty
 * @param observerIndex the index of the observer's BEGIN, or else the statement count
 * @param resumeIndex the number of statements after which the suspended thread should continue
 */
public record ConflictProgram(Program program, int observerIndex, int resumeIndex) {
  private static final int KEY_LIMIT = 3;

  /** Bounds the length of a list that many preemptions extend. */
  private static final int WRITTEN_BYTE_LIMIT = 4_000;

  private static final int MAX_INSERT_COUNT = 40;
  private static final int MAX_INSERT_BYTES = 4_000;

  /**
   * Returns the statements of {@code conflict} on the keys of {@code suspended}, or on those of
   * {@code round} if a background thread is suspended.
   */
  public static ConflictProgram createProgram(
      RoundContext round, Conflict conflict, @Nullable Program suspended) {
    SeededRandom random = round.random;
    List<Key> keys = selectKeys(round, suspended);
    List<Statement> statements = new ArrayList<>();
    switch (conflict.writes()) {
      case NONE -> {}
      case SAME_KEYS, DELETES -> {
        for (int count = random.drawInteger(1, 2); count > 0; count--) {
          boolean deletes = conflict.writes() == Conflict.Writes.DELETES && count == 1;
          statements.addAll(createUpdate(round, keys, deletes).statements());
        }
      }
      case OTHER_KEY -> statements.addAll(createInserts(round, 1, 0).statements());
      case VOLUME ->
          statements.addAll(
              createInserts(
                      round,
                      random.drawLogUniform(2, MAX_INSERT_COUNT),
                      random.drawLogUniform(1, MAX_INSERT_BYTES))
                  .statements());
    }
    if (conflict.runsTasks() && round.workload.hasFeature(Feature.MAINTAIN)) {
      statements.addAll(AuxiliaryPrograms.createMaintenance(round).statements());
    }
    int observerIndex = statements.size();
    int resumeIndex = observerIndex;
    if (conflict.observer() != Conflict.Observer.NONE) {
      statements.addAll(createObserver(round, keys, conflict.observer(), suspended).statements());
      resumeIndex =
          random.drawChance(35)
              ? statements.size()
              : random.drawInteger(observerIndex + 1, statements.size() - 1);
    }
    return new ConflictProgram(new Program(statements, false), observerIndex, resumeIndex);
  }

  private static List<Key> selectKeys(RoundContext round, @Nullable Program suspended) {
    List<Key> keys = new ArrayList<>();
    if (suspended != null) {
      keys.addAll(suspended.listKeys(round.random.drawChance(50) ? Verb::isWrite : Verb::isRead));
      if (keys.isEmpty()) {
        keys.addAll(suspended.listKeys(Verb::isOperation));
      }
    }
    if (keys.isEmpty()) {
      keys.addAll(round.keys);
    }
    keys.removeIf(key -> key.writtenByteCount > WRITTEN_BYTE_LIMIT);
    if (keys.isEmpty()) {
      keys.add(round.group.createFillerKey());
    }
    round.random.shuffleElements(keys);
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

  private static Program createInserts(RoundContext round, int count, int valueBytes) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    for (int index = 0; index < count; index++) {
      transaction.addRequest(
          round.createPut(round.group.createFillerKey(), round.workload.createValue(valueBytes)));
    }
    return transaction.buildAuxiliaryProgram();
  }

  /** The last accesses can follow the resumption, and then show a snapshot that has changed. */
  private static Program createObserver(
      RoundContext round, List<Key> keys, Conflict.Observer observer, @Nullable Program suspended) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    // A preload or a build-up writes keys that are not the round's.
    List<Request> bulkWrites =
        suspended == null
            ? List.of()
            : suspended.statements().stream()
                .filter(each -> each.key() == null && each.request().verb().isWrite())
                .map(Statement::request)
                .toList();
    for (int count = Math.min(2, bulkWrites.size()); count > 0; count--) {
      transaction.addRequest(
          new Request(Verb.GET, round.random.drawElement(bulkWrites).first(), ""));
    }
    keys.forEach(transaction::addRead);
    transaction.addRead(keys.get(0));
    if (observer == Conflict.Observer.UPDATER) {
      Key other = round.drawKey();
      boolean usesOther =
          other.writtenByteCount <= WRITTEN_BYTE_LIMIT && round.random.drawChance(30);
      transaction.addWrite(usesOther ? other : keys.get(0));
    }
    return transaction.buildAuxiliaryProgram();
  }
}

package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles one transaction, adding the reads that make its writes' version order provable. */
final class TransactionBuilder {
  private static final Statement COMMIT = new Statement(Request.COMMIT);
  private static final Statement ROLLBACK = new Statement(Request.ROLLBACK);

  private static final int REWRITE_PERCENT = 25;
  private static final int OWN_INSERT_PERCENT = 30;
  private static final int UNUSED_SAVEPOINT_PERCENT = 20;
  private static final int REPEATED_ROLLBACK_PERCENT = 15;
  private static final int NESTED_SAVEPOINT_PERCENT = 25;

  private final RoundContext round;
  private final List<Statement> statements = new ArrayList<>();
  private final List<Key> accessedKeys = new ArrayList<>();
  private int savepointCount;

  TransactionBuilder(RoundContext round) {
    this.round = round;
    addStatement(round.workload.getBegin());
  }

  /** Adds a read of {@code key} and returns its statement index. */
  int addRead(Key key) {
    addSavepointStatements();
    accessedKeys.add(key);
    return addStatement(new Statement(round.createRead(key), key, 0, 0));
  }

  /** Adds a write of {@code key} and returns its statement index. */
  int addWrite(Key key) {
    addSavepointStatements();
    if (round.drawConditionalPut(key)) {
      // It is its own read.
      accessedKeys.add(key);
      return addStatement(
          new Statement(round.createConditionalPut(key, findOwnValue(key)), key, 0, 0));
    }
    if (!accessedKeys.contains(key) && !drawBlindWrite(key)) {
      addRead(key);
    }
    boolean isUnordered = !accessedKeys.contains(key) && !key.isList && key.isWritten;
    accessedKeys.add(key);
    Request write = round.createWrite(key);
    if (write.verb() == Verb.DELETERANGE) {
      return addRangeDelete(write, key);
    }
    int index = addStatement(new Statement(write, key, 0, 0));
    if (round.hasSpecialWrites(key) && round.random.drawChance(REWRITE_PERCENT)) {
      // A write buffer merges the two, such as a delete and an append, or a change and its
      // reversal.
      addStatement(new Statement(round.createWrite(key), key, 0, 0));
      addRead(key);
    } else if (isUnordered && round.settings.isEnabled(Parameter.REPEATS)) {
      // Such a write gives no edge, but a read shows whether it replaced a concurrent version.
      addRead(key);
    }
    return index;
  }

  int addAccess(Key key, boolean isWrite) {
    return isWrite ? addWrite(key) : addRead(key);
  }

  /** Accesses some keys again: re-reads, reads of own writes, and intermediate writes. */
  void addRepeats(boolean mayWrite) {
    if (!round.settings.isEnabled(Parameter.REPEATS)) {
      return;
    }
    for (int index = 0, count = accessedKeys.size(); index < count; index++) {
      if (round.drawChance(Parameter.REPEATS)) {
        addAccess(accessedKeys.get(index), mayWrite && round.random.drawChance(35));
      }
    }
  }

  int addRequest(Request request) {
    return addStatement(new Statement(request));
  }

  int addStatement(Statement statement) {
    statements.add(round.forms.applyForm(statement));
    return statements.size() - 1;
  }

  /** Ends the transaction. The program's statement list is mutable. */
  Program buildProgram(boolean commits) {
    addSavepointStatements();
    statements.add(commits ? COMMIT : ROLLBACK);
    return new Program(statements, round.drawChance(Parameter.YIELDS));
  }

  /** Ends a transaction that only prepares or observes keys. */
  Program buildAuxiliaryProgram() {
    statements.add(COMMIT);
    Program program = new Program(statements, false);
    round.workload.getModes().assignMode(round, program, false);
    return program;
  }

  /** A range delete must hide the transaction's own insert, but not a write that follows it. */
  private int addRangeDelete(Request rangeDelete, Key key) {
    Key inserted =
        round.random.drawChance(OWN_INSERT_PERCENT) ? round.group.createFillerKey() : null;
    if (inserted != null) {
      addRequest(round.createValueWrite(inserted, false));
    }
    int index = addStatement(new Statement(rangeDelete, key, 0, 0));
    if (round.random.drawChance(REWRITE_PERCENT)) {
      addStatement(new Statement(round.createValueWrite(key, false), key, 0, 0));
    }
    if (round.random.drawChance(50)) {
      addRequest(round.createRead(inserted == null ? key : inserted));
    }
    return index;
  }

  private @Nullable String findOwnValue(Key key) {
    return statements.stream()
        .filter(each -> each.key() == key && each.request().verb().carriesValue())
        .map(each -> each.request().second())
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  /** Sometimes sets a savepoint, and mostly adds statements that are rolled back to it. */
  private void addSavepointStatements() {
    if (!round.drawChance(Parameter.SAVEPOINTS)) {
      return;
    }
    String name = addSavepoint();
    if (round.random.drawChance(UNUSED_SAVEPOINT_PERCENT)) {
      return;
    }
    Key key =
        !accessedKeys.isEmpty() && round.random.drawChance(70)
            ? round.random.drawElement(accessedKeys)
            : round.drawKey();
    do {
      addUndoneStatements(name, key);
    } while (round.random.drawChance(REPEATED_ROLLBACK_PERCENT));
    if (round.random.drawChance(50)) {
      addRequest(new Request(Verb.GET, key.name, ""));
    }
  }

  private String addSavepoint() {
    String name = "s" + ++savepointCount;
    addRequest(new Request(Verb.SAVEPOINT, name, ""));
    return name;
  }

  /**
   * The statements have no {@link Statement#key}, since the round's conflicts must not rely on
   * them.
   */
  private void addUndoneStatements(String savepointName, Key key) {
    addRequest(round.random.drawChance(80) ? round.createUndoneWrite(key) : round.createRead(key));
    if (round.random.drawChance(NESTED_SAVEPOINT_PERCENT)) {
      String innerName = addSavepoint();
      addRequest(round.createUndoneWrite(round.random.drawChance(50) ? key : round.drawKey()));
      if (round.random.drawChance(50)) {
        addRequest(new Request(Verb.ROLLBACKTO, innerName, ""));
      }
    }
    addRequest(new Request(Verb.ROLLBACKTO, savepointName, ""));
  }

  private boolean drawBlindWrite(Key key) {
    return round.drawChance(Parameter.BLIND_WRITES)
        && (key.isList || !key.isWritten || round.drawChance(Parameter.UNORDERED_WRITES));
  }
}

package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.search.swarm.Parameter;
import java.util.ArrayList;
import java.util.List;

/** Assembles one transaction, adding the reads that make its writes' version order provable. */
final class TransactionBuilder {
  private static final Statement COMMIT = new Statement(Request.COMMIT);
  private static final Statement ROLLBACK = new Statement(Request.ROLLBACK);

  private static final int REWRITE_PERCENT = 25;

  private final RoundContext round;
  private final List<Statement> statements = new ArrayList<>();
  private final List<Key> accessedKeys = new ArrayList<>();

  TransactionBuilder(RoundContext round) {
    this.round = round;
    addStatement(round.workload.getBegin());
  }

  /** Adds a read of {@code key} and returns its statement index. */
  int addRead(Key key) {
    accessedKeys.add(key);
    return addStatement(new Statement(round.createRead(key), key, 0, 0));
  }

  /** Adds a write of {@code key} and returns its statement index. */
  int addWrite(Key key) {
    if (!accessedKeys.contains(key) && !drawBlindWrite(key)) {
      addRead(key);
    }
    boolean isUnordered = !accessedKeys.contains(key) && !key.isList && key.isWritten;
    accessedKeys.add(key);
    int index = addStatement(new Statement(round.createWrite(key), key, 0, 0));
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

  private boolean drawBlindWrite(Key key) {
    return round.drawChance(Parameter.BLIND_WRITES)
        && (key.isList || !key.isWritten || round.drawChance(Parameter.UNORDERED_WRITES));
  }
}

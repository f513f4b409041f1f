package isofarm.search.workload;

import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Generates transactions that are on no cycle, but act on the target's record of a cycle's
 * conflicts.
 *
 * @param conflictKeys the keys on which the cycle's first committer has caused a conflict
 * @param cycleKeys all keys of the cycle
 * @param firstEndRank the rank of the first COMMIT or ROLLBACK on the cycle
 * @param rankCount an upper bound of the ranks on the cycle
 */
record Bystanders(
    RoundContext round,
    List<Key> conflictKeys,
    List<Key> cycleKeys,
    double firstEndRank,
    int rankCount) {
  private static final int ROLLBACK_PERCENT = 30;
  private static final int EMPTY_PERCENT = 8;
  private static final int WRITE_PERCENT = 80;
  private static final int UNRELATED_KEY_PERCENT = 15;
  private static final int CONFLICT_KEY_PERCENT = 80;
  private static final int AFTER_FIRST_END_PERCENT = 78;
  private static final int DELAYED_END_PERCENT = 45;

  /** Returns as many ranked programs as the round's settings ask for. */
  List<Program> createPrograms() {
    List<Program> programs = new ArrayList<>();
    for (int count = round.settings.getValue(Parameter.BYSTANDERS); count > 0; count--) {
      programs.add(
          round.drawChance(Parameter.TARGETED_BYSTANDERS)
              ? createTargetedProgram()
              : createRandomProgram());
    }
    return programs;
  }

  /**
   * Returns a transaction with at most one access, mostly to a key of the cycle. It usually runs
   * right after the first member ends, when it can overwrite or discard the record of a conflict.
   */
  private Program createTargetedProgram() {
    SeededRandom random = round.random;
    TransactionBuilder transaction = new TransactionBuilder(round);
    if (!random.drawChance(EMPTY_PERCENT)) {
      transaction.addAccess(drawKey(), random.drawChance(WRITE_PERCENT));
    }
    Program program = transaction.buildProgram(!random.drawChance(ROLLBACK_PERCENT));
    double start =
        random.drawChance(AFTER_FIRST_END_PERCENT)
            ? firstEndRank + 0.5
            : random.drawIndex(rankCount) - 0.5;
    List<Statement> statements = program.statements();
    statements.replaceAll(statement -> statement.withRank(start));
    if (random.drawChance(DELAYED_END_PERCENT)) {
      int endIndex = statements.size() - 1;
      statements.set(
          endIndex,
          statements.get(endIndex).withRank(start + random.drawFraction() * (rankCount - start)));
    }
    return program;
  }

  private Key drawKey() {
    if (round.random.drawChance(UNRELATED_KEY_PERCENT)) {
      return round.group.createFillerKey();
    }
    boolean isConflictKey =
        !conflictKeys.isEmpty() && round.random.drawChance(CONFLICT_KEY_PERCENT);
    return round.random.drawElement(isConflictKey ? conflictKeys : cycleKeys);
  }

  /** Returns a random transaction that runs at one point of the cycle, or overlaps part of it. */
  private Program createRandomProgram() {
    SeededRandom random = round.random;
    Program program = RandomTransactions.createProgram(round, ROLLBACK_PERCENT);
    List<Statement> statements = program.statements();
    double start = random.drawFraction() * (rankCount + 2) - 2;
    double width = random.drawChance(45) ? 0 : random.drawFraction() * (rankCount + 2 - start);
    double[] ranks = new double[statements.size()];
    for (int index = 1; index < ranks.length; index++) {
      ranks[index] = random.drawFraction() * width;
    }
    Arrays.sort(ranks);
    for (int index = 0; index < ranks.length; index++) {
      statements.set(index, statements.get(index).withRank(start + ranks[index]));
    }
    return program;
  }
}

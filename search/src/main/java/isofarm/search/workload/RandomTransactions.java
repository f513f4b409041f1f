package isofarm.search.workload;

import isofarm.search.swarm.Parameter;
import java.util.ArrayList;
import java.util.List;

/** Generates transactions with random accesses to a round's keys. */
public final class RandomTransactions {
  private static final int SINGLE_ACCESS_PERCENT = 20;

  private RandomTransactions() {}

  public static List<Program> createPrograms(RoundContext round, int transactionCount) {
    List<Program> programs = new ArrayList<>();
    for (int index = 0; index < transactionCount; index++) {
      programs.add(createProgram(round, round.settings.getValue(Parameter.ROLLBACKS)));
    }
    Padding.padOneProgram(round, programs);
    return programs;
  }

  static Program createProgram(RoundContext round, int rollbackPercent) {
    TransactionBuilder transaction = new TransactionBuilder(round);
    boolean isReadOnly = round.drawChance(Parameter.READ_ONLY);
    int accessCount =
        round.random.drawChance(SINGLE_ACCESS_PERCENT)
            ? 1
            : round.random.drawInteger(2, round.settings.getValue(Parameter.LENGTH));
    // More accesses than twice the key count add statements but no dependency.
    accessCount = Math.min(accessCount, (isReadOnly ? 1 : 2) * round.keys.size() + 1);
    boolean hasWritten = false;
    Key previousKey = null;
    for (int index = 0; index < accessCount; index++) {
      Key key = round.drawKey();
      if (key.equals(previousKey)) {
        key = round.drawKey();
      }
      boolean mustWrite = !hasWritten && index == accessCount - 1;
      boolean isWrite = !isReadOnly && (mustWrite || round.drawChance(Parameter.WRITES));
      transaction.addAccess(key, isWrite);
      hasWritten |= isWrite;
      previousKey = key;
    }
    transaction.addRepeats(!isReadOnly);
    return transaction.buildProgram(!round.random.drawChance(rollbackPercent));
  }
}

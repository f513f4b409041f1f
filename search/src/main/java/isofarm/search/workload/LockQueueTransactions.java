package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.List;

/** Generates transactions that wait for one lock. */
public final class LockQueueTransactions {
  /** The contended key, and one through which a wrong grant becomes provable. */
  public static final int KEY_COUNT = 2;

  private static final int SHARED_HOLDER_PERCENT = 25;
  private static final int WRITE_PERCENT = 45;
  private static final int SAME_KEY_PERCENT = 70;

  private LockQueueTransactions() {}

  /**
   * Returns a holder and its waiters, which queue in random modes. Each has a second access after
   * the holder's end, which shows whether it overlapped with an incompatible one.
   */
  public static List<Program> createPrograms(RoundContext round, int transactionCount) {
    SeededRandom random = round.random;
    List<Program> programs = new ArrayList<>();
    for (int index = 0; index < transactionCount; index++) {
      TransactionBuilder transaction = new TransactionBuilder(round);
      int firstIndex =
          transaction.addAccess(
              round.keys.get(0),
              random.drawChance(index == 0 ? 100 - SHARED_HOLDER_PERCENT : WRITE_PERCENT));
      transaction.addAccess(
          round.keys.get(random.drawChance(SAME_KEY_PERCENT) ? 0 : 1),
          random.drawChance(WRITE_PERCENT));
      Program program = transaction.buildProgram(!round.drawChance(Parameter.ROLLBACKS));
      // Waiters that were granted the lock together overtake each other, mostly in reverse order.
      double secondRank =
          transactionCount
              + (index == 0 ? 0 : transactionCount - index + 3 * random.drawFraction());
      assignRanks(program, index, firstIndex + 1, secondRank);
      programs.add(program);
    }
    return programs;
  }

  /** Returns a holder, its waiter, and a transaction that needs an earlier lock of the waiter. */
  public static List<Program> createCancellationProbe(RoundContext round) {
    Key holderKey = round.group.createFillerKey();
    Key waiterKey = round.group.createFillerKey();
    List<Program> programs = new ArrayList<>();
    for (List<Key> keys :
        List.of(List.of(holderKey), List.of(waiterKey, holderKey), List.of(waiterKey))) {
      TransactionBuilder transaction = new TransactionBuilder(round);
      for (Key key : keys) {
        transaction.addRequest(round.createValueWrite(key, false));
        // A target that buffers its writes locks only here.
        if (round.workload.hasFeature(Feature.LOCK)) {
          transaction.addRequest(new Request(Verb.GETFORUPDATE, key.name, ""));
        }
      }
      Program program = transaction.buildAuxiliaryProgram();
      assignRanks(program, programs.size(), program.statements().size() - 1, Double.MAX_VALUE);
      programs.add(program);
    }
    return programs;
  }

  private static void assignRanks(
      Program program, double firstRank, int splitIndex, double secondRank) {
    List<Statement> statements = program.statements();
    for (int index = 0; index < statements.size(); index++) {
      statements.set(
          index, statements.get(index).withRank(index < splitIndex ? firstRank : secondRank));
    }
  }
}

package isofarm.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.List;

/**
 * Lengthens a transaction with operations that add no conflict, to cross the thresholds at which
 * targets escalate locks, spill write sets or summarize read sets. Errors at such a threshold tend
 * to affect the first or the last key, in operation order or in key order, so the padding usually
 * lies on one side of the contended keys in both orders.
 */
final class Padding {
  private static final List<Integer> WRITE_PERCENTS = List.of(0, 0, 100, 100, 50);

  /** Prefixes that sort below, above and among the suffixes of contended keys. */
  private static final List<String> ORDER_PREFIXES = List.of("#", "~", "");

  private static final int WRITE_SET_BYTE_LIMIT = 160_000;
  private static final int OLD_ROW_PERCENT = 30;

  private static final int LOCKING_PERCENT = 30;

  private Padding() {}

  /** Pads one of {@code programs} in place, if the round's settings ask for it. */
  static void padOneProgram(RoundContext round, List<Program> programs) {
    int size = round.settings.getValue(Parameter.PADDING);
    if (size == 0) {
      return;
    }
    List<Statement> statements = round.random.drawElement(programs).statements();
    // With two contended operations, this puts one at each index next to a power of two.
    int operationCount = size - round.random.drawIndex(3);
    int endIndex = statements.size() - 1;
    int position =
        round.random.drawElement(List.of(1, 1, endIndex, round.random.drawInteger(1, endIndex)));
    double rank = statements.get(position - round.random.drawIndex(2)).rank();
    int writePercent = round.random.drawElement(WRITE_PERCENTS);
    String orderPrefix = round.random.drawElement(ORDER_PREFIXES);
    List<Key> oldRows =
        round.random.drawChance(OLD_ROW_PERCENT)
            ? round.workload.listOldRows(operationCount)
            : List.of();
    boolean mayPadValues =
        operationCount * round.settings.getValue(Parameter.VALUE_SIZE) <= WRITE_SET_BYTE_LIMIT;
    // A smaller transaction seldom fills a lock table, and its locks would only cause waits.
    boolean locksRows =
        round.settings.isEnabled(Parameter.BUILD_UP)
            && round.workload.hasFeature(Feature.LOCK)
            && round.random.drawChance(LOCKING_PERCENT);
    List<Statement> padding = new ArrayList<>();
    for (int index = 0; index < operationCount; index++) {
      boolean isWrite = round.random.drawChance(writePercent);
      Key key =
          !isWrite && index < oldRows.size()
              ? oldRows.get(index)
              : round.group.createFillerKey(orderPrefix);
      Request request =
          isWrite
              ? round.createValueWrite(key, mayPadValues)
              : new Request(locksRows ? Verb.GETFORUPDATE : Verb.GET, key.name, "");
      padding.add(new Statement(request, key, rank, 0));
    }
    statements.addAll(position, padding);
  }
}

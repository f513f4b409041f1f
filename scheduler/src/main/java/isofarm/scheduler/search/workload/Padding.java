package isofarm.scheduler.search.workload;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.scheduler.search.swarm.Parameter;
import java.util.ArrayList;
import java.util.List;

/**
 * Lengthens a transaction with operations that add no conflict, to cross the thresholds at which
 * targets escalate locks, spill write sets or summarize read sets.
 */
final class Padding {
  private static final List<Integer> WRITE_PERCENTS = List.of(0, 0, 100, 100, 50);

  private Padding() {}

  /** Pads one of {@code programs} in place, if the round's settings ask for it. */
  static void padOneProgram(RoundContext round, List<Program> programs) {
    int operationCount = round.settings.getValue(Parameter.PADDING);
    if (operationCount == 0) {
      return;
    }
    List<Statement> statements = round.random.drawElement(programs).statements();
    // A threshold affects either the operations before it or those after it.
    int position = round.random.drawInteger(1, statements.size() - 1);
    double rank = statements.get(position - round.random.drawIndex(2)).rank();
    int writePercent = round.random.drawElement(WRITE_PERCENTS);
    List<Statement> padding = new ArrayList<>();
    for (int index = 0; index < operationCount; index++) {
      Key key = round.group.createFillerKey();
      Request request =
          round.random.drawChance(writePercent)
              ? round.createValueWrite(key, false)
              : new Request(Verb.GET, key.name, "");
      padding.add(new Statement(request, rank, 0));
    }
    statements.addAll(position, padding);
  }
}

package isofarm.search.workload;

import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An acyclic order on the statements of several programs that contains each program's order. */
final class PartialOrder {
  /** How often a program's priority is redrawn after one of its statements. */
  private static final int PREEMPTION_PERCENT = 60;

  /** One statement of one program. */
  record Event(int program, int statement) {}

  private record Constraint(Event before, Event after) {}

  private final List<Program> programs;
  private final List<Constraint> constraints = new ArrayList<>();

  PartialOrder(List<Program> programs) {
    this.programs = programs;
  }

  /** Orders {@code before} ahead of {@code after}; returns false if the opposite is implied. */
  boolean addConstraint(Event before, Event after) {
    if (isReachable(after, before)) {
      return false;
    }
    constraints.add(new Constraint(before, after));
    return true;
  }

  /** Ranks the statements 0, 1, 2, ... along a random linear extension; returns their count. */
  int assignRanks(SeededRandom random) {
    int[] cursors = new int[programs.size()];
    double[] priorities = new double[programs.size()];
    Arrays.setAll(priorities, program -> random.drawFraction());
    for (int rank = 0; ; rank++) {
      int chosen = -1;
      for (int program = 0; program < cursors.length; program++) {
        if (isEnabled(program, cursors)
            && (chosen < 0 || priorities[program] > priorities[chosen])) {
          chosen = program;
        }
      }
      if (chosen < 0) {
        return rank;
      }
      List<Statement> statements = programs.get(chosen).statements();
      statements.set(cursors[chosen], statements.get(cursors[chosen]).withRank(rank));
      cursors[chosen]++;
      if (random.drawChance(PREEMPTION_PERCENT)) {
        priorities[chosen] = random.drawFraction();
      }
    }
  }

  private boolean isEnabled(int program, int[] cursors) {
    for (Constraint constraint : constraints) {
      if (constraint.after.program == program
          && constraint.after.statement == cursors[program]
          && cursors[constraint.before.program] <= constraint.before.statement) {
        return false;
      }
    }
    return cursors[program] < programs.get(program).statements().size();
  }

  private boolean isReachable(Event from, Event to) {
    int[] firstReached = new int[programs.size()];
    Arrays.fill(firstReached, Integer.MAX_VALUE);
    firstReached[from.program] = from.statement;
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = false;
      for (Constraint constraint : constraints) {
        if (firstReached[constraint.before.program] <= constraint.before.statement
            && firstReached[constraint.after.program] > constraint.after.statement) {
          firstReached[constraint.after.program] = constraint.after.statement;
          hasChanged = true;
        }
      }
    }
    return firstReached[to.program] <= to.statement;
  }
}

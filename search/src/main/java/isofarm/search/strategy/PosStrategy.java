package isofarm.search.strategy;

import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import java.util.List;

/**
 * Partial order sampling (Yuan et al., CAV 2018): each statement has its own random priority, which
 * is redrawn when a conflicting statement runs. A low draw therefore delays a statement until
 * something that it races with has happened.
 */
public final class PosStrategy implements Strategy {
  private final SeededRandom random;

  public PosStrategy(SeededRandom random) {
    this.random = random;
  }

  @Override
  public void admitTask(Task task) {
    task.setPriority(random.drawFraction());
  }

  @Override
  public void updatePriorities(Task task, Request completed, List<? extends Task> tasks) {
    for (Task other : tasks) {
      if (other.equals(task) || areConflicting(completed, other.getNextStatement().request())) {
        admitTask(other);
      }
    }
  }

  /** A commit races with snapshots and other commits; operations race on a common key. */
  static boolean areConflicting(Request first, Request second) {
    if (!first.verb().isOperation() || !second.verb().isOperation()) {
      return first.verb() == Verb.COMMIT || second.verb() == Verb.COMMIT;
    }
    return (first.verb().isWrite() && second.coversKey(first.first()))
        || (second.verb().isWrite() && first.coversKey(second.first()));
  }
}

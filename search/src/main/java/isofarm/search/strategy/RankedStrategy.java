package isofarm.search.strategy;

import isofarm.history.step.Request;
import java.util.List;

/** Follows the interleaving that the workload precomputed, as far as blocking allows. */
public final class RankedStrategy implements Strategy {
  @Override
  public void admitTask(Task task) {
    task.setPriority(-task.getNextStatement().rank());
  }

  @Override
  public void updatePriorities(Task task, Request completed, List<? extends Task> tasks) {
    if (task.countRemainingStatements() > 0) {
      admitTask(task);
    }
  }
}

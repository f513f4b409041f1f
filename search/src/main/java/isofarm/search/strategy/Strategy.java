package isofarm.search.strategy;

import isofarm.history.step.Request;
import java.util.List;

/** Assigns the priorities of the tasks of one stage. The highest priority runs first. */
public interface Strategy {
  /** Sets the priority of a task that has not started. */
  void admitTask(Task task);

  /**
   * Updates priorities after a statement of {@code task} has completed.
   *
   * @param task a task that may have no statement left
   * @param tasks the stage's unfinished tasks
   */
  void updatePriorities(Task task, Request completed, List<? extends Task> tasks);
}

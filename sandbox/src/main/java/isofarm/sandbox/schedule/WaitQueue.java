package isofarm.sandbox.schedule;

import java.util.ArrayList;
import java.util.List;

/** Tasks that repeat their pending call when an object changes. */
public final class WaitQueue {
  final List<Task> tasks = new ArrayList<>(2);

  public void addTask(Task task) {
    if (!tasks.contains(task)) {
      tasks.add(task);
      task.waitQueues.add(this);
    }
  }

  public void wakeTasks() {
    while (!tasks.isEmpty()) {
      tasks.get(0).wakeTask();
    }
  }
}

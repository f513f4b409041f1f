package isofarm.coordinator.state;

import isofarm.api.work.Task;

/** The kinds of {@link Task}. */
enum TaskKind {
  FUZZ,
  SHRINK,
  CONFIRM,
  RETEST;

  static TaskKind classifyTask(Task task) {
    if (task instanceof Task.Fuzz) {
      return FUZZ;
    }
    if (task instanceof Task.Shrink) {
      return SHRINK;
    }
    return task instanceof Task.Confirm ? CONFIRM : RETEST;
  }
}

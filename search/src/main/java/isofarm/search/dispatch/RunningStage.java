package isofarm.search.dispatch;

import java.util.ArrayList;
import java.util.List;

/** A stage that has started. */
final class RunningStage {
  final Stage stage;

  /** The admitted programs that have not finished. */
  final List<RunningProgram> tasks = new ArrayList<>();

  /** The step from which a parked stage may continue. */
  int wakeStep;

  RunningStage(Stage stage) {
    this.stage = stage;
  }

  boolean hasOpenTransaction() {
    for (RunningProgram task : tasks) {
      if (task.isInTransaction()) {
        return true;
      }
    }
    return false;
  }

  /** A parked lock waiter would cost a probe at every step, and might time out. */
  boolean canPark() {
    for (RunningProgram task : tasks) {
      if (task.isOutstanding() || task.hasContinuation()) {
        return false;
      }
    }
    return hasOpenTransaction();
  }
}

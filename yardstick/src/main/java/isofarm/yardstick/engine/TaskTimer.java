package isofarm.yardstick.engine;

import isofarm.yardstick.server.Engine;
import java.time.Duration;
import java.util.Timer;
import java.util.TimerTask;

/** Runs a maintenance task periodically, under the engine's monitor. */
final class TaskTimer {
  private TaskTimer() {}

  static void scheduleTask(Engine engine, String taskName, Duration period) {
    var task =
        new TimerTask() {
          @Override
          public void run() {
            synchronized (engine) {
              engine.runTask(taskName);
            }
          }
        };
    new Timer(taskName, true).schedule(task, period.toMillis(), period.toMillis());
  }
}

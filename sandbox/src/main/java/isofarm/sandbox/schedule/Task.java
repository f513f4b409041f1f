package isofarm.sandbox.schedule;

import isofarm.sandbox.time.VirtualClock;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scheduler's state of a thread. */
public abstract class Task {
  enum State {
    WAITING,
    RUNNABLE,
    EXITED
  }

  public final Choices.Source choices;
  final Scheduler.Group group;
  final List<WaitQueue> waitQueues = new ArrayList<>();
  State state = State.WAITING;
  boolean isSuspended;
  boolean runsNext;
  long dueTime;
  long sequenceNumber;

  /** The due delay that stands for the task's priority; -1 until it is chosen. */
  long priorityDelay = -1;

  VirtualClock.@Nullable Timer wakeTimer;

  /** The number of yields since the task last did something else. */
  long yieldCount;

  /** A new task is blocked. */
  protected Task(Scheduler.Group group, Choices.Source choices) {
    this.group = group;
    this.choices = choices;
  }

  /** Makes the task runnable if it is blocked. */
  public final void wakeTask() {
    group.getScheduler().wakeTask(this);
  }

  /** Called when the task begins or ends a wait that is not an activity. */
  protected abstract void setSleeping(boolean isSleeping);

  public final boolean isWaiting() {
    return state == State.WAITING;
  }

  public final boolean hasExited() {
    return state == State.EXITED;
  }

  public final boolean hasYielded() {
    return yieldCount > 0;
  }

  public final long getYieldCount() {
    return yieldCount;
  }

  public final void resetYieldCount() {
    yieldCount = 0;
  }
}

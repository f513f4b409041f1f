package isofarm.sandbox.schedule;

import static isofarm.sandbox.time.Nanos.MICROSECOND;
import static isofarm.sandbox.time.Nanos.NO_DEADLINE;

import isofarm.sandbox.time.VirtualClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The run queue. */
public final class Scheduler {
  private static final long MAX_DUE_DELAY = 50 * MICROSECOND;
  private static final int MAX_SLICE_LENGTH = 32;
  private static final int RESUMED_SLICE_LENGTH = 256;

  /**
   * The n-th consecutive yield takes n times this long, within the two bounds. A bounded spin stays
   * about as short as on a real machine, and a long one costs few stops per virtual second.
   */
  private static final long YIELD_INCREMENT = 2;

  private static final long MIN_YIELD_DURATION = MICROSECOND;
  private static final long MAX_YIELD_DURATION = 100 * MICROSECOND;

  /** The due delay of a task with the lowest priority. */
  private static final long MAX_PRIORITY_DELAY = 500 * MICROSECOND;

  /** The mean number of scheduling points between two changes of a task's priority. */
  private static final int PRIORITY_DURATION = 32;

  /** Tasks that are paused together. */
  public final class Group {
    private final List<Task> pausedTasks = new ArrayList<>();
    private boolean isPaused;

    public void setPaused(boolean isPaused) {
      if (this.isPaused == isPaused) {
        return;
      }
      this.isPaused = isPaused;
      List<Task> tasks = new ArrayList<>(pausedTasks);
      if (currentTask != null && currentTask.group == this) {
        tasks.add(currentTask);
      }
      runQueue.stream().filter(task -> task.group == this).forEach(tasks::add);
      tasks.forEach(Scheduler.this::dequeueTask);
      tasks.forEach(Scheduler.this::enqueueTask);
    }

    Scheduler getScheduler() {
      return Scheduler.this;
    }
  }

  private final VirtualClock clock;

  private final PriorityQueue<Task> runQueue =
      new PriorityQueue<>(
          Comparator.<Task>comparingLong(task -> task.dueTime)
              .thenComparingLong(task -> task.sequenceNumber));

  /** Not in {@link #runQueue}. */
  private @Nullable Task currentTask;

  private long remainingSliceLength;
  private long enqueueCount;

  public Scheduler(VirtualClock clock) {
    this.clock = clock;
  }

  public Group createGroup() {
    return new Group();
  }

  public boolean hasRunnableTask() {
    return currentTask != null || !runQueue.isEmpty();
  }

  /** A scheduling point. Requires {@link #hasRunnableTask}. */
  public Task chooseTask() {
    Task task = currentTask;
    if (task != null && (runQueue.isEmpty() || --remainingSliceLength > 0)) {
      return task;
    } else if (task != null) {
      enqueueTask(task);
    }
    task = runQueue.remove();
    currentTask = task;
    remainingSliceLength = chooseSliceLength(task);
    task.runsNext = false;
    return task;
  }

  private static long chooseSliceLength(Task task) {
    if (task.runsNext) {
      return RESUMED_SLICE_LENGTH;
    }
    return task.choices.usesPriorities() ? 1 : task.choices.chooseValue(1, MAX_SLICE_LENGTH);
  }

  /**
   * Blocks {@code task} until it is woken or until {@code deadline}.
   *
   * @param isActivity see {@link VirtualClock#addTimer}
   */
  public void blockTask(Task task, long deadline, boolean isActivity) {
    dequeueTask(task);
    task.state = Task.State.WAITING;
    task.setSleeping(!isActivity);
    if (deadline != NO_DEADLINE) {
      task.wakeTimer = clock.addTimer(deadline, isActivity, task::wakeTask);
    }
  }

  /** Lets other tasks run, and time pass, before {@code task} continues. */
  public void yieldTask(Task task) {
    long duration =
        Math.min(MAX_YIELD_DURATION, MIN_YIELD_DURATION + YIELD_INCREMENT * task.yieldCount++);
    blockTask(task, clock.getTime() + duration, true);
  }

  /** A suspended task can be woken, but does not run. */
  public void setSuspended(Task task, boolean isSuspended) {
    dequeueTask(task);
    task.isSuspended = isSuspended;
    if (task.state == Task.State.RUNNABLE) {
      enqueueTask(task);
    }
  }

  /**
   * Ends the suspension of {@code task}, which then runs until it blocks. Otherwise a task that it
   * wakes could overtake it, which is a second preemption that only some seeds have.
   */
  public void resumeTask(Task task) {
    task.runsNext = true;
    setSuspended(task, false);
  }

  public void removeTask(Task task) {
    cancelWaits(task);
    dequeueTask(task);
    task.state = Task.State.EXITED;
  }

  public void cancelWaits(Task task) {
    for (WaitQueue queue : task.waitQueues) {
      queue.tasks.remove(task);
    }
    task.waitQueues.clear();
    clock.cancelTimer(task.wakeTimer);
    task.wakeTimer = null;
  }

  void wakeTask(Task task) {
    cancelWaits(task);
    if (task.state == Task.State.WAITING) {
      task.state = Task.State.RUNNABLE;
      task.setSleeping(false);
      enqueueTask(task);
    }
  }

  private void enqueueTask(Task task) {
    if (task.isSuspended) {
      return;
    }
    if (task.group.isPaused) {
      task.group.pausedTasks.add(task);
    } else {
      task.dueTime = task.runsNext ? 0 : clock.getTime() + chooseDueDelay(task);
      task.sequenceNumber = enqueueCount++;
      runQueue.add(task);
    }
  }

  private long chooseDueDelay(Task task) {
    if (!task.choices.usesPriorities()) {
      return task.choices.chooseValue(0, MAX_DUE_DELAY);
    }
    if (task.priorityDelay < 0 || task.choices.chooseValue(1, PRIORITY_DURATION) == 1) {
      task.priorityDelay = task.choices.chooseValue(0, MAX_PRIORITY_DELAY);
    }
    return task.priorityDelay;
  }

  private void dequeueTask(Task task) {
    if (task == currentTask) {
      currentTask = null;
    } else if (!runQueue.remove(task)) {
      task.group.pausedTasks.remove(task);
    }
  }
}

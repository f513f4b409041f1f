package isofarm.scheduler.search.dispatch;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.scheduler.execution.Release;
import isofarm.scheduler.execution.StatementSource;
import isofarm.scheduler.search.swarm.SeededRandom;
import isofarm.scheduler.search.workload.Program;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Executes a plan. Each step releases the runnable task with the highest priority; suspended tasks
 * run only when no other can, the earliest to wake first.
 */
public final class Dispatcher implements StatementSource {
  private static final int BACKGROUND_LIMIT = 3;
  private static final int RACE_PERCENT = 40;

  /** Some stages ignore the lifetime limit, so that a wrong inference is corrected. */
  private static final int LIMIT_PROBE_PERCENT = 10;

  /** Ends a run whose transactions fail before their first operation. */
  private static final long STEPS_PER_OPERATION_LIMIT = 20;

  private final Plan plan;
  private final DispatchLimits limits;
  private final SeededRandom random;
  private final SessionPool sessions;
  private final LifetimeLimit lifetimeLimit;
  private final PausePolicy pausePolicy;
  private final List<RunningProgram> tasks = new ArrayList<>();
  private final List<RunningProgram> stageTasks = new ArrayList<>();
  private final Map<Integer, RunningProgram> tasksBySession = new HashMap<>();
  private @Nullable Stage stage;
  private boolean isProbingLimit;
  private int stepCount;
  private int operationCount;
  private int racedCount;

  public Dispatcher(Plan plan, DispatchLimits limits, SeededRandom random) {
    this.plan = plan;
    this.limits = limits;
    this.random = random;
    sessions = new SessionPool(limits.sessionCount(), random);
    lifetimeLimit = new LifetimeLimit(limits.spanLimit());
    pausePolicy = new PausePolicy(random);
    startStage();
  }

  /** Returns the lifetime limit inferred so far, in steps; 0 for none. */
  public int getSpanLimit() {
    return lifetimeLimit.getLimit();
  }

  @Override
  public @Nullable Release chooseRelease() {
    admitPrograms();
    RunningProgram task = selectTask();
    if (task == null) {
      return null;
    }
    Session session = task.session;
    if (session == null) {
      session =
          sessions.acquireSession(task.program.yielding(), stage != null && stage.reusesSessions());
    }
    Request request = task.releaseRequest(session);
    tasksBySession.put(session.number, task);
    stepCount++;
    operationCount += request.verb().isOperation() ? 1 : 0;
    return new Release(session.number, request, drawRace());
  }

  @Override
  public void acceptReply(int sessionNumber, Reply reply) {
    RunningProgram task = Objects.requireNonNull(tasksBySession.get(sessionNumber));
    Request request = task.getNextStatement().request();
    if (task.isInTransaction()) {
      recordOutcome(task, request.verb(), reply);
    }
    boolean isCompleted = task.acceptReply(reply);
    if (reply instanceof Reply.Status point && Reply.isYield(reply)) {
      task.suspendTask(task.program.yielding() ? pausePolicy.drawPauseSteps(point.text()) : 0);
    }
    updateSession(task, reply);
    if (stage != null && !task.isBackground) {
      if (isCompleted) {
        stage.strategy().updatePriorities(task, request, stageTasks);
      }
      injectProgram(stage.injector(), isCompleted ? request.verb() : Verb.RESUME);
    }
  }

  private void admitPrograms() {
    while (stage != null) {
      // The final reads form a stage with a concurrency of 1, which is never cut short.
      while (stageTasks.size() < stage.concurrency()
          && (!isEnding() || stage.concurrency() == 1)
          && stage.programs().hasNext()) {
        RunningProgram task = addTask(stage.programs().next(), false);
        stageTasks.add(task);
        stage.strategy().admitTask(task);
      }
      if (!stageTasks.isEmpty()) {
        return;
      }
      startStage();
    }
  }

  private void startStage() {
    stage = plan.createStage(stepCount, isEnding());
    pausePolicy.redrawFavoredPoints();
    isProbingLimit = random.drawChance(LIMIT_PROBE_PERCENT);
  }

  private boolean isEnding() {
    return operationCount >= limits.operationCount()
        || stepCount >= STEPS_PER_OPERATION_LIMIT * limits.operationCount();
  }

  private RunningProgram addTask(Program program, boolean isBackground) {
    RunningProgram task = new RunningProgram(program, isBackground, () -> stepCount);
    tasks.add(task);
    return task;
  }

  private @Nullable RunningProgram selectTask() {
    int stepBudget = computeStepBudget();
    RunningProgram awake = null;
    RunningProgram suspended = null;
    for (RunningProgram task : tasks) {
      if (!isRunnable(task, stepBudget)) {
        continue;
      }
      if (task.getWakeStep() > stepCount) {
        if (suspended == null || task.getWakeStep() < suspended.getWakeStep()) {
          suspended = task;
        }
      } else if (task.hasContinuation()) {
        return task;
      } else if (awake == null || task.getPriority() > awake.getPriority()) {
        awake = task;
      }
    }
    return awake != null ? awake : suspended;
  }

  private boolean isRunnable(RunningProgram task, int stepBudget) {
    if (task.isOutstanding() || (task.session == null && !sessions.hasIdleSession())) {
      return false;
    }
    return stepBudget == Integer.MAX_VALUE
        || task.isInTransaction()
        || task.hasContinuation()
        || task.countTransactionStatements() <= stepBudget;
  }

  /** Returns how many steps can be added before an open transaction exceeds the lifetime limit. */
  private int computeStepBudget() {
    if (lifetimeLimit.getLimit() == 0 || isProbingLimit) {
      return Integer.MAX_VALUE;
    }
    int oldestAge = 0;
    int pendingCount = 0;
    for (RunningProgram task : tasks) {
      if (task.isInTransaction()) {
        oldestAge = Math.max(oldestAge, task.computeAge());
        pendingCount += task.countTransactionStatements();
      }
    }
    return pendingCount == 0
        ? Integer.MAX_VALUE
        : lifetimeLimit.getLimit() - oldestAge - pendingCount;
  }

  /** Returns whether the next statement is released together with the one just chosen. */
  private boolean drawRace() {
    if (limits.raceWidth() == DispatchLimits.UNSCHEDULED) {
      return true;
    }
    boolean isRaced =
        racedCount + 1 < limits.raceWidth()
            && (racedCount > 0 || random.drawChance(RACE_PERCENT))
            && selectTask() != null;
    racedCount = isRaced ? racedCount + 1 : 0;
    return isRaced;
  }

  private void recordOutcome(RunningProgram task, Verb verb, Reply reply) {
    if (reply instanceof Reply.Failure) {
      lifetimeLimit.recordOutcome(task.computeAge(), false);
    } else if (verb == Verb.COMMIT && reply.equals(Reply.OK) && !task.isRecovering()) {
      lifetimeLimit.recordOutcome(task.computeAge(), true);
    }
  }

  private void updateSession(RunningProgram task, Reply reply) {
    Session session = Objects.requireNonNull(task.session);
    boolean isFinished = task.countRemainingStatements() == 0;
    if (reply.equals(Reply.CLOSED)) {
      tasksBySession.remove(session.number);
      sessions.replaceSession(session);
      task.session = null;
    } else if (isFinished) {
      sessions.releaseSession(session);
    }
    if (isFinished) {
      tasks.remove(task);
      stageTasks.remove(task);
    }
  }

  private void injectProgram(Injector injector, Verb verb) {
    if (tasks.size() - stageTasks.size() >= BACKGROUND_LIMIT || isEnding()) {
      return;
    }
    boolean isTransactionOpen = false;
    for (RunningProgram task : stageTasks) {
      isTransactionOpen |= task.isInTransaction();
    }
    Program program = injector.injectProgram(verb, isTransactionOpen);
    if (program != null) {
      addTask(program, true);
    }
  }
}

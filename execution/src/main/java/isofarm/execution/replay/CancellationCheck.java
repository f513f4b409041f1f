package isofarm.execution.replay;

import isofarm.execution.AccessSet;
import isofarm.execution.AdaptiveTimeout;
import isofarm.execution.Executor;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Instance;
import isofarm.target.SessionState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a hang from a lock wait for each blocked statement that a disconnect cancelled. It repeats
 * the transactions that overlapped the wait, on the same instance and keys, and rolls back the idle
 * ones in place of the disconnect. The repetitions join the run only if the target fails in one.
 */
public final class CancellationCheck {
  /** A repeated statement counts as blocked after {@code statement_timeout} divided by this. */
  private static final int BLOCKED_TIMEOUT_DIVISOR = 10;

  private final Instance instance;
  private final List<Step> runSteps;
  private final List<Step> repeatedSteps = new ArrayList<>();
  private final AdaptiveTimeout timeout;
  private Executor latestExecutor;

  private CancellationCheck(Instance instance, Executor executor) {
    this.instance = instance;
    runSteps = executor.getSteps();
    timeout = executor.getAdaptiveTimeout();
    latestExecutor = executor;
  }

  /**
   * Checks the ended run of {@code executor}, which cannot continue afterwards.
   *
   * @return a message about the first wait that did not recur, or null if there is none
   */
  public static @Nullable String checkRun(
      Instance instance, Executor executor, Runnable progressListener) throws InterruptedException {
    CancellationCheck check = new CancellationCheck(instance, executor);
    List<Request> unexplainedRequests = new ArrayList<>();
    for (int index = 0; index < check.runSteps.size() && !executor.hasTerminalFailure(); index++) {
      if (!check.isCancelled(index)) {
        continue;
      }
      Step statement = check.runSteps.get(index);
      if (!check.repeatWait(statement, check.listOverlappingSteps(index))
          && !check.hasKeyConflict(index)) {
        unexplainedRequests.add(statement.request());
      }
      progressListener.run();
      for (TargetFailure failure : check.latestExecutor.listFailures()) {
        if (failure instanceof TargetFailure.Hang || failure instanceof TargetFailure.Crash) {
          executor.addFailedSteps(check.repeatedSteps, failure);
        }
      }
      executor.reserveSessions(check.repeatedSteps);
    }
    // With a wait probe, the target has named the lock of each blocked statement.
    if (unexplainedRequests.isEmpty() || instance.getInfo().features().contains(Feature.WAITS)) {
      return null;
    }
    return "%s of the key '%s' may have hung: it had no reply within statement_timeout, its client's disconnect cancelled it, and it waited for no lock in a repetition"
        .formatted(unexplainedRequests.get(0).verb(), unexplainedRequests.get(0).first());
  }

  private boolean isCancelled(int index) {
    Step step = runSteps.get(index);
    Step lastStep = runSteps.get(index + step.delay());
    return step.reply().equals(Reply.CLOSED)
        && lastStep.session() == step.session()
        && lastStep.action() instanceof Action.Disconnect;
  }

  /**
   * Returns whether other open transactions had used a key of the statement at {@code
   * statementIndex}, both at its release and at its cancellation. That explains a wait even if a
   * repetition grants the lock in another order.
   */
  private boolean hasKeyConflict(int statementIndex) {
    Step statement = runSteps.get(statementIndex);
    return hasKeyConflict(statement, statementIndex)
        && hasKeyConflict(statement, statementIndex + statement.delay());
  }

  private boolean hasKeyConflict(Step statement, int endIndex) {
    return statement.isOperation()
        && IntStream.range(0, endIndex)
            .filter(createUnfinishedStepFilter(endIndex))
            .mapToObj(runSteps::get)
            .filter(step -> step.isOperation() && step.session() != statement.session())
            .anyMatch(step -> AccessSet.haveCommonKey(statement.request(), step.request()));
  }

  /**
   * Returns a filter that rejects the step indexes of transactions ended before {@code endIndex}.
   */
  private IntPredicate createUnfinishedStepFilter(int endIndex) {
    Map<Integer, SessionState> states = new HashMap<>();
    Map<Integer, Integer> lastEndIndexBySession = new HashMap<>();
    for (int index = 0; index < endIndex; index++) {
      Step step = runSteps.get(index);
      SessionState state = states.computeIfAbsent(step.session(), unused -> new SessionState());
      if (step.isRequest()) {
        state.acceptRequest(step.request());
      }
      state.acceptReply(step.isRequest() ? step.reply() : Reply.CLOSED);
      if (!state.isInTransaction() && !state.isPaused() && index + step.delay() < endIndex) {
        lastEndIndexBySession.put(step.session(), index);
      }
    }
    return index -> index > lastEndIndexBySession.getOrDefault(runSteps.get(index).session(), -1);
  }

  /** Returns whether {@code statement} is blocked at its release in a repetition too. */
  private boolean repeatWait(Step statement, List<Step> overlappingSteps)
      throws InterruptedException {
    if (latestExecutor.hasTerminalFailure()) {
      return false;
    }
    int sessionOffset = latestExecutor.closeSessions() + 1;
    List<Integer> sessions = overlappingSteps.stream().map(Step::session).distinct().toList();
    List<Step> schedule = new ArrayList<>();
    for (Step step : overlappingSteps) {
      int session = sessionOffset + sessions.indexOf(step.session());
      // No late reply is due at a known step, because locks may be granted in another order.
      int delay = step.isBlocked() ? overlappingSteps.size() + 1 : 0;
      schedule.add(new Step(session, step.action(), step.reply(), delay));
    }
    int statementIndex = schedule.size() - statement.delay();
    long timeoutMillis = instance.getDriver().getStatementTimeout().toMillis();
    if (overlappingSteps.subList(0, statementIndex).stream()
        .anyMatch(step -> step.session() == statement.session() && step.isBlocked())) {
      // A slow earlier statement must have replied for this one to be released in its turn.
      schedule.add(statementIndex++, createSleep(timeoutMillis));
    }
    int sleepIndex = statementIndex + 1;
    schedule.add(sleepIndex, createSleep(timeoutMillis / BLOCKED_TIMEOUT_DIVISOR));

    ScheduleSource source = new ScheduleSource(schedule, ReplayObserver.NONE, false);
    latestExecutor = new Executor(instance, source, timeout);
    latestExecutor.executeAllSteps();
    List<Step> steps = latestExecutor.getSteps();
    repeatedSteps.addAll(steps);
    List<Integer> sourceIndexes = IntStream.of(source.buildSourceIndexes()).boxed().toList();
    int repeatedIndex = sourceIndexes.indexOf(statementIndex);
    int repeatedSleepIndex = sourceIndexes.indexOf(sleepIndex);
    return repeatedIndex >= 0
        && repeatedIndex < repeatedSleepIndex
        && repeatedIndex + steps.get(repeatedIndex).delay() > repeatedSleepIndex;
  }

  private static Step createSleep(long millis) {
    return new Step(0, new Action.Sleep((int) millis), Reply.OK, 0);
  }

  /**
   * Returns the steps from {@code statementIndex} until before its disconnect, after the earlier
   * steps of the transactions that were open then, and the YIELDS of their sessions.
   */
  private List<Step> listOverlappingSteps(int statementIndex) {
    IntPredicate isOverlapping = createUnfinishedStepFilter(statementIndex);
    int disconnectIndex = statementIndex + runSteps.get(statementIndex).delay();
    Set<Integer> sessions =
        IntStream.range(0, disconnectIndex)
            .filter(isOverlapping)
            .mapToObj(index -> runSteps.get(index).session())
            .collect(Collectors.toSet());
    IntPredicate isSetup =
        index ->
            runSteps.get(index).hasVerb(Verb.YIELDS)
                && sessions.contains(runSteps.get(index).session());
    // A statement that was still blocked must not take a lock that a later one was granted.
    return IntStream.range(0, disconnectIndex)
        .filter(isOverlapping.or(isSetup))
        .boxed()
        .sorted(
            Comparator.comparing(index -> index + runSteps.get(index).delay() >= statementIndex))
        .map(runSteps::get)
        .toList();
  }
}

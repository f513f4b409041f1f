package isofarm.shrinker.retest;

import static isofarm.shrinker.retest.SerialRun.isSettled;

import isofarm.execution.replay.Replay;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides whether a replay without a failure executed the failure's trigger: each decisive
 * statement got a result or was aborted, and was paused wherever other sessions ran during its
 * recorded pause.
 */
final class TriggerCheck {
  /** In ascending order of precedence among the steps of one replay. */
  enum Status {
    EXECUTED,
    /**
     * A statement stayed unanswered during a fault. That is a fix only if it happens in every run.
     */
    ENDED_BY_FAULT,
    /** The build has other pause points, so fuzzing can test it but this schedule cannot. */
    OTHER_PAUSE_POINT,
    /**
     * The build refuses a statement, or lacks a pause point, a location or link traffic. Fuzzing
     * can test it.
     */
    NOT_EXECUTED,
    /** The replay says nothing about the build, and one on another machine might. */
    UNSUPPORTED_BY_HOST
  }

  /** {@code reason} is empty if the trigger was executed. */
  record Result(Status status, String reason) {
    static final Result EXECUTED = new Result(Status.EXECUTED, "");
  }

  private final Schedule stored;
  private final BitSet decisiveIndexes = new BitSet();
  private Set<Integer> unreachableIds = Set.of();

  /**
   * In a long history, only the proof's transactions are decisive, or the one in which the target
   * failed, since chance leaves some other statement unsettled in every run.
   */
  TriggerCheck(Recording recording) {
    stored = recording.schedule();
    List<Unit> roots = UnitTree.listRoots(recording);
    boolean hasProof = recording.failure() instanceof Anomaly;
    // Otherwise a statement that the recording leaves unsettled is the failure itself.
    boolean isRecordingValid =
        hasProof || roots.stream().anyMatch(root -> root.kind() == Unit.Kind.FAULT);
    int lastIndex = stored.countSteps() - 1;
    roots.stream()
        .filter(
            root ->
                root.isCited()
                    || (!hasProof && root.stepIndexes().contains(lastIndex))
                    || stored.isShort())
        .flatMapToInt(root -> root.stepIndexes().intStream())
        .filter(index -> !isRecordingValid || isSettled(stored.getStep(index).reply()))
        .forEach(decisiveIndexes::set);
  }

  /** Lets a replay miss the preemptions {@code ids}, at whose steps no thread of the build runs. */
  void setUnreachableIds(Set<Integer> ids) {
    unreachableIds = ids;
  }

  Result checkReplay(Replay replay) {
    if (replay.lacksSuspensions()) {
      return new Result(
          Status.UNSUPPORTED_BY_HOST,
          "the case suspends a thread of the target, and this system refuses ptrace");
    }
    if (stored.isShort()
        && replay.steps().stream()
            .anyMatch(
                step ->
                    step.action() instanceof Action.Preempt preempt
                        && preempt.isMissed()
                        && !unreachableIds.contains(preempt.id()))) {
      return new Result(Status.NOT_EXECUTED, "no thread reached the location of a preemption");
    }
    if (hasIdleStall(replay.steps()) && !hasIdleStall(stored.getSteps())) {
      return new Result(Status.NOT_EXECUTED, "a stall " + Action.Stall.NO_TRAFFIC_EFFECT);
    }
    Transactions transactions = Transactions.splitSteps(replay.steps());
    int[] sourceIndexes = replay.sourceIndexes();
    return IntStream.range(0, replay.steps().size())
        .filter(index -> sourceIndexes[index] >= 0 && decisiveIndexes.get(sourceIndexes[index]))
        .mapToObj(
            index -> {
              Step step = replay.steps().get(index);
              return isSettled(step.reply())
                  ? checkPause(sourceIndexes[index], step)
                  : new Result(
                      overlapsFault(transactions, index, step)
                          ? Status.ENDED_BY_FAULT
                          : Status.NOT_EXECUTED,
                      SerialRun.describeFailedStep(step));
            })
        .max(Comparator.comparing(Result::status))
        .orElse(Result.EXECUTED);
  }

  private static boolean hasIdleStall(List<Step> steps) {
    return steps.stream().anyMatch(step -> step.effects().contains(Action.Stall.NO_TRAFFIC_EFFECT));
  }

  private Result checkPause(int sourceIndex, Step actual) {
    int pauseIndex = findUsedPause(sourceIndex);
    if (pauseIndex < 0 || Reply.isAborted(actual.reply())) {
      return Result.EXECUTED;
    }
    Reply expected = stored.getStep(pauseIndex).reply();
    boolean isPaused = Reply.isYield(actual.reply());
    if (pauseIndex == sourceIndex ? actual.reply().equals(expected) : isPaused) {
      return Result.EXECUTED;
    }
    return new Result(
        isPaused || actual.hasVerb(Verb.RESUME) ? Status.OTHER_PAUSE_POINT : Status.NOT_EXECUTED,
        "step " + (pauseIndex + 1) + " did not pause with +" + ((Reply.Status) expected).text());
  }

  /**
   * Follows the statement at {@code index} through the pauses that are resumed at once. Returns the
   * step whose pause another step follows, or -1 if the statement finishes first.
   */
  private int findUsedPause(int index) {
    for (int current = index;
        current + 1 < stored.countSteps() && Reply.isYield(stored.getStep(current).reply());
        current++) {
      Step next = stored.getStep(current + 1);
      if (next.session() != stored.getStep(current).session() || !next.hasVerb(Verb.RESUME)) {
        return current;
      }
    }
    return -1;
  }

  private static boolean overlapsFault(Transactions transactions, int index, Step step) {
    Transaction transaction = transactions.findTransactionOfStep(index);
    long beginIndex =
        transaction == null ? transactions.getStatementStart(index) : transaction.id();
    return transactions
        .getFaults()
        .getEndIndexesByFault()
        .headMap(index + step.delay(), true)
        .values()
        .stream()
        .anyMatch(endIndex -> endIndex > beginIndex);
  }
}

package isofarm.execution.replay;

import isofarm.base.InvalidInputException;
import isofarm.execution.AdaptiveTimeout;
import isofarm.execution.RaceCounts;
import isofarm.history.step.Action;
import isofarm.history.step.FaultLog;
import isofarm.history.step.NodePermutation;
import isofarm.history.step.Reply;
import isofarm.history.step.Rotation;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.target.Instance;
import isofarm.target.routing.RoutingDriver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Repeats a schedule on one instance, as a {@link Rotation}. */
final class RotationRunner {
  /** One of two candidates loses this many elections in a row with probability 1/256. */
  private static final int ELECTION_COUNT = 8;

  private RotationRunner() {}

  /**
   * Replays {@code schedule}, and repeats it while its replies differ and an election {@link
   * #hasDifferentWinner has another winner}. It is also repeated on an instance without a leader,
   * since one node can have led all shards by chance. An exact replay runs once, because a replay
   * of its recording would lack the earlier repetitions.
   */
  static Replay replayElection(
      Instance instance, List<Step> schedule, ReplayObserver observer, AdaptiveTimeout timeout)
      throws InterruptedException {
    if (!(instance.getDriver() instanceof RoutingDriver driver)
        || ScheduleReplay.isExact(instance, schedule)
        || schedule.stream().map(Step::action).noneMatch(Action.AwaitLeader.class::isInstance)) {
      return ScheduleReplay.replayOnce(
          instance, schedule, observer, timeout, IntUnaryOperator.identity());
    }
    return repeatWhile(
        replay ->
            driver.hasLackedLeader()
                || hasDifferentWinner(schedule, replay)
                || (driver.hasFoundLeader() && hasElectionUnderPartialPartition(replay.steps())),
        instance,
        new Rotation(
            schedule, new Action.Rotate(ELECTION_COUNT, driver.getDeployment().getNodeCount())),
        observer,
        timeout);
  }

  /**
   * Returns whether a leader is replaced after stalls that differ between its followers. What it
   * learns of the election then depends on chance, whoever wins.
   */
  static boolean hasElectionUnderPartialPartition(List<Step> steps) {
    FaultLog faults = Transactions.splitSteps(steps).getFaults();
    int oldLeader = faults.findLeader(0);
    int newLeader = faults.findLeader(steps.size());
    List<Step> stalls =
        steps.stream().filter(step -> step.action() instanceof Action.Stall).toList();
    return oldLeader != newLeader
        && IntStream.rangeClosed(1, faults.getHighestNode())
            .anyMatch(
                node -> node != oldLeader && !areInterchangeable(stalls, faults, node, newLeader));
  }

  /**
   * Returns whether {@code replay} elected another new leader than {@code schedule}, and exchanging
   * the two in later steps cannot make up for that.
   */
  static boolean hasDifferentWinner(List<Step> schedule, Replay replay) {
    List<Step> steps = replay.steps();
    FaultLog faults = Transactions.splitSteps(steps).getFaults();
    for (int index = 0; index < steps.size(); index++) {
      if (steps.get(index).action() instanceof Action.AwaitLeader actual
          && schedule.get(replay.sourceIndexes()[index]).action()
              instanceof Action.AwaitLeader expected
          && actual.node() != expected.node()) {
        return actual.node() != faults.findLeader(index - 1)
            && !areInterchangeable(steps.subList(0, index), faults, actual.node(), expected.node());
      }
    }
    return false;
  }

  /**
   * Returns whether {@code steps} give both nodes the same faults, and neither a request once a
   * fault has started.
   */
  private static boolean areInterchangeable(
      List<Step> steps, FaultLog faults, int first, int second) {
    Set<Action> starts =
        steps.stream().map(Step::action).filter(Action::startsFault).collect(Collectors.toSet());
    return starts.stream()
            .allMatch(
                start ->
                    starts.contains(start.mapNodes(NodePermutation.createExchange(first, second))))
        && steps.stream()
            .dropWhile(step -> !step.action().startsFault())
            .noneMatch(
                step ->
                    step.isRequest()
                        && List.of(first, second).contains(faults.getNode(step.session())));
  }

  static Optional<Action.Rotate> findRotateAction(List<Step> schedule) {
    return schedule.stream()
        .map(Step::action)
        .filter(Action.Rotate.class::isInstance)
        .map(Action.Rotate.class::cast)
        .findFirst();
  }

  /**
   * Runs repetitions until one gets the recorded replies or the target fails. The result has the
   * steps of the last repetition, and a trace for each distinct set of replies.
   */
  static Replay replayRotation(
      Instance instance, Rotation rotation, ReplayObserver observer, AdaptiveTimeout timeout)
      throws InterruptedException {
    return repeatWhile(replay -> true, instance, rotation, observer, timeout);
  }

  private static Replay repeatWhile(
      Predicate<Replay> needsRepetition,
      Instance instance,
      Rotation rotation,
      ReplayObserver observer,
      AdaptiveTimeout timeout)
      throws InterruptedException {
    Action.Rotate rotate = rotation.rotate();
    if (!(instance.getDriver() instanceof RoutingDriver driver)
        || rotate.nodeCount() < 1
        || rotate.nodeCount() > driver.getDeployment().getNodeCount()) {
      throw new InvalidInputException(
          "the steps rotate over %d nodes, which the target does not have"
              .formatted(rotate.nodeCount()));
    }
    Map<Long, Repetitions.Trace> traces = new LinkedHashMap<>();
    for (int count = 1; ; count++) {
      Replay replay = runRepetition(instance, rotation, count - 1, observer, timeout);
      traces.merge(
          Traces.hashReplies(replay) + replay.failures().hashCode(),
          new Repetitions.Trace(replay, 1),
          (earlier, latest) -> new Repetitions.Trace(latest.replay(), earlier.count() + 1));
      if (count >= rotate.count()
          || !replay.isComplete()
          || hasRecordedReplies(rotation.steps(), replay)
          || !needsRepetition.test(replay)
          || !driver.closeSessionsAndEndFaults()) {
        return count == 1
            ? replay
            : new Replay(
                replay.steps(),
                replay.sourceIndexes(),
                replay.firstDivergentStep(),
                replay.failures(),
                replay.isComplete(),
                replay.targetLog(),
                new Repetitions(count, List.copyOf(traces.values()), new RaceCounts(0, 0, 0, 0)));
      }
    }
  }

  private static Replay runRepetition(
      Instance instance,
      Rotation rotation,
      int index,
      ReplayObserver observer,
      AdaptiveTimeout timeout)
      throws InterruptedException {
    Replay replay =
        ScheduleReplay.replayOnce(
            instance,
            rotation.createRepetition(index),
            observer,
            timeout,
            NodePermutation.createRotation(index, rotation.rotate().nodeCount()));
    return new Replay(
        rotation.restoreRepetition(replay.steps(), index),
        replay.sourceIndexes(),
        replay.firstDivergentStep(),
        replay.failures(),
        replay.isComplete(),
        replay.targetLog());
  }

  private static boolean hasRecordedReplies(List<Step> schedule, Replay replay) {
    int[] sourceIndexes = replay.sourceIndexes();
    return IntStream.range(0, sourceIndexes.length)
        .filter(index -> sourceIndexes[index] != ScheduleSource.ADDED_STEP)
        .allMatch(
            index -> {
              Reply recorded = schedule.get(sourceIndexes[index]).reply();
              // CLOSED also stands for a reply that the recording lacks.
              return recorded.equals(Reply.CLOSED)
                  || Traces.areEquivalentReplies(recorded, replay.steps().get(index).reply());
            });
  }
}

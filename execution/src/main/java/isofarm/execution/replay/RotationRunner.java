package isofarm.execution.replay;

import isofarm.base.InvalidInputException;
import isofarm.execution.AdaptiveTimeout;
import isofarm.execution.RaceCounts;
import isofarm.history.step.Action;
import isofarm.history.step.NodePermutation;
import isofarm.history.step.Reply;
import isofarm.history.step.Rotation;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.routing.RoutingDriver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Replays a {@link Rotation} on one instance. */
final class RotationRunner {
  private RotationRunner() {}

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
          || !driver.closeSessionsAndEndFaults()) {
        return new Replay(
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
        ScheduleReplay.replayOnce(instance, rotation.createRepetition(index), observer, timeout);
    return new Replay(
        rotation.restoreRepetition(replay.steps(), index),
        replay.sourceIndexes(),
        replay.firstDivergentStep(),
        replay.failures(),
        replay.isComplete(),
        instance.readLog(NodePermutation.createRotation(index, rotation.rotate().nodeCount())));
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

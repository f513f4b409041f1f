package isofarm.history.step;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A schedule whose failure depends on a placement that no recognized leader determines, such as the
 * primary of a key's shard, or on the lag of a replica. Each repetition of {@code steps} uses new
 * keys and moves every session and fault to the next node.
 *
 * <p>As a schedule, a rotation is its steps followed by {@link Action.Rotate}.
 */
public record Rotation(List<Step> steps, Action.Rotate rotate) {
  /**
   * A placement that has a probability of 1 in the node count is then missed in e^-4, or 2%, of the
   * replays.
   */
  private static final int REPETITIONS_PER_NODE = 4;

  /** A repetition without faults waits for no timeout, so it is at least this much shorter. */
  private static final int FAULT_COST_FACTOR = 16;

  /** Returns the step that makes {@code steps} a rotation over the nodes that they name. */
  public static Step createStep(List<Step> steps) {
    FaultLog faults = Transactions.splitSteps(steps).getFaults();
    int nodeCount = faults.getHighestNode();
    // Replication has at least three nodes, even if the steps name fewer.
    int count =
        REPETITIONS_PER_NODE
            * Math.max(3, nodeCount)
            * (faults.getFaultCount() == 0 ? FAULT_COST_FACTOR : 1);
    return new Step(0, new Action.Rotate(count, nodeCount), Reply.OK, 0);
  }

  /**
   * Returns the rotation that {@code schedule} stands for, if it ends with {@link Action.Rotate}.
   */
  public static Optional<Rotation> fromSchedule(List<Step> schedule) {
    int lastIndex = schedule.size() - 1;
    return lastIndex >= 0 && schedule.get(lastIndex).action() instanceof Action.Rotate rotate
        ? Optional.of(new Rotation(schedule.subList(0, lastIndex), rotate))
        : Optional.empty();
  }

  public List<Step> toSchedule() {
    return Stream.concat(steps.stream(), Stream.of(new Step(0, rotate, Reply.OK, 0))).toList();
  }

  /** Returns {@code steps} with the keys and nodes of repetition {@code index}. */
  public List<Step> createRepetition(int index) {
    return NodePermutation.renumberNodes(
        steps.stream().map(KeyPrefix.forRepetition(index)::addToStep).toList(),
        NodePermutation.createRotation(index, rotate.nodeCount()));
  }

  /**
   * Returns {@code recorded}, a recording of repetition {@code index}, with the keys and nodes of
   * {@code steps}.
   */
  public List<Step> restoreRepetition(List<Step> recorded, int index) {
    return NodePermutation.renumberNodes(
        recorded.stream().map(KeyPrefix.forRepetition(index)::removeFromStep).toList(),
        NodePermutation.createRotation(-index, rotate.nodeCount()));
  }

  /** Returns all repetitions as one plain schedule, in which each has its own sessions. */
  public List<Step> expandSteps() {
    int sessionCount = steps.stream().mapToInt(Step::session).max().orElse(0);
    List<Step> expanded = new ArrayList<>(steps);
    expanded.addAll(listClosingSteps());
    Rotation closed = new Rotation(List.copyOf(expanded), rotate);
    for (int index = 1; index < rotate.count(); index++) {
      for (Step step : closed.createRepetition(index)) {
        int session = step.session() == 0 ? 0 : step.session() + index * sessionCount;
        expanded.add(
            new Step(session, step.action(), step.reply(), step.delay(), step.raced(), null));
      }
    }
    return expanded;
  }

  /** Returns the steps that close the open sessions, end the active faults and await recovery. */
  private List<Step> listClosingSteps() {
    SortedSet<Integer> openSessions = new TreeSet<>();
    for (Step step : steps) {
      if (step.action() instanceof Action.Disconnect || step.reply().equals(Reply.CLOSED)) {
        openSessions.remove(step.session());
      } else if (step.action().hasSession()) {
        openSessions.add(step.session());
      }
    }
    List<Action> actions = new ArrayList<>();
    FaultLog faults = Transactions.splitSteps(steps).getFaults();
    faults
        .getEndIndexesByFault()
        .forEach(
            (index, endIndex) -> {
              if (endIndex >= steps.size()) {
                actions.add(((Action.FaultStart) steps.get(index).action()).createEnd());
              }
            });
    for (int node = 1; node <= rotate.nodeCount() && faults.getFaultCount() > 0; node++) {
      actions.add(new Action.AwaitRecovery(node, 0));
    }
    return Stream.concat(
            openSessions.stream()
                .map(session -> new Step(session, new Action.Disconnect(), Reply.OK, 0)),
            actions.stream().map(action -> new Step(0, action, Reply.OK, 0)))
        .toList();
  }
}

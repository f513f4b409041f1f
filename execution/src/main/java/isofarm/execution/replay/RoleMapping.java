package isofarm.execution.replay;

import isofarm.history.step.Action;
import isofarm.history.step.NodePermutation;
import isofarm.history.step.Step;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps the nodes of a schedule to those of an instance, so that each {@link Action.AwaitLeader}
 * step names the actual leader.
 *
 * <p>The leader before the first fault fixes the <em>initial</em> permutation, which applies from
 * the first step on, and which the recording of the replay does not show. If a fault then elects
 * another node than in the schedule, the two exchange their later steps. The recording shows that
 * exchange, because a history must give each process one number.
 */
final class RoleMapping {
  /** The steps at which the leader is measured: the last one after each fault or end of a fault. */
  private final BitSet measuredIndexes = new BitSet();

  /** The end of a fault must reach the nodes that its start did. */
  private final Map<String, IntUnaryOperator> mappingsBySubject = new HashMap<>();

  private final BitSet deferredConnectIndexes = new BitSet();
  private Action.@Nullable AwaitLeader initialLeader;
  private IntUnaryOperator initialMapping = IntUnaryOperator.identity();
  private IntUnaryOperator mapping = IntUnaryOperator.identity();
  private IntUnaryOperator leaderFinder = timeoutMillis -> 0;

  RoleMapping(List<Step> schedule) {
    int faultIndex = -1;
    for (int index = 0; index < schedule.size(); index++) {
      Action action = schedule.get(index).action();
      if (isFaultAction(action)) {
        faultIndex = index;
      } else if (action instanceof Action.AwaitLeader leader && faultIndex < 0) {
        initialLeader = leader;
      } else if (action instanceof Action.AwaitLeader) {
        measuredIndexes.clear(faultIndex, index);
        measuredIndexes.set(index);
      }
    }
    findDeferredConnects(schedule);
  }

  private void findDeferredConnects(List<Step> schedule) {
    Map<Integer, Integer> connectIndexesBySession = new HashMap<>();
    for (int index = 0; index < schedule.size() && !measuredIndexes.isEmpty(); index++) {
      Step step = schedule.get(index);
      Integer connectIndex = connectIndexesBySession.remove(step.session());
      if (step.action() instanceof Action.Connect) {
        connectIndexesBySession.put(step.session(), index);
      } else if (connectIndex != null && measuredIndexes.previousSetBit(index) > connectIndex) {
        deferredConnectIndexes.set(connectIndex);
      }
    }
  }

  /**
   * Returns whether step {@code index} connects a session whose next step follows a failover, and
   * whose node is therefore not yet known.
   */
  boolean defersConnect(int index) {
    return deferredConnectIndexes.get(index);
  }

  private static boolean isFaultAction(Action action) {
    return action instanceof Action.NodeAction || action instanceof Action.LinkAction;
  }

  /** {@code finder} maps a timeout in milliseconds to the actual leader, or to 0. */
  void acceptLeaderFinder(IntUnaryOperator finder) {
    leaderFinder = finder;
  }

  /** Finds the initial permutation on the first call, and returns whether it did. */
  boolean measureInitialLeader() {
    if (initialLeader == null) {
      return false;
    }
    measureLeader(initialLeader);
    initialLeader = null;
    initialMapping = mapping;
    return true;
  }

  /**
   * Returns the initial permutation, which exchanges at most two nodes and so is its own inverse.
   */
  IntUnaryOperator getInitialMapping() {
    return initialMapping;
  }

  /**
   * Returns {@code action}, which is about to be released as step {@code index}, with the nodes of
   * the instance.
   */
  Action mapAction(Action action, int index) {
    if (action instanceof Action.AwaitLeader leader && measuredIndexes.get(index)) {
      measureLeader(leader);
    } else if (action.startsFault()) {
      mappingsBySubject.putIfAbsent(action.formatSubject(), mapping);
      return action.mapNodes(mappingsBySubject.getOrDefault(action.formatSubject(), mapping));
    } else if (isFaultAction(action)) {
      return action.mapNodes(
          Objects.requireNonNullElse(mappingsBySubject.remove(action.formatSubject()), mapping));
    }
    return action.mapNodes(mapping);
  }

  private void measureLeader(Action.AwaitLeader step) {
    int actual = leaderFinder.applyAsInt(step.timeoutMillis());
    int expected = mapping.applyAsInt(step.node());
    if (actual != 0 && actual != expected) {
      mapping = mapping.andThen(NodePermutation.createExchange(expected, actual));
    }
  }
}

package isofarm.history.step;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;

/** The nodes and faults of a list of steps. */
public final class FaultLog {
  private final NavigableSet<Integer> killIndexes = new TreeSet<>();
  private final Int2IntOpenHashMap nodesBySession = new Int2IntOpenHashMap();
  private final NavigableMap<Integer, Integer> leadersByIndex = new TreeMap<>();
  private int highestNode = 1;
  private final NavigableMap<Integer, Integer> endIndexesByFault = new TreeMap<>();
  private final Map<List<Integer>, Integer> activeFaultsByNodes = new HashMap<>();

  void recordAction(int index, Step step) {
    Action action = step.action();
    if (action.startsFault()) {
      endIndexesByFault.put(index, Integer.MAX_VALUE);
      activeFaultsByNodes.put(action.listNodes(), index);
    } else if (!(action instanceof Action.AwaitRecovery)
        && activeFaultsByNodes.containsKey(action.listNodes())) {
      endIndexesByFault.put(activeFaultsByNodes.remove(action.listNodes()), index);
    }
    if (action instanceof Action.Connect connect) {
      nodesBySession.put(step.session(), connect.node());
      highestNode = Math.max(highestNode, connect.node());
    } else if (action instanceof Action.AwaitLeader leader) {
      leadersByIndex.put(index, leader.node());
    }
    highestNode = action.listNodes().stream().reduce(highestNode, Math::max);
    if (action instanceof Action.Kill) {
      killIndexes.add(index);
    }
  }

  public int getNode(int session) {
    return nodesBySession.getOrDefault(session, 1);
  }

  /**
   * Returns the leader at step {@code index}, or 0 if no step records one. The first recorded
   * leader also counts for the steps before it.
   */
  public int findLeader(int index) {
    return leadersByIndex.isEmpty()
        ? 0
        : Objects.requireNonNullElse(leadersByIndex.floorEntry(index), leadersByIndex.firstEntry())
            .getValue();
  }

  /**
   * Returns "the leader" if one of {@code nodes} leads at step {@code index}, else "a follower", or
   * "" if roles are unknown.
   */
  public String describeRole(List<Integer> nodes, int index) {
    int leader = findLeader(index);
    if (leader == 0) {
      return "";
    }
    return nodes.contains(leader) ? "the leader" : "a follower";
  }

  public int getHighestNode() {
    return highestNode;
  }

  /** Returns whether a step names a node other than the first. */
  public boolean hasSeveralNodes() {
    return highestNode > 1;
  }

  /** Returns the number of kills, pauses and stalls. */
  public int getFaultCount() {
    return endIndexesByFault.size();
  }

  /** Returns the index of each fault with that of its end, or with {@link Integer#MAX_VALUE}. */
  public NavigableMap<Integer, Integer> getEndIndexesByFault() {
    return endIndexesByFault;
  }

  /**
   * Returns whether a step from {@code startIndex} up to but excluding {@code endIndex} is a kill.
   */
  public boolean hasKillBetween(int startIndex, int endIndex) {
    Integer killIndex = killIndexes.ceiling(startIndex);
    return killIndex != null && killIndex < endIndex;
  }
}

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
  private final NavigableMap<Integer, Action.Quiesce> quietPeriods = new TreeMap<>();
  private final Int2IntOpenHashMap nodesBySession = new Int2IntOpenHashMap();
  private final NavigableMap<Integer, Integer> leadersByIndex = new TreeMap<>();

  /** The steps that start a fault of the recorded leader, after which another node may lead. */
  private final NavigableSet<Integer> leaderFaultIndexes = new TreeSet<>();

  private int highestNode = 1;
  private final NavigableMap<Integer, Integer> endIndexesByFault = new TreeMap<>();
  private final Map<String, Integer> activeFaultsBySubject = new HashMap<>();

  void recordAction(int index, Step step) {
    Action action = step.action();
    if (action.startsFault()) {
      endIndexesByFault.put(index, Integer.MAX_VALUE);
      if (action.listNodes().contains(findLeader(index))) {
        leaderFaultIndexes.add(index);
      }
      // The kill of a paused node also ends the pause.
      Integer replacedIndex = activeFaultsBySubject.put(action.formatSubject(), index);
      if (replacedIndex != null) {
        endIndexesByFault.put(replacedIndex, index);
      }
    } else if (activeFaultsBySubject.containsKey(action.formatSubject())) {
      endIndexesByFault.put(activeFaultsBySubject.remove(action.formatSubject()), index);
    }
    if (action instanceof Action.Connect connect) {
      nodesBySession.put(step.session(), connect.node());
      highestNode = Math.max(highestNode, connect.node());
    } else if (action instanceof Action.AwaitLeader leader) {
      leadersByIndex.put(index, leader.node());
    }
    highestNode = action.listNodes().stream().reduce(highestNode, Math::max);
  }

  void recordQuietPeriod(int index, Action.Quiesce period) {
    quietPeriods.put(index, period);
  }

  /** Returns, by index, the {@code quiesce} steps during which no statement was paused. */
  public NavigableMap<Integer, Action.Quiesce> getQuietPeriods() {
    return quietPeriods;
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
   * "" if roles are unknown, as they are after a fault of the leader until a step records one.
   */
  public String describeRole(List<Integer> nodes, int index) {
    int leader = findLeader(index);
    Integer faultIndex = leaderFaultIndexes.lower(index);
    Integer leaderIndex = leadersByIndex.floorKey(index);
    if (leader == 0
        || (leaderIndex == null
            ? hasFaultDuring(index, leadersByIndex.firstKey())
            : faultIndex != null && faultIndex > leaderIndex)) {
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

  public int getFaultCount() {
    return endIndexesByFault.size();
  }

  /** Returns the index of each fault with that of its end, or with {@link Integer#MAX_VALUE}. */
  public NavigableMap<Integer, Integer> getEndIndexesByFault() {
    return endIndexesByFault;
  }

  /** Returns whether a fault is active at any step from {@code firstIndex} to {@code lastIndex}. */
  public boolean hasFaultDuring(int firstIndex, int lastIndex) {
    return endIndexesByFault.headMap(lastIndex, true).values().stream()
        .anyMatch(endIndex -> endIndex >= firstIndex);
  }
}

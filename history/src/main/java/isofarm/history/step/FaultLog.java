package isofarm.history.step;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The nodes and faults of a list of steps. */
public final class FaultLog {
  private final NavigableSet<Integer> killIndexes = new TreeSet<>();
  private final Int2IntOpenHashMap nodesBySession = new Int2IntOpenHashMap();
  private int highestNode = 1;
  private int faultCount;

  void recordAction(int index, Step step) {
    Action action = step.action();
    faultCount += action.startsFault() ? 1 : 0;
    if (action instanceof Action.Connect connect) {
      nodesBySession.put(step.session(), connect.node());
      highestNode = Math.max(highestNode, connect.node());
    }
    highestNode = action.listNodes().stream().reduce(highestNode, Math::max);
    if (action instanceof Action.Kill) {
      killIndexes.add(index);
    }
  }

  public int getNode(int session) {
    return nodesBySession.getOrDefault(session, 1);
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
    return faultCount;
  }

  /**
   * Returns whether a step from {@code startIndex} up to but excluding {@code endIndex} is a kill.
   */
  public boolean hasKillBetween(int startIndex, int endIndex) {
    Integer killIndex = killIndexes.ceiling(startIndex);
    return killIndex != null && killIndex < endIndex;
  }
}

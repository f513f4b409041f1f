package isofarm.search.fault;

import isofarm.execution.Release;
import isofarm.history.step.Action;
import java.util.HashMap;
import java.util.Map;

/** Numbers the sessions of a run, and knows which of them a kill has closed. */
final class NodeSessions {
  private final Map<Integer, Integer> nodesByOpenSession = new HashMap<>();
  private int lastSession;

  /** Returns the step that connects a new session to {@code node}. */
  Release connectSession(int node) {
    nodesByOpenSession.put(++lastSession, node);
    return new Release(lastSession, new Action.Connect(node));
  }

  void recordKill(int node) {
    nodesByOpenSession.values().removeIf(each -> each == node);
  }

  boolean isOpen(int session) {
    return nodesByOpenSession.containsKey(session);
  }
}

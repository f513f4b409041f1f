package isofarm.target;

/** The state in which the released actions have left a node's processes. */
public enum NodeState {
  RUNNING,
  PAUSED,
  KILLED
}

package isofarm.history.step;

import java.util.BitSet;

/**
 * Tells, step by step, when a node has certainly lost its connections. Those of a node with a
 * deferred {@link Action.Kill} may work until its start.
 */
public final class DeferredKills {
  private final BitSet nodes = new BitSet();

  /** Records {@code action}, and returns whether it leaves its node without any connection. */
  public boolean recordAction(Action.NodeAction action) {
    if (action instanceof Action.Kill kill && kill.afterOutputCount() > 0) {
      nodes.set(kill.node());
      return false;
    }
    boolean disconnects =
        action instanceof Action.Kill
            || (action instanceof Action.Start && nodes.get(action.node()));
    if (disconnects) {
      nodes.clear(action.node());
    }
    return disconnects;
  }
}

package isofarm.target.sandbox;

import isofarm.sandbox.Node;
import isofarm.sandbox.Sandbox;
import isofarm.sandbox.network.Link;
import isofarm.target.Links;
import java.util.List;

/** The links of a sandbox, which sees every message without a proxy. */
record SandboxLinks(Sandbox sandbox, List<Node> nodes) implements Links {
  private Link getLink(int from, int to) {
    return sandbox.getLink(nodes.get(from - 1), nodes.get(to - 1));
  }

  @Override
  public void stallLink(int from, int to, int afterMessageCount) {
    getLink(from, to).stallAfter(afterMessageCount);
  }

  @Override
  public void delayMessage(int from, int to, int afterMessageCount) {
    getLink(from, to).delayMessage(afterMessageCount);
  }

  @Override
  public void healLink(int from, int to) {
    getLink(from, to).heal();
  }

  @Override
  public void resetLink(int from, int to) {
    getLink(from, to).resetConnections();
    healLink(from, to);
  }

  @Override
  public boolean hasStall(int from, int to) {
    return from != to && getLink(from, to).hasStall();
  }

  @Override
  public long getByteCount(int from, int to) {
    return from == to ? 0 : getLink(from, to).getByteCount();
  }

  @Override
  public long getMessageCount(int from, int to) {
    return from == to ? 0 : getLink(from, to).getMessageCount();
  }

  boolean hasAnyStall() {
    for (int from = 1; from <= nodes.size(); from++) {
      for (int to = 1; to <= nodes.size(); to++) {
        if (hasStall(from, to)) {
          return true;
        }
      }
    }
    return false;
  }
}

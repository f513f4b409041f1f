package isofarm.target.routing;

import isofarm.history.step.Reply;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the refusals of the nodes have shown about the primary. A <em>refusal</em> is an abort whose
 * reason has the word {@code NOTPRIMARY}, optionally followed by the number of the primary.
 */
public final class Redirects {
  static final int NO_NODE = 0;

  private static final Pattern REFUSAL = Pattern.compile("\\bNOTPRIMARY\\b(?: (\\d{1,2})(?!\\S))?");

  private final int nodeCount;

  // By node, the successor of its latest refusal, or NO_NODE.
  private final int[] writeSuccessors;
  private final int[] readSuccessors;

  private boolean hasRefusal;
  private int primary = NO_NODE;

  Redirects(int nodeCount) {
    this.nodeCount = nodeCount;
    writeSuccessors = new int[nodeCount + 1];
    readSuccessors = new int[nodeCount + 1];
  }

  public static Reply createRefusal(int primaryNode) {
    return new Reply.Failure("ABORTED NOTPRIMARY " + primaryNode);
  }

  static boolean isRefusal(Reply reply) {
    return Reply.isAborted(reply) && REFUSAL.matcher(((Reply.Failure) reply).text()).find();
  }

  /**
   * Returns the node to try after the {@code refusal} of {@code node}: the first other one that
   * {@code isRunning}, counted from the named primary or else from {@code node}. Returns {@link
   * #NO_NODE} if there is none.
   */
  int recordRefusal(int node, boolean isReadOnly, Reply refusal, IntPredicate isRunning) {
    hasRefusal = true;
    Matcher matcher = REFUSAL.matcher(((Reply.Failure) refusal).text());
    int named = matcher.find() && matcher.group(1) != null ? Integer.parseInt(matcher.group(1)) : 0;
    int first = named >= 1 && named <= nodeCount ? named : node;
    int successor = NO_NODE;
    for (int offset = 0; offset < nodeCount && successor == NO_NODE; offset++) {
      int candidate = 1 + (first - 1 + offset) % nodeCount;
      successor = candidate != node && isRunning.test(candidate) ? candidate : NO_NODE;
    }
    int[] successors = isReadOnly ? readSuccessors : writeSuccessors;
    // The refusal outdates the earlier one that leads back to this node, so no cycle forms.
    for (int each = successor; each != NO_NODE; each = successors[each]) {
      if (successors[each] == node) {
        successors[each] = NO_NODE;
      }
    }
    successors[node] = successor;
    return successor;
  }

  /** Returns the node of the latest committed write, or {@link #NO_NODE}. */
  int getPrimary() {
    return primary;
  }

  void recordCommittedWrite(int node) {
    primary = node;
    writeSuccessors[node] = NO_NODE;
    readSuccessors[node] = NO_NODE;
  }

  /** A replica may refuse reads only while it catches up, and no probe would notice the end. */
  void forgetReadRefusals() {
    Arrays.fill(readSuccessors, NO_NODE);
  }

  boolean hasRefusal() {
    return hasRefusal;
  }

  /** Returns the node at which the latest refusals end if they are followed from {@code node}. */
  int findServingNode(int node, boolean isReadOnly) {
    int[] successors = isReadOnly ? readSuccessors : writeSuccessors;
    int servingNode = node;
    while (successors[servingNode] != NO_NODE) {
      servingNode = successors[servingNode];
    }
    return servingNode;
  }
}

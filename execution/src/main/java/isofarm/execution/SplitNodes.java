package isofarm.execution;

import isofarm.history.step.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The nodes that a pause, a partition or a disk hold may have separated from their peers since the
 * last recovery.
 */
final class SplitNodes {
  /** A node, or the two ends of a stalled link. */
  private final Set<List<Integer>> subjects = new LinkedHashSet<>();

  void recordFault(Action action) {
    if (action instanceof Action.Pause
        || action instanceof Action.Stall
        || action instanceof Action.DiskHold) {
      subjects.add(action.listNodes());
    }
  }

  /** Returns few nodes that together take part in every recorded fault, and forgets the faults. */
  List<Integer> takeNodes() {
    List<Integer> nodes = new ArrayList<>();
    while (!subjects.isEmpty()) {
      List<Integer> ends = subjects.stream().flatMap(List::stream).toList();
      int node =
          Collections.max(ends, Comparator.comparingInt(end -> Collections.frequency(ends, end)));
      subjects.removeIf(subject -> subject.contains(node));
      nodes.add(node);
    }
    return nodes;
  }
}

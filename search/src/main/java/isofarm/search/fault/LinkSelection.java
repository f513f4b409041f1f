package isofarm.search.fault;

import isofarm.history.step.Action;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Chooses the links that an outage stalls. */
final class LinkSelection {
  private LinkSelection() {}

  /** Returns, for each link, a stall whose count is that of the link's messages so far. */
  static List<Action.Stall> countMessages(FaultTarget target) {
    return listLinks(target.listNodes()).stream()
        .map(
            link ->
                new Action.Stall(
                    link.from(),
                    link.to(),
                    (int) target.state().getMessageCount(link.from(), link.to())))
        .toList();
  }

  /**
   * Returns stalls that cut {@code node} off in one or both directions, from one or all other
   * nodes.
   */
  static List<Action.Stall> drawPartition(List<Integer> nodes, int node, SeededRandom random) {
    int peer = random.drawElement(nodes.stream().filter(other -> other != node).toList());
    Predicate<Action.Stall> isStalled =
        switch (random.drawWeightedIndex(new int[] {65, 20, 10, 5})) {
          case 0 -> link -> link.from() == node || link.to() == node;
          case 1 -> link -> link.from() == node;
          case 2 -> link -> link.to() == node;
          default -> link -> Set.of(link.from(), link.to()).equals(Set.of(node, peer));
        };
    return listLinks(nodes).stream().filter(isStalled).toList();
  }

  /**
   * Returns stalls that take effect during a repetition of the statement that ran between two
   * results of {@link #countMessages}: of one link that it used, or of all that share their sender
   * or their receiver.
   */
  static List<Action.Stall> drawUsedLinks(
      List<Action.Stall> before, List<Action.Stall> after, SeededRandom random) {
    List<Action.Stall> candidates = new ArrayList<>();
    for (int index = 0; index < after.size(); index++) {
      Action.Stall link = after.get(index);
      IntStream.range(0, link.afterMessageCount() - before.get(index).afterMessageCount())
          .forEach(count -> candidates.add(new Action.Stall(link.from(), link.to(), count)));
    }
    random.shuffleElements(candidates);
    int extent = random.drawWeightedIndex(new int[] {55, 35, 10});
    Map<List<Integer>, Action.Stall> stallsByLink = new LinkedHashMap<>();
    for (Action.Stall stall : candidates) {
      Action.Stall first = candidates.get(0);
      if ((extent == 2 || stall.from() == first.from())
          && (extent == 1 || stall.to() == first.to())) {
        stallsByLink.putIfAbsent(List.of(stall.from(), stall.to()), stall);
      }
    }
    return List.copyOf(stallsByLink.values());
  }

  private static List<Action.Stall> listLinks(List<Integer> nodes) {
    return nodes.stream()
        .flatMap(
            from ->
                nodes.stream()
                    .filter(to -> !to.equals(from))
                    .map(to -> new Action.Stall(from, to, 0)))
        .toList();
  }
}

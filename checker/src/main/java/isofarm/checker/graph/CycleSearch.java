package isofarm.checker.graph;

import static isofarm.checker.graph.DependencyGraph.createMask;
import static isofarm.checker.graph.Subgraph.RW_MASK;
import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.PathSearch.Scope;
import isofarm.history.proof.EdgeType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Reports closed walks that a model forbids: at least one per component that has any. */
public final class CycleSearch {
  /** The edge visits that the seeds of one component share, per search scope. */
  private static final int COMPONENT_STEP_LIMIT = 32_768;

  /** The edge visits that each seed gets however many seeds its component has. */
  private static final int MINIMUM_SEED_STEP_LIMIT = 48;

  /** If the limited searches find nothing, unlimited ones start until they use this per state. */
  private static final int DEEP_STEPS_PER_STATE = 16;

  private static final int WW_MASK = createMask(EdgeType.WW);
  private static final int WR_MASK = createMask(EdgeType.WR);

  private final DependencyGraph graph;
  private final ModelRules rules;
  private final PathSearch pathSearch;
  private final Consumer<List<Dependency>> consumer;

  private CycleSearch(
      DependencyGraph graph, ModelRules rules, Consumer<List<Dependency>> consumer) {
    this.graph = graph;
    this.rules = rules;
    this.consumer = consumer;
    pathSearch = new PathSearch(graph);
  }

  /** Returns whether {@code graph} has a cycle that {@code rules} forbid. */
  public static boolean hasCycle(DependencyGraph graph, ModelRules rules) {
    return !findCyclicVertices(graph, rules).isEmpty();
  }

  /** Returns the vertices of the cycles that {@code rules} forbid. */
  public static BitSet findCyclicVertices(DependencyGraph graph, ModelRules rules) {
    return findForbidden(graph, rules).getCyclicVertices();
  }

  /** Passes walks to {@code consumer}, and returns the vertices of all forbidden cycles. */
  public static BitSet findCycles(
      DependencyGraph graph, ModelRules rules, Consumer<List<Dependency>> consumer) {
    Components forbidden = findForbidden(graph, rules);
    BitSet cyclicVertices = forbidden.getCyclicVertices();
    if (cyclicVertices.isEmpty()) {
      return cyclicVertices;
    }
    CycleSearch search = new CycleSearch(graph, rules, consumer);
    if (rules.includesProcessOrder()) {
      search.searchClasses(findForbidden(graph, rules, 0, cyclicVertices));
    }
    if (rules.includesRealTimeOrder()) {
      search.searchClasses(
          findForbidden(graph, rules, createMask(EdgeType.PROCESS), cyclicVertices));
    }
    search.searchClasses(forbidden);
    return cyclicVertices;
  }

  private static Components findForbidden(DependencyGraph graph, ModelRules rules) {
    BitSet allVertices = new BitSet();
    allVertices.set(0, graph.getVertexCount());
    return findForbidden(graph, rules, rules.getOrderMask(), allVertices);
  }

  /** Returns the components of the cycles that {@code rules} forbid with these order edges. */
  private static Components findForbidden(
      DependencyGraph graph, ModelRules rules, int orderMask, BitSet vertices) {
    return new Components(rules.createSubgraph(graph, orderMask), vertices);
  }

  /** Searches for G0, G1c, G-single and G-nonadjacent, and G2, in that order. */
  private void searchClasses(Components forbidden) {
    int allMask = forbidden.getSubgraph().typeMask();
    int flowMask = allMask & ~RW_MASK;
    boolean forbidsG2 = rules.rwMask() != 0 && !rules.allowsAdjacentRw();
    Components nonAdjacent = forbidsG2 ? narrowComponents(forbidden, allMask, true) : forbidden;
    Components flow = narrowComponents(nonAdjacent, flowMask, false);
    searchComponents(narrowComponents(flow, flowMask & ~WR_MASK, false), WW_MASK, 0, 0);
    searchComponents(flow, WR_MASK, 0, 0);
    if (rules.rwMask() != 0) {
      searchComponents(nonAdjacent, RW_MASK, flowMask, flowMask);
    }
    if (forbidsG2) {
      searchComponents(forbidden, RW_MASK, RW_MASK, allMask);
    }
  }

  /** Returns the components of a subgraph whose cycles are all cycles of {@code outer}. */
  private Components narrowComponents(Components outer, int typeMask, boolean forbidsAdjacentRw) {
    return new Components(
        new Subgraph(graph, typeMask, forbidsAdjacentRw), outer.getCyclicVertices());
  }

  /** From each seed, tries the preferred masks unless they are 0, and then the whole subgraph. */
  private void searchComponents(
      Components components, int seedMask, int preferredSecondMask, int preferredLaterMask) {
    Subgraph subgraph = components.getSubgraph();
    Scope whole = new Scope(subgraph, components, subgraph.typeMask(), subgraph.typeMask());
    Scope preferred = new Scope(subgraph, components, preferredSecondMask, preferredLaterMask);
    for (int[] states : components.listComponents()) {
      IntArrayList seeds = listSeeds(whole, states, seedMask);
      if (seeds.isEmpty()) {
        continue;
      }
      int stepLimit = Math.max(MINIMUM_SEED_STEP_LIMIT, 2 * COMPONENT_STEP_LIMIT / seeds.size());
      // With adjacent rw edges, a walk whose second edge is not rw is found from another seed.
      boolean triesWhole = preferredSecondMask != RW_MASK;
      boolean hasPreferredWalk = false;
      boolean hasWalk = false;
      IntArrayList unfinishedSeeds = new IntArrayList();
      for (int index = 0; index < seeds.size(); index += 2) {
        int origin = seeds.getInt(index);
        int edge = seeds.getInt(index + 1);
        if (preferredSecondMask != 0) {
          if (reportWalk(preferred, origin, edge, stepLimit)) {
            hasPreferredWalk = true;
            continue;
          } else if (!hasPreferredWalk && pathSearch.getStepCount() > stepLimit) {
            unfinishedSeeds.add(origin);
            unfinishedSeeds.add(edge);
          }
        }
        hasWalk |= triesWhole && reportWalk(whole, origin, edge, stepLimit);
      }
      long deepStepLimit = (long) DEEP_STEPS_PER_STATE * states.length;
      if (!hasPreferredWalk
          && !searchDeeply(preferred, unfinishedSeeds, deepStepLimit)
          && !hasWalk) {
        // Every seed lies on a closed walk of the whole subgraph, so this search cannot fail.
        searchDeeply(whole, seeds, deepStepLimit);
      }
    }
  }

  /** Runs unlimited searches from the first seeds, at least one. Returns whether any succeeded. */
  private boolean searchDeeply(Scope scope, IntArrayList seeds, long totalStepLimit) {
    boolean hasWalk = false;
    long stepCount = 0;
    for (int index = 0; index < seeds.size() && stepCount < totalStepLimit; index += 2) {
      hasWalk |= reportWalk(scope, seeds.getInt(index), seeds.getInt(index + 1), Integer.MAX_VALUE);
      stepCount += pathSearch.getStepCount();
    }
    return hasWalk;
  }

  /** Returns pairs of a state and an edge of {@code seedMask} that stays in its component. */
  private IntArrayList listSeeds(Scope scope, int[] states, int seedMask) {
    IntArrayList seeds = new IntArrayList();
    for (int state : states) {
      for (int edge = graph.getFirstEdge(state >> 1);
          edge != NONE;
          edge = graph.getNextEdge(edge)) {
        int next =
            (graph.getTypeBit(edge) & seedMask) == 0
                ? NONE
                : scope.subgraph().followEdge(state, edge);
        if (next != NONE && scope.components().areConnected(state, next)) {
          seeds.add(state);
          seeds.add(edge);
        }
      }
    }
    return seeds;
  }

  private boolean reportWalk(Scope scope, int origin, int edge, int stepLimit) {
    List<Dependency> walk = pathSearch.findWalk(scope, origin, edge, stepLimit);
    if (!walk.isEmpty()) {
      consumer.accept(walk);
    }
    return !walk.isEmpty();
  }
}

package isofarm.checker.graph;

import static isofarm.checker.graph.DependencyGraph.createMask;
import static isofarm.checker.graph.Subgraph.RW_MASK;
import static isofarm.history.table.History.NONE;

import isofarm.checker.graph.PathSearch.Scope;
import isofarm.config.ConsistencyModel;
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
  private final BitSet cyclicVertices;
  private final PathSearch pathSearch;
  private final Consumer<List<Dependency>> consumer;

  private CycleSearch(
      DependencyGraph graph, BitSet cyclicVertices, Consumer<List<Dependency>> consumer) {
    this.graph = graph;
    this.cyclicVertices = cyclicVertices;
    this.consumer = consumer;
    pathSearch = new PathSearch(graph);
  }

  public static void findCycles(
      DependencyGraph graph, ConsistencyModel model, Consumer<List<Dependency>> consumer) {
    ModelRules rules = ModelRules.forModel(model);
    int dataMask = WW_MASK | WR_MASK | rules.rwMask();
    BitSet cyclicVertices =
        findCyclicVertices(
            new Subgraph(graph, dataMask | rules.getOrderMask(), rules.allowsAdjacentRw()));
    if (cyclicVertices.isEmpty()) {
      return;
    }
    CycleSearch search = new CycleSearch(graph, cyclicVertices, consumer);
    search.searchClasses(rules, 0);
    if (rules.includesProcessOrder()) {
      search.searchClasses(rules, createMask(EdgeType.PROCESS));
    }
    if (rules.includesRealTimeOrder()) {
      search.searchClasses(rules, rules.getOrderMask());
    }
  }

  private static BitSet findCyclicVertices(Subgraph subgraph) {
    BitSet allVertices = new BitSet();
    allVertices.set(0, subgraph.graph().getVertexCount());
    BitSet cyclicVertices = new BitSet();
    for (int[] states : new Components(subgraph, allVertices).listComponents()) {
      for (int state : states) {
        cyclicVertices.set(state >> 1);
      }
    }
    return cyclicVertices;
  }

  /** Searches for G0, G1c, G-single and G-nonadjacent, and G2, in that order. */
  private void searchClasses(ModelRules rules, int orderMask) {
    int flowMask = WW_MASK | WR_MASK | orderMask;
    int allMask = flowMask | rules.rwMask();
    searchSubgraph(new Subgraph(graph, WW_MASK | orderMask, false), WW_MASK, 0, 0);
    searchSubgraph(new Subgraph(graph, flowMask, false), WR_MASK, 0, 0);
    if (rules.rwMask() != 0) {
      searchSubgraph(new Subgraph(graph, allMask, true), RW_MASK, flowMask, flowMask);
    }
    if (rules.rwMask() != 0 && !rules.allowsAdjacentRw()) {
      searchSubgraph(new Subgraph(graph, allMask, false), RW_MASK, RW_MASK, allMask);
    }
  }

  /** From each seed, tries the preferred masks unless they are 0, and then the whole subgraph. */
  private void searchSubgraph(
      Subgraph subgraph, int seedMask, int preferredSecondMask, int preferredLaterMask) {
    Components components = new Components(subgraph, cyclicVertices);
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

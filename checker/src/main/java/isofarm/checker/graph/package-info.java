/**
 * The dependency graph and the search for its cycles.
 *
 * <p>The verdict comes from strongly connected components, so it is exact. Snapshot isolation
 * forbids the cycles with no two adjacent rw edges (Cerone and Gotsman, "Analysing Snapshot
 * Isolation", 2016); those are the cycles of the product graph over (vertex, arrived by rw). Inside
 * a component, a breadth-first search with a step limit starts from every seed edge, and a few
 * searches without a limit run if they all fail.
 */
@NullMarked
package isofarm.checker.graph;

import org.jspecify.annotations.NullMarked;

/**
 * Derives the version orders of registers that a model forces, to a fixed point.
 *
 * <p>Version A of a key precedes version B if the opposite order would close a forbidden cycle:
 * that is, if a path leads from the writer of A to the writer of B, or to a reader of B. The order
 * gives a ww edge from A to B, and an rw edge from each reader of A to B, which extend further
 * paths. This is the saturation of Biswas and Enea ("On the Complexity of Checking Transactional
 * Consistency", 2019) that AWDIT uses, over the edges of the checked model.
 *
 * <p>A round starts from a topological order of the events. If that order explains every read, it
 * is an execution, and nothing can contradict it. Otherwise a worklist maintains the transitive
 * closure within a window of the order, and searches cover distant versions. Only a reported cycle
 * pays for finding the paths that its proof cites.
 */
@NullMarked
package isofarm.checker.derivation;

import org.jspecify.annotations.NullMarked;

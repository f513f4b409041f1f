package isofarm.checker.derivation;

import isofarm.checker.graph.Dependency;
import java.util.List;

/**
 * Two versions of a key in the order that a model forces.
 *
 * @param read the read of {@code later} at which {@code path} ends, or {@code NONE} if it ends at
 *     {@code later}
 * @param path the dependencies that lead from the transaction of {@code earlier}
 */
public record ForcedOrder(int earlier, int later, int read, List<Dependency> path) {}

package isofarm.history.proof;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One dependency of a cycle.
 *
 * @param key null for process and real-time edges
 * @param evidence the operations that imply the edge, including those of third transactions
 */
public record Edge(
    long from, long to, EdgeType type, @Nullable String key, List<Observation> evidence) {}

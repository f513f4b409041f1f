package isofarm.history.proof;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One dependency of a cycle.
 *
 * @param key null for process and real-time edges
 * @param evidence the operations that imply the edge, including those of third transactions
 * @param derivation the index in {@link Proof#derivations} of the version order that the edge
 *     needs, or null if {@code evidence} suffices
 */
public record Edge(
    long from,
    long to,
    EdgeType type,
    @Nullable String key,
    List<Observation> evidence,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer derivation) {
  /**
   * Returns whether the last evidence of an anti-dependency is the reader's own write to the key.
   * Snapshot isolation forbids such an edge between concurrent transactions, as it does ww.
   */
  public boolean citesWriteConflict() {
    return type.isAntiDependency()
        && evidence.size() > 2
        && evidence.get(evidence.size() - 1).transaction() == from;
  }
}

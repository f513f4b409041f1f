package isofarm.history.proof;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The proof that a model forces one version of a register before another: the opposite order would
 * close {@code path} to a forbidden cycle.
 *
 * @param earlier the last write of one committed transaction to the key
 * @param later the last write of another
 * @param read a read that returned {@code later}, or null
 * @param path edges from the transaction of {@code earlier} to that of {@code read}, or to that of
 *     {@code later} if {@code read} is null; they cite only preceding derivations
 */
public record Derivation(
    Observation earlier, Observation later, @Nullable Observation read, List<Edge> path) {
  /** Returns the cited operations outside {@code path}. */
  public List<Observation> listEvidence() {
    return read == null ? List.of(earlier, later) : List.of(earlier, later, read);
  }
}

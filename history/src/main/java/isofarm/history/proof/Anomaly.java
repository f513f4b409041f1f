package isofarm.history.proof;

import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.config.ConsistencyModel;

/**
 * One proved violation.
 *
 * @param anomaly the common name, such as {@code lost-update}; this is the anomaly type that
 *     shrinking preserves
 * @param adyaClass Adya's name as Elle spells it, such as {@code G2-item}
 * @param signature the anomaly type and the cycle's edge types, invariant under rotation and
 *     renaming
 */
public record Anomaly(
    String anomaly,
    @JsonProperty("class") String adyaClass,
    String signature,
    ConsistencyModel weakestViolatedModel,
    Proof proof)
    implements Failure {
  public Anomaly withProof(Proof newProof) {
    return new Anomaly(anomaly, adyaClass, signature, weakestViolatedModel, newProof);
  }

  /**
   * Returns whether the proof is a cycle of read and write edges between acknowledged commits,
   * which P2 requires of a confirmed anomaly.
   */
  @Override
  public boolean isConfirmable() {
    return !proof.cycle().isEmpty()
        && proof.abortCases().isEmpty()
        && !anomaly.endsWith("-realtime")
        && proof.listEdges().stream().noneMatch(edge -> edge.type().isOrder());
  }
}

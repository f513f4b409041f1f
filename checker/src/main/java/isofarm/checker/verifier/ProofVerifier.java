package isofarm.checker.verifier;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import java.util.List;
import java.util.Optional;

/** Decides whether a history proves an anomaly. */
@SuppressWarnings("DoNotCallSuggester")
public final class ProofVerifier {
  private ProofVerifier() {}

  /** Returns why the proof is rejected, or empty if it shows a violation of {@code model}. */
  public static Optional<String> verifyProof(
      List<Step> steps, ConsistencyModel model, Anomaly anomaly) {
    throw new UnsupportedOperationException();
  }
}

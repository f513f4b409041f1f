package isofarm.checker.render;

import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Edge;
import java.util.List;
import java.util.function.LongFunction;

/** Explains a proof in sentences that cite the observed values. */
@SuppressWarnings("DoNotCallSuggester")
public final class ProofText {
  private ProofText() {}

  /** Returns one plain-text sentence per edge, then the conclusion. */
  public static List<String> describeProof(Anomaly anomaly, LongFunction<String> transactionNames) {
    throw new UnsupportedOperationException();
  }

  /** Returns the sentence that justifies {@code edge}. */
  public static String describeEdge(Edge edge, LongFunction<String> transactionNames) {
    throw new UnsupportedOperationException();
  }
}

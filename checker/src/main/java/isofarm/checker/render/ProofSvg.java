package isofarm.checker.render;

import isofarm.history.proof.Anomaly;
import java.util.function.LongFunction;

/** Draws a proof. */
@SuppressWarnings("DoNotCallSuggester")
public final class ProofSvg {
  private ProofSvg() {}

  /** Returns an {@code svg} element that is valid as a file and inline in HTML. */
  public static String renderProof(Anomaly anomaly, LongFunction<String> transactionNames) {
    throw new UnsupportedOperationException();
  }
}

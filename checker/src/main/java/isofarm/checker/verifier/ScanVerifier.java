package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.checker.verifier.RecordedHistory.Scan;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Verb;
import java.util.List;

/** Verifies that the cited rows of one scan break its order, range or limit. */
final class ScanVerifier {
  private ScanVerifier() {}

  static void verifyScan(RecordedHistory history, Anomaly anomaly) {
    List<Observation> cited = anomaly.proof().observations();
    require(anomaly.signature().equals(anomaly.anomaly()), "the signature does not match the name");
    require(!cited.isEmpty(), "no operation is cited");
    Observation first = cited.get(0);
    Observation last = cited.get(cited.size() - 1);
    require(
        history.getTransaction(first.transaction()).outcome() == Outcome.COMMITTED,
        "a cited read is not committed");
    Scan scan =
        history
            .findScan(first.transaction(), first.operation())
            .orElseThrow(() -> new Rejection("the cited operation is no malformed scan"));
    require(
        first.verb() == Verb.SCAN && scan.rows().containsAll(cited),
        "the scan did not return a cited row");
    boolean isPair =
        cited.size() == 2 && scan.rows().indexOf(first) < scan.rows().lastIndexOf(last);
    ScanOptions options = scan.request().getScanOptions();
    boolean isShown =
        switch (anomaly.anomaly()) {
          case "duplicate-row" -> isPair && first.key().equals(last.key());
          case "unordered-scan" ->
              isPair
                  && Integer.signum(first.key().compareTo(last.key()))
                      == (options.isReverse() ? -1 : 1);
          case "row-beyond-limit" ->
              cited.size() == 1
                  && options.hasLimit()
                  && scan.rows().lastIndexOf(first) >= options.limit();
          case "row-out-of-range" -> cited.size() == 1 && !scan.request().coversKey(first.key());
          default -> false;
        };
    require(isShown, "the cited operations do not show " + anomaly.anomaly());
  }
}

package isofarm.report.timeline;

import isofarm.checker.render.ProofText;
import isofarm.history.proof.AbortCase;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.report.table.ControlCharacters;
import java.util.ArrayList;
import java.util.List;

/**
 * A proof in sentences that use a timeline's transaction names.
 *
 * @param sentences one for each edge of the cycle, or for each observation of a violation with no
 *     cycle, and then those of the version orders and unknown outcomes; {@link
 *     Timeline.Event#sentenceIndexes} refers to them
 */
public record Explanation(List<String> sentences, String conclusion) {
  public static Explanation explainProof(Timeline timeline) {
    Failure failure = timeline.failure();
    Failure committed =
        failure instanceof Anomaly anomaly
            ? anomaly.withProof(anomaly.proof().withAbortCases(List.of()))
            : failure;
    List<String> lines =
        new ArrayList<>(ProofText.describeProof(committed, timeline::getTransactionName));
    // The sentences of the cycle come first, because its picture refers to them by index.
    for (AbortCase abortCase : failure.proof().abortCases()) {
      lines.add(
          lines.size() - 1,
          "This assumes that %s committed, which is unknown. If it did not: %s"
              .formatted(
                  timeline.getTransactionName(abortCase.transaction()),
                  String.join(
                      " ",
                      ProofText.describeProof(abortCase.anomaly(), timeline::getTransactionName))));
    }
    lines.replaceAll(ControlCharacters::escapeLine);
    return new Explanation(
        List.copyOf(lines.subList(0, lines.size() - 1)), lines.get(lines.size() - 1));
  }
}

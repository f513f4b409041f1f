package isofarm.report.timeline;

import isofarm.checker.render.ProofText;
import isofarm.history.finding.Counterexample;
import isofarm.report.table.ControlCharacters;
import java.util.List;

/**
 * A proof in sentences that use a timeline's transaction names.
 *
 * @param edgeSentences one for each edge of the cycle, in order
 * @param closingSentences the conclusion, and the evidence of a violation with no cycle
 */
public record Explanation(List<String> edgeSentences, List<String> closingSentences) {
  public static Explanation explainProof(Counterexample counterexample, Timeline timeline) {
    List<String> sentences =
        ProofText.describeProof(counterexample.anomaly(), timeline::getTransactionName).stream()
            .map(ControlCharacters::escapeLine)
            .toList();
    int edgeCount = counterexample.anomaly().proof().cycle().size();
    return new Explanation(
        sentences.subList(0, edgeCount), sentences.subList(edgeCount, sentences.size()));
  }
}

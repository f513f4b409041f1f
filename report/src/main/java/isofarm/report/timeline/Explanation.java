package isofarm.report.timeline;

import isofarm.checker.render.ProofText;
import isofarm.report.table.ControlCharacters;
import java.util.List;

/**
 * A proof in sentences that use a timeline's transaction names.
 *
 * @param sentences one for each edge of the cycle, or for each observation of a violation with no
 *     cycle; {@link Timeline.Event#sentenceIndexes} refers to them
 */
public record Explanation(List<String> sentences, String conclusion) {
  public static Explanation explainProof(Timeline timeline) {
    List<String> lines =
        ProofText.describeProof(timeline.failure(), timeline::getTransactionName).stream()
            .map(ControlCharacters::escapeLine)
            .toList();
    return new Explanation(lines.subList(0, lines.size() - 1), lines.get(lines.size() - 1));
  }
}

package isofarm.report.text;

import static isofarm.report.table.ControlCharacters.escapeLine;

import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.report.table.CaseFacts;
import isofarm.report.table.Fact;
import isofarm.report.table.GroupRow;
import isofarm.report.timeline.Explanation;
import isofarm.report.timeline.Timeline;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The terminal form of a case: its timeline, its proof in sentences and its replay command. */
public final class CaseText {
  private CaseText() {}

  public static String renderCase(Case shownCase, String replayCommand) {
    return describeCase(shownCase) + formatCommand(replayCommand);
  }

  /** Renders the best case of {@code row}, with its remarks. */
  public static String renderBestCase(Case shownCase, GroupRow row, String replayCommand) {
    return describeCase(
            shownCase, CaseFacts.listRemarks(shownCase, row.findBestCase().orElseThrow(), row))
        + formatCommand(replayCommand);
  }

  private static String formatCommand(String replayCommand) {
    return "\n  Replay: " + escapeLine(replayCommand) + "\n";
  }

  /** Renders a case without a replay command. */
  public static String describeCase(Case shownCase) {
    return describeCase(shownCase, CaseFacts.describeProbes(shownCase));
  }

  private static String describeCase(Case shownCase, List<Fact> remarks) {
    Counterexample counterexample = shownCase.counterexample();
    return escapeLine(
            "Case " + shownCase.id() + ": " + CaseFacts.describeFailure(counterexample.failure()))
        + "\n  "
        + CaseFacts.describeStrength(shownCase)
        + "\n  "
        + escapeLine(CaseFacts.describeOrigin(shownCase.origin()))
        + remarks.stream()
            .map(fact -> "\n  " + escapeLine(fact.label() + ": " + fact.value()))
            .collect(Collectors.joining())
        + "\n\n"
        + renderCounterexample(counterexample);
  }

  /** Renders the timeline, the SQL statements if there are any, and the proof. */
  public static String renderCounterexample(Counterexample counterexample) {
    Timeline timeline = Timeline.layOutSchedule(counterexample);
    StringBuilder text = new StringBuilder(TimelineText.renderTimeline(timeline));
    appendStatements(text, timeline);
    Explanation explanation = Explanation.explainProof(timeline);
    List<String> sentences = explanation.sentences();
    text.append('\n');
    for (int index = 0; index < sentences.size(); index++) {
      text.append("  [").append(index + 1).append("] ").append(sentences.get(index)).append('\n');
    }
    return text.append("  ").append(explanation.conclusion()).append('\n').toString();
  }

  private static void appendStatements(StringBuilder text, Timeline timeline) {
    List<Timeline.Event> events =
        timeline.listEvents().stream().filter(event -> event.sql() != null).toList();
    if (!events.isEmpty()) {
      text.append("\n  Step  Session  SQL\n");
    }
    for (Timeline.Event event : events) {
      text.append(
          String.format(
              Locale.ROOT, "  %4d  %7d  %s\n", event.stepNumber(), event.session(), event.sql()));
    }
  }
}

package isofarm.report.ci;

import static java.util.stream.Collectors.joining;

import isofarm.api.report.CampaignReport;
import isofarm.report.table.CampaignTables;
import isofarm.report.table.Cell;
import isofarm.report.table.ControlCharacters;
import isofarm.report.table.Fact;
import isofarm.report.table.GroupRow;
import isofarm.report.table.Table;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Renders a campaign as GitHub-flavored Markdown, for a ticket or a CI job summary. */
public final class MarkdownReport {
  /** Inline markup, and the characters that start a mention, a reference or an automatic link. */
  private static final Pattern MARKUP = Pattern.compile("[\\\\`*_\\[\\]<>|&~#@$]|:(?=//)");

  private MarkdownReport() {}

  /**
   * Renders the report.
   *
   * @param caseTexts the terminal form of the best case, by group id; may omit groups
   */
  public static String renderReport(
      CampaignReport report, ReportVerdict verdict, Map<String, String> caseTexts) {
    StringBuilder text = new StringBuilder();
    text.append("# isofarm: ").append(escapeText(report.summary().name())).append("\n\n");
    String[] reasonLines = verdict.reason().strip().split("\n", 2);
    text.append("**").append(escapeText(reasonLines[0].strip())).append("**\n\n");
    if (reasonLines.length > 1) {
      text.append(ControlCharacters.escapeLog(reasonLines[1]).indent(4)).append('\n');
    }
    text.append(escapeText(CampaignTables.describeCampaign(report.summary()))).append(".\n\n");
    for (Fact fact : CampaignTables.listFacts(report, /* includesCommands= */ true)) {
      text.append("- ")
          .append(fact.label())
          .append(": ")
          .append(escapeText(fact.value()))
          .append('\n');
    }
    CampaignTables.listTables(report).forEach(table -> appendTable(text, table));
    for (GroupRow row : GroupRow.listGroups(report)) {
      String caseText = caseTexts.get(row.group().id());
      if (caseText != null && row.isOpen()) {
        text.append("\n## ").append(escapeText(row.group().id() + ": " + row.group().title()));
        text.append("\n\n").append(escapeText(row.group().description()));
        // Unlike a fenced code block, an indented one cannot be ended by its content.
        text.append("\n\n").append(caseText.indent(4));
      }
    }
    return text.toString();
  }

  private static void appendTable(StringBuilder text, Table table) {
    text.append("\n## ").append(table.title()).append("\n\n");
    text.append(formatRow(table.headers().stream()));
    text.append(
        formatRow(
            IntStream.range(0, table.headers().size())
                .mapToObj(index -> table.isNumeric(index) ? "---:" : "---")));
    table
        .rows()
        .forEach(
            row ->
                text.append(
                    formatRow(row.stream().map(Cell::joinLines).map(MarkdownReport::escapeText))));
  }

  private static String formatRow(Stream<String> cells) {
    return cells.collect(joining(" | ", "| ", " |\n"));
  }

  private static String escapeText(String text) {
    return MARKUP.matcher(ControlCharacters.escapeLine(text)).replaceAll("\\\\$0");
  }
}

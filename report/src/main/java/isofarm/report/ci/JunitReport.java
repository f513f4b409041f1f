package isofarm.report.ci;

import static isofarm.report.table.ControlCharacters.escapeLine;
import static isofarm.report.table.ControlCharacters.escapeLog;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.GateDecision;
import isofarm.api.report.GroupSummary;
import isofarm.report.table.CaseFacts;
import isofarm.report.table.Formats;
import isofarm.report.table.GroupRow;
import isofarm.report.text.ReportText;
import isofarm.verdict.ExitStatus;
import isofarm.verdict.FailOn;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/**
 * Renders a campaign as JUnit XML: one test for the campaign and one for each group and pending
 * finding. A group's test keeps its name between nights, so that a CI server shows its history.
 */
public final class JunitReport {
  private enum Result {
    PASSED,
    FAILURE,
    ERROR,
    SKIPPED
  }

  private record TestCase(String name, Result result, String message, String detail) {}

  private JunitReport() {}

  /**
   * Renders the report.
   *
   * @param caseTexts the terminal form of the best case, by group id; may omit groups
   */
  public static String renderReport(
      CampaignReport report, Collection<FailOn> failOn, Map<String, String> caseTexts) {
    List<TestCase> tests = new ArrayList<>();
    tests.add(judgeCampaign(report, ReportVerdict.judgeReport(report, failOn)));
    for (GroupRow row : GroupRow.listGroups(report)) {
      tests.add(judgeGroup(row, failOn, caseTexts.getOrDefault(row.group().id(), "")));
    }
    for (FindingSummary finding : report.pending()) {
      tests.add(
          new TestCase(
              finding.anomaly() + " finding " + finding.id(),
              Result.SKIPPED,
              finding.state() + ": " + Formats.formatSize(finding.bestSize()),
              ""));
    }
    StringWriter text = new StringWriter();
    try {
      writeSuite(XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(text), report, tests);
    } catch (XMLStreamException e) {
      throw new IllegalStateException("cannot write XML to a string", e);
    }
    return text + "\n";
  }

  private static TestCase judgeCampaign(CampaignReport report, ReportVerdict verdict) {
    boolean isError =
        switch (verdict.outcome()) {
          case NO_ANOMALY, ANOMALY -> false;
          case INVALID_INPUT, INCONCLUSIVE -> true;
        };
    return new TestCase(
        "campaign",
        isError ? Result.ERROR : Result.PASSED,
        verdict.reason().lines().findFirst().orElse(""),
        ReportText.renderSummary(report, verdict));
  }

  private static TestCase judgeGroup(GroupRow row, Collection<FailOn> failOn, String caseText) {
    GroupSummary group = row.group();
    Result result = Result.PASSED;
    Optional<GateDecision> decision = group.findDecision(failOn);
    if (decision.isPresent()) {
      result = decision.get().status() == ExitStatus.FAILED ? Result.FAILURE : Result.ERROR;
    } else if (group.status().isFailing()) {
      result = Result.SKIPPED;
    }
    String message =
        group.status()
            + (row.isIntroduced() ? ", introduced" : "")
            + (group.muted() ? ", muted" : "")
            + row.findBestCase().map(best -> ": " + CaseFacts.summarizeCase(best)).orElse("")
            + decision.map(each -> "; " + each.reason()).orElse("");
    return new TestCase("group " + group.id(), result, group.title() + "; " + message, caseText);
  }

  private static void writeSuite(XMLStreamWriter xml, CampaignReport report, List<TestCase> tests)
      throws XMLStreamException {
    String suiteName = "isofarm." + escapeLine(report.summary().name());
    xml.writeStartDocument("UTF-8", "1.0");
    xml.writeCharacters("\n");
    xml.writeStartElement("testsuite");
    xml.writeAttribute("name", suiteName);
    xml.writeAttribute("tests", Integer.toString(tests.size()));
    xml.writeAttribute("failures", countResults(tests, Result.FAILURE));
    xml.writeAttribute("errors", countResults(tests, Result.ERROR));
    xml.writeAttribute("skipped", countResults(tests, Result.SKIPPED));
    xml.writeAttribute(
        "time", String.format(Locale.ROOT, "%.3f", report.summary().elapsedSeconds()));
    for (TestCase test : tests) {
      xml.writeCharacters("\n");
      writeTest(xml, suiteName, test);
    }
    xml.writeCharacters("\n");
    xml.writeEndDocument();
    xml.close();
  }

  private static void writeTest(XMLStreamWriter xml, String suiteName, TestCase test)
      throws XMLStreamException {
    xml.writeStartElement("testcase");
    xml.writeAttribute("classname", suiteName);
    xml.writeAttribute("name", escapeLine(test.name()));
    if (test.result() == Result.PASSED) {
      xml.writeStartElement("system-out");
    } else {
      xml.writeStartElement(test.result().name().toLowerCase(Locale.ROOT));
      xml.writeAttribute("message", escapeLine(test.message()));
    }
    xml.writeCharacters(escapeLog(test.detail()));
    xml.writeEndElement();
    xml.writeEndElement();
  }

  private static String countResults(List<TestCase> tests, Result result) {
    return Long.toString(tests.stream().filter(test -> test.result() == result).count());
  }
}

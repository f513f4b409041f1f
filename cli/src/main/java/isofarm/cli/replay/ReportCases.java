package isofarm.cli.replay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.report.CaseVerdict;
import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.FindingFormat;
import isofarm.report.table.ReportPaths;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reads the failing cases of a report directory. */
public final class ReportCases {
  static final int FORMAT = 1;
  private static final Set<String> PASSING_VERDICTS =
      Set.of(CaseVerdict.FIXED.toString(), CaseVerdict.ABSENT.toString());

  private ReportCases() {}

  /**
   * The cases of a report.
   *
   * @param pendingCount how many of {@code cases} are findings that were still being shrunk
   */
  public record Content(List<Case> cases, int pendingCount) {}

  public static Content readDirectory(Path directory) {
    Path reportFile = directory.resolve(ReportPaths.JSON);
    ObjectNode report = readReport(reportFile);
    List<Case> cases = new ArrayList<>();
    for (JsonNode entry : listCaseEntries(report)) {

      cases.add(CaseFormat.readCase(resolveFile(directory, entry)));
    }
    for (JsonNode entry : report.path("pending")) {
      cases.add(readPending(entry, resolveFile(directory, entry)));
    }
    return new Content(cases, report.path("pending").size());
  }

  private static Path resolveFile(Path directory, JsonNode entry) {
    if (!entry.path("file").isTextual()) {
      throw new InvalidInputException(
          directory.resolve(ReportPaths.JSON) + ": a case has no 'file'");
    }
    return directory.resolve(entry.path("file").asText());
  }

  /** Returns a pending finding as a case without a series. One without a group forms its own. */
  private static Case readPending(JsonNode entry, Path file) {
    Finding finding = FindingFormat.readFinding(file);
    String id = entry.path("id").asText();
    return new Case(
        id,
        entry.path("group").asText(id),
        finding.origin(),
        finding.counterexample(),
        Label.FLAKY,
        new ReplayCounts(0, 0),
        null,
        0,
        "");
  }

  /** Returns the earlier campaigns' cases that may fail on the report's build, then its own. */
  private static List<JsonNode> listCaseEntries(ObjectNode report) {
    List<JsonNode> entries = new ArrayList<>();
    for (JsonNode group : report.path("groups")) {
      for (JsonNode retest : group.path("retests")) {
        if (!PASSING_VERDICTS.contains(retest.at("/result/verdict").asText())) {
          entries.add(retest.path("case"));
        }
      }
    }
    report.path("cases").forEach(entries::add);
    return entries;
  }

  static ObjectNode readReport(Path reportFile) {
    JsonNode report =
        InputFiles.readFile(reportFile, () -> Json.MAPPER.readTree(Files.readAllBytes(reportFile)));
    if (report.path("format").asInt() != FORMAT || !report.path("cases").isArray()) {
      throw new InvalidInputException(
          reportFile
              + ": expected a report of format "
              + FORMAT
              + " with 'cases', got format '"
              + report.path("format").asText()
              + "'");
    }
    return (ObjectNode) report;
  }
}

package isofarm.cli.replay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.report.CaseSummary;
import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.FindingFormat;
import isofarm.report.table.ReportPaths;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the failing cases of a report directory, or all of a directory without a report. */
public final class ReportCases {
  static final int FORMAT = 1;
  private static final Set<String> PASSING_VERDICTS =
      Set.of(CaseVerdict.FIXED.toString(), CaseVerdict.ABSENT.toString());

  private ReportCases() {}

  /**
   * The cases, retained schedules and pending findings of a report.
   *
   * @param pendingCount the findings that were still being shrunk
   * @param skippedCount those of them without a file, as in the report of a running campaign
   * @param paths for a directory of cases without a report, the path of each; otherwise empty
   */
  public record Content(List<Case> cases, List<String> paths, int pendingCount, int skippedCount) {}

  public static Content readDirectory(Path directory) {
    Path reportFile = directory.resolve(ReportPaths.JSON);
    if (Files.isDirectory(directory) && Files.notExists(reportFile)) {
      Map<String, Case> suite = CaseFiles.readSuite(directory);
      return new Content(List.copyOf(suite.values()), List.copyOf(suite.keySet()), 0, 0);
    }
    ObjectNode report = readReport(reportFile);
    List<Case> cases = new ArrayList<>();
    for (JsonNode file : listCaseFiles(report)) {
      if (!file.isTextual()) {
        throw new InvalidInputException(reportFile + ": a case has no 'file'");
      }
      cases.add(CaseFormat.readCase(directory.resolve(file.asText())));
    }
    int skippedCount = 0;
    for (JsonNode entry : report.path("pending")) {
      if (entry.path("file").isTextual()) {
        cases.add(readPending(entry, directory.resolve(entry.path("file").asText())));
      } else {
        skippedCount++;
      }
    }
    return new Content(cases, List.of(), report.path("pending").size(), skippedCount);
  }

  /** Returns the history that the report in {@code directory} has for {@code id}, or null. */
  public static @Nullable Counterexample findOriginal(Path directory, String id) {
    Path file = directory.resolve(ReportPaths.getHistoryFile(CaseSummary.parseFindingId(id)));
    return Files.isRegularFile(file) ? FindingFormat.readFinding(file).counterexample() : null;
  }

  /** A pending finding without a group forms its own. */
  private static Case readPending(JsonNode entry, Path file) {
    Finding finding = FindingFormat.readFinding(file);
    String id = entry.path("id").asText();
    return Case.forPendingFinding(id, entry.path("group").asText(id), finding, "");
  }

  /** Returns the earlier campaigns' cases that may fail on the report's build, then its own. */
  private static List<JsonNode> listCaseFiles(ObjectNode report) {
    List<JsonNode> files = new ArrayList<>();
    for (JsonNode group : report.path("groups")) {
      for (JsonNode retest : group.path("retests")) {
        if (!PASSING_VERDICTS.contains(retest.at("/result/verdict").asText())) {
          if (retest.path("retained").asBoolean()) {
            files.add(retest.at("/case/retained_file"));
          } else {
            addCaseFiles(files, retest.path("case"));
          }
        }
      }
    }
    for (JsonNode entry : report.path("cases")) {
      addCaseFiles(files, entry);
      if (entry.has("retained_file")) {
        files.add(entry.path("retained_file"));
      }
    }
    return files;
  }

  /**
   * A fix can end the occasional failures of a flaky case, and leave its reliable schedule failing.
   */
  private static void addCaseFiles(List<JsonNode> files, JsonNode entry) {
    files.add(entry.path("file"));
    if (entry.has("confirmed_file")) {
      files.add(entry.path("confirmed_file"));
    }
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

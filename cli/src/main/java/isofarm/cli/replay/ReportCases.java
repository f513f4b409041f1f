package isofarm.cli.replay;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.config.InvalidInputException;
import isofarm.config.Json;
import isofarm.history.finding.Case;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.InputFiles;
import isofarm.report.table.ReportPaths;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads the published cases of a report directory. */
public final class ReportCases {
  static final int FORMAT = 1;

  private ReportCases() {}

  /**
   * The cases of a report.
   *
   * @param pendingCount the findings that were still being shrunk
   */
  public record Content(List<Case> cases, int pendingCount) {}

  public static Content readDirectory(Path directory) {
    Path reportFile = directory.resolve(ReportPaths.JSON);
    ObjectNode report = readReport(reportFile);
    List<Case> cases = new ArrayList<>();
    for (JsonNode entry : report.path("cases")) {
      if (!entry.path("file").isTextual()) {
        throw new InvalidInputException(reportFile + ": an entry of 'cases' has no 'file'");
      }
      cases.add(CaseFormat.readCase(directory.resolve(entry.path("file").asText())));
    }
    return new Content(cases, report.path("pending").size());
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

package isofarm.cli.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.DurableFiles;
import isofarm.base.Json;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.CaseFormat;
import isofarm.history.format.FindingFormat;
import isofarm.report.table.ReportPaths;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The output directory of {@code shrink}, which has the layout of a campaign's report. */
public final class ShrinkDirectory {
  /** Serializes the updates of report.json by concurrent processes. */
  private static final String LOCK_FILE = ".report.lock";

  private final Path directory;
  private final String caseId;
  private final Path checkpointFile;
  private final Path reductionFile;

  public ShrinkDirectory(Path directory, String caseId) {
    this.directory = directory;
    this.caseId = caseId;
    checkpointFile = directory.resolve(ReportPaths.getPendingFile(caseId));
    reductionFile = checkpointFile.resolveSibling(caseId + ".reduced");
  }

  public Path getCheckpointFile() {
    return checkpointFile;
  }

  /** Returns the checkpoint that an interrupted shrink of the same finding left, or null. */
  public @Nullable Counterexample readCheckpoint() {
    return readCounterexample(checkpointFile);
  }

  /** Returns the reduced finding that an interrupted shrink left, or null. */
  public @Nullable Counterexample readReduction() {
    return readCounterexample(reductionFile);
  }

  private static @Nullable Counterexample readCounterexample(Path file) {
    return Files.exists(file) ? FindingFormat.readFinding(file).counterexample() : null;
  }

  public void writeReduction(RunOrigin origin, Counterexample reduced) throws IOException {
    FindingFormat.writeFinding(reductionFile, new Finding(origin, reduced));
  }

  public void writeCheckpoint(RunOrigin origin, Counterexample checkpoint) throws IOException {
    FindingFormat.writeFinding(checkpointFile, new Finding(origin, checkpoint));
  }

  /**
   * Writes the larger confirmed schedule that accompanies a flaky case, and returns its file. A
   * later {@link #publishCase} lists it.
   */
  public Path writeConfirmed(Case confirmed) throws IOException {
    Path file = directory.resolve(ReportPaths.getConfirmedCaseFile(caseId));
    CaseFormat.writeCase(file, confirmed);
    return file;
  }

  public Path getRetainedFile() {
    return directory.resolve(ReportPaths.getRetainedFile(caseId));
  }

  /**
   * Writes the case file, adds the case to report.json and removes the checkpoint.
   *
   * @param retained a larger schedule whose cause differs from the case's
   */
  public void publishCase(Case published, @Nullable Case retained, String campaignName)
      throws IOException {
    CaseFormat.writeCase(directory.resolve(ReportPaths.getCaseFile(caseId)), published);
    try (FileChannel lockChannel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE)) {
      var unused = lockChannel.lock();
      addToReport(published, retained, campaignName);
    }
    Files.deleteIfExists(checkpointFile);
    Files.deleteIfExists(reductionFile);
  }

  private void addToReport(Case published, @Nullable Case retained, String campaignName)
      throws IOException {
    Path reportFile = directory.resolve(ReportPaths.JSON);
    ObjectNode report =
        Files.exists(reportFile)
            ? ReportCases.readReport(reportFile)
            : createReport(campaignName, published.origin().build());
    ArrayNode cases = report.withArrayProperty("cases");
    cases.removeIf(entry -> entry.path("id").asText().equals(caseId));
    Counterexample counterexample = published.counterexample();
    ObjectNode summary =
        cases
            .addObject()
            .put("id", caseId)
            .put("group", published.group())
            .put("anomaly", counterexample.failure().anomaly())
            .put("label", published.label().toString())
            .put("execution", published.origin().target().resolveExecution().toString())
            .put("minimal", published.minimality() != null)
            .put("transaction_count", counterexample.countTransactions())
            .put("operation_count", counterexample.countOperations())
            .put("published_after_seconds", published.publishedAfterSeconds())
            .put("file", ReportPaths.getCaseFile(caseId));
    String confirmedFile = ReportPaths.getConfirmedCaseFile(caseId);
    if (published.label() == Label.FLAKY && Files.exists(directory.resolve(confirmedFile))) {
      summary.put("confirmed_file", confirmedFile);
    }
    if (retained != null) {
      CaseFormat.writeCase(getRetainedFile(), retained);
      summary.put("retained_file", ReportPaths.getRetainedFile(caseId));
    }
    DurableFiles.writeAtomically(reportFile, (report.toPrettyString() + "\n").getBytes(UTF_8));
  }

  private static ObjectNode createReport(String campaignName, String build) {
    ObjectNode report = Json.MAPPER.createObjectNode();
    report.put("format", ReportCases.FORMAT).put("campaign", campaignName).put("build", build);
    report
        .putObject("totals")
        .put("seed_count", 0)
        .put("transaction_count", 0)
        .put("statement_count", 0)
        .put("fuzz_seconds", 0.0);
    report.putArray("cases");
    report.putArray("pending");
    return report;
  }
}

package isofarm.benchmarks.fault;

import isofarm.api.CoordinatorClient;
import isofarm.api.TrafficLog;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.base.Json;
import isofarm.history.format.CaseFormat;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads a campaign's state, so that the replies become part of the record. It also saves each
 * checkpoint and case that it sees, to be replayed afterwards.
 */
final class StateObserver implements Closeable {
  static final String CHECKPOINT_DIRECTORY = "checkpoints";
  static final String CASE_DIRECTORY = "cases";

  private final TrafficLog log;
  private final CoordinatorClient client;
  private final Path recordDirectory;
  private final String campaign;
  private final Set<String> savedVersions = new HashSet<>();

  /** Observes the campaign whose id or name is {@code campaign}. */
  StateObserver(CoordinatorClient client, Path recordDirectory, String campaign)
      throws IOException {
    Files.createDirectories(recordDirectory.resolve(CHECKPOINT_DIRECTORY));
    Files.createDirectories(recordDirectory.resolve(CASE_DIRECTORY));
    this.log = TrafficLog.openLog(recordDirectory.resolve("observer-" + campaign + ".jsonl"));
    this.client = client.withTrafficLog(log);
    this.recordDirectory = recordDirectory;
    this.campaign = campaign;
  }

  /** Reads the report, the seeds, the findings and each new checkpoint. */
  CampaignSummary observeState() throws IOException, InterruptedException {
    CampaignSummary summary = client.getReport(campaign).summary();
    client.getSeeds(summary.id());
    for (FindingSummary finding : client.listFindings(summary.id())) {
      String version = finding.id() + "." + finding.checkpointCount();
      if (finding.checkpointCount() > 0 && !savedVersions.contains(version)) {
        Json.MAPPER.writeValue(
            recordDirectory.resolve(CHECKPOINT_DIRECTORY).resolve(version + ".json").toFile(),
            client.getBestSchedule(finding.id()));
        savedVersions.add(version);
      }
    }
    return summary;
  }

  /** Reads the state, and then every case, masked case and history. */
  void captureFinalState() throws IOException, InterruptedException {
    String campaignId = observeState().id();
    CampaignReport report = client.getReport(campaignId);
    List<CaseSummary> cases = new ArrayList<>(report.cases());
    cases.addAll(report.maskedCases());
    for (CaseSummary published : cases) {
      Files.write(
          recordDirectory.resolve(CASE_DIRECTORY).resolve(published.id() + ".json"),
          CaseFormat.encodeCase(client.getCase(published.id())));
    }
    for (FindingSummary finding : client.listFindings(campaignId)) {
      client.downloadFinding(finding.id());
    }
  }

  @Override
  public void close() throws IOException {
    log.close();
  }
}

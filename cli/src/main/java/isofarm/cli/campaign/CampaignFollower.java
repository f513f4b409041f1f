package isofarm.cli.campaign;

import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.report.CampaignReport;
import isofarm.cli.Installation;
import isofarm.report.ReportWriter;
import isofarm.report.ci.FailOn;
import isofarm.report.ci.ReportVerdict;
import isofarm.report.table.ReplayCommand;
import isofarm.report.table.ReportPaths;
import isofarm.report.text.ReportText;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Follows a campaign to its end, keeps its report directory current and prints the result. */
public final class CampaignFollower {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(15);

  /** Runs before each poll. */
  public interface Supervisor {
    void superviseProcesses() throws IOException, InterruptedException;
  }

  /** A request that is repeated through an outage. */
  public interface Query<T> {
    T sendRequest(CoordinatorClient client) throws IOException, InterruptedException;
  }

  private final CoordinatorClient client;
  private final Supervisor supervisor;
  private final ProgressDisplay display = new ProgressDisplay();

  public CampaignFollower(CoordinatorClient client, Supervisor supervisor) {
    this.client = client.withRetryTimeout(RETRY_TIMEOUT);
    this.supervisor = supervisor;
  }

  /** Returns the exit code. */
  public int followCampaign(
      String campaignId, Path outputDirectory, List<String> replayOptions, List<FailOn> failOn)
      throws IOException, InterruptedException {
    ReplayCommand replayCommand =
        ReplayCommand.forDirectory(Installation.getProgramName(), outputDirectory, replayOptions);
    ReportWriter writer = new ReportWriter(client, outputDirectory, replayCommand, failOn);
    while (true) {
      CampaignReport report = awaitReply(unused -> writer.updateReport(campaignId));
      if (report.summary().state().hasEnded()) {
        String cases = awaitReply(source -> ReportText.renderCases(source, report, replayCommand));
        ReportVerdict verdict = ReportVerdict.judgeReport(report, failOn);
        display.eraseStatus();
        if (report.summary().failure() != null && report.summary().totals().seedCount() == 0) {
          System.err.println("isofarm: " + report.summary().failure().cause());
        } else {
          System.out.print(cases + ReportText.renderSummary(report, verdict));
          System.err.println("report: " + outputDirectory.resolve(ReportPaths.INDEX));
        }
        return verdict.getExitCode();
      }
      display.showReport(report);
      // A long campaign needs no fast refresh.
      Thread.sleep(POLL_INTERVAL.toMillis() * (report.summary().elapsedSeconds() < 120 ? 1 : 4));
    }
  }

  /** Returns the reply to {@code query}, waiting for a leader for up to 15 minutes. */
  public <T> T awaitReply(Query<T> query) throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(OUTAGE_TIMEOUT);
    while (true) {
      supervisor.superviseProcesses();
      try {
        return query.sendRequest(client);
      } catch (CoordinatorUnavailableException e) {
        if (Instant.now().isAfter(deadline)) {
          throw e;
        }
        display.showStatus("waiting for a coordinator leader");
      }
    }
  }
}

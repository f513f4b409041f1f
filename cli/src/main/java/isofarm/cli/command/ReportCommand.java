package isofarm.cli.command;

import isofarm.api.CoordinatorClient;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.base.InvalidInputException;
import isofarm.cli.Installation;
import isofarm.coordinator.setup.Role;
import isofarm.report.ReportWriter;
import isofarm.report.ci.ReportVerdict;
import isofarm.report.table.ReplayCommand;
import isofarm.report.table.ReportPaths;
import isofarm.report.text.ReportText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm report}. */
@Command(description = "Print a campaign's results so far, and download its report.")
public final class ReportCommand implements Callable<Integer> {
  @Parameters(
      arity = "0..1",
      paramLabel = "CAMPAIGN",
      description =
          "A campaign's id, or its name for the newest of that name (default: the newest).")
  private @Nullable String campaign;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      converter = OutputDirectory.class,
      description = "Write report.json, the pages, cases, exports and full histories here.")
  private @Nullable Path outputDirectory;

  @Mixin private FailOnOption failOn = new FailOnOption();
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CoordinatorClient client = cluster.openClient(Role.READ);
    String campaignId = campaign != null ? campaign : findNewestCampaign(client);
    CampaignReport report;
    if (outputDirectory == null) {
      report = client.getReport(campaignId);
      System.err.println("Add --out DIR to see and download the cases.");
    } else {
      ReplayCommand replayCommand =
          new ReplayCommand(Installation.getProgramName(), outputDirectory, null, true);
      report =
          new ReportWriter(client, outputDirectory, replayCommand, failOn.getRules())
              .downloadReport(campaignId);
      System.out.print(ReportText.renderCases(client, report, replayCommand));
      System.err.println("report: " + outputDirectory.resolve(ReportPaths.INDEX));
    }
    ReportVerdict verdict = ReportVerdict.judgeReport(report, failOn.getRules());
    System.out.print(ReportText.renderSummary(report, verdict));
    return verdict.getExitCode();
  }

  private static String findNewestCampaign(CoordinatorClient client) throws InterruptedException {
    return client.listCampaigns().stream()
        .map(CampaignSummary::id)
        .findFirst()
        .orElseThrow(() -> new InvalidInputException("the cluster has no campaign to report on"));
  }
}

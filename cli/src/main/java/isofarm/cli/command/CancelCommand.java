package isofarm.cli.command;

import isofarm.api.CoordinatorClient;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.SeedCounts;
import isofarm.cli.ExitCodes;
import isofarm.coordinator.setup.Role;
import isofarm.report.table.Formats;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code isofarm cancel}. */
@Command(name = "cancel", description = "End a campaign now. Its findings and cases are kept.")
public final class CancelCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ID", description = "The campaign's id, or the name of the newest one.")
  private String campaign = "";

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CoordinatorClient client = clusterOptions.openClient(Role.SUBMIT);
    String campaignId = client.getReport(campaign).summary().id();
    client.cancelCampaign(campaignId);
    CampaignSummary summary = client.getReport(campaignId).summary();
    SeedCounts seeds = summary.seeds();
    System.out.println(
        "campaign "
            + campaignId
            + " is "
            + summary.state()
            + "; of "
            + Formats.formatCount(seeds.issued(), "issued seed")
            + ", "
            + seeds.completed()
            + " completed, "
            + seeds.failed()
            + " failed and "
            + seeds.abandoned()
            + " were abandoned");
    return ExitCodes.NO_ANOMALY;
  }
}

package isofarm.cli.command;

import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.api.report.CampaignSummary;
import isofarm.cli.campaign.BundleUpload;
import isofarm.cli.campaign.CampaignFollower;
import isofarm.cli.campaign.Demonstration;
import isofarm.cli.campaign.LocalCluster;
import isofarm.cli.campaign.WorkerLayout;
import isofarm.config.Campaign;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm run}. */
@Command(
    name = "run",
    description = {
      "Run a campaign on a cluster that starts on this machine.",
      "Without a campaign, run a demonstration on the stand-in database. Given an earlier --out, resume its unfinished work, or else retest its cases and start the next campaign."
    })
public final class RunCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "CAMPAIGN", description = "The campaign file.")
  private @Nullable Path campaignFile;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      converter = OutputDirectory.class,
      description =
          "The directory of the report and of the cluster's state (default: isofarm-out/TIMESTAMP).")
  private Path outputDirectory =
      Path.of(
          "isofarm-out",
          LocalDateTime.now(ZoneId.systemDefault())
              .format(DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss", Locale.ROOT)));

  @Option(
      names = "--workers",
      paramLabel = "N",
      converter = PositiveCount.class,
      description = "The number of worker processes (default: 2 to 4).")
  private @Nullable Integer workerCount;

  @Option(
      names = "--slots",
      paramLabel = "K",
      converter = PositiveCount.class,
      description =
          "The number of target instances that each worker fuzzes (default: enough to fill the cores).")
  private @Nullable Integer slotCount;

  @Mixin private CampaignOptions campaignOptions = new CampaignOptions();

  @Mixin private FailOnOption failOn = new FailOnOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path file = campaignFile != null ? campaignFile : Demonstration.writeCampaign(outputDirectory);
    Campaign campaign = campaignOptions.readCampaign(file);
    int coreCount =
        Math.min(
            Runtime.getRuntime().availableProcessors(),
            campaignFile == null ? Demonstration.CORE_LIMIT : Integer.MAX_VALUE);
    try (LocalCluster cluster = new LocalCluster(outputDirectory.resolve("cluster"))) {
      CampaignFollower follower =
          new CampaignFollower(cluster.startReplicas(), cluster::superviseProcesses);
      cluster.startWorkers(WorkerLayout.chooseLayout(workerCount, slotCount, coreCount));
      System.err.println("cluster: --config " + cluster.getConfigDirectory());
      Submission submission = follower.awaitReply(client -> prepareSubmission(client, campaign));
      String campaignId = follower.awaitReply(client -> client.submitCampaign(submission));
      return follower.followCampaign(
          campaignId, outputDirectory, List.of("--campaign", file.toString()), failOn.getRules());
    }
  }

  /**
   * Resumes the directory's last campaign if it is unfinished and has the same target; otherwise
   * starts the next.
   */
  private Submission prepareSubmission(CoordinatorClient client, Campaign campaign)
      throws IOException, InterruptedException {
    String bundleHash = BundleUpload.uploadBundle(client, campaign.target());
    List<CampaignSummary> earlier = client.listCampaigns();
    if (!earlier.isEmpty() && isUnfinished(earlier.get(0))) {
      CampaignDefinition last = client.getDefinition(earlier.get(0).id());
      if (Objects.equals(last.bundleHash(), bundleHash)
          && last.campaign().hasSameSubject(campaign)) {
        System.err.println("resuming campaign " + last.id());
        return new Submission("run-" + earlier.size(), last.campaign(), 0, bundleHash, false, true);
      }
      client.cancelCampaign(last.id());
    }
    return new Submission(
        "run-" + (earlier.size() + 1),
        campaign,
        campaignOptions.chooseBaseSeed(),
        bundleHash,
        false,
        false);
  }

  private static boolean isUnfinished(CampaignSummary summary) {
    return !summary.state().hasEnded()
        || (summary.state() == CampaignState.FINISHED && summary.unfinishedTaskCount() > 0);
  }
}

package isofarm.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.api.CoordinatorClient;
import isofarm.api.campaign.Submission;
import isofarm.api.report.CampaignSummary;
import isofarm.api.status.WorkerSummary;
import isofarm.base.DurableFiles;
import isofarm.cli.Installation;
import isofarm.cli.campaign.BundleUpload;
import isofarm.cli.campaign.BundleUpload.UploadedBuild;
import isofarm.cli.campaign.CampaignFollower;
import isofarm.cli.campaign.CredentialVariables;
import isofarm.cli.campaign.Demonstration;
import isofarm.cli.campaign.LocalCluster;
import isofarm.cli.campaign.LocalReport;
import isofarm.cli.campaign.WorkerLayout;
import isofarm.config.Campaign;
import isofarm.report.ReportWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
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
      "Without a campaign, run a demonstration on the stand-in database. Given an earlier --out, also retest its cases and its unfinished findings."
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
      OutputDirectory.DEFAULT_PARENT.resolve(
          LocalDateTime.now(ZoneId.systemDefault())
              .format(DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss", Locale.ROOT)));

  @Option(
      names = "--workers",
      paramLabel = "N",
      converter = PositiveCount.class,
      description =
          "The number of worker processes (default: one for 8 cores, at most 4; always 1 with max_instances).")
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
    ReportWriter.checkDirectory(outputDirectory);
    Installation.warnOfUnusableClassArchives();
    Path file = campaignFile != null ? campaignFile : Demonstration.writeCampaign(outputDirectory);
    Campaign original = campaignOptions.readCampaign(file);
    int coreCount =
        Math.min(
            Runtime.getRuntime().availableProcessors(),
            campaignFile == null ? Demonstration.CORE_LIMIT : Integer.MAX_VALUE);
    LocalReport report = new LocalReport(outputDirectory);
    Path[] omittedPaths = campaignOptions.listUnbundledPaths(outputDirectory);
    try (LocalCluster cluster = new LocalCluster(report.getStateDirectory());
        BundleUpload build = new BundleUpload(original.target(), omittedPaths);
        BundleUpload baseline = new BundleUpload(original.baseline(), omittedPaths)) {
      Future<?> packing = BundleUpload.startPacking(List.of(build, baseline));
      CredentialVariables credentials = new CredentialVariables(report.getStateDirectory());
      Campaign campaign = credentials.moveCredentials(original);
      report.saveOptions(file, failOn.getRules());
      CampaignFollower follower =
          new CampaignFollower(cluster.startReplicas(campaign.webhook()), cluster);
      cluster.startWorkers(
          WorkerLayout.chooseLayout(
              workerCount, slotCount, coreCount, campaign.target().maxInstances() != null),
          campaign.duration(),
          credentials.getEnvironment());
      System.err.println("cluster: --config " + cluster.getConfigDirectory());
      BundleUpload.awaitPacking(packing);
      Submission submission =
          follower.awaitReply(client -> prepareSubmission(client, campaign, build, baseline));
      String campaignId = follower.awaitReply(client -> client.submitCampaign(submission));
      DurableFiles.writeAtomically(report.getUnreportedFile(), campaignId.getBytes(UTF_8));
      int exitCode =
          follower.followCampaign(
              campaignId, outputDirectory, report.createReplayCommand(file), failOn.getRules());
      if (follower.hasFinalReport()) {
        Files.delete(report.getUnreportedFile());
      }
      return exitCode;
    }
  }

  /**
   * Cancels an interrupted campaign, whose findings the next one retests. Resuming it would leave
   * the present build untested, since equal settings do not imply an equal build.
   */
  private Submission prepareSubmission(
      CoordinatorClient client, Campaign campaign, BundleUpload build, BundleUpload baseline)
      throws IOException, InterruptedException {
    Path unreportedFile = new LocalReport(outputDirectory).getUnreportedFile();
    String unreportedId = Files.exists(unreportedFile) ? Files.readString(unreportedFile) : "";
    for (CampaignSummary earlier : client.listCampaigns()) {
      if (earlier.id().equals(unreportedId)) {
        // Its deadline may have finished it since the replicas started.
        client.cancelUnreportedCampaign(earlier.id());
      }
      if (!earlier.state().hasEnded()) {
        client.cancelCampaign(earlier.id());
        // A killed run's workers would count toward the budgets until their leases expire. Live
        // ones register again.
        for (WorkerSummary worker : client.getStatus().workers()) {
          client.deregisterWorker(worker.id());
        }
      }
    }
    UploadedBuild uploadedBuild = build.uploadArchive(client);
    UploadedBuild uploadedBaseline = baseline.uploadArchive(client);
    return new Submission(
        UUID.randomUUID().toString(),
        campaign.withWebhook(campaign.webhook() == null ? null : Submission.WEBHOOK_VARIABLE),
        campaignOptions.chooseBaseSeed(),
        uploadedBuild.hash(),
        false,
        false,
        uploadedBaseline.hash(),
        false,
        failOn.getRules(),
        false,
        campaignOptions.followsBaseline(),
        uploadedBuild.dataDigests() + uploadedBaseline.dataDigests());
  }
}

package isofarm.cli.command;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.campaign.Submission;
import isofarm.api.report.CampaignSummary;
import isofarm.base.InvalidInputException;
import isofarm.cli.ExitCodes;
import isofarm.cli.Installation;
import isofarm.cli.campaign.BundleUpload;
import isofarm.cli.campaign.BundleUpload.UploadedBuild;
import isofarm.cli.campaign.CampaignFollower;
import isofarm.config.Campaign;
import isofarm.config.ScalarParsers;
import isofarm.coordinator.setup.Role;
import isofarm.report.ReportWriter;
import isofarm.report.table.ReplayCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code isofarm submit}. */
@Command(
    name = "submit",
    description = "Submit a campaign to a cluster and print its id, or wait for its result.")
public final class SubmitCommand implements Callable<Integer> {
  @Parameters(arity = "0..1", paramLabel = "CAMPAIGN", description = "The campaign file.")
  private @Nullable Path campaignFile;

  @Option(
      names = "--wait",
      description = "Wait for the end, write the report and exit with the campaign's exit code.")
  private boolean isWaiting;

  @Option(
      names = "--attach",
      paramLabel = "ID",
      description = "Wait for a campaign that was submitted earlier, by id or name.")
  private @Nullable String attachedId;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      converter = OutputDirectory.class,
      description = "The report's directory when waiting (default: isofarm-out/ID).")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description =
          "An idempotency key, such as the CI job's id. By default, submitting a campaign that is already running attaches to it.")
  private @Nullable String idempotencyKey;

  @Option(
      names = "--queue",
      description = "Start after all earlier campaigns end, instead of sharing the workers.")
  private boolean isQueued;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The campaign's name, instead of that in its file.")
  private @Nullable String name;

  @Option(
      names = "--priority",
      paramLabel = "N",
      description = "The weight of the campaign's share of the slots, instead of that in its file.")
  private @Nullable String priority;

  @Mixin private CampaignOptions campaignOptions = new CampaignOptions();

  @Mixin private FailOnOption failOn = new FailOnOption();

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if ((campaignFile == null) == (attachedId == null)) {
      throw new InvalidInputException("expected either CAMPAIGN or --attach ID");
    }
    if (outputDirectory != null) {
      ReportWriter.checkDirectory(outputDirectory);
    }
    if (campaignFile == null) {
      if (name != null || priority != null) {
        throw new InvalidInputException("--name and --priority need CAMPAIGN, not --attach");
      }
      CoordinatorClient client = clusterOptions.openClient(Role.READ);
      return followCampaign(client, client.getReport(requireNonNull(attachedId)).summary().id());
    }
    if (outputDirectory != null && !isWaiting) {
      throw new InvalidInputException("--out needs --wait, without which no report is written");
    }
    Campaign campaign = overrideKeys(campaignOptions.readCampaign(campaignFile));
    CoordinatorClient client = clusterOptions.openClient(Role.SUBMIT);
    String campaignId = submitCampaign(client, campaign);
    if (!isWaiting) {
      System.out.println(campaignId);
      return ExitCodes.NO_ANOMALY;
    }
    // The campaign may be one that was submitted without --wait.
    client.awaitVerdict(campaignId);
    System.err.println(
        "campaign "
            + campaignId
            + "; after an interruption, continue with `submit --attach "
            + campaignId
            + "`");
    return followCampaign(client, campaignId);
  }

  private Campaign overrideKeys(Campaign campaign) {
    return campaign.withNameAndPriority(
        name == null ? campaign.name() : ScalarParsers.parseCampaignName(name),
        priority == null ? campaign.priority() : ScalarParsers.parsePriority(priority));
  }

  private String submitCampaign(CoordinatorClient client, Campaign campaign)
      throws IOException, InterruptedException {
    Path omittedDirectory = requireNonNullElse(outputDirectory, OutputDirectory.DEFAULT_PARENT);
    UploadedBuild build =
        BundleUpload.uploadBundle(
            client, campaign.target(), campaignOptions.listUnbundledPaths(omittedDirectory));
    UploadedBuild baseline =
        BundleUpload.uploadBundle(
            client, campaign.baseline(), campaignOptions.listUnbundledPaths(omittedDirectory));
    String bundleHash = build.hash();
    String baselineHash = baseline.hash();
    // Only a bundle proves that equal settings start the same build.
    boolean isBuildKnown =
        bundleHash != null && (campaign.baseline() == null || baselineHash != null);
    if (idempotencyKey == null && !campaignOptions.hasSeed() && isBuildKnown) {
      for (CampaignSummary running : client.listCampaigns("own")) {
        if (!running.state().hasEnded()
            && running.restoreCount() == 0
            && Objects.equals(running.bundleHash(), bundleHash)
            && hasSameDuration(running, campaign)
            && hasSameSettings(client.getDefinition(running.id()).campaign(), campaign)
            && (baselineHash == null
                || baselineHash.equals(
                    client
                        .getDefinition(running.id() + CampaignDefinition.BASELINE_SUFFIX)
                        .bundleHash()))) {
          System.err.println(
              "campaign "
                  + running.id()
                  + " already runs this target with these settings; pass --key to start another");
          return running.id();
        }
      }
    }
    String key = idempotencyKey != null ? idempotencyKey : UUID.randomUUID().toString();
    return client.submitCampaign(
        new Submission(
            key,
            campaign,
            campaignOptions.chooseBaseSeed(),
            bundleHash,
            isQueued,
            false,
            baselineHash,
            isWaiting,
            failOn.getRules(),
            false,
            campaignOptions.followsBaseline(),
            build.dataDigests() + baseline.dataDigests()));
  }

  private static boolean hasSameSettings(Campaign running, Campaign campaign) {
    return running.hasSameSubject(campaign)
        && running.priority() == campaign.priority()
        && Objects.equals(running.deadline(), campaign.deadline())
        && running.drainTimeout().equals(campaign.drainTimeout());
  }

  private static boolean hasSameDuration(CampaignSummary running, Campaign campaign) {
    return running.duration().equals(campaign.duration())
        || (campaign.fuzzesUntilDeadline(Instant.now())
            && campaign
                .withDuration(running.duration())
                .fuzzesUntilDeadline(running.submittedAt()));
  }

  private int followCampaign(CoordinatorClient client, String campaignId)
      throws IOException, InterruptedException {
    Path directory =
        outputDirectory != null
            ? outputDirectory
            : OutputDirectory.DEFAULT_PARENT.resolve(campaignId);
    CampaignFollower follower = new CampaignFollower(client, () -> {});
    int exitCode =
        follower.followCampaign(
            campaignId,
            directory,
            new ReplayCommand(Installation.getProgramName(), directory, campaignFile, true),
            failOn.getRules());
    Optional<String> deliveredId = follower.findDeliveredId();
    if (deliveredId.isPresent()) {
      acknowledgeVerdict(deliveredId.get());
    }
    return exitCode;
  }

  /**
   * A failure keeps the exit code, since it only makes the next campaign report the groups again.
   */
  private void acknowledgeVerdict(String campaignId) throws InterruptedException {
    try {
      clusterOptions.openClient(Role.SUBMIT).acknowledgeVerdict(campaignId);
    } catch (IOException
        | InvalidInputException
        | ApiException
        | CoordinatorUnavailableException e) {
      // --attach needs only the read token.
      if (campaignFile != null) {
        System.err.println(
            "isofarm: cannot acknowledge the verdict, so the next campaign may report its groups as new: "
                + e.getMessage());
      }
    }
  }
}

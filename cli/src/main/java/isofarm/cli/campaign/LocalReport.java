package isofarm.cli.campaign;

import isofarm.api.CoordinatorClient;
import isofarm.base.DurableFiles;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.cli.Installation;
import isofarm.report.ReportWriter;
import isofarm.report.table.ReplayCommand;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output directory of {@code run}, whose groups can be edited after the run has ended. */
public record LocalReport(Path directory) {
  /** The options of the latest run that its report depends on. */
  private record Options(@Nullable Path campaignFile, List<FailOn> failOn) {
    /** Version 0.1 saved none. */
    static final Options DEFAULT = new Options(null, List.of(FailOn.ANY));
  }

  /** A call that edits a group or accepts a build, and returns an id. */
  public interface Change {
    String applyTo(CoordinatorClient client) throws InterruptedException;
  }

  public Path getStateDirectory() {
    return directory.resolve("cluster");
  }

  public ReplayCommand createReplayCommand(@Nullable Path campaignFile) {
    return new ReplayCommand(
        Installation.getProgramName(), directory, campaignFile, /* hasCluster= */ false);
  }

  public void saveOptions(Path campaignFile, List<FailOn> failOn) throws IOException {
    DurableFiles.writeAtomically(
        getOptionsFile(), Json.MAPPER.writeValueAsBytes(new Options(campaignFile, failOn)));
  }

  /** Starts the replicas, applies {@code change}, and rewrites the report. Returns its id. */
  public String applyChange(Change change) throws IOException, InterruptedException {
    if (!LocalCluster.isStateDirectory(getStateDirectory())) {
      throw new InvalidInputException(
          "--out "
              + directory
              + " is not the output directory of `isofarm run`; to change a cluster, pass --config");
    }
    Options options =
        Files.exists(getOptionsFile())
            ? Json.MAPPER.readValue(getOptionsFile().toFile(), Options.class)
            : Options.DEFAULT;
    ReplayCommand replayCommand = createReplayCommand(options.campaignFile());
    try (LocalCluster cluster = new LocalCluster(getStateDirectory())) {
      CampaignFollower follower = new CampaignFollower(cluster.startReplicas(null), cluster);
      String resultId = follower.awaitReply(change::applyTo);
      follower.awaitReply(
          client ->
              new ReportWriter(client, directory, replayCommand, options.failOn())
                  .downloadReport(client.listCampaigns().get(0).id()));
      return resultId;
    }
  }

  /**
   * Returns the file that holds a campaign's id until {@code run} has printed its final verdict.
   */
  public Path getUnreportedFile() {
    return getStateDirectory().resolve("unreported-campaign");
  }

  private Path getOptionsFile() {
    return getStateDirectory().resolve("report-options.json");
  }
}

package isofarm.cli.command;

import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.status.ClusterStatus;
import isofarm.api.status.ReplicaSummary;
import isofarm.base.InconclusiveException;
import isofarm.base.Json;
import isofarm.cli.ExitCodes;
import isofarm.coordinator.setup.Role;
import isofarm.report.text.StatusText;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code isofarm status}. */
@Command(name = "status", description = "Show a cluster's replicas, workers and campaigns.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

  @Option(names = "--json", description = "Print JSON.")
  private boolean printsJson;

  @Option(names = "--all", description = "List every worker and campaign.")
  private boolean showsAllRows;

  @Option(
      names = "--seeds",
      paramLabel = "ID",
      description = "Print as JSON what became of each seed of this campaign.")
  private @Nullable String seedCampaignId;

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CoordinatorClient client =
        clusterOptions.openClient(Role.READ).withRetryTimeout(LEADER_TIMEOUT);
    if (seedCampaignId != null) {
      System.out.print(formatJson(client.getSeeds(seedCampaignId)));
      return ExitCodes.NO_ANOMALY;
    }
    try {
      ClusterStatus status = client.getStatus();
      System.out.print(
          printsJson ? formatJson(status) : StatusText.renderStatus(status, showsAllRows));
      return ExitCodes.NO_ANOMALY;
    } catch (CoordinatorUnavailableException e) {
      List<ReplicaSummary> replicas = client.probeReplicas();
      System.out.print(
          printsJson
              ? formatJson(new ClusterStatus(replicas, List.of(), List.of()))
              : StatusText.renderReplicas(replicas));
      throw new InconclusiveException("the cluster has no leader", e);
    }
  }

  private static String formatJson(Object value) throws IOException {
    return Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
  }
}

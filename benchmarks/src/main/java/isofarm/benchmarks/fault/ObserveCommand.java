package isofarm.benchmarks.fault;

import isofarm.api.CoordinatorClient;
import isofarm.cli.command.ClusterOptions;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmarks/run observe}. */
@Command(
    name = "observe",
    description = "Record a campaign's state until it ends, and then its cases and histories.")
public final class ObserveCommand implements Callable<Integer> {
  static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(15);

  @Parameters(index = "0", paramLabel = "CAMPAIGN", description = "The campaign's id or name.")
  private String campaign = "";

  @Parameters(index = "1", paramLabel = "DIR", description = "The directory of the record.")
  private Path recordDirectory = Path.of("");

  @Option(
      names = "--interval",
      paramLabel = "D",
      description = "The time between two reads (default: 5s).")
  private Duration interval = Duration.ofSeconds(5);

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CoordinatorClient client =
        clusterOptions.openClient(Role.READ).withRetryTimeout(OUTAGE_TIMEOUT);
    try (StateObserver observer = new StateObserver(client, recordDirectory, campaign)) {
      while (!observer.observeState().state().hasEnded()) {
        Thread.sleep(interval.toMillis());
      }
      observer.captureFinalState();
    }
    return 0;
  }
}

package isofarm.benchmarks.fault;

import isofarm.api.CoordinatorClient;
import isofarm.cli.command.ClusterOptions;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code benchmarks/run upload-copies}. */
@Command(
    name = "upload-copies",
    description = "Upload copies of a test campaign's first finding, and record the replies.")
public final class UploadCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "CAMPAIGN", description = "The campaign's id or name.")
  private String campaign = "";

  @Parameters(index = "1", paramLabel = "DIR", description = "The directory of the record.")
  private Path recordDirectory = Path.of("");

  @Option(
      names = "--interval",
      paramLabel = "D",
      description = "The pause after each upload (default: 50ms).")
  private Duration interval = Duration.ofMillis(50);

  @Option(
      names = "--duration",
      paramLabel = "D",
      description = "The time after which to stop (default: 1m).")
  private Duration duration = Duration.ofMinutes(1);

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    CoordinatorClient client =
        clusterOptions.openClient(Role.ADMIN).withRetryTimeout(ObserveCommand.OUTAGE_TIMEOUT);
    Instant end = Instant.now().plus(duration);
    new UploadLoad(client, Files.createDirectories(recordDirectory), campaign)
        .uploadCopies(interval, () -> Instant.now().isAfter(end));
    return 0;
  }
}

package isofarm.cli.command;

import isofarm.cli.ExitCodes;
import isofarm.cli.campaign.LocalReport;
import isofarm.coordinator.setup.Role;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say where groups and waivers are stored. */
final class StateLocation {
  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Change the output directory of an ended `run`, and rewrite its report.")
  private @Nullable Path outputDirectory;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  /** Prints the id that {@code change} returns, and returns the exit code. */
  int applyChange(LocalReport.Change change) throws IOException, InterruptedException {
    System.out.println(
        outputDirectory == null
            ? change.applyTo(cluster.openClient(Role.TRIAGE))
            : new LocalReport(outputDirectory).applyChange(change));
    return ExitCodes.NO_ANOMALY;
  }
}

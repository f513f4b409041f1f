package isofarm.yardstick;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import isofarm.yardstick.server.EngineType;
import isofarm.yardstick.server.Server;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that turn a build into a campaign file. */
final class CampaignOptions {
  /** These shorten start-up, which every replay on a fresh instance pays for. */
  private static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:+UseSerialGC",
          "-XX:TieredStopAtLevel=1",
          "-XX:-UsePerfData",
          "-Xms16m",
          "-Xmx512m",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-BytecodeVerificationRemote",
          "-Djava.net.preferIPv4Stack=true");

  @Option(names = "--duration", description = "The time to fuzz (default: ${DEFAULT-VALUE}).")
  String duration = "2m";

  @Option(names = "--drain", description = "The drain timeout (default: ${DEFAULT-VALUE}).")
  String drainTimeout = "3m";

  @Option(
      names = "--drift",
      description = "The probability that a COMMIT aborts at random (default: 0).")
  double drift;

  @Option(
      names = "--commits",
      description = "The earlier commits that a late bug needs (default: ${DEFAULT-VALUE}).")
  int commitThreshold = 275;

  String formatCampaign(Build build) {
    var command = JsonNodeFactory.instance.arrayNode();
    buildServerCommand(build).forEach(command::add);
    return """
        name: yardstick
        target:
          command: %s
        isolation: %s
        duration: %s
        drain_timeout: %s
        """
        .formatted(
            command, EngineType.parsePrefix(build.engine()).getIsolation(), duration, drainTimeout);
  }

  private List<String> buildServerCommand(Build build) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    command.addAll(
        List.of(
            "-cp",
            getAbsoluteClassPath(),
            Server.class.getName(),
            build.engine(),
            "{port}",
            "{data_dir}",
            Double.toString(drift),
            Integer.toString(commitThreshold)));
    command.addAll(build.bugNames());
    return command;
  }

  private static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}

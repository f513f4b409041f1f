package isofarm.yardstick;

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

    return "name: yardstick\nduration: %s\ndrain_timeout: %s\n".formatted(duration, drainTimeout)
        + switch (build.name()) {
          case Catalog.H2_WRITE_SKEW ->
              "target:\n  protocol: h2\nisolation: serializable\nmodel: serializable\n";
          case Catalog.ROCKSDB_BUG ->
              formatTarget(
                  buildJavaCommand(
                      List.of("isofarm.rocksdb.RocksStore", "optimistic", "{port}", "{data_dir}")),
                  "snapshot-isolation");
          default ->
              formatTarget(
                  buildServerCommand(build, drift),
                  EngineType.parsePrefix(build.name()).getIsolation());
        };
  }

  /** Returns a command with the placeholders of a campaign file. */
  List<String> buildServerCommand(Build build, double abortProbability) {
    EngineType engine = EngineType.parsePrefix(build.name());
    var arguments =
        new ArrayList<>(List.of(Server.class.getName(), engine.getName(), "{port}", "{data_dir}"));
    arguments.add(Double.toString(abortProbability));
    arguments.add(Integer.toString(commitThreshold));
    arguments.addAll(build.bugNames());
    return buildJavaCommand(arguments);
  }

  private static List<String> buildJavaCommand(List<String> arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    // Native libraries are extracted to the temporary directory, and a killed process leaves them.
    command.addAll(List.of("-Djava.io.tmpdir={data_dir}", "-cp", getAbsoluteClassPath()));
    command.addAll(arguments);
    return command;
  }

  private static String formatTarget(List<String> command, String isolation) {
    return "target:\n  command: %s\nisolation: %s\n"
        .formatted(Score.MAPPER.valueToTree(command).toString(), isolation);
  }

  private static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}

package isofarm.yardstick.catalog;

import static java.util.stream.Collectors.joining;

import isofarm.standin.StandinMain;
import isofarm.yardstick.engine.LockingEngine;
import isofarm.yardstick.server.EngineType;
import isofarm.yardstick.server.Server;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The options that turn a build into a campaign file and its bundle. */
public final class CampaignOptions {
  /** These shorten start-up, which every replay on a fresh instance pays for. */
  private static final String JVM_OPTIONS =
      "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:-UsePerfData -Xms16m -Xmx1g"
          + " -XX:+UnlockDiagnosticVMOptions -XX:-BytecodeVerificationRemote"
          + " -Djava.net.preferIPv4Stack=true";

  @Option(names = "--duration", description = "The time to fuzz.")
  private String duration = "2m";

  @Option(names = "--drain", description = "The drain timeout.")
  private String drainTimeout = "3m";

  @Option(names = "--drift", description = "The probability that a COMMIT aborts at random.")
  private double drift;

  @Option(names = "--commits", description = "The earlier commits that a late bug needs.")
  private int commitThreshold = 275;

  @Option(names = "--standin-argument", description = "An additional argument of the stand-in.")
  private List<String> standinArguments = new ArrayList<>();

  @Option(names = "--native-server", description = "The built server of the engine `native`.")
  private Path nativeServer = Path.of("yardstick/build/native/bundle/server");

  /**
   * Writes campaign.yaml and the bundle of {@code build} to {@code directory}; returns the file.
   */
  public Path writeCampaign(Build build, Path directory) throws IOException {
    return writeFiles(build, directory, /* isForReplay= */ false);
  }

  /** As {@link #writeCampaign}, but without drift, with RESET, and with a short hang timeout. */
  Path writeReplayCampaign(Build build, Path directory) throws IOException {
    return writeFiles(build, directory, /* isForReplay= */ true);
  }

  private Path writeFiles(Build build, Path directory, boolean isForReplay) throws IOException {
    Path server = Files.createDirectories(directory.resolve("bundle")).resolve("server");
    if (build.engine().equals(NativeEngine.NAME)) {
      Files.copy(nativeServer, server, StandardCopyOption.REPLACE_EXISTING);
    } else {
      writeJvmLauncher(build, server, isForReplay);
    }
    Files.setPosixFilePermissions(server, PosixFilePermissions.fromString("rwxr-xr-x"));
    return Files.writeString(
        directory.resolve("campaign.yaml"),
        "name: yardstick\nduration: %s\ndrain_timeout: %s\ntarget:\n%s"
            .formatted(duration, drainTimeout, formatTarget(build, isForReplay)));
  }

  private void writeJvmLauncher(Build build, Path script, boolean isForReplay) throws IOException {
    // Native libraries are extracted to the temporary directory, and a killed process leaves them.
    Files.writeString(
        script,
        "#!/bin/sh\nexec %s %s -D%s=%s \"-Djava.io.tmpdir=$2\" -cp %s %s\n"
            .formatted(
                quoteWord(Path.of(System.getProperty("java.home"), "bin", "java").toString()),
                JVM_OPTIONS,
                LockingEngine.SCORING_PROPERTY,
                isForReplay,
                quoteWord(getAbsoluteClassPath()),
                formatServerArguments(build, isForReplay ? 0 : drift)));
  }

  /** Returns the keys under {@code target}, and the campaign keys that depend on the engine. */
  private static String formatTarget(Build build, boolean isForReplay) {
    if (build.formatName().equals("h2-write-skew")) {
      return "  protocol: h2\nisolation: serializable\nmodel: serializable\n";
    }
    String strictModel = "isolation: serializable\nmodel: strict-serializable\n";
    String extraKey = isForReplay ? "statement_timeout: 3s" : "bundle: bundle";
    String program = "  " + extraKey + "\n  command: [./bundle/server, ";
    if (build.engine().equals(NativeEngine.NAME)) {
      // A case of another build of this engine can have faults.
      return program
          + "'--port={port}', '--data-dir={data_dir}', '--bugs=%s']\n"
              .formatted(NativeEngine.formatSwitches(build))
          + (isForReplay || NativeEngine.needsFaults(build)
              ? "faults: [kill, power-loss, slow-disk, disk-error]\n"
              : "")
          + strictModel;
    }
    String start = program + "'{port}', '{data_dir}'";
    return start
        + switch (build.engine()) {
          case "standin.replicated" ->
              ", '{node}', '{port:peer}', '{proxies:peer}']\n  nodes: 3\n"
                  + "faults: [kill, pause, partition]\n"
                  + strictModel;
          case "standin.durable" -> "]\nfaults: [kill]\n" + strictModel;
          case "standin.serializable", "standin.locking" -> "]\nisolation: serializable\n";
          case "standin.snapshot", "rocksdb" -> "]\nisolation: snapshot-isolation\n";
          default ->
              "]\nisolation: " + EngineType.parsePrefix(build.engine()).getIsolation() + "\n";
        };
  }

  /** Returns the main class and its arguments, in which $1 to $5 are those of the command. */
  private String formatServerArguments(Build build, double abortProbability) {
    String engine = build.engine();
    if (engine.equals("rocksdb")) {
      return "isofarm.rocksdb.RocksStore optimistic $1 \"$2\"";
    }
    if (!engine.startsWith(Catalog.STANDIN_PREFIX)) {
      return "%s %s $1 \"$2\" %s %s"
              .formatted(
                  Server.class.getName(), quoteWord(engine), abortProbability, commitThreshold)
          + build.bugNames().stream().map(name -> " " + quoteWord(name)).collect(joining());
    }
    return "%s --port=$1 \"--data-dir=$2\" --engine=%s"
            .formatted(
                StandinMain.class.getName(),
                quoteWord(engine.substring(Catalog.STANDIN_PREFIX.length())))
        + (engine.endsWith("replicated") ? " --node=$3 --peer-port=$4 --peers=$5" : "")
        + standinArguments.stream().map(word -> " " + quoteWord(word)).collect(joining())
        + build.bugNames().stream()
            .map(name -> " --bug=" + quoteWord(name.substring(engine.length() + 1)))
            .collect(joining());
  }

  private static String quoteWord(String word) {
    return "'" + word.replace("'", "'\\''") + "'";
  }

  private static String getAbsoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(joining(File.pathSeparator));
  }
}

package isofarm.benchmarks.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A coordinator or a worker of the packaged product, which can be killed and started again. */
final class FarmProcess {
  static final Path LAUNCHER =
      Path.of(
          System.getProperty(
              "isofarm.home", System.getProperty("isofarm.root") + "/cli/build/isofarm"),
          "bin",
          "isofarm");

  private final ProcessBuilder builder;
  private Process process;

  FarmProcess(Path logFile, String javaOptions, Object... arguments) {
    List<String> command = new ArrayList<>(List.of(LAUNCHER.toString()));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    command.add("--exit-on-stdin-close");
    builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    // Up to eight JVMs restart often, on as few as two cores.
    builder
        .environment()
        .put(
            "ISOFARM_JAVA_OPTS",
            "-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 " + javaOptions);
  }

  /** Starts the process unless it runs. Only {@link #killProcess} may have ended it. */
  void startProcess() throws IOException {
    if (process == null) {
      process = builder.start();
    }
    assertThat(process.isAlive()).as("%s is alive", builder.command()).isTrue();
  }

  void killProcess() throws InterruptedException {
    if (process != null) {
      process.destroyForcibly().waitFor();
      process = null;
    }
  }

  void terminateProcess() throws InterruptedException {
    process.toHandle().destroy();
    process.waitFor();
    process = null;
  }

  void sendSignal(String signal) throws IOException, InterruptedException {
    runCommand("sh", "-c", "kill -" + signal + " " + process.pid());
  }

  /** Makes every write beyond {@code limit} bytes into a file fail, as a full disk would. */
  void limitFileSize(String limit) throws IOException, InterruptedException {
    runCommand("prlimit", "--pid", Long.toString(process.pid()), "--fsize=" + limit + ":");
  }

  private static void runCommand(String... command) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder(command).start().waitFor())
        .as("exit code of %s", List.of(command))
        .isZero();
  }
}

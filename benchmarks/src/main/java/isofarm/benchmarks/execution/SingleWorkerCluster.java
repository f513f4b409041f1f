package isofarm.benchmarks.execution;

import isofarm.base.InconclusiveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** One replica and one worker, started through the commands of any isofarm launcher. */
final class SingleWorkerCluster implements AutoCloseable {
  private final Path launcher;
  private final Path directory;
  private final Deque<Process> processes = new ArrayDeque<>();

  SingleWorkerCluster(Path launcher, Path directory) {
    this.launcher = launcher.toAbsolutePath();
    this.directory = directory;
  }

  /**
   * Starts the cluster and returns the process that submits {@code campaign} and follows it. The
   * worker's JVM sees only {@code workerCore}, as on a one-core machine.
   */
  Process startCampaign(Path campaign, Duration duration, Path outputDirectory, int workerCore)
      throws IOException, InterruptedException {
    if (startProcess(launcher, "init", "--replicas", 1).waitFor() != 0) {
      throw new InconclusiveException("init failed:\n" + readLog());
    }
    startProcess(launcher, "coordinator", "--exit-on-stdin-close");
    startProcess(
        "taskset", "-c", workerCore, launcher, "worker", "--slots", 1, "--exit-on-stdin-close");
    return startProcess(
        launcher,
        "submit",
        campaign,
        "--duration",
        duration.toSeconds() + "s",
        "--wait",
        "--out",
        outputDirectory);
  }

  String readLog() throws IOException {
    return Files.readString(directory.resolve("log"));
  }

  private Process startProcess(Object... words) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(Arrays.stream(words).map(Object::toString).toList())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()));
    builder.environment().remove("ISOFARM_CONFIG");
    processes.push(builder.start());
    return processes.element();
  }

  @Override
  public void close() {
    for (Process process : processes) {
      process.destroy();
      process.onExit().join();
    }
  }
}

package isofarm.cli;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A process of the packaged product, with its output captured in files. */
public final class IsofarmProcess implements AutoCloseable {
  public static final Path ROOT =
      Path.of(System.getProperty("isofarm.root", "..")).toAbsolutePath().normalize();
  public static final Path LAUNCHER = ROOT.resolve("cli/build/isofarm/bin/isofarm");
  private static final Duration TIMEOUT = Duration.ofMinutes(8);

  /** The exit code and output of a finished process. */
  public record Result(int exitCode, String stdout, String stderr) {
    public JsonNode parseJson() throws IOException {
      return Json.MAPPER.readTree(stdout);
    }
  }

  private final Process process;
  private final Path stdout;
  private final Path stderr;

  IsofarmProcess(Path launcher, Path directory, Object... arguments) throws IOException {
    this(Map.of(), launcher, directory, arguments);
  }

  IsofarmProcess(
      Map<String, String> environment, Path launcher, Path directory, Object... arguments)
      throws IOException {
    stdout = Files.createTempFile(directory, "stdout", ".txt");
    stderr = Files.createTempFile(directory, "stderr", ".txt");
    // A test runner that a shell started in the background ignores SIGINT, and so would its child.
    List<String> command =
        Stream.concat(Stream.of("env", "--default-signal=INT", launcher), Arrays.stream(arguments))
            .map(Object::toString)
            .toList();
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    process =
        builder
            .directory(directory.toFile())
            .redirectOutput(stdout.toFile())
            .redirectError(stderr.toFile())
            .start();
    process.getOutputStream().close();
  }

  public static IsofarmProcess startIsofarm(Path directory, Object... arguments)
      throws IOException {
    return new IsofarmProcess(LAUNCHER, directory, arguments);
  }

  /** Starts {@code run} with seed 1 and the output directory {@code out}. */
  static IsofarmProcess startCampaign(
      Path directory, Path campaign, String duration, int workerCount, int slotCount)
      throws IOException {
    return startIsofarm(
        directory,
        "run",
        campaign,
        "--out=out",
        "--seed=1",
        "--duration=" + duration,
        "--workers=" + workerCount,
        "--slots=" + slotCount);
  }

  public static Result runIsofarm(Path directory, Object... arguments)
      throws IOException, InterruptedException {
    return runWithEnvironment(directory, Map.of(), arguments);
  }

  public static Result runWithEnvironment(
      Path directory, Map<String, String> environment, Object... arguments)
      throws IOException, InterruptedException {
    try (IsofarmProcess isofarm = new IsofarmProcess(environment, LAUNCHER, directory, arguments)) {
      return isofarm.waitForExit();
    }
  }

  /** Writes a campaign on the stand-in. {@code standinArguments} are separated by spaces. */
  public static Path writeStandinCampaign(
      Path directory, String standinArguments, String isolation, String... extraLines)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                LAUNCHER.toString(), "standin", "--port", "{port}", "--data-dir", "{data_dir}"));
    command.addAll(Arrays.asList(standinArguments.split(" +")));
    String text =
        "name: test\ntarget:\n  command: "
            + Json.MAPPER.writeValueAsString(command)
            + "\nisolation: "
            + isolation
            + "\n"
            + String.join("\n", extraLines)
            + "\n";
    return Files.writeString(Files.createTempFile(directory, "campaign", ".yaml"), text);
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Returns the configuration directory of {@code run}, once it is printed. */
  public Path awaitConfigDirectory() {
    Pattern line = Pattern.compile("cluster: --config (.+)\n");
    return Path.of(
        await().atMost(TIMEOUT).until(() -> line.matcher(readStderr()), Matcher::find).group(1));
  }

  public String readStdout() throws IOException {
    return Files.readString(stdout);
  }

  public String readStderr() throws IOException {
    return Files.readString(stderr);
  }

  public Result waitForExit() throws IOException, InterruptedException {
    if (!process.waitFor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new AssertionError("no exit within " + TIMEOUT + "; standard error:\n" + readStderr());
    }
    return new Result(process.exitValue(), readStdout(), readStderr());
  }

  @Override
  public void close() {
    process.destroyForcibly();
    process.onExit().join();
  }
}

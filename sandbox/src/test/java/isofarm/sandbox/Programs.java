package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Compiles the C programs of the test resources, and runs commands with and without a sandbox. */
final class Programs {
  static final Map<String, String> ENVIRONMENT = Map.of("PATH", "/usr/bin:/bin");

  record Result(int exitCode, String output) {}

  private Programs() {}

  /** Returns the path of the program, which is in {@code directory} and has the source's name. */
  static Path compileProgram(Path directory, String name, String... options) throws Exception {
    Path source = directory.resolve(name + ".c");
    for (Path file : List.of(source, directory.resolve("check.h"))) {
      try (InputStream input =
          Programs.class.getResourceAsStream("/programs/" + file.getFileName())) {
        Files.write(file, input.readAllBytes());
      }
    }
    Path program = directory.resolve(name);
    List<String> command =
        new ArrayList<>(
            List.of("gcc", "-O1", "-w", "-pthread", "-o", program.toString(), source.toString()));
    command.addAll(List.of(options));
    assertThat(runNatively(directory, command)).isEqualTo(new Result(0, ""));
    return program;
  }

  static Result runNatively(Path directory, List<String> command) throws Exception {
    Process process =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      return new Result(process.waitFor(), output);
    } finally {
      process.destroyForcibly();
    }
  }

  /** Runs {@code command} to its end, for at most a virtual day. */
  static Result runCommand(Sandbox sandbox, String... command)
      throws IOException, InterruptedException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Node node =
        sandbox.addNode(
            new NodeOptions(List.of(command), ENVIRONMENT, Sandbox.DATA_ROOT, output::writeBytes));
    node.start();
    sandbox.runUntil(() -> node.getExitCode().isPresent(), sandbox.getNanos() + 86_400 * SECOND);
    return new Result(node.getExitCode().orElse(-1), output.toString(StandardCharsets.UTF_8));
  }

  static Node startNode(Sandbox sandbox, String... command) throws IOException {
    Node node =
        sandbox.addNode(
            new NodeOptions(List.of(command), ENVIRONMENT, Sandbox.DATA_ROOT, bytes -> {}));
    node.start();
    return node;
  }
}

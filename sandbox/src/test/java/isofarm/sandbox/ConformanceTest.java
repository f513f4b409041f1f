package isofarm.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each case of the C programs must print the same in the sandbox as on the real kernel. */
@Timeout(120)
class ConformanceTest {
  private static final List<String> PROGRAM_NAMES =
      List.of("sockets", "descriptors", "processes", "timers", "futexes", "files");

  @TempDir static Path programDirectory;

  static List<Named<String>> listNamedCases() throws Exception {
    return listCases(programDirectory).stream()
        .map(command -> Named.of(command.substring(command.lastIndexOf('/') + 1), command))
        .toList();
  }

  /** Compiles the programs into {@code directory}, and returns the command of each case. */
  static List<String> listCases(Path directory) throws Exception {
    List<String> cases = new ArrayList<>();
    for (String name : PROGRAM_NAMES) {
      Path program = Programs.compileProgram(directory, name);
      Programs.runNatively(directory, List.of(program.toString()))
          .output()
          .lines()
          .forEach(line -> cases.add(program + " " + line));
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listNamedCases")
  void sandboxAgreesWithKernel(String testCase, @TempDir Path directory) throws Exception {
    String[] command = testCase.split(" ", -1);

    Programs.Result expected = Programs.runNatively(directory, List.of(command));
    assertThat(expected.output()).isNotEmpty();

    List<Long> hashes = new ArrayList<>();
    for (long seed : new long[] {1, 1, 2, 3}) {
      try (Sandbox sandbox =
          Sandbox.create(SandboxOptions.ofSeed(seed).withSharedPaths(List.of(programDirectory)))) {
        assertThat(Programs.runCommand(sandbox, command)).as("seed " + seed).isEqualTo(expected);
        hashes.add(sandbox.getTraceHash());
      }
    }
    assertThat(hashes.get(1)).isEqualTo(hashes.get(0));
  }
}

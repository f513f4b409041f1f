package isofarm.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the scripts of src/test/scenarios. With {@code -Drewrite}, it replaces their output. */
class ScenarioTest {
  private static final Path DIRECTORY = Path.of("src/test/scenarios");
  private static final String OUTPUT_INDENT = "    ";
  private static final String SCENARIO_PREFIX = "== ";

  static List<Path> listScripts() throws IOException {
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      return files.filter(file -> file.toString().endsWith(".txt")).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void scriptPrintsItsExpectedOutput(Path file) throws IOException {
    StringBuilder actual = new StringBuilder();
    ScenarioScript script = new ScenarioScript();
    for (String line : Files.readAllLines(file)) {
      if (line.startsWith(OUTPUT_INDENT)) {
        continue;
      }
      actual.append(line).append('\n');
      if (line.startsWith(SCENARIO_PREFIX)) {
        script = new ScenarioScript();
      } else if (!line.isBlank() && !line.startsWith("#")) {
        actual.append(script.runCommand(line).indent(OUTPUT_INDENT.length()));
      }
    }
    if (System.getProperty("rewrite") != null) {
      Files.writeString(file, actual);
    }
    assertThat(file).hasContent(actual.toString());
  }
}

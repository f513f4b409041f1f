package isofarm.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/** Finds the optional programs that tests use. */
public final class Programs {
  private Programs() {}

  /** Returns the program on PATH. Without it the test is skipped, or fails if CI is true. */
  public static Path requireProgram(String name) {
    Optional<Path> program =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .map(directory -> Path.of(directory, name))
            .filter(Files::isExecutable)
            .findFirst();
    if (Boolean.parseBoolean(System.getenv("CI"))) {
      assertThat(program).as(name + " on PATH, which CI=true requires").isPresent();
    }
    assumeTrue(program.isPresent(), name + " is not on PATH; install it to run this test");
    return program.orElseThrow();
  }
}

package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * How the C, Go and Rust libraries run the script of an exported test. In their stores, {@code GET}
 * counts an event and returns the count, {@code GET abort} aborts, and {@code PUT} waits until no
 * other transaction is open. {@code GET slow} first computes for 300 ms, counts an event, waits for
 * another, and sleeps for 300 ms.
 */
class ShimScheduleIT {
  private static final String SLOW_BLOCKED_STEP =
      """
      1 BEGIN serializable
      2 BEGIN serializable
      1* GET slow => $1 3
      2 GET x => $1 2
      1 PING
      2 GET x => $1 4
      """;

  private static final String DEADLOCK =
      """
      1 BEGIN serializable
      2 BEGIN serializable
      1 PUT x 1
      2 PUT x 2
      1 COMMIT
      2 COMMIT
      """;

  private static final String NEW_ABORT =
      """
      1 BEGIN serializable
      1* GET abort => $-1
      1 PING
      1 COMMIT => +OK
      """;

  @TempDir Path directory;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "cpp, g++ -std=c++17 -Wall -Wextra -Werror -fsanitize=address -I../shims/c main.cpp -pthread -o store",
    "go, go build -o store",
    "rust, cargo build --offline && cp target/debug/shim store"
  })
  void scriptKeepsTheRecordedOrderAndPassesACorrectStore(String language, String buildCommand)
      throws Exception {
    Result build =
        runShell(
            "cp -r '%s/shims' . && cp -r '%1$s/system-tests/src/test/resources/shims/schedule-%s' source && cd source && %s"
                .formatted(ROOT, language, buildCommand));
    assertThat(build.exitCode()).as(build.toString()).isZero();

    assertThat(runScript(60_000, SLOW_BLOCKED_STEP))
        .matches(result -> result.exitCode() == 1)
        .matches(result -> result.stderr().contains("the anomaly recurs"));
    assertThat(runScript(500, DEADLOCK)).matches(result -> result.exitCode() == 0);
    assertThat(runScript(60_000, NEW_ABORT)).matches(result -> result.exitCode() == 0);
    assertThat(runScript(60_000, NEW_ABORT + "1 BEGIN unknown-level\n"))
        .matches(result -> result.stderr().contains("unsupported isolation level"));
  }

  /** ThreadSanitizer reports a read of a file that another thread closes, as a target's crash. */
  @Test
  void disconnectClosesNoFileThatWaitsReads() throws Exception {
    Result result =
        runShell(
            ("g++ -std=c++17 -I'%s/shims/c' '%1$s/system-tests/src/test/resources/shims/schedule-cpp/disconnect.cpp'"
                    + " -pthread -o test && ./test")
                .formatted(ROOT));

    assertThat(result.exitCode()).as(result.toString()).isZero();
  }

  private Result runScript(int timeoutMillis, String script) throws Exception {
    return runShell("source/store %d '%s'".formatted(timeoutMillis, script));
  }

  private Result runShell(String command) throws Exception {
    try (var shell = new IsofarmProcess(Path.of("sh"), directory, "-c", command)) {
      return shell.waitForExit();
    }
  }
}

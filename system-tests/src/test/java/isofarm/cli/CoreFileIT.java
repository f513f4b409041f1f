package isofarm.cli;

import static isofarm.cli.IsofarmProcess.ROOT;
import static isofarm.cli.IsofarmProcess.runIsofarm;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.cli.IsofarmProcess.Result;
import isofarm.sandbox.Sandbox;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code replay --core-at} on a C++ server, whose cores gdb opens by the printed command. */
class CoreFileIT {
  private static final Path SOURCE = ROOT.resolve("system-tests/src/test/resources/race_server.cc");

  /** Without the validation of its reads, the server has write skews that need no race. */
  private static final String VALIDATION = "if (!validate_reads(transaction))";

  @TempDir static Path directory;

  /** The server's code is in a library of its bundle, which it loads through a symbolic link. */
  @BeforeAll
  static void buildServers() throws Exception {
    String source = Files.readString(SOURCE);
    assertThat(source).contains(VALIDATION);
    Files.writeString(directory.resolve("sandbox.cc"), source);
    Files.writeString(directory.resolve("native.cc"), source.replace(VALIDATION, "if (false)"));
    for (String execution : List.of("sandbox", "native")) {
      runShell(
          """
          set -e; mkdir NAME; cd NAME
          g++ -g -O1 -std=c++17 -pthread -DEARLY_VALIDATION -shared -fPIC ../NAME.cc -o libstore.so.1.0
          ln -s libstore.so.1.0 libstore.so
          g++ -L. -lstore -Wl,-rpath,'$ORIGIN' -o server
          """
              .replace("NAME", execution));
      Files.writeString(
          directory.resolve(execution + ".yaml"),
          """
          target: {bundle: NAME, command: [./server, "{port}"]}
          isolation: serializable
          model: strict-serializable
          execution: NAME
          race_share: %d
          """
              .formatted(execution.equals("sandbox") ? 1 : 0)
              .replace("NAME", execution));
    }
  }

  private static String runShell(String script) throws Exception {
    Process process =
        new ProcessBuilder("sh", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private static Result runFailing(Object... arguments) throws Exception {
    Result result = runIsofarm(directory, arguments);
    assertThat(result.exitCode()).as(result.toString()).isEqualTo(ExitCodes.ANOMALY);
    return result;
  }

  private static Path findFile(String subdirectory, String prefix) throws Exception {
    try (Stream<Path> files = Files.list(directory.resolve(subdirectory))) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(prefix))
          .findFirst()
          .orElseThrow();
    }
  }

  private static Path createCase(String execution) throws Exception {
    String campaign = execution + ".yaml";
    runFailing("fuzz", campaign, "--seed=1", "--operations=1500", "--out=run-" + execution);
    Path finding = findFile("run-" + execution, "1-");
    runFailing("shrink", finding, "--campaign", campaign, "--out=out-" + execution);
    return findFile("out-" + execution + "/cases", "");
  }

  /** Returns the stack of each thread, and then the value of {@code expression}. */
  private static List<String> debugCore(
      Path caseFile, String execution, int stepNumber, String expression) throws Exception {
    Result result =
        runFailing(
            "replay",
            caseFile,
            "--campaign=" + execution + ".yaml",
            "--core-at=" + stepNumber,
            "--keep-data=kept");
    List<String> commands =
        result.stderr().lines().filter(line -> line.startsWith("  gdb ")).toList();
    assertThat(commands).as(result.stderr()).hasSize(1);
    String output =
        runShell(
            commands.get(0)
                + " -nx -batch -iex 'set debuginfod enabled off' -ex 'thread apply all backtrace'"
                + " -ex 'print %s'".formatted(expression));
    return Pattern.compile("\n(?=Thread \\d+ |\\$1 = )").splitAsStream(output).skip(1).toList();
  }

  @Test
  void coreOfASandboxedCaseShowsTheSuspendedThread() throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    Path caseFile = createCase("sandbox");
    JsonNode steps = Json.MAPPER.readTree(caseFile.toFile()).required("steps");
    int preemptionIndex = 0;
    while (!steps.required(preemptionIndex).path("action").asText().equals("preempt")) {
      preemptionIndex++;
    }

    List<String> during = debugCore(caseFile, "sandbox", preemptionIndex + 2, "1");
    List<String> after = debugCore(caseFile, "sandbox", steps.size() + 1, "1");

    assertThat(during)
        .anyMatch(stack -> stack.contains(" main ("))
        .anyMatch(stack -> stack.contains("usleep"))
        .filteredOn(stack -> stack.contains("commit_transaction"))
        .singleElement()
        .asString()
        .containsPattern("(?s)commit_transaction.*sandbox.cc:\\d+.*serve_connection");
    assertThat(after).isNotEmpty().noneMatch(stack -> stack.contains("commit_transaction"));
  }

  @Test
  void coreOfANativeCaseHasEachThreadAndTheMemoryBeforeItsStep() throws Exception {
    Path caseFile = createCase("native");
    int stepCount = Json.MAPPER.readTree(caseFile.toFile()).required("steps").size();
    String commitCount = "*(long*) &visible_timestamp";

    List<String> before = debugCore(caseFile, "native", stepCount, commitCount);
    List<String> after = debugCore(caseFile, "native", stepCount + 1, commitCount);

    assertThat(before)
        .anyMatch(stack -> stack.contains(" main ("))
        .anyMatch(stack -> stack.contains("usleep"))
        .filteredOn(stack -> stack.contains("serve_connection"))
        .hasSizeGreaterThanOrEqualTo(2);
    assertThat(parseValue(after)).isEqualTo(parseValue(before) + 1);
    Result result =
        runIsofarm(directory, "replay", caseFile, "--core-at=" + (stepCount + 2), "--keep-data=k");
    assertThat(result.exitCode()).isEqualTo(ExitCodes.INVALID_INPUT);
    assertThat(result.stderr()).contains("expected a step from 1 to " + stepCount);
  }

  private static long parseValue(List<String> output) {
    return Long.parseLong(output.get(output.size() - 1).replace("$1 = ", "").strip());
  }
}

package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.sandbox.SnapshotScript.Outcome;
import isofarm.sandbox.error.SnapshotException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored instance must have the output and the trace of one that was never saved. */
@Timeout(300)
class SnapshotTest {
  @TempDir static Path directory;

  static List<String> listCases(Path directory) throws Exception {
    Path program = Programs.compileProgram(directory, "snapshots");
    return Programs.runNatively(directory, List.of(program.toString()))
        .output()
        .lines()
        .filter(name -> !name.startsWith("refused_"))
        .map(name -> program + " " + name)
        .toList();
  }

  static Stream<Named<String>> listNamedCases() throws Exception {
    return listCases(directory).stream()
        .map(command -> Named.of(command.split(" ", 2)[1], command));
  }

  private static SnapshotScript createScript(String... command) {
    return new SnapshotScript(
        SandboxOptions.ofSeed(1).withSharedPaths(List.of(directory)), List.of(command));
  }

  private static void assertEqualOutcomes(SnapshotScript script, long nanos) throws Exception {
    List<Outcome> outcomes = script.runWithSnapshot(nanos, 1, 2, 1, 2);
    Outcome first = script.runWithoutSnapshot(nanos, 1);
    Outcome second = script.runWithoutSnapshot(nanos, 2);
    assertThat(outcomes)
        .as("%s at %d ns", script.command(), nanos)
        .containsExactly(first, second, first, second);
  }

  @ParameterizedTest
  @MethodSource("listNamedCases")
  void restoreRepeatsEachKindOfState(String testCase) throws Exception {
    SnapshotScript script = createScript(testCase.split(" ", -1));

    Outcome outcome = script.runWithoutSnapshot(SECOND, 1);

    assertThat(outcome.exitCode()).hasValue(0);
    assertThat(outcome.output()).isNotEmpty();
    assertEqualOutcomes(script, SECOND);
  }

  @Test
  void restoreAtAnyMomentOfAConformanceCaseIsEqualOrRefused() throws Exception {
    List<String> cases = ConformanceTest.listCases(directory);
    List<String> refusals = new ArrayList<>();
    for (String testCase : cases) {
      SnapshotScript script = createScript(testCase.split(" ", -1));
      try {
        assertEqualOutcomes(script, script.measureDuration() * 85 / 100);
      } catch (SnapshotException e) {
        refusals.add(testCase + ": " + e.getMessage());
      }
    }

    assertThat(refusals).hasSizeLessThan(cases.size() / 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"races.go", "Races.java"})
  void restoreRepeatsGoAndJavaPrograms(String name) throws Exception {
    try (InputStream input = Programs.class.getResourceAsStream("/programs/" + name)) {
      Files.copy(input, directory.resolve(name));
    }
    String binaries = System.getProperty("java.home") + "/bin/";
    boolean isGo = name.endsWith(".go");
    String build =
        isGo
            ? "GOCACHE=$PWD/cache CGO_ENABLED=0 GOFLAGS= go build -o go races.go"
            : binaries + "javac Races.java";
    assertThat(Programs.runNatively(directory, List.of("sh", "-c", build)).exitCode()).isZero();
    SnapshotScript script =
        isGo
            ? createScript("env", "GOMAXPROCS=4", directory + "/go", "mutex")
            : createScript(binaries + "java", "-cp", directory.toString(), "Races", "lock");

    assertEqualOutcomes(script, script.measureDuration() * 2 / 3);
  }

  @Test
  void changedFileInAnOverlayIsRestored() throws Exception {
    String log = directory + "/log";

    assertEqualOutcomes(
        createScript("sh", "-c", "echo 1 >%s; sleep 2; echo 2 >>%1$s; cat %1$s".formatted(log)),
        SECOND);
  }

  @Test
  void newFileInAnOverlayPreventsTheRestore() {
    SnapshotScript script = createScript("sh", "-c", "sleep 2; echo 1 >" + directory + "/created");

    assertThatThrownBy(() -> script.runWithSnapshot(SECOND, 1, 1))
        .isInstanceOf(SnapshotException.class)
        .hasMessageContaining("created");
  }

  @Test
  void lockOfASharedDescriptionEndsTheSnapshotButNotTheRun() throws Exception {
    SnapshotScript script =
        createScript(
            Programs.compileProgram(directory, "snapshots").toString(), "refused_later_lock");

    assertThat(script.runWithSnapshot(SECOND, 1))
        .containsExactly(script.runWithoutSnapshot(SECOND, 1));
    assertThatThrownBy(() -> script.runWithSnapshot(SECOND, 1, 1))
        .isInstanceOf(SnapshotException.class)
        .hasMessageContaining("locked");
  }

  @Test
  void mappingOfAFileOfUnknownSizePreventsTheSnapshot() throws Exception {
    SnapshotScript script =
        createScript(
            Programs.compileProgram(directory, "snapshots").toString(), "refused_closed_mapping");

    assertThatThrownBy(() -> script.runWithSnapshot(SECOND, 1, 1))
        .isInstanceOf(SnapshotException.class)
        .hasMessageContaining("memfd:memory");
  }

  @Test
  void closeEndsTheTemplates() throws Exception {
    List<ProcessHandle> processes;
    try (Sandbox sandbox = Sandbox.create(SandboxOptions.ofSeed(1))) {
      Programs.startNode(sandbox, "sleep", "7011");
      sandbox.runFor(SECOND);
      sandbox.takeSnapshot();
      sandbox.restoreSnapshot();
      processes =
          ProcessHandle.current()
              .descendants()
              .filter(process -> process.info().commandLine().orElse("").endsWith("sleep 7011"))
              .toList();
    }

    assertThat(processes).hasSize(2).noneMatch(ProcessHandle::isAlive);
  }
}

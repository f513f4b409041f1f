package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.sandbox.error.UnsupportedTargetException;
import isofarm.sandbox.spin.EndlessLoops;
import isofarm.sandbox.spin.YieldPoint;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(300)
class SpinTest {
  @TempDir static Path directory;
  private static String program;
  private static SandboxOptions options;

  @BeforeAll
  static void compileProgram() throws Exception {
    program = Programs.compileProgram(directory, "spins").toString();
    options = SandboxOptions.ofSeed(1).withSharedPaths(List.of(directory));
  }

  @ParameterizedTest
  @CsvSource({
    "plain_loop, spins",
    "counting_loop, spins",
    "pause_loop, spins",
    "untraced_call_loop, libc.so.6",
    "library_loop, libc.so.6",
    "generated_loop, spins[generated]"
  })
  void spinLoopGetsAYieldPointThatMakesItReproducible(String name, String module) throws Exception {
    Script<Programs.Result> script = sandbox -> Programs.runCommand(sandbox, program, name);

    ReproducibleRun<Programs.Result> run = Sandbox.runReproducibly(options, script);

    assertThat(run.value()).isEqualTo(new Programs.Result(0, "flag = 1\n"));
    assertThat(run.yieldPoints()).extracting(YieldPoint::module).containsExactly(module);
    Set<YieldPoint> storedPoints =
        Set.of(YieldPoint.parse(run.yieldPoints().iterator().next().toString()));
    try (Sandbox sandbox = Sandbox.create(options.withYieldPoints(storedPoints))) {
      script.run(sandbox);
      assertThat(sandbox.getLearnedYieldPoints()).isEmpty();
      assertThat(sandbox.getTraceHash()).isEqualTo(run.traceHash());
    }
  }

  @Test
  void longComputationIsAnErrorOfTheSandboxAndNotAHang() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      Programs.startNode(sandbox, program, "endless_computation");

      assertThatThrownBy(() -> sandbox.runFor(SECOND))
          .isInstanceOf(UnsupportedTargetException.class)
          .hasMessageContaining("neither ends nor repeats");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void computationThatEndsWithinTheLimitIsNoSpin(boolean isReady) throws Exception {
    Set<YieldPoint> points;
    try (Sandbox sandbox = Sandbox.create(options)) {
      startComputation(sandbox, Long.MAX_VALUE);
      sandbox.runUntil(() -> !sandbox.getLearnedYieldPoints().isEmpty(), SECOND);
      points = sandbox.getLearnedYieldPoints();
    }
    assertThat(points).hasSize(1);
    EndlessLoops loops =
        isReady
            ? new EndlessLoops(Duration.ofMinutes(1), Duration.ofMillis(1))
            : new EndlessLoops(Duration.ofMillis(1), Duration.ofMinutes(1));

    try (Sandbox sandbox =
        Sandbox.create(options.withYieldPoints(points).withEndlessLoops(loops))) {
      startComputation(sandbox, 100_000_000);
      if (isReady) {
        sandbox.recordReadiness(1);
      }

      assertThatThrownBy(() -> sandbox.runFor(SECOND))
          .isInstanceOf(UnsupportedTargetException.class);
    }
  }

  private static void startComputation(Sandbox sandbox, long iterationCount) throws Exception {
    Programs.startNode(
        sandbox,
        "/usr/bin/env",
        "ITERATION_COUNT=" + iterationCount,
        program,
        "counted_computation");
  }

  @Test
  void longSpinWithACounterWaitsForTheOtherThread() throws Exception {
    EndlessLoops loops = new EndlessLoops(Duration.ofMillis(200), Duration.ofMillis(200));

    try (Sandbox sandbox = Sandbox.create(options.withEndlessLoops(loops))) {
      assertThat(Programs.runCommand(sandbox, program, "long_counting_loop"))
          .isEqualTo(new Programs.Result(0, "flag = 1\n"));
    }
  }

  @Test
  void loopThatMovesInGeneratedCodeKeepsItsNewestYieldPoints() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      assertThat(Programs.runCommand(sandbox, program, "moving_loop"))
          .isEqualTo(new Programs.Result(0, "flag = 1\n"));
      assertThat(sandbox.listYieldPoints()).hasSize(3);
    }
  }

  @Test
  void moreConcurrentGeneratedLoopsThanDebugRegistersAreAnError() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      assertThatThrownBy(() -> Programs.runCommand(sandbox, program, "concurrent_loops"))
          .isInstanceOf(UnsupportedTargetException.class)
          .hasMessageContaining("spin loops in spins[generated]");
    }
  }

  @Test
  void endlessLoopOfAJvmLetsTheTimePass() throws Exception {
    EndlessLoops loops = new EndlessLoops(Duration.ofMillis(200), Duration.ofMillis(200));
    assertEndlessLoopLetsTheTimePass(options.withEndlessLoops(loops));
  }

  @Test
  @ExpectedToFail(value = "jvm-endless-loop", withExceptions = UnsupportedTargetException.class)
  void endlessLoopOfAJvmLetsTheTimePassWithoutACpuLimit() throws Exception {
    assertEndlessLoopLetsTheTimePass(options);
  }

  private void assertEndlessLoopLetsTheTimePass(SandboxOptions sandboxOptions) throws Exception {
    Path source =
        Files.writeString(
            directory.resolve("Loop.java"),
            """
            public class Loop {
              Loop next = this;

              public static void main(String[] arguments) {
                int count = 0;
                for (Loop each = new Loop(); each != null; each = each.next) count++;
                System.out.println(count);
              }
            }
            """);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    try (Sandbox sandbox = Sandbox.create(sandboxOptions)) {
      Node node = Programs.startNode(sandbox, java, "-cp", directory.toString(), "Loop");

      assertThat(sandbox.runUntil(() -> !node.isRunning(), 2 * SECOND)).isFalse();
    }
  }

  @Test
  void endlessSpinLetsTheTimePassAndIsNotIdle() throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      Node node = Programs.startNode(sandbox, program, "endless_wait");

      assertThat(sandbox.runUntilIdle(SECOND)).isFalse();
      assertThat(node.isRunning()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"time_stamp_loop", "clock_loop", "yield_loop", "computation"})
  void otherLoopIsReproducibleWithoutAYieldPoint(String name) throws Exception {
    Script<Programs.Result> script = sandbox -> Programs.runCommand(sandbox, program, name);

    ReproducibleRun<Programs.Result> run = Sandbox.runReproducibly(options, script);

    assertThat(run.value()).isEqualTo(new Programs.Result(0, "flag = 1\n"));
    assertThat(run.yieldPoints()).isEmpty();
    assertThat(Sandbox.runReproducibly(options, script)).isEqualTo(run);
  }
}

package isofarm.sandbox;

import static isofarm.sandbox.time.Nanos.MICROSECOND;
import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.sandbox.error.UnsupportedTargetException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class DeterminismTest {
  @TempDir static Path directory;
  private static String program;

  @BeforeAll
  static void compileProgram() throws Exception {
    program = Programs.compileProgram(directory, "host").toString();
  }

  private static SandboxOptions createOptions(long seed) {
    return SandboxOptions.ofSeed(seed).withSharedPaths(List.of(directory));
  }

  private static String runCase(SandboxOptions options, String name) throws Exception {
    try (Sandbox sandbox = Sandbox.create(options)) {
      return Programs.runCommand(sandbox, program, name).output();
    }
  }

  @Test
  void everySourceOfEntropyFollowsTheSeed() throws Exception {
    List<String> values = runCase(createOptions(1), "entropy").lines().toList();

    assertThat(values).hasSize(5).doesNotHaveDuplicates();
    assertThat(runCase(createOptions(1), "entropy").lines()).isEqualTo(values);
    assertThat(runCase(createOptions(2), "entropy").lines()).doesNotContainAnyElementsOf(values);
  }

  @Test
  void restartedNodeGetsNewEntropyAlsoAfterTheSameSeedIsSet() throws Exception {
    List<String> values = new ArrayList<>();
    try (Sandbox sandbox = Sandbox.create(createOptions(1))) {
      Node node =
          sandbox.addNode(
              new NodeOptions(
                  List.of(program, "entropy"),
                  Map.of(),
                  directory,
                  bytes -> values.add(Arrays.toString(bytes))));
      for (int count = 0; count < 2; count++) {
        sandbox.setSeed(1);
        node.start();
        sandbox.runFor(SECOND);
      }
    }
    assertThat(values).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void machineIsTheSameEverywhere() throws Exception {
    assertThat(runCase(createOptions(1).withCpuCount(3), "machine"))
        .isEqualTo("apic 0, rdrand 0, counter 1000, cpu 0 0 of 3, pid 2, time 1900001000\n");
  }

  @Test
  void processorDoesNotShowTheFrequencyOfTheHost() throws Exception {
    assertThat(runCase(createOptions(1), "frequencies")).isEqualTo("0 0 0 ");
  }

  @Test
  void hardwareTrapsCoverGeneratedCode() throws Exception {
    assertThat(runCase(createOptions(1).withHardwareTraps(), "generated_time_stamp"))
        .isEqualTo(((1000 * SECOND) >> 32) + "\n");
  }

  @Test
  void dataThatResemblesAnInstructionIsNotPatched() throws Exception {
    assertThat(runCase(createOptions(1), "code_constants")).isEqualTo("a20f310f a20f310f\n");
  }

  @Test
  void concurrentInstancesRepeatTheThreadOrderOfTheirSeeds() throws Exception {
    List<Callable<String>> runs = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      long seed = index % 4;
      runs.add(() -> runCase(createOptions(seed), "thread_order"));
    }
    ExecutorService executor = Executors.newFixedThreadPool(runs.size());
    List<String> orders = new ArrayList<>();
    try {
      for (Future<String> run : executor.invokeAll(runs)) {
        orders.add(run.get());
      }
    } finally {
      executor.shutdown();
    }

    assertThat(orders.subList(0, 4))
        .doesNotHaveDuplicates()
        .isEqualTo(orders.subList(4, 8))
        .isEqualTo(orders.subList(8, 12));
  }

  @Test
  void workOfAnotherNodeDoesNotChangeTheChoices() throws Exception {
    List<String> outputs = new ArrayList<>();
    for (String otherCase : List.of("machine", "thread_order")) {
      try (Sandbox sandbox = Sandbox.create(createOptions(1))) {
        Programs.runCommand(sandbox, program, otherCase);
        outputs.add(Programs.runCommand(sandbox, program, "thread_order").output());
      }
    }
    assertThat(outputs.get(0)).hasSize(40).isEqualTo(outputs.get(1));
  }

  @Test
  void busyThreadsDelayARunnableOneByLessThanAMillisecond() throws Exception {
    assertThat(Long.parseLong(runCase(createOptions(1), "longest_delay")))
        .isBetween(MICROSECOND, MILLISECOND);
  }

  @Test
  void asynchronousIoIsAbsentAsInAnOldKernel() throws Exception {
    assertThat(runCase(createOptions(1), "absent_calls").lines())
        .hasSize(3)
        .allMatch(line -> line.endsWith("ENOSYS"));
  }

  @ParameterizedTest
  @CsvSource({
    "unsupported_call, system call ptrace",
    "blocking_call, openat where it blocks in the kernel"
  })
  void unsupportedCallIsAnErrorOfTheSandboxAndNotAnExit(String name, String message)
      throws Exception {
    try (Sandbox sandbox = Sandbox.create(createOptions(1))) {
      Node node = Programs.startNode(sandbox, program, name);

      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> sandbox.runFor(SECOND))
            .isInstanceOf(UnsupportedTargetException.class)
            .hasMessageContaining(message);
      }
      assertThat(node.getExitCode()).isEmpty();
    }
  }

  @Test
  void jvmRepeatsExactly() throws Exception {
    String java = System.getProperty("java.home") + "/bin/java";
    Script<Programs.Result> script =
        sandbox -> Programs.runCommand(sandbox, java, "-XshowSettings:vm", "-version");

    ReproducibleRun<Programs.Result> run =
        Sandbox.runReproducibly(SandboxOptions.ofSeed(1).withCpuCount(2), script);

    assertThat(run.value().exitCode()).isZero();
    assertThat(
            Sandbox.runReproducibly(
                SandboxOptions.ofSeed(1).withCpuCount(2).withYieldPoints(run.yieldPoints()),
                script))
        .isEqualTo(run);
  }
}

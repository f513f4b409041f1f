package isofarm.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.execution.Executor;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.sandbox.Sandbox;
import isofarm.standin.StandinCommand;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SleepCostTest {
  private static final int HOUR_MILLIS = 3_600_000;

  /** Wakes up at the period of its first argument, and counts to the second. */
  private static final String TICKER =
      """
      #include <stdlib.h>
      #include <unistd.h>
      int main(int count, char **arguments) {
        for (sleep(60);; usleep(atoi(arguments[1]))) {
          for (volatile long index = atol(arguments[2]); index > 0; index--) {}
        }
      }
      """;

  @TempDir Path directory;

  @BeforeAll
  static void requireSandbox() {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
  }

  private record SleepSource(Queue<Integer> durations, boolean hasPreemptions)
      implements StatementSource {
    @Override
    public Release chooseRelease() {
      return durations.isEmpty() ? null : new Release(0, new Action.Sleep(durations.remove()));
    }

    @Override
    public void acceptReply(int session, Reply reply) {}
  }

  private static SleepSource createSource(boolean hasPreemptions, Integer... durations) {
    return new SleepSource(new ArrayDeque<>(List.of(durations)), hasPreemptions);
  }

  /** Returns the recorded durations of the sleeps, after checking that they replay exactly. */
  private List<Integer> runSleeps(
      String tickerArguments, SleepSource source, Consumer<ExactSource> setUp) throws Exception {
    Path program = Files.createDirectory(directory.resolve("build")).resolve("ticker");
    Path sourceFile = Files.writeString(directory.resolve("ticker.c"), TICKER);
    assertThat(
            new ProcessBuilder("gcc", "-o", program.toString(), sourceFile.toString())
                .inheritIO()
                .start()
                .waitFor())
        .isZero();
    List<String> command =
        new ArrayList<>(
            List.of(
                "sh", "-c", "\"$0\" " + tickerArguments + " & exec \"$@\"", program.toString()));
    command.addAll(StandinCommand.build("--engine", "locking"));
    TargetSpec spec = TargetSpec.forCommand(command).withExecution(ExecutionMode.SANDBOX);
    try (Target target = Targets.openTarget(spec, directory);
        Instance first = target.startInstance(7)) {
      ExactSource exactSource = new ExactSource(source, source, first.createSeedAction());
      setUp.accept(exactSource);
      Executor executor = new Executor(first, exactSource);
      executor.executeAllSteps();
      List<Step> steps = executor.getSteps();
      try (Instance second = target.startInstance(SandboxSteps.findSeed(steps).orElseThrow())) {
        Replay replay = ScheduleReplay.replaySchedule(second, steps, ReplayObserver.NONE);

        assertThat(executor.listFailures()).isEmpty();
        assertThat(replay.steps()).isEqualTo(steps);
        assertThat(second.getTraceHash()).isEqualTo(first.getTraceHash());
      }
      return steps.stream()
          .map(Step::action)
          .filter(Action.Sleep.class::isInstance)
          .map(action -> ((Action.Sleep) action).millis())
          .toList();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sleepsOfATargetThatComputesAtEachWakeUpAreShortened(boolean hasPreemptions)
      throws Exception {
    List<Integer> durations =
        runSleeps(
            "100000 10000000", createSource(hasPreemptions, HOUR_MILLIS, HOUR_MILLIS), each -> {});

    assertThat(durations.get(0)).isBetween(60_000, HOUR_MILLIS / 2);
    assertThat(durations.get(1)).isLessThan(60_000);
  }

  @Test
  void sleepOfARaceRunEndsAtItsEventLimit() throws Exception {
    assertThat(runSleeps("100 0", createSource(true, HOUR_MILLIS), each -> {}))
        .singleElement()
        .matches(millis -> millis > 60_000 && millis < 600_000);
  }

  @Test
  void cheapSleepKeepsItsDuration() throws Exception {
    assertThat(runSleeps("10000000 0", createSource(true, HOUR_MILLIS), each -> {}))
        .containsExactly(HOUR_MILLIS);
  }

  @Test
  void endOfTheRunEndsEverySleepButThatOfAProof() throws Exception {
    List<Integer> durations =
        runSleeps(
            "1000 0",
            createSource(false, 200_000),
            source -> {
              source.setProgressListener(() -> false);
              source.addStep(new Action.Sleep(100_000));
            });

    assertThat(durations.get(0)).isEqualTo(100_000);
    assertThat(durations.get(1)).isLessThan(200_000);
  }
}

package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Native findings that only the sandbox can reduce. */
class SandboxConversionTest {
  private static final int SLEEP_MILLIS = 11_000;

  private final InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nativeFindingThatNeedsALongSleepIsReducedInVirtualTime(boolean hasSandbox) throws Exception {
    List<Step> steps =
        new ArrayList<>(Scripts.parseScript(Scripts.LOST_UPDATE, build.getIsolation()));
    steps.add(2, new Step(0, new Action.Sleep(SLEEP_MILLIS), Reply.OK, 0));
    List<Step> history = build.recordSteps(steps);
    Finding finding =
        build.createFinding(new Counterexample(history, build.findAnomalies(history).get(0)));
    List<List<Step>> nativeSleepers = new ArrayList<>();
    Replayer replayer =
        build.failWhen(
            (schedule, mode) -> {
              boolean sleeps =
                  schedule.stream()
                      .anyMatch(
                          step ->
                              step.action() instanceof Action.Sleep sleep
                                  && sleep.millis() >= SLEEP_MILLIS);
              if (sleeps && SandboxSteps.findSeed(schedule).isEmpty()) {
                nativeSleepers.add(schedule);
              }
              return sleeps;
            });
    Shrinker shrinker = Shrunk.createShrinker(finding, replayer, ShrinkListener.NONE);
    shrinker.setSandboxCheck(() -> hasSandbox);

    ReducedFinding reduced = shrinker.reduceFinding(finding.counterexample(), 0).orElseThrow();

    assertThat(SandboxSteps.findSeed(reduced.counterexample().steps()).isPresent())
        .isEqualTo(hasSandbox);
    assertThat(nativeSleepers.isEmpty()).isEqualTo(hasSandbox);
  }

  @Test
  void nativeFindingThatNeedsASuspendedBackgroundThreadIsReduced() throws Exception {
    Finding finding = build.recordFinding(Scripts.LOST_UPDATE);
    Replayer replayer =
        build.failWhen(
            (schedule, mode) ->
                schedule.stream()
                    .anyMatch(
                        step ->
                            step.action() instanceof Action.Preempt preempt
                                && preempt.background()));
    Shrinker shrinker = Shrunk.createShrinker(finding, replayer, ShrinkListener.NONE);
    shrinker.setSandboxCheck(() -> true);

    assertThat(shrinker.shrinkFinding(finding.counterexample(), null)).isPresent();
  }
}

package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules with faults take the same path as others, on builds with scripted triggers. */
class FaultShrinkTest {
  private final InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

  private static boolean hasAction(List<Step> schedule, Class<? extends Action> type) {
    return schedule.stream().map(Step::action).anyMatch(type::isInstance);
  }

  /** Records {@code prefix}, a pause and a restart of node 2, and then {@code suffix}. */
  private Finding recordAroundFaults(String prefix, String suffix) {
    Action await = new Action.AwaitRecovery(2, 60_000);
    List<Step> steps = new ArrayList<>(Scripts.parseScript(prefix, build.getIsolation()));
    Stream.of(
            new Action.Pause(2),
            new Action.Resume(2),
            await,
            new Action.Kill(2),
            new Action.Start(2),
            await)
        .forEach(action -> steps.add(new Step(0, action, Reply.OK, 0)));
    steps.addAll(Scripts.parseScript(suffix, build.getIsolation()));
    List<Step> history = build.recordSteps(steps);
    return build.createFinding(new Counterexample(history, build.findAnomalies(history).get(0)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"3 GET account; 3 COMMIT", "3 DELETE other; 3 COMMIT; 3 MAINTAIN gc"})
  void stepsThatTheBugDoesNotNeedAreNoConditions(String prefix) throws Exception {
    Replayer replayer = build.failWhen((schedule, mode) -> hasAction(schedule, Action.Kill.class));

    Shrunk result =
        Shrunk.shrinkFinding(
            recordAroundFaults(prefix, Scripts.LOST_UPDATE.replace("2 GET account", "2 SCAN a b")),
            replayer);

    assertThat(result.minimal().cause().key()).isEqualTo("missed-conflict+fault:kill");
    assertThat(result.counterexample().steps())
        .filteredOn(step -> step.action().startsFault())
        .hasSize(1);
    assertThat(result.cost().freshReplayCount()).isLessThan(60);
  }

  @Test
  void faultIsRemovedIfOnlyItsWaitForRecoveryIsNeeded() throws Exception {
    Replayer replayer =
        build.failWhen((schedule, mode) -> hasAction(schedule, Action.AwaitRecovery.class));

    Shrunk result =
        Shrunk.shrinkFinding(
            recordAroundFaults("3 GET account; 3 COMMIT", Scripts.LOST_UPDATE), replayer);

    assertThat(result.counterexample().steps())
        .filteredOn(step -> !step.isRequest())
        .extracting(Step::action)
        .containsExactly(new Action.AwaitRecovery(2, 60_000));
  }

  @Test
  void fewFreshMissesDoNotRepeatAReductionWithFaults() throws Exception {
    Finding finding = recordAroundFaults("3 GET account; 3 COMMIT", Scripts.LOST_UPDATE);
    Replayer reliable = build.failWhen((schedule, mode) -> hasAction(schedule, Action.Kill.class));
    ReducedFinding reduced =
        Shrunk.createShrinker(finding, reliable, ShrinkListener.NONE)
            .reduceFinding(finding.counterexample(), 0)
            .orElseThrow();
    AtomicInteger freshCount = new AtomicInteger();
    List<Counterexample> reductions = new ArrayList<>();
    ShrinkListener listener =
        new ShrinkListener() {
          @Override
          public void acceptReduction(Counterexample reduction) {
            reductions.add(reduction);
          }
        };
    Replayer intermittent =
        build.failWhen(
            (schedule, mode) ->
                hasAction(schedule, Action.Kill.class)
                    && (mode != ReplayMode.FRESH || freshCount.incrementAndGet() > 8));

    assertThat(
            Shrunk.createShrinker(finding, intermittent, listener)
                .publishCase(finding.counterexample(), reduced, null, 0))
        .isPresent();

    assertThat(reductions).isEmpty();
  }

  @Test
  void firstReductionWithFaultsSavesACheckpoint() throws Exception {
    Finding finding = recordAroundFaults(Scripts.createFiller("key", 20), Scripts.LOST_UPDATE);
    List<Counterexample> checkpoints = new ArrayList<>();
    ShrinkListener listener =
        new ShrinkListener() {
          @Override
          public void acceptCheckpoint(Counterexample checkpoint) {
            checkpoints.add(checkpoint);
          }
        };
    Replayer replayer = build.failWhen((schedule, mode) -> hasAction(schedule, Action.Kill.class));

    var unused =
        Shrunk.createShrinker(finding, replayer, listener)
            .reduceFinding(finding.counterexample(), 0)
            .orElseThrow();

    assertThat(checkpoints).isNotEmpty();
  }

  @Test
  void firstReductionSavesNoCheckpointThatFailsOnlyOnAReusedCluster() throws Exception {
    Finding finding = recordAroundFaults(Scripts.createFiller("key", 20), Scripts.LOST_UPDATE);
    List<Counterexample> checkpoints = new ArrayList<>();
    ShrinkListener listener =
        new ShrinkListener() {
          @Override
          public void acceptCheckpoint(Counterexample checkpoint) {
            checkpoints.add(checkpoint);
          }
        };
    Replayer replayer =
        build.failWhen(
            (schedule, mode) ->
                hasAction(schedule, Action.Kill.class) && mode == ReplayMode.ACCELERATED);

    assertThat(
            Shrunk.createShrinker(finding, replayer, listener)
                .reduceFinding(finding.counterexample(), 0))
        .isPresent();

    assertThat(checkpoints).isEmpty();
  }

  @Test
  void firstReductionStartsNoClusterForAListenerWithoutCheckpoints() throws Exception {
    Finding finding = recordAroundFaults(Scripts.createFiller("key", 20), Scripts.LOST_UPDATE);
    Replayer replayer = build.failWhen((schedule, mode) -> hasAction(schedule, Action.Kill.class));
    Shrinker shrinker = Shrunk.createShrinker(finding, replayer, ShrinkListener.NONE);

    assertThat(shrinker.reduceFinding(finding.counterexample(), 0)).isPresent();

    assertThat(shrinker.getCost().freshReplayCount()).isZero();
  }
}

package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules with faults take the same path as others, on builds with scripted triggers. */
class FaultShrinkTest {
  private final InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

  private static boolean hasAction(List<Step> schedule, Class<? extends Action> type) {
    return schedule.stream().map(Step::action).anyMatch(type::isInstance);
  }

  private Finding recordAroundFaults(String prefix, String suffix) {
    return recordAroundFaults(prefix, 2, suffix);
  }

  /** Records {@code prefix}, a pause and a restart of {@code node}, and then {@code suffix}. */
  private Finding recordAroundFaults(String prefix, int node, String suffix) {
    Action await = new Action.AwaitRecovery(node, 60_000);
    List<Step> steps = new ArrayList<>(Scripts.parseScript(prefix, build.getIsolation()));
    Stream.of(
            new Action.Pause(node),
            new Action.Resume(node),
            await,
            new Action.Kill(node),
            new Action.Start(node),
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

  /** Returns the cause of a finding with {@code fault} on a build that fails if {@code isBugOn}. */
  private String findCauseKey(
      Action.FaultStart fault, Predicate<Action> isBugOn, FaultType... listedFaults)
      throws InterruptedException {
    List<Step> steps = new ArrayList<>(List.of(new Step(0, fault, Reply.OK, 0)));
    steps.addAll(Scripts.parseScript(Scripts.LOST_UPDATE, build.getIsolation()));
    steps.add(3, new Step(0, fault.createEnd(), Reply.OK, 0));
    List<Step> history = build.recordSteps(steps);
    Shrinker shrinker =
        build.createShrinker(
            build.createClassifier(),
            build.failWhen(
                (schedule, mode) -> schedule.stream().map(Step::action).anyMatch(isBugOn)),
            ShrinkListener.NONE);
    shrinker.setTargetSpec(
        TargetSpec.forCommand(List.of("unused")).withNodesAndFaults(3, List.of(listedFaults)));
    return shrinker
        .reduceFinding(new Counterexample(history, build.findAnomalies(history).get(0)), 0)
        .orElseThrow()
        .cause()
        .key();
  }

  @Test
  void bugThatNeedsOnlyARestartIsNamedAfterAKillIfThatIsListed() throws Exception {
    Action.Kill powerLoss = new Action.Kill(2, /* losesPower= */ true);
    Action.DiskError error = new Action.DiskError(2, Action.DiskError.Kind.FAIL_SYNC, 0, 1);
    Predicate<Action> isRestart =
        action -> action instanceof Action.Start || action instanceof Action.RepairDisk;

    assertThat(findCauseKey(powerLoss, isRestart, FaultType.values())).endsWith("+fault:kill");
    assertThat(findCauseKey(error, isRestart, FaultType.values())).endsWith("+fault:kill");
    assertThat(findCauseKey(powerLoss, isRestart, FaultType.POWER_LOSS))
        .endsWith("+fault:power-loss");
    assertThat(findCauseKey(powerLoss, powerLoss::equals, FaultType.values()))
        .endsWith("+fault:power-loss");
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSE", "PARTITION"})
  void bugThatNeedsOnlyAnUnreachableNodeIsNotNamedAfterAKill(FaultType weaker) throws Exception {
    assertThat(findCauseKey(new Action.Kill(2), Action::startsFault, FaultType.KILL, weaker))
        .isEqualTo("missed-conflict+unreachable-node");
  }

  @Test
  void positionOfTheCommitSeparatesVariantsButNoGroups() throws Exception {
    List<Step> plain = Scripts.parseScript(Scripts.LOST_UPDATE, build.getIsolation());
    Replayer needsPause =
        build.failWhen((schedule, mode) -> hasAction(schedule, Action.Pause.class));
    List<Cause> causes = new ArrayList<>();
    for (int pauseIndex : List.of(0, plain.size() - 1)) {
      List<Step> steps = new ArrayList<>(plain);
      steps.add(pauseIndex, new Step(0, new Action.Pause(2), Reply.OK, 0));
      List<Step> history = build.recordSteps(steps);
      causes.add(
          build
              .createClassifier()
              .classifyCounterexample(
                  new Counterexample(history, build.findAnomalies(history).get(0)), needsPause));
    }

    assertThat(causes.get(0).key()).isEqualTo(causes.get(1).key());
    assertThat(causes.get(0).variant()).endsWith("+commit:during-fault");
    assertThat(causes.get(1).variant()).endsWith("+commit:before-faults");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nativeFindingContinuesInTheSandboxIfItFailsThere(boolean failsInSandbox) throws Exception {
    Finding finding = recordAroundFaults("3 GET account; 3 COMMIT", Scripts.LOST_UPDATE);
    Replayer replayer =
        build.failWhen(
            (schedule, mode) ->
                hasAction(schedule, Action.Kill.class)
                    && (failsInSandbox || SandboxSteps.findSeed(schedule).isEmpty()));
    Shrinker shrinker = Shrunk.createShrinker(finding, replayer, ShrinkListener.NONE);
    shrinker.setSandboxCheck(() -> true);

    ReducedFinding reduced = shrinker.reduceFinding(finding.counterexample(), 0).orElseThrow();

    assertThat(SandboxSteps.findSeed(reduced.counterexample().steps()).isPresent())
        .isEqualTo(failsInSandbox);
    assertThat(reduced.cause().key()).isEqualTo("missed-conflict+fault:kill");
  }

  @Test
  void killBesideAPowerLossSeparatesOnlyVariants() throws Exception {
    Action.Kill powerLoss = new Action.Kill(1, /* losesPower= */ true);
    List<Cause> causes = new ArrayList<>();
    for (List<Action.Kill> kills :
        List.of(List.of(powerLoss), List.of(new Action.Kill(1), powerLoss))) {
      List<Step> steps = new ArrayList<>();
      kills.stream()
          .flatMap(kill -> Stream.of(kill, kill.createEnd()))
          .forEach(action -> steps.add(new Step(0, action, Reply.OK, 0)));
      steps.addAll(Scripts.parseScript(Scripts.LOST_UPDATE, build.getIsolation()));
      List<Step> history = build.recordSteps(steps);
      Replayer needsAll =
          build.failWhen(
              (schedule, mode) -> schedule.stream().map(Step::action).toList().containsAll(kills));
      causes.add(
          build
              .createClassifier()
              .classifyCounterexample(
                  new Counterexample(history, build.findAnomalies(history).get(0)), needsAll));
    }

    assertThat(causes).extracting(Cause::key).containsOnly("missed-conflict+fault:power-loss");
    assertThat(causes.get(1).variant()).contains("+fault:kill");
  }

  /** The stored seed fails only with the earliest kill and a transaction on another key. */
  @Test
  void sandboxedFindingIsReducedFromItsHistoryIfNoSliceFails() throws Exception {
    List<Step> steps = new ArrayList<>(List.of(new Step(0, new Action.Seed(1), Reply.OK, 0)));
    for (int node = 1; node <= 6; node++) {
      steps.addAll(Scripts.parseScript("3 GET key" + node + "; 3 COMMIT", build.getIsolation()));
      steps.add(new Step(0, new Action.Kill(node), Reply.OK, 0));
      steps.add(new Step(0, new Action.Start(node), Reply.OK, 0));
    }
    steps.addAll(Scripts.parseScript(Scripts.LOST_UPDATE, build.getIsolation()));
    List<Step> history = build.recordSteps(steps);
    Replayer replayer =
        build.failWhen(
            (schedule, mode) ->
                SandboxSteps.findSeed(schedule).equals(OptionalInt.of(1))
                    && countKeys(schedule, "key1") == 1
                    && schedule.stream().map(Step::action).anyMatch(new Action.Kill(1)::equals));

    Counterexample reduced =
        build
            .createShrinker(build.createClassifier(), replayer, ShrinkListener.NONE)
            .reduceFinding(new Counterexample(history, build.findAnomalies(history).get(0)), 0)
            .orElseThrow()
            .counterexample();

    assertThat(reduced.countOperations()).isEqualTo(5);
    assertThat(reduced.steps()).filteredOn(step -> step.action().startsFault()).hasSize(1);
  }

  @Test
  void classificationTestsEachFaultThatItNames() throws Exception {
    Counterexample history =
        recordAroundFaults("3 GET other; 3 COMMIT", 1, Scripts.LOST_UPDATE).counterexample();
    Replayer needsKill = build.failWhen((schedule, mode) -> hasAction(schedule, Action.Kill.class));

    Counterexample plain = build.recordFinding(Scripts.LOST_UPDATE).counterexample();
    assertThat(build.createClassifier().classifyCounterexample(history, build))
        .isEqualTo(build.createClassifier().classifyCounterexample(plain, build));
    assertThat(build.createClassifier().classifyCounterexample(history, needsKill).title())
        .isEqualTo("lost update; needs a kill");
  }

  @Test
  void failureThatIsTooRareForExperimentsIsNotSaidToNeedItsFaults() throws Exception {
    Counterexample history =
        recordAroundFaults("3 GET other; 3 COMMIT", 1, Scripts.LOST_UPDATE).counterexample();

    assertThat(
            build.createClassifier().classifyCounterexample(history, build.withoutBugs()).title())
        .isEqualTo(
            "lost update; trigger unknown, seen with a kill and a paused node or a partition");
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

  private static long countKeys(List<Step> schedule, String prefix) {
    return schedule.stream()
        .filter(step -> step.isOperation() && step.request().first().startsWith(prefix))
        .count();
  }

  /** The reduction of an intermittent bug keeps many units that it missed by chance. */
  @Test
  void eachNeedlessUnitCostsAPublicationOnlyAFewReplays() throws Exception {
    assertThat(countPublicationReplays(30) - countPublicationReplays(10)).isLessThan(20 * 4);
  }

  private long countPublicationReplays(int needlessCount) throws InterruptedException {
    int neededCount = 8;
    String reads =
        IntStream.range(0, neededCount + needlessCount)
            .mapToObj(index -> "3 GET " + (index < neededCount ? "needed" : "extra") + index + ";")
            .collect(Collectors.joining());
    Finding finding = recordAroundFaults(reads + "3 COMMIT", Scripts.LOST_UPDATE);
    Replayer replayer =
        build.failWhen(
            (schedule, mode) ->
                hasAction(schedule, Action.Kill.class)
                    && countKeys(schedule, "needed") == neededCount);
    Counterexample history = finding.counterexample();
    Shrinker shrinker = Shrunk.createShrinker(finding, replayer, ShrinkListener.NONE);

    MinimalCase result =
        shrinker
            .publishCase(
                history, new ReducedFinding(history, CauseClassifier.guessCause(history)), null, 0)
            .orElseThrow();

    assertThat(result.schedule().counterexample().countOperations()).isEqualTo(neededCount + 4);
    return shrinker.getCost().replayCount();
  }

  @Test
  void unitThatWasNeededBeforeAnotherRemovalIsStillRemoved() throws Exception {
    Finding finding =
        recordAroundFaults("3 GET first; 3 GET second; 3 GET third; 3 COMMIT", Scripts.LOST_UPDATE);
    Replayer replayer =
        build.failWhen(
            (schedule, mode) ->
                hasAction(schedule, Action.Kill.class)
                    && countKeys(schedule, "third") == 1
                    && countKeys(schedule, "first") >= countKeys(schedule, "second"));
    Counterexample history = finding.counterexample();

    MinimalCase result =
        Shrunk.createShrinker(finding, replayer, ShrinkListener.NONE)
            .publishCase(
                history, new ReducedFinding(history, CauseClassifier.guessCause(history)), null, 0)
            .orElseThrow();

    assertThat(result.schedule().counterexample().countOperations()).isEqualTo(5);
  }

  /**
   * Publishes a schedule with one uncited read. Without it, only the fresh replays whose number,
   * from 1, satisfies {@code isHit} fail.
   */
  private Optional<MinimalCase> publishWithRareRemoval(
      IntPredicate isHit, Consumer<List<Step>> replayListener, ShrinkListener listener)
      throws InterruptedException {
    Finding finding = recordAroundFaults("3 GET extra; 3 COMMIT", 1, Scripts.LOST_UPDATE);
    AtomicInteger runCount = new AtomicInteger();
    Replayer replayer =
        build.failWhen(
            (schedule, mode) -> {
              replayListener.accept(schedule);
              return hasAction(schedule, Action.Kill.class)
                  && hasAction(schedule, Action.Pause.class)
                  && (countKeys(schedule, "extra") == 1
                      || (mode == ReplayMode.FRESH
                          && countKeys(schedule, "") == 4
                          && isHit.test(runCount.incrementAndGet())));
            });
    Counterexample history = finding.counterexample();
    return Shrunk.createShrinker(finding, replayer, listener)
        .publishCase(
            history, new ReducedFinding(history, CauseClassifier.guessCause(history)), null, 0);
  }

  @Test
  void removalThatFailedOnlyOnceIsTheCaseAfterItsSeries() throws Exception {
    List<Long> keyCounts = new ArrayList<>();

    MinimalCase result =
        publishWithRareRemoval(
                run -> run == 1,
                schedule -> {
                  if (countKeys(schedule, "extra") == 0) {
                    keyCounts.add(countKeys(schedule, ""));
                  }
                },
                ShrinkListener.NONE)
            .orElseThrow();

    assertThat(result.schedule().counterexample().countOperations()).isEqualTo(4);
    assertThat(result.schedule().replays()).isEqualTo(new ReplayCounts(61, 1));
    assertThat(result.confirmed()).isNotNull();
    // The series precedes the check of its own removals.
    assertThat(keyCounts.indexOf(3L)).isGreaterThan(60);
  }

  @Test
  void removalThatFailsAgainInItsLabelSeriesIsACheckpoint() throws Exception {
    List<Counterexample> checkpoints = new ArrayList<>();
    ShrinkListener listener =
        new ShrinkListener() {
          @Override
          public void acceptCheckpoint(Counterexample checkpoint) {
            checkpoints.add(checkpoint);
          }
        };

    assertThat(publishWithRareRemoval(run -> run % 40 == 1, unused -> {}, listener)).isPresent();

    assertThat(checkpoints).last().extracting(Counterexample::countOperations).isEqualTo(4);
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

package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.Scripts.createFiller;
import static isofarm.shrinker.Scripts.formatScript;
import static isofarm.shrinker.Shrunk.shrinkFinding;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.checker.Checker;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.slice.HistorySlices;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.ReplayCost;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShrinkerTest {
  private static final String NOISY_LOST_UPDATE =
      createFiller("before", 30)
          + "1 GET account; 2 GET unrelated; 2 GET account; 1 PUT audit 1; 2 PUT account 70\n"
          + createFiller("during", 10)
          + "2 COMMIT; 1 PUT account 80; 1 GET unrelated; 1 COMMIT\n";

  private static final String ABORT_ERASES_STAMP =
      createFiller("before", 20)
          + "1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT\n"
          + createFiller("during", 10)
          + "3 GET y; 3 PUT x 3; 3 ROLLBACK; 1 PUT x 2; 1 COMMIT";

  private static final String WRAPAROUND = createFiller("before", 511) + LOST_UPDATE;

  /** Checks the claims of {@code result} on {@code build}, which must be free of noise. */
  static void assertMinimalFailure(InMemoryBuild build, Shrunk result) {
    Counterexample shrunk = result.counterexample();
    String anomaly = shrunk.failure().anomaly();
    assertThat(
            ProofVerifier.verifyProof(shrunk.steps(), build.getModel(), (Anomaly) shrunk.failure()))
        .isEmpty();
    assertThat(build.givesAnomaly(shrunk.steps(), anomaly))
        .as(formatScript(shrunk.steps()))
        .isTrue();
    Recording recording = Recording.fromCounterexample(shrunk);
    for (Unit unit : UnitTree.listUnits(recording)) {
      List<Step> removal = recording.schedule().removeUnits(List.of(unit)).getSteps();
      assertThat(build.findAnomalies(build.recordSteps(removal)))
          .as(() -> formatScript(shrunk.steps()) + " without steps " + unit.stepIndexes())
          .isEmpty();
    }
  }

  @Test
  void lostUpdateBecomesTheTextbookCaseWith33Starts() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

    Shrunk result = shrinkFinding(build.recordFinding(NOISY_LOST_UPDATE), build);

    assertThat(formatScript(result.counterexample().steps()))
        .isEqualTo("1 BEGIN; 1 GET x; 2 BEGIN; 2 GET x; 2 PUT x 1; 2 COMMIT; 1 PUT x 2; 1 COMMIT");
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
    assertThat(result.replays()).isEqualTo(new ReplayCounts(20, 20));
    assertThat(result.minimal().minimality()).isEqualTo(new Minimality(0.97, 1e-3));
    assertThat(result.minimal().schedule().targetLog()).isEqualTo("in-memory log");
    assertThat(result.cost().freshReplayCount()).isEqualTo(33);
  }

  @Test
  void wrongCauseOfAReductionIsCorrectedByItsPublication() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    Finding finding = build.recordFinding(LOST_UPDATE);
    ReducedFinding reduced =
        new ReducedFinding(finding.counterexample(), new Cause("wrong", "plain", "", ""));

    MinimalCase result =
        Shrunk.createShrinker(finding, build, ShrinkListener.NONE)
            .publishCase(finding.counterexample(), reduced, null, 0)
            .orElseThrow();

    assertThat(result.cause().key()).isEqualTo("lost-update+read-of-key");
  }

  @Test
  void sparseSlicesIncludeAnAbortedWriteLongBeforeTheProof() {
    Finding finding =
        InMemoryBuild.withBugs(Bug.LOST_UPDATE)
            .recordFinding(
                "3 PUT account 3; 3 ROLLBACK\n" + createFiller("between", 100) + LOST_UPDATE);

    assertThat(
            new HistorySlices(Recording.fromCounterexample(finding.counterexample()))
                .listSparseSlices())
        .map(slice -> formatScript(slice.get().getSteps()))
        .anyMatch(script -> script.startsWith("3 BEGIN; 3 PUT account 3; 3 ROLLBACK; 1 BEGIN"));
  }

  @Test
  void reductionRejectsAReplayInWhichACitedReadNewlyWaits() {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    Recording reference =
        Recording.fromCounterexample(build.recordFinding(LOST_UPDATE).counterexample());
    Replay replay = build.replaySchedule(reference.schedule().getSteps(), ReplayMode.FRESH).join();
    List<Step> waiting = new ArrayList<>(replay.steps());
    waiting.set(1, new Step(1, waiting.get(1).action(), waiting.get(1).reply(), 1));
    FailureMatcher matcher =
        new FailureMatcher(build.getModel(), reference, FailureMatcher.Criterion.OWN_PROOF);

    assertThat(matcher.matchReplay(reference.schedule(), replay)).isPresent();
    assertThat(matcher.matchReplay(reference.schedule(), replay.withSteps(waiting))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void abortedTransactionOutsideTheCycleIsKept(int parallelism) throws Exception {
    InMemoryBuild build =
        InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP).setParallelism(parallelism);

    Shrunk result = shrinkFinding(build.recordFinding(ABORT_ERASES_STAMP), build);

    assertMinimalFailure(build, result);
    assertThat(result.counterexample().countOperations()).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.03, 0.1, 0.3})
  void claimsHoldUnderDrift(double drift) throws Exception {
    InMemoryBuild quiet = InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP);
    Finding finding = quiet.recordFinding(ABORT_ERASES_STAMP);
    for (int seed = 0; seed < 25; seed++) {
      Replayer noisy = InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP).setDrift(drift).setSeed(seed);

      Shrunk result = shrinkFinding(finding, noisy);

      assertMinimalFailure(quiet, result);
      assertThat(result.label() == Label.CONFIRMED)
          .as("seed %d", seed)
          .isEqualTo(10 * result.replays().hits() >= 9 * result.replays().runs());
    }
  }

  @Test
  void accumulatedStateIsShrunkOnFreshInstances() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.TIMESTAMP_WRAPAROUND).setParallelism(4);

    Shrunk result = shrinkFinding(build.recordFinding(WRAPAROUND), build);

    assertMinimalFailure(build, result);
    assertThat(result.counterexample().countOperations()).isEqualTo(259);
    assertThat(result.minimal().minimality()).isEqualTo(new Minimality(0.999, 1e-3));
    assertThat(result.cost().freshReplayCount()).isLessThan(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"COIN_TOSS", "PROCESS_COIN_TOSS"})
  void coinTossIsMinimalAndFlaky(Bug bug) throws Exception {
    for (int seed = 0; seed < 10; seed++) {
      InMemoryBuild build = InMemoryBuild.withBugs(bug).setSeed(seed);

      Shrunk result = shrinkFinding(build.recordFinding(NOISY_LOST_UPDATE), build);

      assertThat(result.label()).as("seed %d", seed).isEqualTo(Label.FLAKY);
      assertThat(result.counterexample().countOperations()).isEqualTo(4);
      assertThat(result.minimal().minimality().reproductionFloor())
          .isLessThanOrEqualTo(
              Math.max(0.25, (double) result.replays().hits() / result.replays().runs()));
      assertThat(result.minimal().confirmed()).isNull();
    }
  }

  @Test
  void uncitedRemovalsShareOneSeriesOfStarts() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.SCAN_PAGE_REFRESH);
    String script =
        "1 PUT a 1; 1 PUT b 2; 1 PUT c 3; 1 PUT d 4; 1 COMMIT; 2 GET y; 3 PUT e 5; 3 PUT y 6;"
            + "3 COMMIT; 2 SCAN a f; 2 COMMIT";

    Shrunk result = shrinkFinding(build.recordFinding(script), build);

    assertMinimalFailure(build, result);
    assertThat(result.minimal().minimality()).isEqualTo(new Minimality(0.97, 1e-3));
    assertThat(result.cost().freshReplayCount()).isLessThan(60);
  }

  @Test
  void removalThatFailsInHalfOfTheProcessesIsFound() throws Exception {
    Finding finding =
        InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP).recordFinding(ABORT_ERASES_STAMP);
    for (int seed = 0; seed < 20; seed++) {
      InMemoryBuild build =
          InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP, Bug.PROCESS_COIN_TOSS).setSeed(seed);

      Shrunk result = shrinkFinding(finding, build);

      assertThat(result.counterexample().countOperations()).as("seed %d", seed).isEqualTo(4);
      assertThat(result.label()).isEqualTo(Label.FLAKY);
    }
  }

  @Test
  void anomalyTypesOfOneBugShareAGroup() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.PAIR_COMMON);
    String lostUpdate = "1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 1 PUT y 2; 1 PUT x 3; 1 COMMIT";
    String readSkew =
        "1 GET z; 2 PUT z 1; 2 APPEND x 2,; 2 COMMIT; 1 PUT y 3; 1 APPEND x 4,; 1 COMMIT;"
            + "3 GET x; 3 COMMIT";

    Shrunk first = shrinkFinding(build.recordFinding(lostUpdate), build);
    Shrunk second = shrinkFinding(build.recordFinding(readSkew), build);

    assertThat(second.counterexample().failure().anomaly()).isEqualTo("read-skew");
    assertThat(second.minimal().cause().key()).isEqualTo(first.minimal().cause().key());
  }

  @Test
  void lockWaitThatOnlyOrdersStatementsIsRemoved() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.EARLY_LOCK_RELEASE);
    String script = "1 GET x; 2 GET x; 2 PUT x 1; 1 PUT x 2; 2 COMMIT; 1 COMMIT";

    Finding finding = build.recordFinding(script);
    Shrunk result = shrinkFinding(finding, build);

    assertThat(finding.counterexample().steps()).anyMatch(Step::isBlocked);
    assertThat(result.counterexample().steps()).noneMatch(Step::isBlocked);
  }

  @Test
  void caseKeepsTheTypeThatTheCheckerGivesItsWholeHistory() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOCKING_READ_LATEST);
    // Two blind writes have no provable order. Without the first, the anomaly is a cycle instead.
    Finding finding =
        build.recordFinding(
            "2 PUT x 1; 2 COMMIT; 1 GET x; 2 PUT x 2; 2 COMMIT; 1 GETFORUPDATE x; 1 COMMIT");

    Shrunk result = shrinkFinding(finding, build);

    assertThat(finding.counterexample().failure().anomaly()).isEqualTo("changed-reread");
    assertMinimalFailure(build, result);
  }

  @Test
  void shortViolationThatACycleSubsumesIsShrunkAsThatCycle() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOCKING_READ_LATEST);
    List<Step> steps =
        build
            .recordFinding("1 GET x; 2 PUT x 2; 2 COMMIT; 1 GETFORUPDATE x; 1 COMMIT")
            .counterexample()
            .steps();
    List<Observation> reads =
        List.of(
            new Observation(0, 0, Verb.GET, "x", null),
            new Observation(0, 1, Verb.GETFORUPDATE, "x", "2"));
    String name = "changed-reread";
    Anomaly reread =
        new Anomaly(name, "internal", name, build.getModel(), new Proof(List.of(), reads));
    assertThat(ProofVerifier.verifyProof(steps, build.getModel(), reread)).isEmpty();
    assertThat(build.givesAnomaly(steps, name)).isFalse();

    Shrunk result = shrinkFinding(build.createFinding(new Counterexample(steps, reread)), build);

    assertMinimalFailure(build, result);
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
  }

  @Test
  void findingWhoseCycleTheCheckerRenamesGetsThatType() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.EMPTY_RANGE_UNLOCKED);
    String script = "1 SCAN a c; 2 APPEND c 1,; 2 APPEND b 2,; 2 COMMIT; 1 SCAN # d; 1 COMMIT";
    Anomaly readSkew =
        (Anomaly) build.recordFinding(script.replace("#", "c")).counterexample().failure();
    // With the wider scan the same proof holds, and the checker reports a phantom in its place.
    List<Step> steps = build.recordFinding(script.replace("#", "a")).counterexample().steps();
    assertThat(ProofVerifier.verifyProof(steps, build.getModel(), readSkew)).isEmpty();
    assertThat(build.givesAnomaly(steps, readSkew.anomaly())).isFalse();

    Shrunk result = shrinkFinding(build.createFinding(new Counterexample(steps, readSkew)), build);

    assertMinimalFailure(build, result);
    assertThat(result.counterexample().failure().anomaly()).isEqualTo("phantom");
    assertThat(result.counterexample().countOperations()).isEqualTo(3);
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
  }

  @Test
  void violationWithNoCycleShrinksToTheCycleThatALongHistoryHid() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.EARLY_LOCK_RELEASE);
    String padding =
        IntStream.range(0, 40)
            .mapToObj(index -> "3 PUT p" + index + " 1; 3 COMMIT; ")
            .collect(Collectors.joining());
    String script = padding + "1 GET a; 2 PUT a 1; 2 COMMIT; 1 GET a; 1 COMMIT";
    List<Step> steps = build.recordFinding(script).counterexample().steps();
    // If the writer's outcome is unknown, the same reads prove no cycle.
    List<Step> masked =
        steps.stream()
            .map(
                step ->
                    step.session() == 2 && step.request().equals(Request.COMMIT)
                        ? new Step(2, step.request(), new Reply.Failure("UNKNOWN"), 0)
                        : step)
            .toList();
    Anomaly reread = Checker.checkSteps(masked, build.getModel()).anomalies().get(0);
    assertThat(reread.proof().cycle()).isEmpty();
    assertThat(ProofVerifier.verifyProof(steps, build.getModel(), reread)).isEmpty();
    assertThat(build.givesAnomaly(steps, reread.anomaly())).isFalse();

    Shrunk result = shrinkFinding(build.createFinding(new Counterexample(steps, reread)), build);

    assertMinimalFailure(build, result);
    assertThat(result.counterexample().countOperations()).isEqualTo(3);
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
  }

  @Test
  void reliableCaseIsNotSimplifiedIntoAnIntermittentBug() throws Exception {
    Finding finding =
        InMemoryBuild.withBugs(Bug.LAST_SHARD_UNCHECKED)
            .recordFinding(LOST_UPDATE.replace("account", "k47"));
    for (int seed = 0; seed < 10; seed++) {
      InMemoryBuild build =
          InMemoryBuild.withBugs(Bug.LAST_SHARD_UNCHECKED, Bug.COIN_TOSS).setSeed(seed);

      Shrunk result = shrinkFinding(finding, build);

      assertThat(result.label()).as("seed %d", seed).isEqualTo(Label.CONFIRMED);
    }
  }

  @Test
  void abortByATimerBecomesARollbackEvenIfThatIsFlakyToo() throws Exception {
    InMemoryBuild quiet = InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP);
    Counterexample recorded = quiet.recordFinding(ABORT_ERASES_STAMP).counterexample();
    List<Step> steps = new ArrayList<>(recorded.steps());
    steps.replaceAll(
        step ->
            step.request().equals(Request.ROLLBACK)
                ? new Step(step.session(), Request.COMMIT, new Reply.Failure("ABORTED timer"), 0)
                : step);
    Finding finding = quiet.createFinding(new Counterexample(steps, recorded.failure()));

    for (int seed = 0; seed < 25; seed++) {
      Replayer noisy = InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP).setDrift(0.3).setSeed(seed);
      assertMinimalFailure(quiet, shrinkFinding(finding, noisy));
    }
  }

  @Test
  void keyThatTheBugNeedsIsKept() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LAST_SHARD_UNCHECKED);

    Shrunk result =
        shrinkFinding(build.recordFinding(LOST_UPDATE.replace("account", "k47")), build);

    assertMinimalFailure(build, result);
  }

  @Test
  void findingThatNeverReproducesIsReportedAsSuch() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

    assertThat(Shrunk.tryShrink(build.recordFinding(NOISY_LOST_UPDATE), build.withoutBugs()))
        .isEmpty();
  }

  @Test
  void checkpointThatDoesNotReproduceIsIgnored() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP);
    Counterexample foreign =
        InMemoryBuild.withBugs(Bug.LOST_UPDATE).recordFinding(LOST_UPDATE).counterexample();

    Shrunk result =
        shrinkFinding(build.recordFinding(ABORT_ERASES_STAMP), foreign, build, ShrinkListener.NONE);

    assertMinimalFailure(build, result);
  }

  @Test
  void interruptedShrinksLeaveFailingCheckpointsThatOnlyShrink() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.TIMESTAMP_WRAPAROUND);
    Finding finding = build.recordFinding(WRAPAROUND);
    List<Counterexample> checkpoints = new ArrayList<>(List.of(finding.counterexample()));
    SplittableRandom random = new SplittableRandom(7);
    for (int round = 1; round <= 6; round++) {
      int replayLimit = random.nextInt(12 * round, 14 * round);
      ShrinkListener listener =
          new ShrinkListener() {
            @Override
            public void acceptCheckpoint(Counterexample checkpoint) {
              checkpoints.add(checkpoint);
            }

            @Override
            public void acceptProgress(ShrinkProgress progress) {
              if (progress.cost().replayCount() == replayLimit) {
                Thread.currentThread().interrupt();
              }
            }
          };
      Counterexample stored = checkpoints.get(checkpoints.size() - 1);
      assertThatThrownBy(() -> shrinkFinding(finding, stored, build, listener))
          .isInstanceOf(InterruptedException.class);
    }

    assertThat(checkpoints)
        .isSortedAccordingTo(Comparator.comparing(Counterexample::countOperations).reversed());
    assertThat(checkpoints).allMatch(each -> build.givesAnomaly(each.steps(), "lost-update"));
    assertThat(checkpoints.get(checkpoints.size() - 1).countOperations()).isEqualTo(259);
  }

  @Test
  void irrelevantPausePointsAndMaintenanceAreRemoved() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    String script = "1 YIELDS ON; 2 YIELDS ON; 3 MAINTAIN gc\n" + LOST_UPDATE + "3 MAINTAIN gc";

    Shrunk result = shrinkFinding(build.recordFinding(script), build);

    assertThat(result.counterexample().steps())
        .extracting(step -> step.request().verb())
        .doesNotContain(Verb.YIELDS, Verb.RESUME, Verb.MAINTAIN);
  }

  @Test
  void firstReductionStartsNoProcess() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP);
    Finding finding = build.recordFinding(ABORT_ERASES_STAMP);
    Map<ShrinkProgress.Stage, ReplayCost> costsByStage = new EnumMap<>(ShrinkProgress.Stage.class);
    Shrinker shrinker =
        Shrunk.createShrinker(
            finding,
            build,
            new ShrinkListener() {
              @Override
              public void acceptProgress(ShrinkProgress progress) {
                costsByStage.put(progress.stage(), progress.cost());
              }
            });

    ReducedFinding reduced = shrinker.reduceFinding(finding.counterexample(), 0).orElseThrow();

    assertThat(reduced.counterexample().countOperations()).isEqualTo(5);
    assertThat(shrinker.getCost().freshReplayCount()).isZero();
    assertThat(costsByStage.get(ShrinkProgress.Stage.REDUCING).statementCount()).isLessThan(500);
    assertThat(shrinker.getCost().statementCount()).isLessThan(1600);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readBeforeADeleteWithARowCountDoesNotCostTheCaseItsCycle(boolean failsAfterReset)
      throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.WRITE_SKEW);
    Replayer failing =
        build.failWhen((schedule, mode) -> failsAfterReset || mode == ReplayMode.FRESH);
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) ->
                failing.replaySchedule(schedule, mode).join().mapSteps(ShrinkerTest::addRowCounts));
    Finding finding =
        build.recordFinding(
            "3 PUT y 1; 3 COMMIT; 1 GET y; 2 GET y; 2 GET x; 2 DELETE y; 2 COMMIT; 1 PUT x 2; 1 COMMIT");

    Shrunk result = shrinkFinding(finding, replayer);

    assertThat(result.counterexample().failure().anomaly()).isEqualTo("write-skew");
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
    assertMinimalFailure(build, result);
  }

  /** Gives each successful delete of a key that was written before the reply of a SQL target. */
  private static List<Step> addRowCounts(List<Step> steps) {
    Set<String> writtenKeys = new HashSet<>();
    List<Step> counted = new ArrayList<>();
    for (Step step : steps) {
      if (step.hasVerb(Verb.PUT)) {
        writtenKeys.add(step.request().first());
      }
      boolean removesRow =
          step.hasVerb(Verb.DELETE)
              && step.reply().equals(Reply.OK)
              && writtenKeys.remove(step.request().first());
      counted.add(
          removesRow
              ? new Step(step.session(), step.action(), new Reply.Status("OK 1 row"), 0)
              : step);
    }
    return counted;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void exactCommitCountIsFoundUnderDrift(int seed) throws Exception {
    InMemoryBuild quiet = InMemoryBuild.withBugs(Bug.TIMESTAMP_WRAPAROUND);
    Replayer noisy = InMemoryBuild.withBugs(Bug.TIMESTAMP_WRAPAROUND).setDrift(0.04).setSeed(seed);

    Shrunk result = shrinkFinding(quiet.recordFinding(WRAPAROUND), noisy);

    assertMinimalFailure(quiet, result);
    assertThat(result.counterexample().countOperations()).isEqualTo(259);
    assertThat(result.label())
        .as("a plain client meets a chance abort in most runs")
        .isEqualTo(Label.FLAKY);
    assertThat(result.cost().freshReplayCount()).isLessThan(200);
  }
}

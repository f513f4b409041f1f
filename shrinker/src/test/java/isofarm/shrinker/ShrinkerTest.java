package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.Scripts.createFiller;
import static isofarm.shrinker.Scripts.formatScript;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.checker.Checker;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.ShrinkResult.Shrunk;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Units;
import isofarm.standin.engine.Bug;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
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

  static Shrunk shrinkFinding(Finding finding, Replayer replayer) throws InterruptedException {
    return (Shrunk) Shrinker.shrinkFinding(finding, null, replayer, ShrinkListener.NONE);
  }

  /** Checks the claims of {@code result} on {@code build}, which must be free of noise. */
  static void assertMinimalFailure(InMemoryBuild build, Shrunk result) {
    Counterexample shrunk = result.counterexample();
    String anomaly = shrunk.anomaly().anomaly();
    assertThat(result.minimality()).isNotNull();
    assertThat(ProofVerifier.verifyProof(shrunk.steps(), build.getModel(), shrunk.anomaly()))
        .isEmpty();
    assertThat(build.givesAnomaly(shrunk.steps(), anomaly))
        .as(formatScript(shrunk.steps()))
        .isTrue();
    Recording recording = Recording.fromCounterexample(shrunk);
    for (int unit : new Units(recording).listAllUnits()) {
      assertThat(
              build.givesAnomaly(
                  recording.schedule().removeUnits(IntSet.of(unit)).getSteps(), anomaly))
          .as("%s without step %d", formatScript(shrunk.steps()), unit)
          .isFalse();
    }
  }

  @Test
  void lostUpdateBecomesTheTextbookCaseWith21Starts() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

    Shrunk result = shrinkFinding(build.recordFinding(NOISY_LOST_UPDATE), build);

    assertThat(formatScript(result.counterexample().steps()))
        .isEqualTo("1 BEGIN; 1 GET x; 2 BEGIN; 2 GET x; 2 PUT x 1; 2 COMMIT; 1 PUT x 2; 1 COMMIT");
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
    assertThat(result.replays()).isEqualTo(new ReplayCounts(20, 20));
    assertThat(result.minimality()).isEqualTo(new Minimality(0.5, 1e-6));
    assertThat(result.groupKey()).isEqualTo("write-overlap+peer-reads-key");
    assertThat(result.targetLog()).isEqualTo("in-memory log");
    assertThat(result.cost().freshReplayCount()).isEqualTo(21);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void abortedTransactionOutsideTheCycleIsKept(int parallelism) throws Exception {
    InMemoryBuild build =
        InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP).setParallelism(parallelism);

    Shrunk result = shrinkFinding(build.recordFinding(ABORT_ERASES_STAMP), build);

    assertMinimalFailure(build, result);
    assertThat(result.counterexample().countOperations()).isEqualTo(5);
    assertThat(result.groupKey()).isEqualTo("write-overlap+uncommitted-bystander");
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
          .isEqualTo(
              result.replays().hits() == result.replays().runs() || result.replays().hits() >= 36);
    }
  }

  @Test
  void accumulatedStateIsShrunkOnFreshInstances() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.TIMESTAMP_WRAPAROUND).setParallelism(4);

    Shrunk result = shrinkFinding(build.recordFinding(WRAPAROUND), build);

    assertMinimalFailure(build, result);
    assertThat(result.counterexample().countOperations()).isEqualTo(259);
    assertThat(result.minimality()).isEqualTo(new Minimality(0.999, 1e-6));
    assertThat(result.groupKey()).isEqualTo("write-overlap+many-bystanders");
  }

  @ParameterizedTest
  @EnumSource(names = {"COIN_TOSS", "PROCESS_COIN_TOSS"})
  void coinTossIsMinimalAndFlaky(Bug bug) throws Exception {
    for (int seed = 0; seed < 10; seed++) {
      InMemoryBuild build = InMemoryBuild.withBugs(bug).setSeed(seed);

      Shrunk result = shrinkFinding(build.recordFinding(NOISY_LOST_UPDATE), build);

      assertThat(result.label()).as("seed %d", seed).isEqualTo(Label.FLAKY);
      assertThat(result.counterexample().countOperations()).isEqualTo(4);
      assertThat(result.minimality().reproductionFloor()).isLessThanOrEqualTo(0.5);
      assertThat(result.smallestConfirmed()).isNull();
    }
  }

  @Test
  void removalsOfAShortCaseShareTheirProcessStarts() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.SCAN_PAGE_REFRESH);
    String script =
        "1 PUT a 1; 1 PUT b 2; 1 PUT c 3; 1 PUT d 4; 1 COMMIT; 2 GET y; 3 PUT e 5; 3 PUT y 6;"
            + "3 COMMIT; 2 SCAN a f; 2 COMMIT";

    Shrunk result = shrinkFinding(build.recordFinding(script), build);

    assertMinimalFailure(build, result);
    assertThat(result.minimality()).isEqualTo(new Minimality(0.5, 1e-6));
    assertThat(result.cost().freshReplayCount()).isBetween(41L, 45L);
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

    assertThat(second.counterexample().anomaly().anomaly()).isEqualTo("read-skew");
    assertThat(first.groupKey()).isEqualTo("write-overlap+peer-writes-other-key");
    assertThat(second.groupKey()).isEqualTo(first.groupKey());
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

    assertThat(finding.counterexample().anomaly().anomaly()).isEqualTo("changed-reread");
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
    Anomaly readSkew = build.recordFinding(script.replace("#", "c")).counterexample().anomaly();
    // With the wider scan the same proof holds, and the checker reports a phantom in its place.
    List<Step> steps = build.recordFinding(script.replace("#", "a")).counterexample().steps();
    assertThat(ProofVerifier.verifyProof(steps, build.getModel(), readSkew)).isEmpty();
    assertThat(build.givesAnomaly(steps, readSkew.anomaly())).isFalse();

    Shrunk result = shrinkFinding(build.createFinding(new Counterexample(steps, readSkew)), build);

    assertMinimalFailure(build, result);
    assertThat(result.counterexample().anomaly().anomaly()).isEqualTo("phantom");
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
      assertThat(result.groupKey()).as("seed %d", seed).isEqualTo("write-overlap+key");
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
    Finding finding = quiet.createFinding(new Counterexample(steps, recorded.anomaly()));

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
    assertThat(result.groupKey()).isEqualTo("write-overlap+key");
  }

  @Test
  void findingThatNeverReproducesIsReportedAsSuch() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

    assertThat(
            Shrinker.shrinkFinding(
                build.recordFinding(NOISY_LOST_UPDATE),
                null,
                build.withoutBugs(),
                ShrinkListener.NONE))
        .isInstanceOf(ShrinkResult.NotReproducible.class);
  }

  @Test
  void checkpointThatDoesNotReproduceIsIgnored() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP);
    Counterexample foreign =
        InMemoryBuild.withBugs(Bug.LOST_UPDATE).recordFinding(LOST_UPDATE).counterexample();

    ShrinkResult result =
        Shrinker.shrinkFinding(
            build.recordFinding(ABORT_ERASES_STAMP), foreign, build, ShrinkListener.NONE);

    assertMinimalFailure(build, (Shrunk) result);
  }

  @Test
  void interruptedShrinksLeaveFailingCheckpointsThatOnlyShrink() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.TIMESTAMP_WRAPAROUND);
    Finding finding = build.recordFinding(WRAPAROUND);
    List<Counterexample> checkpoints = new ArrayList<>(List.of(finding.counterexample()));
    SplittableRandom random = new SplittableRandom(7);
    for (int round = 1; round <= 6; round++) {
      int replayLimit = random.nextInt(60 * round, 120 * round);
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
      assertThatThrownBy(() -> Shrinker.shrinkFinding(finding, stored, build, listener))
          .isInstanceOf(InterruptedException.class);
    }

    assertThat(checkpoints).isSortedAccordingTo(CounterexampleOrder.TOTAL.reversed());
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
}

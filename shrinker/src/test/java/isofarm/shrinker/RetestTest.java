package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.retest.ReplayReport;
import isofarm.shrinker.retest.ReplayReport.Outcome;
import isofarm.shrinker.retest.ReplaySeries;
import isofarm.shrinker.retest.Retest;
import isofarm.shrinker.retest.RetestResult;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class RetestTest {
  private final InMemoryBuild oldBuild = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final Finding finding = oldBuild.recordFinding(LOST_UPDATE);
  private final Case storedCase =
      new Case(
          "c1",
          "g1",
          finding.origin(),
          finding.counterexample(),
          Label.CONFIRMED,
          new ReplayCounts(20, 20),
          null,
          0,
          "");

  private RetestResult retestCase(Replayer build, Replayer control) throws InterruptedException {
    return new Retest(storedCase, build)
        .withControl(control)
        .withNeighbors(oldBuild.startInstance().getInfo(), null)
        .decideVerdict();
  }

  @Test
  void unchangedBuildStillFails() throws Exception {
    RetestResult result = retestCase(oldBuild, oldBuild);

    assertThat(result.verdict()).isEqualTo(CaseVerdict.STILL_FAILING);
    assertThat(result.stored()).isEqualTo(new ReplayCounts(1, 1));
  }

  @Test
  void fixedNeedsAControlThatReproduces() throws Exception {
    Replayer fixed = oldBuild.withoutBugs();

    RetestResult result = retestCase(fixed, oldBuild);

    assertThat(result.verdict()).isEqualTo(CaseVerdict.FIXED);
    assertThat(result.stored()).isEqualTo(new ReplayCounts(20, 0));
    assertThat(result.neighbors().runs()).isPositive();
    assertThat(retestCase(fixed, null).verdict()).isEqualTo(CaseVerdict.ABSENT);
    assertThat(retestCase(fixed, fixed).verdict()).isEqualTo(CaseVerdict.INCONCLUSIVE);
  }

  @Test
  void bugThatBecameIntermittentStillFails() throws Exception {
    for (int seed = 0; seed < 20; seed++) {
      Replayer intermittent = InMemoryBuild.withBugs(Bug.PROCESS_COIN_TOSS).setSeed(seed);

      assertThat(retestCase(intermittent, oldBuild).verdict()).isEqualTo(CaseVerdict.STILL_FAILING);
    }
  }

  @Test
  void fixOfOnlyTheStoredOrderStillFails() throws Exception {
    InMemoryBuild fixed = oldBuild.withoutBugs();
    Replayer partialFix =
        new SynchronousReplayer(
            (schedule, mode) ->
                (schedule.stream()
                            .filter(Step::isRequest)
                            .toList()
                            .equals(finding.counterexample().steps())
                        ? fixed
                        : oldBuild)
                    .replaySchedule(schedule, mode)
                    .join());

    RetestResult result = retestCase(partialFix, oldBuild);

    assertThat(result.verdict()).isEqualTo(CaseVerdict.STILL_FAILING);
    assertThat(result.stored().hits()).isZero();
    assertThat(result.neighbors().hits()).isEqualTo(1);
  }

  @Test
  void divergingBuildIsInconclusive() throws Exception {
    assertThat(retestCase(SynchronousReplayer.createDiverging(), oldBuild).verdict())
        .isEqualTo(CaseVerdict.INCONCLUSIVE);
  }

  @Test
  void crashingBuildIsInconclusive() throws Exception {
    assertThat(retestCase(SynchronousReplayer.createCrashing(), oldBuild).verdict())
        .isEqualTo(CaseVerdict.INCONCLUSIVE);
  }

  private Replayer editReplies(UnaryOperator<Step> edit) {
    InMemoryBuild fixed = oldBuild.withoutBugs();
    return new SynchronousReplayer(
        (schedule, mode) -> {
          Replay replay = fixed.replaySchedule(schedule, mode).join();
          return replay.withSteps(replay.steps().stream().map(edit).toList());
        });
  }

  @Test
  void buildThatRefusesTheTriggerIsLeftToFuzzing() throws Exception {
    // A replay lists no failure for an error beyond a declared limit.
    Reply refusal = new Reply.Failure("ERR value too large");

    RetestResult result =
        retestCase(editReplies(replaceReplies(step -> step.hasVerb(Verb.PUT), refusal)), oldBuild);

    assertThat(result.verdict()).isEqualTo(CaseVerdict.INCONCLUSIVE);
    assertThat(result.undecidable()).isTrue();
  }

  @Test
  void buildThatAbortsEveryCommitIsNotLeftToFuzzing() throws Exception {
    Reply abort = new Reply.Failure("ABORTED");

    RetestResult result =
        retestCase(editReplies(replaceReplies(step -> step.hasVerb(Verb.COMMIT), abort)), oldBuild);

    assertThat(result.undecidable()).isFalse();
  }

  @Test
  void failureOfTheSerialRunsOwnReadIsAnotherFailure() throws Exception {
    Reply garbage = new Reply.Value("garbage");
    List<Step> steps =
        List.of(
            new Step(1, finding.counterexample().steps().get(0).request(), Reply.OK, 0),
            new Step(1, new Request(Verb.GET, "x", ""), garbage, 0),
            new Step(1, Request.COMMIT, Reply.OK, 0));
    Failure failure = Checker.checkSteps(steps, finding.origin().model()).anomalies().get(0);
    Case garbageCase =
        storedCase.withCounterexample(finding.origin(), new Counterexample(steps, failure));
    Replayer build =
        editReplies(
            replaceReplies(
                step -> step.hasVerb(Verb.GET) && step.request().first().equals("marker"),
                garbage));

    RetestResult result = new Retest(garbageCase, build).decideVerdict();

    assertThat(result.verdict()).isEqualTo(CaseVerdict.INCONCLUSIVE);
    assertThat(result.stored().hits()).isZero();
    assertThat(result.report().listOtherSignatures()).containsExactly(failure.signature());
  }

  static Stream<Arguments> listUnusableBuilds() {
    return Stream.of(
        Arguments.of(
            "commits are unknown",
            replaceReplies(step -> step.hasVerb(Verb.COMMIT), new Reply.Failure("UNKNOWN"))),
        Arguments.of(
            "conflicts are unknown",
            replaceReplies(step -> Reply.isAborted(step.reply()), new Reply.Failure("UNKNOWN"))),
        Arguments.of(
            "conflicts drop the connection",
            replaceReplies(step -> Reply.isAborted(step.reply()), Reply.CLOSED)),
        Arguments.of("every connection drops", replaceReplies(step -> true, Reply.CLOSED)),
        Arguments.of(
            "every writer aborts",
            replaceReplies(step -> step.hasVerb(Verb.COMMIT), new Reply.Failure("ABORTED"))),
        Arguments.of(
            "no read sees a commit",
            (UnaryOperator<Step>)
                step ->
                    step.reply() instanceof Reply.Value
                        ? new Step(step.session(), step.action(), Reply.NIL, 0)
                        : step),
        Arguments.of(
            "every read is garbage",
            replaceReplies(step -> step.hasVerb(Verb.GET), new Reply.Value("garbage"))));
  }

  private static UnaryOperator<Step> replaceReplies(Predicate<Step> isSelected, Reply reply) {
    return step -> isSelected.test(step) ? new Step(step.session(), step.action(), reply, 0) : step;
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listUnusableBuilds")
  void brokenBuildIsNeitherFixedNorAbsent(String name, UnaryOperator<Step> fault) throws Exception {
    Replayer broken = editReplies(fault);

    assertThat(retestCase(broken, oldBuild).verdict())
        .isIn(CaseVerdict.INCONCLUSIVE, CaseVerdict.STILL_FAILING);
    assertThat(replayOnce(broken).outcome()).as(name).isNotEqualTo(Outcome.ABSENT);
  }

  @Test
  void bugThatOnlyBatchesShowStillFails() throws Exception {
    Replayer fixed = oldBuild.withoutBugs();
    Replayer build =
        new SynchronousReplayer(
            (schedule, mode) ->
                (schedule.get(0).action() instanceof Action.Batch ? oldBuild : fixed)
                    .replaySchedule(schedule, mode)
                    .join());

    assertThat(retestCase(build, oldBuild).verdict()).isEqualTo(CaseVerdict.STILL_FAILING);
  }

  @Test
  void crashInAThirdOfTheConflictsIsAnotherFailure() throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    InMemoryBuild fixed = oldBuild.withoutBugs();
    Replayer crashing =
        new SynchronousReplayer(
            (schedule, mode) ->
                (random.nextInt(3) == 0 ? SynchronousReplayer.createCrashing() : fixed)
                    .replaySchedule(schedule, mode)
                    .join());

    for (int trial = 0; trial < 20; trial++) {
      RetestResult result = retestCase(crashing, oldBuild);

      assertThat(result.verdict()).isEqualTo(CaseVerdict.INCONCLUSIVE);
      assertThat(result.reproduction().failure()).isInstanceOf(TargetFailure.Crash.class);
    }
  }

  @Test
  void buildThatDropsHalfOfItsCommitsIsNeverAbsent() throws Exception {
    for (int seed = 0; seed < 50; seed++) {
      ReplayReport report = replayOnce(createDiscardingBuild(seed, Reply.OK));

      assertThat(report.outcome()).isNotEqualTo(Outcome.ABSENT);
    }
  }

  @Test
  void buildThatAbortsHalfOfItsCommitsIsAbsent() throws Exception {
    for (int seed = 0; seed < 50; seed++) {
      assertThat(replayOnce(createDiscardingBuild(seed, new Reply.Failure("ABORTED"))).outcome())
          .isEqualTo(Outcome.ABSENT);
    }
  }

  /** In serial runs, rolls back half of the commits and answers them with {@code commitReply}. */
  private Replayer createDiscardingBuild(int seed, Reply commitReply) {
    SplittableRandom random = new SplittableRandom(seed);
    InMemoryBuild fixed = oldBuild.withoutBugs();
    UnaryOperator<Step> discardCommit =
        step ->
            step.hasVerb(Verb.COMMIT) && random.nextBoolean()
                ? new Step(step.session(), Request.ROLLBACK, Reply.OK, 0)
                : step;
    UnaryOperator<Step> restoreCommit =
        step ->
            step.hasVerb(Verb.ROLLBACK)
                ? new Step(step.session(), Request.COMMIT, commitReply, 0)
                : step;
    return new SynchronousReplayer(
        (schedule, mode) -> {
          if (schedule.equals(finding.counterexample().steps())) {
            return fixed.replaySchedule(schedule, mode).join();
          }
          Replay replay =
              fixed.replaySchedule(schedule.stream().map(discardCommit).toList(), mode).join();
          return replay.withSteps(replay.steps().stream().map(restoreCommit).toList());
        });
  }

  @Test
  void correctBuildWithDriftIsFixed() throws Exception {
    for (int seed = 0; seed < 20; seed++) {
      Replayer noisy = oldBuild.withoutBugs().setDrift(0.7).setSeed(seed);

      assertThat(retestCase(noisy, oldBuild).verdict()).isEqualTo(CaseVerdict.FIXED);
    }
  }

  @Test
  void longCrashFindingNeedsOnlyItsLastTransactionSettled() throws Exception {
    List<Step> steps = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      steps.add(new Step(1, finding.counterexample().steps().get(0).request(), Reply.OK, 0));
      steps.add(new Step(1, new Request(Verb.PUT, "k" + index, "1"), Reply.OK, 0));
      steps.add(new Step(1, Request.COMMIT, index < 499 ? Reply.OK : Reply.CLOSED, 0));
    }
    Finding crash =
        new Finding(finding.origin(), new Counterexample(steps, new TargetFailure.Crash("exited")));

    assertThat(replayWithUnknownReply(crash, 2)).isEqualTo(Outcome.ABSENT);
    assertThat(replayWithUnknownReply(crash, steps.size() - 1)).isEqualTo(Outcome.DIVERGED);
  }

  private Outcome replayWithUnknownReply(Finding stored, int commitIndex)
      throws InterruptedException {
    InMemoryBuild fixed = oldBuild.withoutBugs();
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              Replay replay = fixed.replaySchedule(schedule, mode).join();
              List<Step> steps = new ArrayList<>(replay.steps());
              if (schedule.equals(stored.counterexample().steps())) {
                steps.set(
                    commitIndex, new Step(1, Request.COMMIT, new Reply.Failure("UNKNOWN"), 0));
              }
              return replay.withSteps(steps);
            });
    return new ReplaySeries(stored, storedCase.replays(), replayer).replayUntilDecided().outcome();
  }

  @Test
  void replayHasThreeOutcomes() throws Exception {
    assertThat(replayOnce(oldBuild).outcome()).isEqualTo(Outcome.REPRODUCED);
    assertThat(replayOnce(oldBuild.withoutBugs()).outcome()).isEqualTo(Outcome.ABSENT);
    assertThat(replayOnce(SynchronousReplayer.createDiverging()).outcome())
        .isEqualTo(Outcome.DIVERGED);
    assertThat(replayOnce(SynchronousReplayer.createCrashing()).outcome())
        .isEqualTo(Outcome.DIVERGED);
  }

  @Test
  void replayNamesTheFirstDivergentStep() throws Exception {
    ReplayReport report = replayOnce(oldBuild.withoutBugs());

    assertThat(report.runs()).hasSize(1);
    ReplayReport.Divergence divergence = report.runs().get(0).firstDivergence();
    assertThat(divergence.index()).isEqualTo(7);
    assertThat(divergence.actual().reply()).isNotEqualTo(divergence.expected().reply());
  }

  @Test
  void flakyCaseGetsMoreRunsBeforeItIsAbsent() throws Exception {
    AtomicInteger runCount = new AtomicInteger();
    InMemoryBuild fixed = oldBuild.withoutBugs();
    Replayer rare =
        new SynchronousReplayer(
            (schedule, mode) ->
                (runCount.incrementAndGet() == 30 ? oldBuild : fixed)
                    .replaySchedule(schedule, mode)
                    .join());

    assertThat(
            new ReplaySeries(finding, new ReplayCounts(20, 9), rare).replayUntilDecided().outcome())
        .isEqualTo(Outcome.REPRODUCED);
  }

  private ReplayReport replayOnce(Replayer replayer) throws InterruptedException {
    return new ReplaySeries(finding, storedCase.replays(), replayer).replayRuns(1);
  }
}

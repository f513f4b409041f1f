package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.SourceFrame;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.shrinker.retest.BuildComparator;
import isofarm.shrinker.retest.ReplayReport;
import isofarm.shrinker.retest.ReplaySeries;
import isofarm.shrinker.retest.Retest;
import isofarm.shrinker.retest.RetestResult;
import isofarm.shrinker.schedule.DiskFaultEdits;
import isofarm.standin.engine.Bug;
import isofarm.verdict.ReplayOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rebuilt target has another execution under the seed of a case. */
class SeededRetestTest {
  private final InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final Replayer fixed = buggy.withoutBugs();
  private final Replayer rebuilt = buggy.failWhen((steps, mode) -> !hasSeed(steps));
  private final Case stored = createCase(new ReplayCounts(20, 20));

  private static boolean hasSeed(List<Step> steps) {
    return SandboxSteps.findSeed(steps).equals(OptionalInt.of(7));
  }

  private Case createCase(ReplayCounts replays, Action... faults) {
    List<Step> schedule = new ArrayList<>(List.of(new Step(0, new Action.Seed(7), Reply.OK, 0)));
    List.of(faults).forEach(fault -> schedule.add(new Step(0, fault, Reply.OK, 0)));
    schedule.addAll(Scripts.parseScript(Scripts.LOST_UPDATE, buggy.getIsolation()));
    List<Step> steps = replayWithPreemptions(buggy, schedule).steps();
    Finding finding =
        buggy.createFinding(new Counterexample(steps, buggy.findAnomalies(steps).get(0)));
    return new Case(
        "c1",
        "g1",
        finding.origin(),
        finding.counterexample(),
        Label.CONFIRMED,
        replays,
        null,
        0,
        "");
  }

  /**
   * An in-memory build has no threads to suspend, so it gets seed steps in place of those steps.
   */
  private static Replay replayWithPreemptions(Replayer build, List<Step> schedule) {
    Step seed = new Step(0, new Action.Seed(7), Reply.OK, 0);
    Predicate<Step> needsThread =
        step ->
            step.action() instanceof Action.Preempt || step.action() instanceof Action.ResumeThread;
    List<Step> plain = schedule.stream().map(step -> needsThread.test(step) ? seed : step).toList();
    Replay replay = build.replaySchedule(plain, ReplayMode.FRESH).join();
    List<Step> steps = new ArrayList<>(replay.steps());
    for (int index = 0; index < steps.size(); index++) {
      int sourceIndex = replay.sourceIndexes()[index];
      if (sourceIndex >= 0 && needsThread.test(schedule.get(sourceIndex))) {
        steps.set(index, schedule.get(sourceIndex));
      }
    }
    return replay.withSteps(steps);
  }

  private CaseVerdict retestCase(Replayer build, Replayer control) throws InterruptedException {
    return new Retest(stored, build).withControl(control).decideVerdict().verdict();
  }

  @Test
  void otherSeedsFindTheBugOfARebuiltTarget() throws Exception {
    assertThat(retestCase(rebuilt, null)).isEqualTo(CaseVerdict.STILL_FAILING);
    assertThat(new Retest(stored, rebuilt).replayCase(null).outcome())
        .isEqualTo(ReplayReport.Outcome.REPRODUCED);
  }

  @Test
  void failureThatOnlyASnapshotHasIsNoReproduction() throws Exception {
    Replayer restored = buggy.failWhen((steps, mode) -> mode != ReplayMode.REAL_START);

    assertThat(retestCase(restored, buggy)).isEqualTo(CaseVerdict.FIXED);
  }

  @Test
  void fixNeedsTheRateOfOtherSeedsOnAControl() throws Exception {
    assertThat(retestCase(fixed, buggy)).isEqualTo(CaseVerdict.FIXED);
    assertThat(retestCase(fixed, null)).isEqualTo(CaseVerdict.INCONCLUSIVE);
    assertThat(retestCase(fixed, buggy.failWhen((steps, mode) -> hasSeed(steps))))
        .isEqualTo(CaseVerdict.INCONCLUSIVE);
  }

  @Test
  void passesWithTheStoredSeedAreNoEvidence() throws Exception {
    ReplayReport report =
        new ReplaySeries(
                new Finding(stored.origin(), stored.counterexample()), stored.replays(), fixed)
            .replayUntilDecided();

    assertThat(report.outcome()).isEqualTo(ReplayReport.Outcome.DIVERGED);
    assertThat(report.doubt()).contains("sandbox seed");
  }

  @Test
  void storedRateDecidesWithoutAControl() throws Exception {
    Case measured = createCase(new ReplayCounts(10, 10, new ReplayCounts(20, 4)));

    RetestResult result = new Retest(measured, fixed).decideVerdict();

    assertThat(result.verdict()).isEqualTo(CaseVerdict.ABSENT);
    assertThat(result.stored()).isEqualTo(new ReplayCounts(103, 0));
    for (long buildNumber = 0; buildNumber < 50; buildNumber++) {
      Replayer rare = new SeededBuild(buggy, buildNumber, steps -> 0.2);
      assertThat(new Retest(measured, rare).decideVerdict().verdict())
          .isEqualTo(CaseVerdict.STILL_FAILING);
    }
  }

  /** Retests a counted kill on a build that makes {@code callCount} calls, and fails at one. */
  private RetestResult retestCountedKill(int callCount, int failingCall) throws Exception {
    return new Retest(createCountedKillCase(), failAtKills(callCount, Set.of(failingCall)))
        .decideVerdict();
  }

  private Replayer failAtKills(int callCount, Set<Integer> positions) {
    Replayer failing = failAtPositions(positions);
    UnaryOperator<Step> addEffect =
        step ->
            step.action() instanceof Action.Kill kill && kill.afterOutputCount() <= callCount
                ? step.withEffects(List.of("occurred after the node's output"))
                : step;
    return new SynchronousReplayer(
        (steps, mode) ->
            failing
                .replaySchedule(steps, mode)
                .join()
                .mapSteps(replayed -> replayed.stream().map(addEffect).toList()));
  }

  private Case createCountedKillCase() {
    return createCase(
        new ReplayCounts(10, 10, new ReplayCounts(4, 4)),
        new Action.Kill(1, /* losesPower= */ false, 3),
        new Action.Start(1));
  }

  @Test
  void killOfAnAddedRangeIsNotTheOldBugThatItsCallsHaveShifted() throws Exception {
    assertThat(compareKills(Set.of(2, 3, 4, 30, 31), Set.of(22, 23)))
        .isEqualTo(ReplayOutcome.ABSENT);
  }

  @Test
  void killRangesThatHaveOnlyMovedOrGrownAreOnTheOlderBuild() throws Exception {
    assertThat(compareKills(Set.of(2, 3, 4), Set.of(22))).isEqualTo(ReplayOutcome.REPRODUCED);
    assertThat(compareKills(Set.of(2, 3, 4, 30, 31), Set.of(8, 22, 23)))
        .isEqualTo(ReplayOutcome.REPRODUCED);
  }

  /** The results equal those of a build that has only moved the range. */
  @Test
  @ExpectedToFail(value = "added-kill-bug-passes-as-moved", withExceptions = AssertionError.class)
  void addedRangeIsNotAnOldOneThatTheSameBuildHasRemoved() throws Exception {
    assertThat(compareKills(Set.of(2, 3, 4), Set.of(22, 23))).isEqualTo(ReplayOutcome.ABSENT);
  }

  private ReplayOutcome compareKills(Set<Integer> testedPositions, Set<Integer> olderPositions)
      throws Exception {
    return BuildComparator.compareBuilds(
            createCountedKillCase(),
            failAtKills(40, testedPositions),
            failAtKills(40, olderPositions))
        .outcome();
  }

  @Test
  void countedKillIsRetestedAtEachCallOfAChangedBuild() throws Exception {
    assertThat(retestCountedKill(400, 390).verdict()).isEqualTo(CaseVerdict.STILL_FAILING);
    assertThat(retestCountedKill(400, -1).verdict()).isEqualTo(CaseVerdict.ABSENT);
  }

  @Test
  void olderBuildWithAnotherMessageCountHasTheSameBugUnlessTheTestedOneHasBoth() throws Exception {
    Case stalled =
        createCase(new ReplayCounts(10, 10, new ReplayCounts(4, 4)), new Action.Stall(1, 2, 1));

    assertThat(compareStalls(stalled, Set.of(2), Set.of(1))).isEqualTo(ReplayOutcome.REPRODUCED);
    assertThat(compareStalls(stalled, Set.of(1, 2), Set.of(1))).isEqualTo(ReplayOutcome.ABSENT);
    assertThat(compareStalls(stalled, Set.of(2), Set.of())).isEqualTo(ReplayOutcome.ABSENT);
  }

  @Test
  void bugThatHasMovedByTenMessagesIsOnTheOlderBuild() throws Exception {
    Case stalled =
        createCase(new ReplayCounts(10, 10, new ReplayCounts(4, 4)), new Action.Stall(1, 2, 1));

    assertThat(compareStalls(stalled, Set.of(2), Set.of(12))).isEqualTo(ReplayOutcome.REPRODUCED);
  }

  /** The results equal those of a build that adds a bug at its second message. */
  @Test
  @ExpectedToFail(value = "stall-count-is-not-varied", withExceptions = AssertionError.class)
  void bugThatAlsoFailsAtAnAddedMessageIsOnTheOlderBuild() throws Exception {
    Case stalled =
        createCase(new ReplayCounts(10, 10, new ReplayCounts(4, 4)), new Action.Stall(1, 2, 1));

    assertThat(compareStalls(stalled, Set.of(1, 2), Set.of(1))).isEqualTo(ReplayOutcome.REPRODUCED);
  }

  @ParameterizedTest
  @CsvSource({"true, ABSENT", "false, DIVERGED"})
  void stallShowsAFixOnlyOnABuildWithLinkTraffic(boolean hasTraffic, ReplayReport.Outcome expected)
      throws Exception {
    Case stalled =
        createCase(new ReplayCounts(10, 10, new ReplayCounts(4, 4)), new Action.Stall(1, 2, 1));
    UnaryOperator<Step> addEffect =
        step ->
            hasTraffic || !(step.action() instanceof Action.Stall)
                ? step
                : step.withEffects(List.of(Action.Stall.NO_TRAFFIC_EFFECT));
    Replayer build =
        new SynchronousReplayer(
            (schedule, mode) ->
                fixed
                    .replaySchedule(schedule, mode)
                    .join()
                    .mapSteps(steps -> steps.stream().map(addEffect).toList()));

    assertThat(new Retest(stalled, build).replayCase(null).outcome()).isEqualTo(expected);
  }

  private ReplayOutcome compareStalls(
      Case stalled, Set<Integer> testedPositions, Set<Integer> olderPositions) throws Exception {
    return BuildComparator.compareBuilds(
            stalled, failAtPositions(testedPositions), failAtPositions(olderPositions))
        .outcome();
  }

  private Replayer failAtPositions(Set<Integer> positions) {
    return buggy.failWhen(
        (steps, mode) ->
            steps.stream().map(DiskFaultEdits::getCallPosition).anyMatch(positions::contains));
  }

  @Test
  void countedKillWithUntriedCallsIsNeverAbsent() throws Exception {
    RetestResult result = retestCountedKill(5000, 4990);

    assertThat(result.verdict()).isEqualTo(CaseVerdict.INCONCLUSIVE);
    assertThat(result.undecidable()).isTrue();
    assertThat(result.report().outcome()).isEqualTo(ReplayReport.Outcome.DIVERGED);
  }

  /** Retests a race on a build whose statement has 100 locations, and fails at one of them. */
  private RetestResult retestRace(Duration replayTime, int failingRank) throws Exception {
    AtomicLong clock = new AtomicLong();
    List<Action.Preempt> locations = createLocations("commit serve");
    Replayer build =
        new Replayer() {
          @Override
          public CompletableFuture<Replay> replaySchedule(List<Step> steps, ReplayMode mode) {
            clock.addAndGet(replayTime.toNanos());
            return CompletableFuture.completedFuture(
                replayAtLocations(
                    steps, locations, each -> locations.indexOf(each) + 1 == failingRank));
          }

          @Override
          public long getNanos() {
            return clock.get();
          }

          @Override
          public int getParallelism() {
            return 1;
          }
        };
    Case race =
        createCase(
            new ReplayCounts(10, 10, new ReplayCounts(4, 4)),
            new Action.Preempt(1, "atomic:1", 1, true, List.of()),
            new Action.ResumeThread(1));
    return new Retest(race, build).decideVerdict();
  }

  private static List<Action.Preempt> createLocations(String stack) {
    return new ArrayList<>(
        IntStream.range(0, 100)
            .mapToObj(index -> createPreemption("atomic:at" + index, stack))
            .toList());
  }

  /** Replays on a build whose suspended step has {@code locations}, the most similar first. */
  private Replay replayAtLocations(
      List<Step> steps, List<Action.Preempt> locations, Predicate<Action.Preempt> hasRace) {
    List<Suspension> suspensions = Suspension.listSuspensions(steps);
    if (suspensions.isEmpty()) {
      return replayWithPreemptions(fixed, steps);
    }
    Action.Preempt requested = suspensions.get(0).preempt();
    Action.Preempt actual =
        locations.stream()
            .filter(each -> each.location().equals(requested.location()))
            .findFirst()
            .orElse(locations.get(Math.max(0, requested.rank() - 1) % locations.size()));
    boolean isListed = requested.move() == Action.Preempt.Move.SIMILAR && requested.rank() == 0;
    return replayWithPreemptions(
            hasRace.test(actual) ? buggy : fixed,
            PreemptionSteps.mapPreemptions(steps, unused -> actual))
        .withLocations(isListed ? List.copyOf(locations) : List.of());
  }

  private Case createRace() {
    return createCase(
        new ReplayCounts(10, 10, new ReplayCounts(4, 4)),
        createPreemption("atomic:new", "commit serve"),
        new Action.ResumeThread(1));
  }

  @ParameterizedTest
  @CsvSource({
    "server+0x2f server+0x80, server+0x1f server+0x80, STILL_FAILING",
    "serve, serve, STILL_FAILING",
    "commit serve, commit serve, STILL_FAILING",
    "commit serve, validate commit serve, ABSENT",
    "commit serve, serve, ABSENT",
    "commit serve, begin serve, ABSENT"
  })
  void failureInAnotherFunctionIsTheStoredRaceOnlyIfTheBuildLacksItsName(
      String passingStack, String stack, CaseVerdict expected) throws Exception {
    List<Action.Preempt> locations = createLocations(passingStack);
    Action.Preempt moved = createPreemption("atomic:moved", stack);
    locations.add(moved);
    Replayer build =
        new SynchronousReplayer(
            (steps, mode) -> replayAtLocations(steps, locations, moved::equals));

    RetestResult result =
        new Retest(createRace(), build)
            .withNeighbors(buggy.startInstance().getInfo(), "intermediate-state+preemption:commit")
            .decideVerdict();

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.reproduction()).isNotNull();
  }

  @Test
  void neighborsOfARaceNeedNoSurvey() throws Exception {
    List<Action.Preempt> locations = createLocations("commit serve");
    Case race = createRace();
    List<Action> stored = listRequests(race.counterexample().steps());
    Set<String> requested = new HashSet<>();
    Replayer build =
        new SynchronousReplayer(
            (steps, mode) -> {
              if (!listRequests(steps).equals(stored)) {
                Suspension.listSuspensions(steps)
                    .forEach(each -> requested.add(each.preempt().location()));
              }
              return replayAtLocations(steps, locations, unused -> false);
            });

    RetestResult result = new Retest(race, build).withNeighbors(null, null).decideVerdict();

    assertThat(result.verdict()).isEqualTo(CaseVerdict.ABSENT);
    assertThat(requested).containsExactly(locations.get(0).location());
  }

  private static List<Action> listRequests(List<Step> steps) {
    return steps.stream().filter(Step::isRequest).map(Step::action).toList();
  }

  @Test
  void eachLocationIsTriedIfTheSlotsRankThemDifferently() throws Exception {
    List<Action.Preempt> locations = createLocations("commit serve");
    Set<Action.Preempt> tried = new HashSet<>();
    Random random = new Random(1);
    Replayer build =
        new SynchronousReplayer(
            (steps, mode) -> {
              Collections.shuffle(locations, random);
              Replay replay = replayAtLocations(steps, locations, unused -> false);
              Suspension.listSuspensions(replay.steps()).forEach(each -> tried.add(each.preempt()));
              return replay;
            });

    assertThat(new Retest(createRace(), build).decideVerdict().verdict())
        .isEqualTo(CaseVerdict.ABSENT);
    assertThat(tried).containsAll(locations);
  }

  @Test
  void comparisonOmitsTheLocationsAtWhichAFailureWouldBeAnotherRace() throws Exception {
    List<Action.Preempt> locations = createLocations("begin serve");
    Set<Action.Preempt> tried = new HashSet<>();
    Replayer tested = new SynchronousReplayer((steps, mode) -> replayWithPreemptions(buggy, steps));
    Replayer older =
        new SynchronousReplayer(
            (steps, mode) ->
                replayAtLocations(
                    steps,
                    locations,
                    each -> {
                      tried.add(each);
                      return false;
                    }));

    assertThat(BuildComparator.compareBuilds(createRace(), tested, older).outcome())
        .isEqualTo(ReplayOutcome.ABSENT);
    assertThat(tried).isNotEmpty().doesNotContainAnyElementsOf(locations.subList(20, 100));
  }

  @Test
  void raceIsRetestedAtEachLocationOfASlowBuild() throws Exception {
    assertThat(retestRace(Duration.ofSeconds(2), 90).verdict())
        .isEqualTo(CaseVerdict.STILL_FAILING);
    assertThat(retestRace(Duration.ofSeconds(2), -1).verdict()).isEqualTo(CaseVerdict.ABSENT);
  }

  @Test
  void raceWithUntriedLocationsIsNeverAbsent() throws Exception {
    assertThat(retestRace(Duration.ofSeconds(30), 90).verdict())
        .isEqualTo(CaseVerdict.INCONCLUSIVE);
  }

  @Test
  void caseThatNoOtherSeedFailedIsNeverAbsent() throws Exception {
    Case measured = createCase(new ReplayCounts(10, 10, new ReplayCounts(32, 0)));

    RetestResult result = new Retest(measured, fixed).decideVerdict();

    assertThat(result.verdict()).isEqualTo(CaseVerdict.INCONCLUSIVE);
    assertThat(result.undecidable()).isTrue();
  }

  @Test
  void runsOnTheOwnBuildAllHaveTheStoredSeed() throws Exception {
    Replayer own = buggy.failWhen((steps, mode) -> hasSeed(steps));

    assertThat(new Retest(stored, own).replayCase(20).countRuns(ReplayReport.Outcome.REPRODUCED))
        .isEqualTo(20);
  }

  @Test
  void comparisonCountsOnlyOtherSeeds() throws Exception {
    Replayer own = buggy.failWhen((steps, mode) -> hasSeed(steps));
    Case measured = createCase(new ReplayCounts(10, 10, new ReplayCounts(4, 4)));

    assertThat(BuildComparator.compareBuilds(stored, own, fixed).outcome())
        .isEqualTo(ReplayOutcome.UNDECIDABLE);
    assertThat(
            buggy
                .createShrinker(buggy.createClassifier(), own, ShrinkListener.NONE)
                .compareWithBaseline(stored.counterexample(), fixed))
        .isEqualTo(BaselineComparison.UNKNOWN);
    assertThat(BuildComparator.compareBuilds(measured, buggy, rebuilt).outcome())
        .isEqualTo(ReplayOutcome.REPRODUCED);
    assertThat(BuildComparator.compareBuilds(measured, buggy, fixed).outcome())
        .isEqualTo(ReplayOutcome.ABSENT);
  }

  @ParameterizedTest
  @CsvSource({
    "commit serve, 2, 8 of 8 replays gave the same failure",
    "commit serve, 90, 8 of 8 replays gave the same failure",
    "validate commit serve, 2, 8 of 8 replays gave the same failure",
    "server+0x1f server+0x80, 2, 8 of 8 replays gave the same failure",
    "begin serve, 2, on the tested build",
    "begin serve, 90, none of"
  })
  void raceIsComparedAtTheOlderBuildsLocationInItsFunction(
      String olderStack, int failingRank, String expectedReason) throws Exception {
    Case race = createRace();
    Action.Preempt olderPoint = createPreemption("atomic:old", olderStack);
    Replayer tested = new SynchronousReplayer((steps, mode) -> replayWithPreemptions(buggy, steps));
    List<Action.Preempt> locations = createLocations("commit serve");
    locations.set(failingRank - 1, olderPoint);
    Replayer older =
        new SynchronousReplayer(
            (steps, mode) -> replayAtLocations(steps, locations, olderPoint::equals));

    assertThat(BuildComparator.compareBuilds(race, tested, older).reason())
        .contains(expectedReason);
  }

  /**
   * Each statement has one location: {@code firstPoint} before any BEGIN, or {@code laterPoint}.
   */
  private Replayer createPassingBuild(Action.Preempt firstPoint, Action.Preempt laterPoint) {
    return new SynchronousReplayer(
        (steps, mode) -> {
          boolean isFirst =
              Suspension.listSuspensions(steps).stream().allMatch(each -> each.anchorIndex() == 0);
          Action.Preempt point = isFirst ? firstPoint : laterPoint;
          return replayAtLocations(steps, List.of(point), unused -> false);
        });
  }

  @ParameterizedTest
  @CsvSource({
    "atomic:1, atomic:2, isofarm_serve, atomic:3, isofarm_serve, false",
    "atomic:1, system_call:2, commit, shared_access:3, commit, false",
    "atomic:1, after_atomic:2, renamed, atomic:3, isofarm_serve, true",
    "atomic:1, atomic:2, isofarm_serve, atomic:3, begin, true",
    "shared_access:1, atomic:2, commit, atomic:3, isofarm_serve, true",
    "system_call:1, system_call:2, commit, atomic:3, isofarm_serve, true"
  })
  void raceIsAbsentOnlyIfTheBuildsOwnCodeCanBeSuspended(
      String storedLocation,
      String firstLocation,
      String firstStack,
      String laterLocation,
      String laterStack,
      boolean isAbsent)
      throws Exception {
    Case race =
        createCase(
            new ReplayCounts(10, 10, new ReplayCounts(4, 4)),
            createPreemption(storedLocation, "commit isofarm_serve"),
            new Action.ResumeThread(1));
    Replayer tested = new SynchronousReplayer((steps, mode) -> replayWithPreemptions(buggy, steps));
    Replayer build =
        createPassingBuild(
            createPreemption(firstLocation, firstStack),
            createPreemption(laterLocation, laterStack));

    assertThat(new Retest(race, build).decideVerdict().verdict())
        .isEqualTo(isAbsent ? CaseVerdict.ABSENT : CaseVerdict.INCONCLUSIVE);
    assertThat(BuildComparator.compareBuilds(race, tested, build).outcome())
        .isEqualTo(isAbsent ? ReplayOutcome.ABSENT : ReplayOutcome.UNDECIDABLE);
  }

  @ParameterizedTest
  @CsvSource({"begin, ABSENT", "isofarm_serve, UNUSABLE"})
  void raceOfAnAddedThreadIsAbsentFromAnOlderBuildWhoseCodeCanBeSuspended(
      String statementStack, ReplayOutcome expected) throws Exception {
    Replayer tested = new SynchronousReplayer((steps, mode) -> replayWithPreemptions(buggy, steps));
    List<Action.Preempt> statementLocations = List.of(createPreemption("atomic:2", statementStack));
    Replayer older =
        new SynchronousReplayer(
            (steps, mode) ->
                Suspension.listSuspensions(steps).stream().allMatch(each -> each.anchorIndex() == 0)
                    ? replayWithPreemptions(
                        fixed, PreemptionSteps.mapPreemptions(steps, Action.Preempt::asMissed))
                    : replayAtLocations(steps, statementLocations, unused -> false));

    assertThat(BuildComparator.compareBuilds(createRace(), tested, older).outcome())
        .isEqualTo(expected);
  }

  /** {@code stack} lists functions, the innermost first. */
  private static Action.Preempt createPreemption(String location, String stack) {
    return new Action.Preempt(
        1,
        location,
        1,
        true,
        Stream.of(stack.split(" ")).map(name -> new SourceFrame(name, "", 1, false)).toList());
  }

  @Test
  void rebuiltBaselineHasTheBugToo() throws Exception {
    assertThat(buggy.createShrinker().compareWithBaseline(stored.counterexample(), rebuilt))
        .isEqualTo(BaselineComparison.PRESENT);
    assertThat(buggy.createShrinker().compareWithBaseline(stored.counterexample(), fixed))
        .isEqualTo(BaselineComparison.INTRODUCED);
  }

  @Test
  void bugOfOneStartInFourIsFoundIfTheFirstEightStartsLackIt() throws Exception {
    Set<Integer> startSeeds = new HashSet<>();
    Replayer build =
        buggy.failWhen(
            (steps, mode) -> {
              int startSeed = SandboxSteps.getStartSeed(SandboxSteps.findSeed(steps).orElse(0));
              startSeeds.add(startSeed);
              return startSeed > 8 && startSeed % 4 == 0;
            });

    assertThat(
            new Retest(createCase(new ReplayCounts(10, 10, new ReplayCounts(4, 4))), build)
                .decideVerdict()
                .verdict())
        .isEqualTo(CaseVerdict.ABSENT);
    assertThat(startSeeds).hasSize(SandboxSteps.VARIED_START_COUNT);
    assertThat(
            new Retest(createCase(new ReplayCounts(10, 10, new ReplayCounts(13, 4))), build)
                .decideVerdict()
                .verdict())
        .isEqualTo(CaseVerdict.STILL_FAILING);
  }
}

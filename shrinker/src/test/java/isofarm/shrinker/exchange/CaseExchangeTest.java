package isofarm.shrinker.exchange;

import static isofarm.shrinker.exchange.ExchangeResult.Outcome.DIFFERENT;
import static isofarm.shrinker.exchange.ExchangeResult.Outcome.SAME_BUG;
import static isofarm.shrinker.exchange.ExchangeResult.Outcome.UNDECIDED;
import static isofarm.shrinker.exchange.PointBuild.createPoint;
import static isofarm.shrinker.exchange.PointBuild.createRace;
import static isofarm.shrinker.schedule.ScheduleEditor.createStep;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.Json;
import isofarm.config.ConsistencyModel;
import isofarm.config.FaultType;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Kill;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.Scripts;
import isofarm.shrinker.exchange.ExchangeResult.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CaseExchangeTest {
  private static final List<Step> WRITER = parseScript("2 PUT x 2; 2 COMMIT");
  private static final List<Step> OTHER_WRITER = parseScript("2 PUT y 2; 2 COMMIT");
  private static final List<Step> SLEEP = createSteps(new Action.Sleep(500));
  private static final Predicate<Step> IS_WRITE = step -> step.hasVerb(Verb.PUT);

  @Test
  void pointsOfOneWindowShowOneBug() throws Exception {
    assertOutcome(
        createRace(4, 9, IS_WRITE), createRaceCase(4, WRITER), createRaceCase(9, WRITER), SAME_BUG);
  }

  @Test
  void separateWindowsOfOneStatementAreTwoBugs() throws Exception {
    Predicate<List<Step>> bugs =
        createRace(2, 4, writesValue("2")).or(createRace(9, 12, writesValue("3")));
    assertOutcome(
        bugs, createRaceCase(3, WRITER), createRaceCase(9, parseScript("2 PUT x 3")), DIFFERENT);
  }

  @Test
  void distantWindowsThatNeedTheSameStepsAreTwoBugs() throws Exception {
    Predicate<List<Step>> bugs = createRace(4, 7, IS_WRITE).or(createRace(13, 17, IS_WRITE));
    Case held =
        createOverlap(new Action.HoldSync(1, 0, 1), WRITER, new Action.ReleaseDisk(1), List.of());
    assertOutcome(bugs, createRaceCase(4, WRITER), createRaceCase(14, WRITER), DIFFERENT);
    assertOutcome(bugs, held, createRaceCase(14, WRITER), DIFFERENT);
    assertOutcome(bugs, held, createRaceCase(4, WRITER), SAME_BUG);
  }

  @Test
  @ExpectedToFail(value = "adjacent-bugs-match", withExceptions = AssertionError.class)
  void touchingWindowsThatNeedTheSameStepsAreTwoBugs() throws Exception {
    Predicate<List<Step>> bugs = createRace(4, 6, IS_WRITE).or(createRace(7, 9, IS_WRITE));
    assertOutcome(bugs, createRaceCase(4, WRITER), createRaceCase(9, WRITER), DIFFERENT);
  }

  @Test
  void shortGapDoesNotSplitAWindow() throws Exception {
    Predicate<List<Step>> bug = createRace(4, 7, IS_WRITE).or(createRace(12, 15, IS_WRITE));
    assertOutcome(bug, createRaceCase(4, WRITER), createRaceCase(14, WRITER), SAME_BUG);
  }

  @Test
  void commonPointOfTwoWindowsIsNotEnough() throws Exception {
    Predicate<List<Step>> bugs =
        createRace(2, 8, writesValue("2")).or(createRace(7, 14, writesValue("3")));
    assertOutcome(
        bugs, createRaceCase(8, WRITER), createRaceCase(8, parseScript("2 PUT x 3")), DIFFERENT);
  }

  @Test
  void equalWindowsThatNeedDifferentStepsAreTwoBugs() throws Exception {
    Predicate<List<Step>> bugs = createRace(4, 9, IS_WRITE.or(CaseExchangeTest::isSleep));
    assertOutcome(bugs, createRaceCase(5, OTHER_WRITER), createRaceCase(5, SLEEP), DIFFERENT);
  }

  @Test
  void windowsMustBeEqualIfOnlyOneCaseHasTwoWritersOfAKey() throws Exception {
    Case disjoint = createRaceCase(5, OTHER_WRITER);
    Predicate<List<Step>> narrow = createRace(4, 9, IS_WRITE);
    assertOutcome(narrow, disjoint, createRaceCase(5, WRITER), SAME_BUG);
    Predicate<List<Step>> wider = narrow.or(createRace(2, 9, writesValue("3")));
    assertOutcome(wider, disjoint, createRaceCase(5, parseScript("2 PUT x 3")), DIFFERENT);
    assertOutcome(wider, disjoint, createRaceCase(5, parseScript("2 PUT y 3")), SAME_BUG);
  }

  @Test
  void nestedWindowsOfATaskAreTwoBugs() throws Exception {
    Predicate<List<Step>> bugs =
        createRace(2, 12, writesValue("2")).or(createRace(11, 12, IS_WRITE));
    assertOutcome(
        bugs, createTaskCase(WRITER), createTaskCase(parseScript("2 PUT x 3")), DIFFERENT);
  }

  @Test
  void onlyWindowsOfBackgroundWorkMayBeNested() throws Exception {
    Predicate<List<Step>> writes =
        createRace(2, 12, writesValue("2")).or(createRace(11, 12, IS_WRITE));
    assertOutcome(
        writes, createRaceCase(3, WRITER), createRaceCase(12, parseScript("2 PUT x 3")), DIFFERENT);
    Predicate<List<Step>> timer =
        createRace(2, 12, SLEEP::contains).or(createRace(11, 12, CaseExchangeTest::isSleep));
    assertOutcome(
        timer,
        createRaceCase(3, SLEEP),
        createRaceCase(12, createSteps(new Action.Sleep(100))),
        SAME_BUG);
  }

  @Test
  void suspensionsInDifferentRunsOfATimerShowOneBug() throws Exception {
    Predicate<List<Step>> bug = createRace(17, 18, IS_WRITE);
    assertOutcome(bug, createTimerCase(17, 1, WRITER), createTimerCase(18, 2, WRITER), SAME_BUG);
    assertOutcome(bug, createTimerCase(17, 2, WRITER), createTimerCase(18, 5, WRITER), SAME_BUG);
  }

  @Test
  void separateOrNestedWindowsOfATimerAreTwoBugs() throws Exception {
    Case first = createTimerCase(17, 1, WRITER);
    Case second = createTimerCase(18, 2, parseScript("2 PUT x 3"));
    Predicate<List<Step>> firstBug = createRace(17, 17, writesValue("2"));
    assertOutcome(firstBug.or(createRace(18, 18, writesValue("3"))), first, second, DIFFERENT);
    assertOutcome(
        createRace(12, 18, writesValue("2")).or(createRace(17, 18, IS_WRITE)),
        first,
        second,
        DIFFERENT);
  }

  @Test
  void failureOnlyInALaterRunOfATimerIsAnotherBug() throws Exception {
    Predicate<List<Step>> isSecondRun =
        hasAction(action -> action instanceof Preempt each && each.hitCount() == 2);
    assertOutcome(
        createRace(17, 17, IS_WRITE).or(createRace(18, 18, IS_WRITE).and(isSecondRun)),
        createTimerCase(17, 1, WRITER),
        createTimerCase(18, 2, WRITER),
        DIFFERENT);
  }

  @Test
  void oneOfTwoNeededSuspensionsIdentifiesNoBug() throws Exception {
    List<Step> inner =
        join(
            parseScript("2 PUT x 3"),
            createSteps(
                new Preempt(2, "atomic:15", 1, false, createPoint(15).stack()),
                new Action.ResumeThread(2)));
    Predicate<List<Step>> hasSecond =
        hasAction(action -> action instanceof Preempt each && each.id() == 2);
    Predicate<List<Step>> bugs =
        createRace(4, 9, writesValue("2")).or(createRace(4, 9, IS_WRITE).and(hasSecond));
    assertOutcome(bugs, createRaceCase(5, WRITER), createRaceCase(5, inner), DIFFERENT);
  }

  @Test
  @ExpectedToFail(value = "race-has-two-sides", withExceptions = AssertionError.class)
  void suspensionsOfEitherStatementOfOneRaceShowOneBug() throws Exception {
    Predicate<Step> isTask = step -> step.hasVerb(Verb.MAINTAIN);
    Predicate<List<Step>> bug = createRace(2, 4, isTask).or(createRace(11, 12, IS_WRITE));
    List<Step> task = List.of(createStep(2, new Request(Verb.MAINTAIN, "flush", "")));
    assertOutcome(bug, createRaceCase(3, task), createTaskCase(WRITER), SAME_BUG);
  }

  @Test
  @ExpectedToFail(value = "late-groups", withExceptions = AssertionError.class)
  void caseThatMeetsATimerByChanceShowsTheBugOfItsRace() throws Exception {
    List<Step> exactSleep = createSteps(new Action.Sleep(PointBuild.TIMER_PERIOD_MILLIS - 1));
    Predicate<List<Step>> bug =
        createRace(17, 18, IS_WRITE).or(steps -> steps.containsAll(exactSleep));
    assertOutcome(
        bug, createTimerCase(17, 1, WRITER), createCase(join(exactSleep, WRITER)), SAME_BUG);
  }

  @Test
  void threadOfAPoolCountsAsItsStatement() throws Exception {
    Preempt pooled = new Preempt(1, "atomic:5", 1, true, createPoint(5).stack());
    Case stored = createOverlap(pooled, WRITER, new Action.ResumeThread(1), List.of());
    PointBuild build = new PointBuild(createRace(4, 9, IS_WRITE));
    build.usesPool = true;
    Case held =
        createOverlap(new Action.HoldSync(1, 0, 1), WRITER, new Action.ReleaseDisk(1), List.of());
    assertThat(CaseExchange.compareCases(stored, held, build).outcome()).isEqualTo(SAME_BUG);
  }

  @Test
  void suspensionThatWorksAnywhereDecidesNothing() throws Exception {
    assertOutcome(
        createRace(0, PointBuild.POINT_COUNT, IS_WRITE),
        createRaceCase(4, WRITER),
        createRaceCase(9, WRITER),
        UNDECIDED);
  }

  @Test
  void needlessSleepSeparatesNoCases() throws Exception {
    assertOutcome(
        createRace(4, 9, IS_WRITE),
        createRaceCase(4, WRITER),
        createRaceCase(5, join(WRITER, SLEEP)),
        SAME_BUG);
  }

  @Test
  void heldDiskCallShowsTheBugOfASuspension() throws Exception {
    Case held =
        createOverlap(new Action.HoldSync(1, 0, 1), WRITER, new Action.ReleaseDisk(1), List.of());
    assertOutcome(createRace(4, 9, IS_WRITE), held, createRaceCase(9, WRITER), SAME_BUG);
  }

  @Test
  void caseOfAnotherBuildIsComparedByItsWindowOnThisOne() throws Exception {
    Preempt foreign = new Preempt(1, "stripped:1f", 1, false, List.of());
    Case rebuilt = createOverlap(foreign, WRITER, new Action.ResumeThread(1), List.of());
    assertOutcome(createRace(4, 9, IS_WRITE), rebuilt, createRaceCase(9, WRITER), SAME_BUG);
  }

  @Test
  void caseThatDoesNotFailDecidesNothing() throws Exception {
    assertOutcome(
        createRace(4, 9, writesValue("2")),
        createRaceCase(5, WRITER),
        createRaceCase(5, parseScript("2 PUT x 3")),
        UNDECIDED);
  }

  @Test
  void powerLossEqualsAKillOnlyIfAKillSuffices() throws Exception {
    Case killed = createRaceCase(5, WRITER, new Kill(1), new Action.Start(1));
    Case unpowered =
        createRaceCase(6, parseScript("2 PUT x 3"), new Kill(1, true), new Action.Start(1));
    Predicate<List<Step>> afterKill = hasAction(Kill.class::isInstance);
    assertOutcome(createRace(4, 9, IS_WRITE).and(afterKill), killed, unpowered, SAME_BUG);
    assertOutcome(
        createRace(4, 9, writesValue("2"))
            .and(afterKill)
            .or(createRace(4, 9, IS_WRITE).and(hasAction(new Kill(1, true)::equals))),
        killed,
        unpowered,
        DIFFERENT);
  }

  @Test
  void killsShowOneBugIfTheyFailAfterTheSameCalls() throws Exception {
    Kill afterDeletion = new Kill(1).withOutputCount(Kill.Output.DELETION, 1);
    Kill afterRename = new Kill(1).withOutputCount(Kill.Output.RENAME, 1);
    Case counted = createKillCase(WRITER, new Kill(1, true, 7));
    Case other = createKillCase(OTHER_WRITER, new Kill(1, false, 9));
    Predicate<List<Step>> first = hasAction(afterDeletion::equals);
    Predicate<List<Step>> bugs =
        first
            .and(steps -> steps.containsAll(WRITER))
            .or(hasAction(afterRename::equals).and(steps -> steps.containsAll(OTHER_WRITER)));
    assertOutcome(first, counted, other, SAME_BUG);
    assertOutcome(first, counted, createKillCase(OTHER_WRITER, afterDeletion), SAME_BUG);
    assertOutcome(bugs, counted, other, DIFFERENT);
    assertOutcome(bugs, counted, createKillCase(OTHER_WRITER, afterRename), DIFFERENT);
  }

  @Test
  void killsAfterDifferentCallsOfOneFlushAreTwoBugs() throws Exception {
    Kill afterDeletion = new Kill(1).withOutputCount(Kill.Output.DELETION, 1);
    Kill afterRename = new Kill(1).withOutputCount(Kill.Output.RENAME, 2);
    assertOutcome(
        hasAction(Set.of(afterDeletion, afterRename)::contains),
        createKillCase(WRITER, afterDeletion),
        createKillCase(WRITER, afterRename),
        DIFFERENT);
  }

  @ParameterizedTest
  @CsvSource({
    "lost the renaming of a to b, SAME_BUG",
    "lost the write of 9 bytes of 5.table, DIFFERENT"
  })
  void powerLossWithinAFlushEqualsAKillOnlyIfItDropsItsOwnCall(String damage, Outcome expected)
      throws Exception {
    Kill afterDeletion = new Kill(1).withOutputCount(Kill.Output.DELETION, 1);
    Kill powerLoss = new Kill(1, true).withOutputCount(Kill.Output.RENAME, 1);
    PointBuild build = new PointBuild(hasAction(Set.of(afterDeletion, powerLoss)::contains));
    // A crash on damaged files is compared by its message.
    build.failure = new TargetFailure.ErrorReply("ERR no such table");
    List<Case> cases =
        Stream.of(
                createKillCase(WRITER, afterDeletion),
                createKillCase(WRITER, powerLoss, "occurred after the renaming of a to b", damage))
            .map(
                each ->
                    new Finding(
                        each.origin(),
                        new Counterexample(each.counterexample().steps(), build.failure)))
            .map(finding -> Case.forPendingFinding("id", "g1", finding, ""))
            .toList();

    assertThat(CaseExchange.compareCases(cases.get(0), cases.get(1), build).outcome())
        .isEqualTo(expected);
  }

  /** The deletion is the sleep's output 3, and a kill fails after it until output 5 is made. */
  @ParameterizedTest
  @CsvSource({"1, DIFFERENT", "4, SAME_BUG"})
  void killAtAWriteHasTheBugOfADeletionOnlyWithinItsWindow(int outputCount, Outcome expected)
      throws Exception {
    Kill afterDeletion = new Kill(1).withOutputCount(Kill.Output.DELETION, 1);
    Kill afterWrite = new Kill(1, false, outputCount);
    List<Kill> failing =
        List.of(afterDeletion, new Kill(1, false, 3), new Kill(1, false, 4), afterWrite);
    assertOutcome(
        hasAction(failing::contains),
        createKillCase(WRITER, afterDeletion),
        createKillCase(WRITER, afterWrite),
        expected);
  }

  /** The deletion is the sleep's output 40, beyond the 32 outputs that the experiment tries. */
  @Test
  @ExpectedToFail(value = "adjacent-bugs-match", withExceptions = AssertionError.class)
  void killAfterAWriteIsNotTheBugOfAKillAfterALateDeletion() throws Exception {
    Kill afterDeletion = new Kill(1).withOutputCount(Kill.Output.DELETION, 1);
    Kill afterFirstWrite = new Kill(1, false, 1);
    assertOutcome(
        hasAction(Set.of(afterDeletion, new Kill(1, false, 40), afterFirstWrite)::contains),
        createKillCase(WRITER, afterDeletion),
        createKillCase(WRITER, afterFirstWrite),
        DIFFERENT);
  }

  @Test
  void lossByAnyPowerLossIsNotTheBugOfAKillAfterADeletion() throws Exception {
    Kill afterDeletion = new Kill(1).withOutputCount(Kill.Output.DELETION, 1);
    assertOutcome(
        hasAction(afterDeletion::equals).or(hasAction(new Kill(1, true)::equals)),
        createKillCase(WRITER, afterDeletion),
        createKillCase(WRITER, new Kill(1, true)),
        DIFFERENT);
  }

  @Test
  void laterOfTwoRacedStatementsCanBeTheSuspendedOne() throws Exception {
    Predicate<Step> isFirstCommit = step -> step.session() == 2 && step.hasVerb(Verb.COMMIT);
    Predicate<List<Step>> bug =
        createRace(4, 9, isFirstCommit).or(steps -> steps.stream().anyMatch(Step::raced));
    assertOutcome(bug, createRacedCase(), createRaceCase(5, WRITER), SAME_BUG);
  }

  @Test
  void racedCaseThatFailsInTwoWindowsHasTheBugOfNeither() throws Exception {
    Predicate<Step> isFirstCommit = step -> step.session() == 2 && step.hasVerb(Verb.COMMIT);
    Predicate<List<Step>> bugs =
        createRace(2, 5, isFirstCommit)
            .or(createRace(13, 17, isFirstCommit))
            .or(steps -> steps.stream().anyMatch(Step::raced));
    assertOutcome(bugs, createRacedCase(), createRaceCase(3, WRITER), UNDECIDED);
    assertOutcome(bugs, createRacedCase(), createRaceCase(14, WRITER), UNDECIDED);
  }

  @Test
  void failuresOfAnyKillAreNotMerged() throws Exception {
    assertOutcome(
        hasAction(Kill.class::isInstance),
        createKillCase(WRITER, new Kill(1)),
        createKillCase(OTHER_WRITER, new Kill(1)),
        UNDECIDED);
  }

  @Test
  void diskErrorsShowOneBugIfTheyDamageTheSameKindOfFile() throws Exception {
    Predicate<List<Step>> bugs = hasAction(Action.DiskError.class::isInstance);
    Case log = createDiskErrorCase("discarded the write of 44 bytes at offset 0 of 1.log");
    assertOutcome(
        bugs,
        log,
        createDiskErrorCase("discarded the write of 9 bytes at offset 70 of 12.log"),
        SAME_BUG);
    assertOutcome(
        bugs,
        log,
        createDiskErrorCase("discarded the write of 44 bytes at offset 0 of 1.table"),
        DIFFERENT);
  }

  @Test
  void cachedCasesNeedNoFurtherReplays() throws Exception {
    PointBuild build = new PointBuild(createRace(4, 9, IS_WRITE));
    TriggerCache cache = new TriggerCache();
    Case first = createRaceCase(4, WRITER);
    Case second = createRaceCase(9, WRITER);
    ExchangeResult result = CaseExchange.compareCases(first, second, build, cache);
    int replayCount = build.replayCount;
    assertThat(CaseExchange.compareCases(second, first, build, cache)).isEqualTo(result);
    assertThat(build.replayCount).isEqualTo(replayCount);
  }

  private static void assertOutcome(
      Predicate<List<Step>> bugs, Case first, Case second, Outcome expected) throws Exception {
    for (ExchangeResult result :
        List.of(
            CaseExchange.compareCases(first, second, new PointBuild(bugs)),
            CaseExchange.compareCases(second, first, new PointBuild(bugs)))) {
      assertThat(result.outcome()).as(result.reason()).isEqualTo(expected);
    }
  }

  private static boolean isSleep(Step step) {
    return step.action() instanceof Action.Sleep;
  }

  private static Predicate<Step> writesValue(String value) {
    return IS_WRITE.and(step -> step.request().second().equals(value));
  }

  private static Predicate<List<Step>> hasAction(Predicate<Action> isMatch) {
    return steps -> steps.stream().map(Step::action).anyMatch(isMatch);
  }

  private static Case createRaceCase(int pointNumber, List<Step> inner, Action... later) {
    return createOverlap(
        createPoint(pointNumber), inner, new Action.ResumeThread(1), createSteps(later));
  }

  /** The commit of a write of x overlaps the steps from {@code start} to {@code end}. */
  private static Case createOverlap(Action start, List<Step> inner, Action end, List<Step> later) {
    List<Step> overlapped = join(join(createSteps(start), inner), createSteps(end));
    Step commit = new Step(1, Request.COMMIT, Reply.OK, overlapped.size());
    return createCase(
        join(join(parseScript("1 PUT x 1"), List.of(commit)), join(overlapped, later)));
  }

  private static Case createRacedCase() {
    List<Step> commits =
        List.of(
            new Step(2, Request.COMMIT, Reply.OK, 1, true, null),
            new Step(1, Request.COMMIT, Reply.OK, 0));
    return createCase(join(parseScript("1 PUT x 1; 2 PUT x 2"), commits));
  }

  private static Case createTaskCase(List<Step> inner) {
    List<Step> overlapped =
        join(join(createSteps(createPoint(12)), inner), createSteps(new Action.ResumeThread(1)));
    Step task = new Step(1, new Request(Verb.MAINTAIN, "flush", ""), Reply.OK, overlapped.size());
    return createCase(join(List.of(task), overlapped));
  }

  /** The timer's thread is suspended in its run number {@code hitCount}, during {@code inner}. */
  private static Case createTimerCase(int pointNumber, int hitCount, List<Step> inner) {
    Preempt point = createPoint(pointNumber);
    List<Step> start =
        createSteps(
            new Action.Sleep(hitCount * PointBuild.TIMER_PERIOD_MILLIS),
            new Preempt(1, point.location(), hitCount, true, point.stack()));
    return createCase(join(join(start, inner), createSteps(new Action.ResumeThread(1))));
  }

  private static Case createKillCase(List<Step> steps, Kill kill, String... effects) {
    return createCase(
        join(
            join(steps, List.of(createStep(0, kill).withEffects(List.of(effects)))),
            createSteps(new Action.Sleep(500), new Action.Start(1))));
  }

  private static Case createDiskErrorCase(String effect) {
    Step error =
        createStep(0, new Action.DiskError(1, Action.DiskError.Kind.FAIL_WRITEBACK, 0, 1))
            .withEffects(List.of(effect));
    return createCase(join(join(List.of(error), WRITER), createSteps(new Action.RepairDisk(1))));
  }

  private static Case createCase(List<Step> steps) {
    TargetSpec target =
        TargetSpec.forCommand(List.of("unused"))
            .withNodesAndFaults(1, List.of(FaultType.KILL, FaultType.POWER_LOSS));
    RunOrigin origin =
        new RunOrigin(
            1,
            Json.MAPPER.createObjectNode(),
            "simulated",
            target,
            IsolationLevel.SERIALIZABLE,
            ConsistencyModel.SERIALIZABLE);
    Counterexample counterexample =
        new Counterexample(join(createSteps(new Action.Seed(1)), steps), PointBuild.FAILURE);
    return Case.forPendingFinding("id", "g1", new Finding(origin, counterexample), "");
  }

  private static List<Step> parseScript(String script) {
    return Scripts.parseScript(script, IsolationLevel.SERIALIZABLE);
  }

  private static List<Step> createSteps(Action... actions) {
    return List.of(actions).stream().map(action -> createStep(0, action)).toList();
  }

  private static List<Step> join(List<Step> first, List<Step> second) {
    List<Step> steps = new ArrayList<>(first);
    steps.addAll(second);
    return steps;
  }
}

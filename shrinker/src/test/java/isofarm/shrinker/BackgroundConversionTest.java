package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Action.Repeat;
import isofarm.history.step.Action.Seed;
import isofarm.history.step.Action.Sleep;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Long native findings in which a thread lost a race by chance. */
class BackgroundConversionTest {
  private static final int LOCATION_COUNT = 40;

  private final InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final Finding finding =
      build.recordFinding(Scripts.createFiller("key", 2_000) + Scripts.LOST_UPDATE);
  private final List<List<Step>> replayed = new ArrayList<>();

  private static String formatLocation(int number) {
    return "atomic:server+" + number;
  }

  private static List<String> listLocations(List<Step> schedule) {
    return Suspension.listSuspensions(schedule).stream()
        .map(each -> each.preempt().location())
        .toList();
  }

  private static Predicate<List<Step>> isSuspendedAt(Integer... numbers) {
    return schedule ->
        Set.of(numbers).stream()
            .map(BackgroundConversionTest::formatLocation)
            .anyMatch(listLocations(schedule)::contains);
  }

  /** Returns a build whose background thread has the same locations in each step. */
  private Replayer createReplayer(Predicate<List<Step>> isBugOn) {
    return addLocations(build.failWhen((schedule, mode) -> isBugOn.test(schedule)));
  }

  private Replayer addLocations(Replayer engine) {
    List<Preempt> locations =
        IntStream.range(0, LOCATION_COUNT)
            .mapToObj(number -> new Preempt(1, formatLocation(number), 1, true, List.of()))
            .toList();
    return new SynchronousReplayer(
        (schedule, mode) -> {
          replayed.add(schedule);
          Replay replay = engine.replaySchedule(schedule, ReplayMode.FRESH).join();
          return listLocations(schedule).contains("") ? replay.withLocations(locations) : replay;
        });
  }

  private Shrinker createShrinker(Predicate<List<Step>> isBugOn) {
    Shrinker shrinker =
        Shrunk.createShrinker(finding, createReplayer(isBugOn), ShrinkListener.NONE);
    shrinker.setSandboxCheck(() -> true);
    return shrinker;
  }

  private Optional<List<String>> findReducedLocations(Shrinker shrinker) throws Exception {
    return shrinker
        .reduceFinding(finding.counterexample(), 0)
        .map(reduced -> listLocations(reduced.counterexample().steps()));
  }

  private boolean hasReplayedInSandbox() {
    return replayed.stream().anyMatch(schedule -> SandboxSteps.findSeed(schedule).isPresent());
  }

  @Test
  void firstAttemptFindsTheOnlyLocationOfTheRace() throws Exception {
    assertThat(findReducedLocations(createShrinker(isSuspendedAt(17))))
        .contains(List.of(formatLocation(17)));
  }

  @Test
  void raceThatTheWaivedBuildLacksIsPreferred() throws Exception {
    for (int added : List.of(3, 17)) {
      Shrinker shrinker = createShrinker(isSuspendedAt(3, 17));
      shrinker.setWaivedBuilds(List.of(createReplayer(isSuspendedAt(3 + 17 - added))));

      assertThat(findReducedLocations(shrinker)).contains(List.of(formatLocation(added)));
    }
  }

  @Test
  void raceOfTheWaivedBuildIsUsedIfThereIsNoOther() throws Exception {
    Shrinker shrinker = createShrinker(isSuspendedAt(3));
    shrinker.setWaivedBuilds(List.of(createReplayer(isSuspendedAt(3))));

    assertThat(findReducedLocations(shrinker)).contains(List.of(formatLocation(3)));
  }

  @Test
  void historyThatFailsWithoutARaceIsNotAttributedToOne() throws Exception {
    int stepCount = finding.counterexample().steps().size();
    Shrinker shrinker = createShrinker(isSuspendedAt(3).or(steps -> steps.size() >= stepCount));

    assertThat(findReducedLocations(shrinker)).isEmpty();
    assertThat(replayed).allMatch(schedule -> listLocations(schedule).isEmpty());
  }

  @Test
  void raceThatRecursInEachNativeReplayOfTheHistoryIsConverted() throws Exception {
    int stepCount = finding.counterexample().steps().size();
    Predicate<List<Step>> isNativeHistory =
        steps -> steps.size() >= stepCount && SandboxSteps.findSeed(steps).isEmpty();

    assertThat(findReducedLocations(createShrinker(isSuspendedAt(3).or(isNativeHistory))))
        .contains(List.of(formatLocation(3)));
  }

  @Test
  void chanceHitsOfLongSlicesStartNoReduction() throws Exception {
    int halfStepCount = finding.counterexample().steps().size() / 2;
    AtomicInteger longReplayCount = new AtomicInteger();
    Shrinker shrinker =
        createShrinker(
            steps -> steps.size() > halfStepCount && longReplayCount.getAndIncrement() % 4 == 0);
    shrinker.setSandboxCheck(() -> false);

    assertThat(shrinker.reduceFinding(finding.counterexample(), 2)).isEmpty();
    assertThat(longReplayCount).hasValueLessThan(30);
  }

  @Test
  void transactionThatSpansALongTimerGetsASleepAndNoSuspension() throws Exception {
    String parked =
        Scripts.LOST_UPDATE.replace("1 PUT", Scripts.createFiller("key", 2_000) + "1 PUT");
    Shrinker shrinker =
        createShrinker(
            steps ->
                steps.stream()
                    .anyMatch(
                        step -> step.action() instanceof Sleep sleep && sleep.millis() > 10_000));

    List<Step> reduced =
        shrinker
            .reduceFinding(build.recordFinding(parked).counterexample(), 0)
            .orElseThrow()
            .counterexample()
            .steps();

    assertThat(SandboxSteps.findSeed(reduced)).isPresent();
    assertThat(listLocations(reduced)).isEmpty();
  }

  @Test
  @ExpectedToFail("native-race-beyond-slice")
  void raceThatNeedsTwoSuspensionsIsConverted() throws Exception {
    assertThat(findReducedLocations(createShrinker(steps -> listLocations(steps).size() == 2)))
        .isPresent();
  }

  /**
   * Returns a correct build on which {@code session} reads nil for {@code key} if {@code isStale}.
   */
  private Replayer createStaleReader(int session, String key, Predicate<List<Step>> isStale) {
    InMemoryBuild correct = build.withoutBugs();
    return addLocations(
        new SynchronousReplayer(
            (schedule, mode) ->
                correct
                    .replaySchedule(schedule, mode)
                    .join()
                    .mapSteps(
                        steps -> isStale.test(schedule) ? hideKey(steps, session, key) : steps)));
  }

  private static List<Step> hideKey(List<Step> steps, int session, String key) {
    return steps.stream()
        .map(
            step ->
                step.session() == session && step.action().equals(new Request(Verb.GET, key, ""))
                    ? new Step(session, step.action(), Reply.NIL, 0)
                    : step)
        .toList();
  }

  /** Returns a long fork in which session 3 misses y, and session 4 misses x. */
  private Finding recordTwoStaleReads() {
    String script =
        Scripts.createFiller("key", 2_000)
            + "1 PUT x 1; 1 COMMIT; 2 PUT y 2; 2 COMMIT\n"
            + "3 GET x; 3 GET y; 3 COMMIT; 4 GET y; 4 GET x; 4 COMMIT";
    List<Step> correct =
        build.withoutBugs().recordSteps(Scripts.parseScript(script, build.getIsolation()));
    List<Step> steps = hideKey(hideKey(correct, 3, "y"), 4, "x");
    Anomaly fork = build.findAnomalies(steps).get(0);
    assertThat(fork.anomaly()).isEqualTo("long-fork");
    RunOrigin origin = finding.origin();
    return new Finding(
        new RunOrigin(
            origin.seed(),
            origin.parameters(),
            origin.build(),
            origin.target(),
            origin.isolation(),
            ConsistencyModel.STRONG_SNAPSHOT_ISOLATION),
        new Counterexample(steps, fork));
  }

  private Optional<List<String>> reduceTwoStaleReads(Replayer tested, Replayer... waived)
      throws Exception {
    Finding fork = recordTwoStaleReads();
    Shrinker shrinker = Shrunk.createShrinker(fork, tested, ShrinkListener.NONE);
    shrinker.setSandboxCheck(() -> true);
    shrinker.setWaivedBuilds(List.of(waived));
    return shrinker
        .reduceFinding(fork.counterexample(), 0)
        .map(reduced -> listLocations(reduced.counterexample().steps()));
  }

  @Test
  void raceThatRepeatsOneOfTwoStaleReadsIsUsed() throws Exception {
    assertThat(reduceTwoStaleReads(createStaleReader(3, "y", isSuspendedAt(17))))
        .contains(List.of(formatLocation(17)));
  }

  @Test
  void raceThatMakesAnotherReadStaleIsNotUsed() throws Exception {
    assertThat(reduceTwoStaleReads(createStaleReader(3, "x", isSuspendedAt(17)))).isEmpty();
  }

  @Test
  void waivedRaceThatRepeatsOneOfTwoStaleReadsIsNotUsed() throws Exception {
    Replayer waived = createStaleReader(3, "y", isSuspendedAt(3));

    assertThat(reduceTwoStaleReads(createStaleReader(3, "y", isSuspendedAt(3)), waived)).isEmpty();
  }

  @Test
  void staleReadThatTheHistoryRepeatsWithoutARaceIsNotAttributedToOne() throws Exception {
    Predicate<List<Step>> isHistory = steps -> steps.size() >= 10_000;

    assertThat(reduceTwoStaleReads(createStaleReader(3, "y", isSuspendedAt(3).or(isHistory))))
        .isEmpty();
  }

  /** Returns a lost update under the sandbox seed 7. */
  private Counterexample recordSeededFinding() {
    List<Step> steps = new ArrayList<>(List.of(new Step(0, new Seed(7), Reply.OK, 0)));
    steps.addAll(build.recordSteps(Scripts.parseScript(Scripts.LOST_UPDATE, build.getIsolation())));
    return new Counterexample(steps, build.findAnomalies(steps).get(0));
  }

  private static Predicate<List<Step>> hasOwnSeed() {
    return steps -> SandboxSteps.findSeed(steps).orElse(0) == 7;
  }

  private static List<String> findReducedLocations(
      Shrinker shrinker, Counterexample seeded, int effort) throws Exception {
    return listLocations(
        shrinker.reduceFinding(seeded, effort).orElseThrow().counterexample().steps());
  }

  /** The seed can have given a rare bug that is no race, beside a race with the same reads. */
  @Test
  void sandboxedFindingThatReplaysKeepsItsOwnExecution() throws Exception {
    Shrinker shrinker = createShrinker(isSuspendedAt(3).or(hasOwnSeed()));

    MinimalCase minimal = shrinker.shrinkFinding(recordSeededFinding(), null).orElseThrow();

    List<Step> steps = minimal.schedule().counterexample().steps();
    assertThat(SandboxSteps.findSeed(steps)).hasValue(7);
    assertThat(listLocations(steps)).isEmpty();
  }

  @Test
  void sandboxedFindingThatReplaysOnlyInFullIsNotConverted() throws Exception {
    List<Step> steps = new ArrayList<>(List.of(new Step(0, new Seed(7), Reply.OK, 0)));
    steps.addAll(
        build
            .recordFinding(Scripts.createFiller("key", 15_000) + Scripts.LOST_UPDATE)
            .counterexample()
            .steps());
    Shrinker shrinker =
        createShrinker(isSuspendedAt(3).or(hasOwnSeed().and(each -> each.size() >= steps.size())));

    var unused =
        shrinker.reduceFinding(new Counterexample(steps, build.findAnomalies(steps).get(0)), 1);

    assertThat(replayed.stream().flatMap(schedule -> listLocations(schedule).stream())).isEmpty();
  }

  /** Here the seed stands for the same race, which no replay tells from a second bug. */
  @Test
  @ExpectedToFail("seeded-race-has-no-suspension")
  void sandboxedFindingOfOneSeedGetsASuspension() throws Exception {
    Shrinker shrinker = createShrinker(isSuspendedAt(3).or(hasOwnSeed()));

    assertThat(findReducedLocations(shrinker, recordSeededFinding(), 1)).isNotEmpty();
  }

  @Test
  void sandboxedFindingThatDoesNotReplayGetsASuspension() throws Exception {
    assertThat(findReducedLocations(createShrinker(isSuspendedAt(3)), recordSeededFinding(), 1))
        .containsExactly(formatLocation(3));
  }

  @Test
  void sandboxedFindingOfEverySeedIsNotConverted() throws Exception {
    assertThat(findReducedLocations(createShrinker(steps -> true), recordSeededFinding(), 0))
        .isEmpty();
    assertThat(replayed).allMatch(schedule -> listLocations(schedule).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sandboxedFindingGetsAWaivedRaceOnlyIfItsOwnScheduleFailsThere(boolean failsThere)
      throws Exception {
    Shrinker shrinker = createShrinker(isSuspendedAt(3));
    shrinker.setWaivedBuilds(
        List.of(createReplayer(isSuspendedAt(3).or(hasOwnSeed().and(steps -> failsThere)))));

    assertThat(
            shrinker
                .reduceFinding(recordSeededFinding(), 1)
                .map(reduced -> listLocations(reduced.counterexample().steps())))
        .isEqualTo(failsThere ? Optional.of(List.of(formatLocation(3))) : Optional.empty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nativeHistoryThatKeepsFailingGetsAWaivedRaceOnlyIfItFailsThereToo(boolean failsThere)
      throws Exception {
    int stepCount = finding.counterexample().steps().size();
    Predicate<List<Step>> isNativeHistory =
        steps -> steps.size() >= stepCount && SandboxSteps.findSeed(steps).isEmpty();
    Shrinker shrinker = createShrinker(isSuspendedAt(3).or(isNativeHistory));
    shrinker.setWaivedBuilds(
        List.of(
            createReplayer(isNativeHistory),
            createReplayer(isSuspendedAt(3).or(isNativeHistory.and(steps -> failsThere)))));

    assertThat(findReducedLocations(shrinker).isPresent()).isEqualTo(failsThere);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intermittentNativeHistoryGetsAWaivedRaceOnlyIfItFailsThereToo(boolean failsThere)
      throws Exception {
    Shrinker shrinker = createShrinker(isSuspendedAt(3).or(isEachFifthNativeHistory()));
    shrinker.setWaivedBuilds(
        List.of(
            createReplayer(
                isSuspendedAt(3).or(isEachFifthNativeHistory().and(steps -> failsThere)))));

    assertThat(findReducedLocations(shrinker).isPresent()).isEqualTo(failsThere);
  }

  private Predicate<List<Step>> isEachFifthNativeHistory() {
    int stepCount = finding.counterexample().steps().size();
    AtomicInteger replayCount = new AtomicInteger();
    return steps ->
        steps.size() >= stepCount
            && SandboxSteps.findSeed(steps).isEmpty()
            && replayCount.incrementAndGet() % 5 == 0;
  }

  /** On this busy slot, the first conversion ends after a few replays. */
  @Test
  void blockThatIsSlowToRepeatGetsALongerConversion() throws Exception {
    Counterexample recorded = build.recordFinding(Scripts.LOST_UPDATE).counterexample();
    RaceBlock block =
        new RaceBlock(RaceBlock.markRace(recorded.steps(), 0, 2), new Repeat(1000, 1, 0));
    Predicate<List<Step>> isBackgroundRace =
        isSuspendedAt(17)
            .and(steps -> steps.stream().anyMatch(step -> step.action() instanceof Sleep));
    Replayer engine = createReplayer(isBackgroundRace.or(steps -> countRepetitions(steps) > 1000));
    Replayer timed =
        new Replayer() {
          private long nanos;

          @Override
          public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
            nanos += Duration.ofMillis(1000 + 100L * countRepetitions(schedule)).toNanos();
            return engine.replaySchedule(schedule, mode);
          }

          @Override
          public int getParallelism() {
            return 1;
          }

          @Override
          public long getNanos() {
            return nanos;
          }
        };
    Shrinker shrinker = Shrunk.createShrinker(finding, timed, ShrinkListener.NONE);
    shrinker.setSandboxCheck(() -> true);

    assertThat(
            findReducedLocations(
                shrinker, new Counterexample(block.toSchedule(), recorded.failure()), 0))
        .containsExactly(formatLocation(17));
  }

  private static int countRepetitions(List<Step> schedule) {
    return RaceBlock.fromSchedule(schedule).map(RaceBlock::count).orElse(0);
  }

  @Test
  void triageMakesNoConversion() throws Exception {
    Shrinker shrinker = createShrinker(isSuspendedAt(3));
    shrinker.disableBackgroundConversion();

    assertThat(findReducedLocations(shrinker)).isEmpty();
    assertThat(hasReplayedInSandbox()).isFalse();
  }
}

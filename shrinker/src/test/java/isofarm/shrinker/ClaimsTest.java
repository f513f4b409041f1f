package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.Shrunk.shrinkFinding;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.publication.LabelSeries;
import isofarm.shrinker.retest.ReplaySeries;
import isofarm.standin.engine.Bug;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules for labels, absence and 1-minimality, on targets with scripted misses. */
class ClaimsTest {
  private static final String WITH_EXTRA_READ = "1 GET extra; " + LOST_UPDATE;

  private final InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

  private final Finding finding = buggy.recordFinding(LOST_UPDATE);
  private final AtomicInteger counter = new AtomicInteger();

  private Replayer missFirstRuns(int missCount) {
    return buggy.failWhen((schedule, mode) -> counter.incrementAndGet() > missCount);
  }

  private static long countOperations(List<Step> schedule) {
    return schedule.stream().filter(Step::isOperation).count();
  }

  @ParameterizedTest
  @CsvSource({"0, CONFIRMED", "1, CONFIRMED", "2, FLAKY"})
  void findingNeedsNineOfTen(int missCount, Label expected) throws Exception {
    LabeledSchedule result = LabelSeries.labelFinding(finding, missFirstRuns(missCount));

    assertThat(result.label()).isEqualTo(expected);
    assertThat(result.replays()).isEqualTo(new ReplayCounts(10, 10 - missCount));
  }

  @Test
  void findingCountsNoHitThatNeededARetriedTransaction() throws Exception {
    String blindWriters = Scripts.createFiller("key", 300).replaceAll("\\d GET \\w+; ", "");
    Finding longFinding = buggy.recordFinding(blindWriters + LOST_UPDATE);

    LabeledSchedule result = LabelSeries.labelFinding(longFinding, buggy.setDrift(0.04));

    assertThat(result.label()).isEqualTo(Label.FLAKY);
    assertThat(result.replays().hits()).isLessThan(9);
  }

  @ParameterizedTest
  @CsvSource({"0, 20, CONFIRMED", "1, 29, CONFIRMED", "4, 56, CONFIRMED", "6, 10, FLAKY"})
  void eachMissLengthensTheSeries(int missCount, int runCount, Label expected) throws Exception {
    // The first fresh replay of the whole case is the verification, and the others are the series.
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) ->
                mode == ReplayMode.ACCELERATED
                    || schedule.size() < 8
                    || counter.incrementAndGet() == 1
                    || (counter.get() > 1 + missCount && schedule.size() == 8));

    Shrunk result = shrinkFinding(finding, replayer);

    assertThat(result.label()).isEqualTo(expected);
    assertThat(result.replays()).isEqualTo(new ReplayCounts(runCount, runCount - missCount));
  }

  @Test
  void bugInTheBatchPathGetsACaseWithABatchStep() throws Exception {
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) ->
                mode == ReplayMode.ACCELERATED
                    || schedule.stream().anyMatch(step -> step.action() instanceof Action.Batch));

    Shrunk result = shrinkFinding(finding, replayer);

    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
    assertThat(result.counterexample().steps())
        .extracting(Step::action)
        .contains(new Action.Batch());
    assertThat(new ReplaySeries(finding, null, replayer).replayUntilDecided().reproduction())
        .isNotNull();
  }

  @Test
  void removalThatLeavesNoReadIsReplayed() throws Exception {
    List<Step> history =
        replayWithoutOwnWrites(
                Scripts.parseScript("1 PUT x 1; 1 GET x; 1 COMMIT", buggy.getIsolation()))
            .steps();
    Finding found =
        buggy.createFinding(new Counterexample(history, buggy.findAnomalies(history).get(0)));
    List<List<Step>> schedules = new ArrayList<>();

    Shrunk result =
        shrinkFinding(
            found,
            new SynchronousReplayer(
                (schedule, mode) -> {
                  schedules.add(schedule);
                  return replayWithoutOwnWrites(schedule);
                }));

    assertThat(schedules.stream().map(Scripts::formatScript))
        .as("removals of %s", Scripts.formatScript(result.counterexample().steps()))
        .anyMatch(script -> script.contains("PUT") && !script.contains("GET"));
  }

  /** Each GET returns nil, even after a write of its own transaction. */
  private static Replay replayWithoutOwnWrites(List<Step> schedule) {
    List<Step> steps =
        schedule.stream()
            .map(
                step ->
                    new Step(
                        step.session(),
                        step.action(),
                        step.hasVerb(Verb.GET) ? Reply.NIL : Reply.OK,
                        0))
            .toList();
    return new Replay(steps, IntStream.range(0, steps.size()).toArray(), -1, List.of(), true, "");
  }

  @Test
  void removalThatFailsHalfTheTimeAndOnlyWithExactKeysIsFound() throws Exception {
    Finding padded = buggy.recordFinding(WITH_EXTRA_READ);
    SplittableRandom random = new SplittableRandom(1);
    // Without RESET, a reused process sees other keys.
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) ->
                countOperations(schedule) > 4
                    || (mode == ReplayMode.FRESH && random.nextBoolean()));
    int reducibleCount = 0;

    for (int trial = 0; trial < 200; trial++) {
      reducibleCount +=
          shrinkFinding(padded, replayer).counterexample().countOperations() > 4 ? 1 : 0;
    }

    // At the error probability of 0.001, three or more occur once in 900 seeds.
    assertThat(reducibleCount).isLessThan(3);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void removalWithAnotherAnomalyTypeBecomesTheCaseAndTheLargerScheduleIsRetained(
      boolean hasCheckpoint, boolean hasReduction) throws Exception {
    InMemoryBuild skewed = InMemoryBuild.withBugs(Bug.READ_SKEW);
    String script =
        "1 GET y; 2 GET x; 2 PUT x 1; 2 PUT y 2; 2 COMMIT; 1 GET x; 1 PUT x 3; 1 COMMIT";
    Finding larger = buggy.recordFinding(script);
    List<Action> actions = larger.counterexample().steps().stream().map(Step::action).toList();
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) ->
                (schedule.stream().map(Step::action).toList().equals(actions) ? buggy : skewed)
                    .replaySchedule(schedule, mode)
                    .join());

    Deque<Counterexample> checkpoints = new ArrayDeque<>();
    Deque<Counterexample> reductions = new ArrayDeque<>();
    ShrinkListener listener =
        new ShrinkListener() {
          @Override
          public void acceptCheckpoint(Counterexample checkpoint) {
            checkpoints.add(checkpoint);
          }

          @Override
          public void acceptReducedFinding(Counterexample reduced) {
            reductions.add(reduced);
          }
        };

    Shrunk result = shrinkFinding(larger, null, replayer, listener);
    if (hasCheckpoint) {
      Shrinker resumed = Shrunk.createShrinker(larger, replayer, ShrinkListener.NONE);
      Counterexample reduction = hasReduction ? reductions.getLast() : null;
      result =
          new Shrunk(
              resumed
                  .shrinkFinding(larger.counterexample(), reduction, checkpoints.getLast())
                  .orElseThrow(),
              resumed.getCost());
    }

    assertThat(result.counterexample().failure().anomaly()).isEqualTo("read-skew");
    ShrinkerTest.assertMinimalFailure(skewed, result);
    assertThat(result.minimal().retained().counterexample().failure().anomaly())
        .isEqualTo("lost-update");
    assertThat(result.minimal().retained().label()).isEqualTo(Label.CONFIRMED);
  }

  @Test
  void exceptionInTheClassifierGivesAProvisionalCause() throws Exception {
    Replayer defective =
        new SynchronousReplayer(
            (schedule, mode) -> {
              throw new IndexOutOfBoundsException();
            });

    assertThat(buggy.createClassifier().classifyCounterexample(finding.counterexample(), defective))
        .isEqualTo(CauseClassifier.guessCause(finding.counterexample()));
  }

  @Test
  void flakyRemovalIsFoundAndTheConfirmedParentIsOffered() throws Exception {
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) ->
                countOperations(schedule) > 4
                    || (mode == ReplayMode.FRESH && counter.incrementAndGet() % 2 == 0));

    Shrunk result = shrinkFinding(buggy.recordFinding(WITH_EXTRA_READ), replayer);

    assertThat(result.counterexample().countOperations()).isEqualTo(4);
    assertThat(result.label()).isEqualTo(Label.FLAKY);
    assertThat(result.minimal().confirmed().counterexample().countOperations()).isEqualTo(5);
    // The series follows a failed one, so it has a smaller share of the error bound.
    assertThat(result.minimal().confirmed().replays()).isEqualTo(new ReplayCounts(46, 46));
  }

  @Test
  void gainThatOnlyAResetInstanceShowsIsDiscarded() throws Exception {
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) -> countOperations(schedule) > 4 || mode == ReplayMode.ACCELERATED);

    Shrunk result = shrinkFinding(buggy.recordFinding(WITH_EXTRA_READ), replayer);

    assertThat(result.counterexample().countOperations()).isEqualTo(5);
    assertThat(result.label()).isEqualTo(Label.CONFIRMED);
  }

  @Test
  void removalThatLeavesOnlyADeleteAsItsReadIsReplayed() throws Exception {
    List<List<Step>> freshSchedules = new ArrayList<>();
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.UNLOCK_BEFORE_UNDO);
    Replayer replayer =
        build.failWhen(
            (schedule, mode) -> {
              if (mode == ReplayMode.FRESH) {
                freshSchedules.add(schedule);
              }
              return schedule.stream().anyMatch(step -> step.hasVerb(Verb.DELETE));
            });

    shrinkFinding(
        build.recordFinding(
            "1 YIELDS ON; 1 PUT x 1; 1 ROLLBACK; 2 DELETE y; 2 GET x; 2 COMMIT; 1 RESUME"),
        replayer);

    assertThat(freshSchedules)
        .anyMatch(schedule -> schedule.stream().noneMatch(step -> step.hasVerb(Verb.GET)));
  }

  @Test
  void scheduleThatFailedOnlyOnceIsNoCheckpoint() throws Exception {
    Finding padded =
        buggy.recordFinding(
            "1 GET a; 1 GET b; 1 GET c; 1 GET d; 2 GET e; 2 GET f; 2 GET g; 2 GET h;"
                + LOST_UPDATE);
    Set<String> seenScripts = new HashSet<>();
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) ->
                mode == ReplayMode.FRESH
                    && (countOperations(schedule) == 12
                        || seenScripts.add(Scripts.formatScript(schedule))));
    List<Counterexample> checkpoints = new ArrayList<>();
    List<Counterexample> gains = new ArrayList<>();
    ShrinkListener listener =
        new ShrinkListener() {
          @Override
          public void acceptCheckpoint(Counterexample checkpoint) {
            checkpoints.add(checkpoint);
          }

          @Override
          public void acceptReduction(Counterexample reduction) {
            gains.add(reduction);
          }
        };

    var unused =
        Shrunk.createShrinker(padded, replayer, listener).reduceFinding(padded.counterexample(), 1);

    assertThat(gains).anyMatch(gain -> gain.countOperations() == 4);
    assertThat(checkpoints).isEmpty();
  }

  @Test
  void findingThatReplaysOnlyOnOtherTransactionsGetsACase() throws Exception {
    Finding twice = buggy.recordFinding(LOST_UPDATE + LOST_UPDATE.replace("account", "balance"));
    String citedKey = twice.counterexample().failure().proof().listEvidence().get(0).key();
    // The replays lose the other update: a transaction that writes the cited key never commits.
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) -> {
              List<Step> steps = new ArrayList<>(schedule);
              for (int index = 1; index < steps.size(); index++) {
                Step previous = steps.get(index - 1);
                if (previous.hasVerb(Verb.PUT)
                    && previous.request().coversKey(citedKey)
                    && steps.get(index).hasVerb(Verb.COMMIT)) {
                  steps.set(
                      index, new Step(steps.get(index).session(), Request.ROLLBACK, Reply.OK, 0));
                }
              }
              return buggy.replaySchedule(steps, mode).join();
            });

    assertThat(shrinkFinding(twice, replayer).counterexample().countOperations()).isEqualTo(4);
  }

  @Test
  void divergedRemovalsGiveNoClaimOfMinimality() throws Exception {
    Replayer replayer =
        new SynchronousReplayer(
            (schedule, mode) ->
                countOperations(schedule) > 4
                    ? buggy.replaySchedule(schedule, mode).join()
                    : SynchronousReplayer.createDivergedReplay(
                        schedule, counter.incrementAndGet()));

    assertThat(Shrunk.tryShrink(buggy.recordFinding(WITH_EXTRA_READ), replayer)).isEmpty();
  }

  @Test
  void seriesWithSixMissesInSixtyRunsDoesNotPassYet() throws Exception {
    // Passing at 54 of 60 would raise the error at a rate of 80% to 4.7%.
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) ->
                mode == ReplayMode.ACCELERATED
                    || schedule.size() < 8
                    || (schedule.size() == 8 && counter.getAndIncrement() % 10 != 1));

    Shrunk result = shrinkFinding(finding, replayer);

    assertThat(result.label()).isEqualTo(Label.FLAKY);
    assertThat(result.replays()).isEqualTo(new ReplayCounts(61, 54));
  }

  @Test
  void allSeriesOfAFlakyBugShareOneErrorBound() throws Exception {
    ReducedFinding reduced =
        buggy.createShrinker().reduceFinding(finding.counterexample(), 0).orElseThrow();
    SplittableRandom random = new SplittableRandom(1);
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) -> mode == ReplayMode.ACCELERATED || random.nextDouble() < 0.8);
    int confirmedCount = 0;

    for (int campaign = 0; campaign < 40; campaign++) {
      boolean isConfirmed = false;
      for (int flakyCaseCount = 0; flakyCaseCount < 10 && !isConfirmed; flakyCaseCount++) {
        Shrinker shrinker = Shrunk.createShrinker(finding, replayer, ShrinkListener.NONE);
        shrinker.setFlakyCaseCount(flakyCaseCount);
        MinimalCase result =
            shrinker.publishCase(finding.counterexample(), reduced, null, 0).orElseThrow();
        isConfirmed = result.schedule().label() != Label.FLAKY || result.confirmed() != null;
      }
      confirmedCount += isConfirmed ? 1 : 0;
    }

    // At the bound of 4%, seven or more occur once in 1,000 seeds.
    assertThat(confirmedCount).isLessThan(7);
  }

  @Test
  void reliableScheduleIsConfirmedAfterManyFlakyCases() throws Exception {
    Shrinker shrinker = buggy.createShrinker();
    shrinker.setFlakyCaseCount(100);

    MinimalCase result = shrinker.shrinkFinding(finding.counterexample(), null).orElseThrow();

    assertThat(result.schedule().label()).isEqualTo(Label.CONFIRMED);
    assertThat(result.schedule().replays()).isEqualTo(new ReplayCounts(89, 89));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.5})
  void maintenanceStepWhoseRemovalSometimesFailsIsOnlyInTheConfirmedSchedule(double rate)
      throws Exception {
    Finding withTask = buggy.recordFinding("3 MAINTAIN gc; " + LOST_UPDATE);
    SplittableRandom random = new SplittableRandom(1);
    Replayer replayer =
        buggy.failWhen(
            (schedule, mode) ->
                schedule.stream().anyMatch(step -> step.hasVerb(Verb.MAINTAIN))
                    || random.nextDouble() < rate);

    for (int trial = 0; trial < 10; trial++) {
      Shrunk result = shrinkFinding(withTask, replayer);

      assertThat(result.counterexample().steps()).noneMatch(step -> step.hasVerb(Verb.MAINTAIN));
      assertThat(result.label()).isEqualTo(Label.FLAKY);
      assertThat(result.minimal().confirmed().label()).isEqualTo(Label.CONFIRMED);
    }
  }
}

package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Renaming;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.standin.engine.Bug;
import isofarm.target.ErrorTexts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Crashes, hangs and error replies take the same path as anomalies. */
class TargetFailureShrinkTest {
  private final InMemoryBuild correct = InMemoryBuild.withBugs(Bug.LOST_UPDATE).withoutBugs();
  private boolean hasLastReplayFailed;
  private int failureCount;

  /**
   * Returns a replayer that ends with {@code failure} when a key is deleted for the second time.
   */
  private Replayer failAtSecondDelete(TargetFailure failure) {
    return failAtSecondDelete(key -> failure);
  }

  private Replayer failAtSecondDelete(Function<String, TargetFailure> failureByKey) {
    return new SynchronousReplayer(
        (schedule, mode) -> {
          hasLastReplayFailed = false;
          Set<String> deletedKeys = new HashSet<>();
          for (int index = 0; index < schedule.size(); index++) {
            Step step = schedule.get(index);
            if (step.hasVerb(Verb.DELETE) && !deletedKeys.add(step.request().first())) {
              hasLastReplayFailed = true;
              Replay prefix = correct.replaySchedule(schedule.subList(0, index), mode).join();
              List<Step> steps = new ArrayList<>(prefix.steps());
              steps.add(new Step(step.session(), step.action(), Reply.CLOSED, 0));
              return new Replay(
                  steps,
                  IntStream.concat(IntStream.of(prefix.sourceIndexes()), IntStream.of(index))
                      .toArray(),
                  -1,
                  List.of(failureByKey.apply(step.request().first())),
                  false,
                  "log");
            }
          }
          return correct.replaySchedule(schedule, mode).join();
        });
  }

  @ParameterizedTest
  @CsvSource({
    "exit code 2, exit code 2: nil pointer in get, true",
    "exit code 1, the target printed a report of AddressSanitizer: SEGV in get, true",
    "exit code 1, exit code 2: nil pointer in get, false",
    "exit code 1, the target printed a report of UBSan: overflow in get, false",
    "exit code 2: nil pointer in get, exit code 2: nil pointer in put, false"
  })
  void crashThatWasStoredWithoutAReportReproducesWithOne(
      String storedCause, String replayedCause, boolean isReproduced) {
    Schedule schedule =
        Schedule.fromSteps(Scripts.parseScript("1 DELETE k; 1 DELETE k", correct.getIsolation()));
    TargetFailure replayed = new TargetFailure.Crash(replayedCause);
    Replay replay =
        failAtSecondDelete(replayed).replaySchedule(schedule.getSteps(), ReplayMode.FRESH).join();
    Recording stored = new Recording(schedule, new TargetFailure.Crash(storedCause));

    assertThat(
            new FailureMatcher(ConsistencyModel.SERIALIZABLE, stored, Criterion.SIGNATURE)
                .matchReplay(schedule, replay)
                .map(Recording::failure))
        .isEqualTo(isReproduced ? Optional.of(replayed) : Optional.empty());
  }

  @ParameterizedTest
  @CsvSource({
    "exit code 1, exit code 1 after a pause, false",
    "exit code 1 after a pause, exit code 2, false",
    "exit code 1 after a pause, exit code 1, true",
    "exit code 1, exit code 2, true"
  })
  void exitAfterAPauseStandsForNoOtherCrash(
      String storedCause, String replayedCause, boolean isMatch) {
    Schedule schedule =
        Schedule.fromSteps(Scripts.parseScript("1 DELETE k; 1 DELETE k", correct.getIsolation()));
    Replay replay =
        failAtSecondDelete(new TargetFailure.Crash(replayedCause))
            .replaySchedule(schedule.getSteps(), ReplayMode.FRESH)
            .join();
    Recording stored = new Recording(schedule, new TargetFailure.Crash(storedCause));

    assertThat(
            new FailureMatcher(ConsistencyModel.SERIALIZABLE, stored, Criterion.SAME_KIND)
                .matchReplay(schedule, replay)
                .isPresent())
        .isEqualTo(isMatch);
  }

  @Test
  void crashThatPrintsItsKeyGetsAShortKey() throws Exception {
    Replayer replayer =
        failAtSecondDelete(
            key -> new TargetFailure.Crash(ErrorTexts.maskValues("exit: no entry for " + key)));
    Replay replay =
        replayer
            .replaySchedule(
                Scripts.parseScript(
                    "1 DELETE as0p:ys3; 1 COMMIT; 2 DELETE as0p:ys3", correct.getIsolation()),
                ReplayMode.FRESH)
            .join();
    TargetFailure failure = replay.failures().get(0);

    Shrunk result =
        Shrunk.shrinkFinding(
            correct.createFinding(new Counterexample(replay.steps(), failure)),
            null,
            replayer,
            new ShrinkListener() {});

    assertThat(result.counterexample().failure()).isEqualTo(failure);
    assertThat(Renaming.listKeys(Schedule.fromSteps(result.counterexample().steps())))
        .containsExactly("k0");
  }

  static Stream<Arguments> listFailures() {
    return Stream.of(
        Arguments.of(new TargetFailure.Crash("exit code 134"), 60),
        Arguments.of(new TargetFailure.ErrorReply("malformed reply"), 60),
        Arguments.of(new TargetFailure.Hang("no reply to DELETE"), 12));
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void failureShrinksToItsTwoStatements(TargetFailure failure, int maximumFailureCount)
      throws Exception {
    Replayer replayer = failAtSecondDelete(failure);
    String script =
        Scripts.createFiller("before", 30)
            + "1 GET a; 1 DELETE k; 1 COMMIT;"
            + Scripts.createFiller("between", 30)
            + "2 PUT b 1; 2 DELETE k";
    List<Step> history =
        replayer
            .replaySchedule(Scripts.parseScript(script, correct.getIsolation()), ReplayMode.FRESH)
            .join()
            .steps();

    // The limit does not cover the replays of the classifier.
    ShrinkListener counter =
        new ShrinkListener() {
          @Override
          public void acceptProgress(ShrinkProgress progress) {
            failureCount +=
                hasLastReplayFailed && progress.stage() != ShrinkProgress.Stage.GROUPING ? 1 : 0;
          }
        };

    Shrunk result =
        Shrunk.shrinkFinding(
            correct.createFinding(new Counterexample(history, failure)), null, replayer, counter);

    assertThat(result.counterexample().failure()).isEqualTo(failure);
    assertThat(result.counterexample().countOperations()).isEqualTo(2);
    assertThat(result.counterexample().countTransactions()).isEqualTo(2);
    assertThat(result.label()).isEqualTo(Label.WITNESSED);
    assertThat(failureCount).isLessThanOrEqualTo(maximumFailureCount);
  }
}

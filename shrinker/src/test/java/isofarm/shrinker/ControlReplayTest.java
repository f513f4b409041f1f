package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Step;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slices, plain forms and reductions that are abandoned at a deadline. */
class ControlReplayTest {
  private static final String ABORTED_WRITER =
      "1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 3 PUT x 3; 3 ROLLBACK; 1 PUT x 2; 1 COMMIT";

  private final InMemoryBuild build =
      InMemoryBuild.withBugs(Bug.ABORT_ERASES_STAMP, Bug.LAST_COMMIT_ONLY, Bug.GC_IGNORES_READERS);
  private final CauseClassifier classifier = build.createClassifier();

  private Counterexample recordSighting(String script) {
    return build.recordFinding(script).counterexample();
  }

  @Test
  void sliceOmitsUnrelatedTrafficWithinThreeDistinctSchedules() throws Exception {
    Set<List<Step>> schedules = new HashSet<>();
    Replayer recorder =
        new SynchronousReplayer(
            (schedule, mode) -> {
              schedules.add(schedule);
              return build.replaySchedule(schedule, mode).join();
            });

    Optional<Counterexample> slice =
        build
            .createShrinker(classifier, recorder, ShrinkListener.NONE)
            .findFailingSlice(
                recordSighting(Scripts.createFiller("before", 100) + ABORTED_WRITER), 0);

    assertThat(slice.orElseThrow().countTransactions()).isEqualTo(3);
    assertThat(schedules).hasSizeLessThanOrEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true  | 1 GET q; 5 MAINTAIN flush; 1 SCAN a z; 2 GET x; 4 GET b; 2 PUT x 1; 2 APPEND zy"
            + " 1,; 2 DELETE zz; 2 COMMIT; 3 PUT x 3; 3 ROLLBACK; 1 PUT x 2; 1"
            + " COMMIT",
        "false | 1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 3 PUT y 3; 3 COMMIT; 3 PUT y 4; 3 ROLLBACK;"
            + " 1 PUT x 2; 1 COMMIT",
        "false | 1 GET x; 2 PUT x 1; 2 COMMIT; 3 MAINTAIN gc; 1 GET x; 1 COMMIT"
      })
  void knownCauseExplainsOnlyItsOwnBug(boolean isExplained, String script) throws Exception {
    Shrinker shrinker = build.createShrinker();
    Cause known = shrinker.reduceFinding(recordSighting(ABORTED_WRITER), 0).orElseThrow().cause();

    assertThat(known.conditions())
        .containsExactly("abort", "symptom:concurrent-writes", "third-writer");
    assertThat(shrinker.failsInPlainForm(recordSighting(script), Set.copyOf(known.conditions())))
        .isEqualTo(isExplained);
  }

  @Test
  void intermittentCauseExplainsMostOfItsOwnSlicesAndNoReliableOne() throws Exception {
    InMemoryBuild tossing = InMemoryBuild.withBugs(Bug.COIN_TOSS, Bug.ABORT_ERASES_STAMP);
    Shrinker shrinker = tossing.createShrinker();
    Counterexample own = tossing.recordFinding(Scripts.LOST_UPDATE).counterexample();
    Counterexample reliable = tossing.recordFinding(ABORTED_WRITER).counterexample();
    Set<String> conditions =
        Set.copyOf(
            CauseClassifier.listControlConditions(
                shrinker.reduceFinding(own, 0).orElseThrow().cause()));
    int explainedCount = 0;

    for (int index = 0; index < 100; index++) {
      assertThat(shrinker.failsInPlainForm(reliable, conditions)).isFalse();
      explainedCount += shrinker.failsInPlainForm(own, conditions) ? 1 : 0;
    }

    assertThat(shrinker.listConditions(own)).containsAll(conditions);
    assertThat(explainedCount).isGreaterThan(75);
  }

  @Test
  void pauseThatAnIntermittentBugDoesNotNeedIsNoCondition() throws Exception {
    String script =
        "1 YIELDS ON; 1 GET x; 2 GET x; 1 PUT x 1; 2 PUT x 2; 1 COMMIT; 2 COMMIT; 1 RESUME";
    for (int seed = 0; seed < 40; seed++) {
      InMemoryBuild tossing = InMemoryBuild.withBugs(Bug.COIN_TOSS).setSeed(seed);
      Counterexample sighting = tossing.recordFinding(script).counterexample();

      Cause cause = tossing.createClassifier().classifyCounterexample(sighting, tossing);

      assertThat(cause.key()).as("seed %d", seed).doesNotContain("pause-point");
    }
  }

  @Test
  void reductionResumesFromItsLastGainAfterEachDeadline() throws Exception {
    List<Counterexample> gains =
        new ArrayList<>(
            List.of(recordSighting("1 GET a; 1 GET b; 2 PUT c 1; 2 GET d;" + ABORTED_WRITER)));
    ShrinkListener listener =
        new ShrinkListener() {
          @Override
          public void acceptReduction(Counterexample reduction) {
            gains.add(reduction);
          }
        };
    AtomicInteger replayCount = new AtomicInteger();
    Replayer limited =
        new SynchronousReplayer(
            (schedule, mode) -> {
              if (replayCount.incrementAndGet() % 20 == 0) {
                throw new CancellationException("deadline");
              }
              return build.replaySchedule(schedule, mode).join();
            });

    Optional<ReducedFinding> reduced = Optional.empty();
    for (int attempt = 0; attempt < 50 && reduced.isEmpty(); attempt++) {
      try {
        reduced =
            build
                .createShrinker(classifier, limited, listener)
                .reduceFinding(gains.get(gains.size() - 1), 0);
      } catch (CancellationException e) {
        assertThat(e).hasMessage("deadline");
      }
    }

    assertThat(replayCount).hasValueGreaterThan(40);
    assertThat(reduced.orElseThrow().cause().key()).isEqualTo("missed-conflict+abort");
    assertThat(reduced.orElseThrow().counterexample().countOperations()).isEqualTo(5);
  }
}

package isofarm.worker.triage;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.search.Sighting;
import isofarm.worker.outbox.RunPrefix;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TriageTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Campaign CAMPAIGN =
      Campaign.forTarget(
          "test",
          TargetSpec.forCommand(List.of("server")),
          IsolationLevel.SERIALIZABLE,
          ConsistencyModel.SERIALIZABLE);

  private final Triage triage = new Triage(1, /* hasFaults= */ false);
  private Reply reply = Reply.OK;
  private String fingerprintKey = "key";

  @Test
  void sightingUnlikeTheKnownCauseOvertakesEarlierOnes() {
    addSightings(1, 10, "common", 100);
    addSightings(2, 10, "rare", 1);

    triage.recordCause(takeSighting(), new Cause("common", "", "", ""));

    assertThat(takeSighting().run.origin().seed()).isEqualTo(2);
  }

  @Test
  void sightingsOfAKeyWithSlowAttemptsFollowLaterOnesOfAnotherKey() {
    fingerprintKey = "slow";
    addSightings(1, 10, "common", 100);
    fingerprintKey = "fast";
    addSightings(2, 10, "common", 1);

    triage.addAttemptTime(takeSighting(), false, SECOND_NANOS);

    assertThat(takeSighting().run.origin().seed()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"50, EXPLAINED", "8000,"})
  void explainedSightingIsReducedBeyondHalfOfTheTimeOnlyIfThatIsCheap(
      long reductionMillis, Stage expected) {
    addSightings(1, 10, "common", 2);
    triage.addRun(SECOND_NANOS * 3, 100_000);
    List<QueuedSighting> sightings = List.of(takeSighting(), takeSighting());
    sightings.forEach(each -> each.stage = Stage.EXPLAINED);
    triage.addTime(Stage.SLICING, SECOND_NANOS * 3);

    triage.addAttemptTime(sightings.get(0), false, reductionMillis * 1_000_000);
    triage.queueSighting(sightings.get(1));

    assertThat(triage.chooseStage()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"20, SLICING", "2000,"})
  void fuzzingWaitsForUnmatchedSightingsOnlyIfTheirComparisonIsCheap(
      long slicingMillis, Stage expected) {
    addSightings(1, 10, "common", 2);
    triage.closeRun(1, false);
    triage.addRun(SECOND_NANOS, 100_000);
    triage.prioritizeUnmatched(triage.takeRun());
    triage.addTime(Stage.CONTROL, 60 * SECOND_NANOS);
    triage.addComparisonTime(60 * SECOND_NANOS);

    triage.addAttemptTime(takeSighting(), false, slicingMillis * 1_000_000);

    assertThat(triage.chooseStage()).isEqualTo(expected);
  }

  @Test
  void sightingsThatRecurOnAWaivedBuildGetHalfOfTheFuzzingTime() {
    addSightings(1, 10, "common", 100);
    triage.addRun(10 * SECOND_NANOS, 100_000);
    triage.prioritizeUnmatched(new RunSightings(List.of(), true));
    int triageSeconds = 0;

    for (; triage.hasWork(); triageSeconds++) {
      triage.addAttemptTime(takeSighting(), false, SECOND_NANOS);
    }

    assertThat(triageSeconds).isEqualTo(5);
  }

  @Test
  void memoryLimitDropsTheRunWithTheLeastNovelSightings() {
    addSightings(1, 600_000, "common", 2);
    triage.recordCause(takeSighting(), new Cause("common", "", "", ""));
    addSightings(2, 600_000, "rare", 1);
    addSightings(3, 10, "common", 1);

    triage.addRun(SECOND_NANOS, 1);

    assertThat(Stream.generate(this::takeSighting).takeWhile(Objects::nonNull))
        .extracting(each -> each.run.origin().seed())
        .containsExactly(2L, 3L);
  }

  @Test
  void memoryLimitCountsLargeReplies() {
    reply = new Reply.Value("x".repeat(1_000_000));
    for (int seed = 0; seed < 300; seed++) {
      addSightings(seed, 1, "common", 1);
      triage.closeRun(seed, true);
      triage.addRun(SECOND_NANOS, 1);
    }

    assertThat(Stream.generate(this::takeSighting).takeWhile(Objects::nonNull).count())
        .isBetween(50L, 101L);
    assertThat(Stream.generate(triage::takeRun).takeWhile(Objects::nonNull).count())
        .isBetween(50L, 101L);
  }

  @Test
  void productiveTriageGetsFourFifthsOfTheTime() {
    assertThat(countTriageSeconds(index -> "cause" + index / 50)).isEqualTo(4000);
  }

  @Test
  void triageWithoutNewCausesGetsHalfOfTheTime() {
    assertThat(countTriageSeconds(index -> "cause")).isBetween(1000, 1100);
  }

  /** Fuzzes for 1,000 s, with more sightings than triage can examine at one a second. */
  private int countTriageSeconds(IntFunction<String> formatCauseKey) {
    int triageSeconds = 0;
    for (int seed = 0; seed < 1000; seed++) {
      addSightings(seed, 10, "common", 5);
      triage.addRun(SECOND_NANOS, 1);
      while (triage.hasWork()) {
        triage.recordCause(
            takeSighting(), new Cause(formatCauseKey.apply(triageSeconds++), "", "", ""));
        triage.addTime(Stage.SLICING, SECOND_NANOS);
      }
    }
    return triageSeconds;
  }

  private QueuedSighting takeSighting() {
    return triage.takeSighting(Stage.SLICING, each -> true);
  }

  private void addSightings(long seed, int stepCount, String feature, int count) {
    List<Step> steps = Collections.nCopies(stepCount, new Step(1, Request.COMMIT, reply, 0));
    Sighting sighting =
        new Sighting(
            new TargetFailure.Crash("exit 1"),
            new Fingerprint(fingerprintKey, List.of(feature)),
            1);
    triage.addSightings(
        new RunPrefix(
            RunOrigin.forCampaign(CAMPAIGN, seed, null, ""), steps, "", "", Instant.EPOCH),
        Collections.nCopies(count, sighting));
  }
}

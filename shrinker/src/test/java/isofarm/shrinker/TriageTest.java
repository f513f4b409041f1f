package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static isofarm.shrinker.Scripts.createFiller;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.execution.replay.Replayer;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.shrinker.TriageResult.Offer;
import isofarm.standin.engine.Bug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TriageTest {
  private static final Duration UNLIMITED = Duration.ofDays(1);

  /** Needs pair-common, which validates only the first key that a transaction writes. */
  private static final String COMMON =
      "1 GET k#; 2 GET k#; 2 PUT k# a#; 2 COMMIT; 1 PUT first# b#; 1 PUT k# c#; 1 COMMIT\n";

  /** Needs pair-rare: the checksum of x with value 774 equals that of an absent x. */
  private static final String RARE =
      "1 GET x; 2 GET x; 2 PUT x 774; 2 COMMIT; 1 PUT x 2; 1 PUT other 3; 1 COMMIT\n";

  private final InMemoryBuild build = InMemoryBuild.withBugs(Bug.PAIR_COMMON, Bug.PAIR_RARE);

  private final List<Offer> earlyOffers = new ArrayList<>();
  private long nanosPerReplay = 1;
  private final AtomicLong clockNanos = new AtomicLong();

  private final Triage triage = new Triage(build.getModel(), clockNanos::get);

  private static String repeatScript(String script, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> script.replace("#", "" + index))
        .collect(Collectors.joining());
  }

  private TriageResult triageScript(
      String script, InMemoryBuild recorder, Replayer replayer, Duration budget)
      throws InterruptedException {
    List<Step> steps = recorder.recordSteps(Scripts.parseScript(script, recorder.getIsolation()));
    List<Anomaly> sightings =
        recorder.findAnomalies(steps).stream()
            .filter(each -> each.anomaly().equals("lost-update"))
            .toList();
    Replayer counting =
        new SynchronousReplayer(
            (schedule, mode) -> {
              assertThat(mode).isEqualTo(ReplayMode.ACCELERATED);
              clockNanos.addAndGet(nanosPerReplay);
              return replayer.replaySchedule(schedule, mode).join();
            });
    TriageResult result =
        triage.triageSightings(steps, sightings, counting, budget, earlyOffers::addAll);
    assertThat(
            result.skippedCount()
                + Stream.concat(earlyOffers.stream(), result.offers().stream())
                    .mapToInt(Offer::sightingCount)
                    .sum())
        .isEqualTo(sightings.size());
    return result;
  }

  @Test
  void sightingsOfOneBugShareAShapeAndAreCutAtTheirProof() throws Exception {
    TriageResult result =
        triageScript(repeatScript(COMMON, 6) + createFiller("after", 20), build, build, UNLIMITED);

    assertThat(result.offers()).hasSize(1);
    Offer offer = result.offers().get(0);
    assertThat(offer.sightingCount()).isEqualTo(6);
    assertThat(offer.reduced().countOperations()).isEqualTo(5);
    assertThat(offer.prefix().countTransactions()).isLessThanOrEqualTo(12);
    assertThat(
            ProofVerifier.verifyProof(
                offer.prefix().steps(), build.getModel(), offer.prefix().anomaly()))
        .isEmpty();
  }

  @Test
  void rareBugWithTheSameSignatureIsTriagedFirstAndGetsItsOwnShape() throws Exception {
    Offer common = triageScript(repeatScript(COMMON, 6), build, build, UNLIMITED).offers().get(0);

    TriageResult result =
        triageScript(repeatScript(COMMON, 5) + RARE, build, build, Duration.ofNanos(1));

    assertThat(result.skippedCount()).isEqualTo(5);
    Offer rare = result.offers().get(0);
    assertThat(rare.prefix().anomaly().signature())
        .isEqualTo(common.prefix().anomaly().signature());
    assertThat(rare.shape()).isNotEqualTo(common.shape()).contains("+value");
  }

  @Test
  void sightingThatDiffersOnlyInAHashIsFoundAmongExplainedOnes() throws Exception {
    InMemoryBuild hashed = InMemoryBuild.withBugs(Bug.LAST_COMMIT_ONLY, Bug.LAST_SHARD_UNCHECKED);
    String template =
        "1 GET @; 2 GET @; 2 PUT @ a#; 2 COMMIT; 3 PUT other# b#; 3 COMMIT; 1 PUT @ c#; 1 COMMIT\n";
    String common = repeatScript(template.replace("@", "a#"), 10);
    triageScript(common, hashed, hashed, UNLIMITED);

    TriageResult result =
        triageScript(common + template.replace("@", "k47"), hashed, hashed, Duration.ofNanos(300));

    assertThat(result.skippedCount()).isPositive();
    assertThat(result.offers().get(0).shape()).startsWith("write-overlap+key|");
  }

  @Test
  void explainedSightingsAndScreeningGetTheirSharesAndRepayAnOverrun() throws Exception {
    triageScript(repeatScript(COMMON, 6), build, build, UNLIMITED);
    clockNanos.set(0);

    int skippedCount = 0;
    for (int run = 0; run < 100; run++) {
      skippedCount +=
          triageScript(repeatScript(COMMON, 5), build, build, Duration.ofNanos(10)).skippedCount();
    }

    // A fifth and a sixth of each budget, rounded down, are 2 and 1.
    assertThat(clockNanos.get()).isBetween(300L, 380L);
    assertThat(skippedCount).isLessThan(500);
  }

  @Test
  void slowTargetOffersEachSightingAtOnceAndWithinTheTimeout() throws Exception {
    nanosPerReplay = Duration.ofSeconds(30).toNanos();

    TriageResult result = triageScript(COMMON + RARE, build, build, UNLIMITED);

    assertThat(result.offers()).isEmpty();
    assertThat(earlyOffers).hasSize(2).allMatch(offer -> offer.shape().contains("+unreduced|"));
    // Each takes one replay for its screening, and then its timeout of 2 minutes.
    assertThat(Duration.ofNanos(clockNanos.get())).isEqualTo(Duration.ofMinutes(5));
  }

  @Test
  void sightingIsOfferedWithoutReplayUntilAShapeExplainsIt() throws Exception {
    List<Step> steps = build.recordSteps(Scripts.parseScript(COMMON, build.getIsolation()));

    assertThat(triage.offerWithoutReplay(steps, build.findAnomalies(steps)).map(Offer::shape))
        .hasValue("write-overlap+untriaged|");
    triageScript(COMMON, build, build, UNLIMITED);
    assertThat(triage.offerWithoutReplay(steps, build.findAnomalies(steps))).isEmpty();
  }

  @Test
  void triggerInALongWindowIsFoundWithoutReplayingTheWindow() throws Exception {
    InMemoryBuild wide = InMemoryBuild.withBugs(Bug.LAST_COMMIT_ONLY);
    String script = LOST_UPDATE.replace("2 COMMIT;", "2 COMMIT; " + createFiller("during", 3000));

    Offer offer = triageScript(script, wide, wide, UNLIMITED).offers().get(0);

    assertThat(offer.shape()).startsWith("write-overlap+bystander|");
  }

  @Test
  void cutIsWidenedToATransactionOutsideTheProof() throws Exception {
    InMemoryBuild wide = InMemoryBuild.withBugs(Bug.LAST_COMMIT_ONLY);
    String script = LOST_UPDATE.replace("2 COMMIT;", "2 COMMIT; " + createFiller("during", 5));

    Offer offer = triageScript(script, wide, wide, UNLIMITED).offers().get(0);

    assertThat(offer.shape()).startsWith("write-overlap+bystander|");
    assertThat(offer.reduced().countTransactions()).isEqualTo(3);
  }

  @Test
  void sightingsThatDoNotReproduceAreNovelWithFewShapes() throws Exception {
    List<Offer> offers = new ArrayList<>();
    for (int readCount = 0; readCount < 30; readCount++) {
      String script = repeatScript("1 GET extra#; ", readCount) + repeatScript(COMMON, 1);
      offers.addAll(triageScript(script, build, build.withoutBugs(), UNLIMITED).offers());
    }

    assertThat(offers)
        .allMatch(offer -> offer.reduced() == null && offer.shape().contains("+unreproduced|"));
    assertThat(offers.stream().map(Offer::shape).distinct()).hasSize(2);
  }

  @Test
  void wideningEndsWithTheBudget() throws Exception {
    String script = createFiller("before", 20_000) + repeatScript(COMMON, 1);
    AtomicLong statementCount = new AtomicLong();
    InMemoryBuild correct = build.withoutBugs();
    Replayer counting =
        new SynchronousReplayer(
            (schedule, mode) -> {
              statementCount.addAndGet(schedule.size());
              return correct.replaySchedule(schedule, mode).join();
            });

    triageScript(script, build, counting, Duration.ZERO);

    assertThat(statementCount.get()).isLessThan(20_000);
  }
}

package isofarm.worker.triage;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.base.TimeSource;
import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.RunOrigin;
import isofarm.history.run.ReplayMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.SearchGuide;
import isofarm.search.SeedRunner;
import isofarm.search.Sighting;
import isofarm.shim.Feature;
import isofarm.shrinker.ReducedFinding;
import isofarm.standin.engine.Bug;
import isofarm.target.Instance;
import isofarm.worker.build.InMemoryBuilds;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.build.SlotReplays;
import isofarm.worker.outbox.Candidate;
import isofarm.worker.outbox.RunPrefix;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Triage of real runs on in-process builds. Only replays advance the clock. */
class SightingExaminerTest implements TimeSource {
  private final EnumSet<Feature> features = EnumSet.allOf(Feature.class);
  private final List<SlotInstances> openBuilds = new ArrayList<>();
  private final List<Candidate> candidates = new ArrayList<>();
  private Duration replayTime = Duration.ofMillis(1);
  private long nanos;
  private int sightingCount;
  private int minSightingCount = 150;
  private SlotReplays replays;

  @AfterEach
  void closeBuilds() {
    openBuilds.forEach(SlotInstances::close);
  }

  @ParameterizedTest(name = "RESET {0}, {1} ms a replay")
  @CsvSource({"false, 1", "true, 30000"})
  void rareBugIsReducedInFloodOfAnother(boolean hasReset, int replayMillis) throws Exception {
    if (!hasReset) {
      features.remove(Feature.RESET);
    }
    replayTime = Duration.ofMillis(replayMillis);

    int replayedCount = examineFlood(openBuild(Bug.LOST_UPDATE, Bug.GC_IGNORES_READERS), null, 600);

    assertThat(replayedCount).isGreaterThan(sightingCount / 2);
    assertThat(listReductions())
        .anyMatch(each -> failsOn(each, Bug.GC_IGNORES_READERS) && !failsOn(each, Bug.LOST_UPDATE));
  }

  @Test
  void onlyTheAddedBugIsIntroducedAlthoughBothLoseUpdates() throws Exception {
    examineFlood(
        openBuild(Bug.LAST_SHARD_UNCHECKED, Bug.LAST_COMMIT_ONLY),
        openBuild(Bug.LAST_SHARD_UNCHECKED),
        600);

    assertThat(listReductions())
        .filteredOn(each -> each.cause().isIntroduced())
        .isNotEmpty()
        .noneMatch(each -> failsOn(each, Bug.LAST_SHARD_UNCHECKED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneFailedReplayDoesNotEndTheComparisons(boolean isUnsupportedSchedule) throws Exception {
    AtomicBoolean hasFailed = new AtomicBoolean();
    SlotInstances baseline =
        openBaseline(
            () -> {
              if (!hasFailed.getAndSet(true)) {
                throw isUnsupportedSchedule
                    ? new InvalidInputException("no such fault")
                    : new InconclusiveException("no start");
              }
            });

    examineFlood(openBuild(Bug.LOST_UPDATE), baseline, 600);

    assertThat(listReductions()).anyMatch(each -> each.cause().isIntroduced());
    assertThat(replays.lacksBaseline()).isFalse();
  }

  @Test
  void baselineThatDoesNotStartIsReportedAndTriedAgainLater() throws Exception {
    SlotInstances build = openBuild(Bug.LOST_UPDATE);

    examineFlood(
        build,
        openBaseline(
            () -> {
              throw new InconclusiveException("no start");
            }),
        600);

    assertThat(listReductions()).isNotEmpty();
    assertThat(replays.lacksBaseline()).isTrue();
    assertThat(build.getBuild().isBaselineSuspended(this)).isTrue();
    nanos += Duration.ofMinutes(1).toNanos();
    assertThat(build.getBuild().isBaselineSuspended(this)).isFalse();
  }

  private SlotInstances openBaseline(Runnable onStart) {
    SlotInstances baseline = InMemoryBuilds.openInstances(0, features, onStart);
    openBuilds.add(baseline);
    return baseline;
  }

  @Test
  void regressionIsOfferedAlthoughTriageEndsBeforeItsReduction() throws Exception {
    examineFlood(openBuild(Bug.LOST_UPDATE), openBuild(), 20);

    assertThat(listReductions()).isEmpty();
    assertThat(candidates).extracting(Candidate::sampleKey).containsOnly("unreduced/introduced");
  }

  @Test
  void rareRegressionIsOfferedAlthoughAFloodExceedsTheTimeOfTriage() throws Exception {
    examineFlood(
        openBuild(Bug.LOST_UPDATE, Bug.GC_IGNORES_READERS), openBuild(Bug.LOST_UPDATE), 10);

    assertThat(candidates).extracting(Candidate::sampleKey).contains("unreduced/introduced");
  }

  @Test
  void sightingsThatRecurOnTheBaselineAreScreenedAfterTheRegression() throws Exception {
    replayTime = Duration.ofSeconds(30);

    int replayedCount =
        examineFlood(
            openBuild(Bug.LOST_UPDATE, Bug.GC_IGNORES_READERS), openBuild(Bug.LOST_UPDATE), 10);

    assertThat(candidates).extracting(Candidate::sampleKey).contains("unreduced/introduced");
    assertThat(replayedCount).isLessThan(sightingCount / 4);
  }

  @Test
  void rareRegressionIsOfferedInTheFloodOfAnIntermittentBug() throws Exception {
    replayTime = Duration.ofSeconds(30);

    examineFlood(openBuild(Bug.COIN_TOSS, Bug.GC_IGNORES_READERS), openBuild(Bug.COIN_TOSS), 10);

    assertThat(candidates).extracting(Candidate::sampleKey).contains("unreduced/introduced");
  }

  @Test
  void sightingsThatResembleThoseOfAnIntermittentOldBugAreScreenedLast() throws Exception {
    minSightingCount = 600;

    int replayedCount =
        examineFlood(
            openBuild(Bug.COIN_TOSS, Bug.BOUNDED_CHAIN_WALK), openBuild(Bug.COIN_TOSS), 10);

    assertThat(candidates).extracting(Candidate::sampleKey).contains("unreduced/introduced");
    assertThat(replayedCount).isLessThan(sightingCount / 4);
  }

  @Test
  @Timeout(120)
  void baselineThatHangsInTheReplayOfARunDoesNotBlockTriage() throws Exception {
    AtomicBoolean hasHung = new AtomicBoolean();
    SlotInstances baseline =
        openBaseline(
            () -> {
              if (!hasHung.getAndSet(true)) {
                while (!Thread.currentThread().isInterrupted()) {
                  LockSupport.park();
                }
                throw new CancellationException();
              }
            });

    examineFlood(openBuild(Bug.LOST_UPDATE), baseline, 20);

    assertThat(candidates).extracting(Candidate::sampleKey).contains("unreduced/introduced");
  }

  @Test
  void rareRegressionIsOfferedIfTriageHasTime() throws Exception {
    examineFlood(
        openBuild(Bug.LOST_UPDATE, Bug.GC_IGNORES_READERS), openBuild(Bug.LOST_UPDATE), 600);

    assertThat(candidates).extracting(Candidate::sampleKey).contains("unreduced/introduced");
  }

  @Test
  void intermittentBugOfBothBuildsIsNeverIntroduced() throws Exception {
    examineFlood(openBuild(Bug.COIN_TOSS), openBuild(Bug.COIN_TOSS), 600);

    assertThat(listReductions()).isNotEmpty().noneMatch(each -> each.cause().isIntroduced());
  }

  @Test
  void fuzzingResumesWhileSightingsAreStillQueued() throws Exception {
    SlotInstances build = openBuild(Bug.LOST_UPDATE);

    assertThat(examineFlood(build, null, 20)).isBetween(1, 80);

    assertThat(build.getBuild().getTriage().hasWork()).isFalse();
    build.getBuild().getTriage().addRun(nanos, 1);
    assertThat(build.getBuild().getTriage().hasWork()).isTrue();
  }

  private SlotInstances openBuild(Bug... bugs) {
    openBuilds.add(InMemoryBuilds.openInstances(openBuilds.size(), features, bugs));
    return openBuilds.get(openBuilds.size() - 1);
  }

  /**
   * The runs count as long as {@code fuzzingReplayCount} replays. Returns the replayed sightings.
   */
  private int examineFlood(SlotInstances build, SlotInstances baseline, int fuzzingReplayCount)
      throws InterruptedException {
    Triage triage = build.getBuild().getTriage();
    Campaign campaign = build.getCampaign();
    for (long seed = 1; sightingCount < minSightingCount; seed++) {
      ObjectNode drawn = Json.MAPPER.valueToTree(new SearchGuide(campaign).chooseParameters(seed));
      RunParameters parameters =
          Json.MAPPER.convertValue(drawn.put("sleep_millis", 0), RunParameters.class);
      RunOrigin origin = RunOrigin.forCampaign(campaign, seed, null, "");
      Instance instance = build.acquireInstanceForRun(parameters.races());
      SeedRunner.runSeed(
          instance,
          Duration.ZERO,
          campaign,
          seed,
          parameters,
          new RunListener() {
            @Override
            public void acceptSightings(List<Step> steps, List<Sighting> sightings) {
              sightingCount += sightings.size();
              triage.addSightings(new RunPrefix(origin, steps, "", "", Instant.EPOCH), sightings);
            }
          });
      build.returnInstance(instance, true);
      triage.closeRun(seed, !parameters.races().racesStatements());
    }
    triage.addRun(fuzzingReplayCount * replayTime.toNanos(), 10L * fuzzingReplayCount);
    replays = new SlotReplays(build, baseline, this, () -> nanos += replayTime.toNanos());
    SightingExaminer examiner = new SightingExaminer(triage, replays, candidates::add);
    examiner.examineSightings();
    return examiner.getReplayedCount();
  }

  private List<ReducedFinding> listReductions() {
    return candidates.stream().map(Candidate::reduced).filter(Objects::nonNull).toList();
  }

  private boolean failsOn(ReducedFinding reduced, Bug bug) {
    try (SlotInstances build = InMemoryBuilds.openInstances(1, features, bug)) {
      List<Step> steps =
          build.replaySchedule(reduced.counterexample().steps(), ReplayMode.FRESH).steps();
      return !Checker.checkSteps(steps, ConsistencyModel.SNAPSHOT_ISOLATION).anomalies().isEmpty();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public Instant getWallTime() {
    return Instant.EPOCH;
  }
}

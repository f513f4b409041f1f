package isofarm.worker.triage;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.base.Json;
import isofarm.base.TimeSource;
import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.ConsistencyModel;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Fingerprint;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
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
  private SlotInstances laterWaivedBuild;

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

  @Test
  void bugOfALaterWaivedBuildIsSampledApartFromThatOfTheOldest() throws Exception {
    laterWaivedBuild = openBuild(Bug.LAST_SHARD_UNCHECKED, Bug.LAST_COMMIT_ONLY);

    examineFlood(
        openBuild(Bug.LAST_SHARD_UNCHECKED, Bug.LAST_COMMIT_ONLY),
        openBuild(Bug.LAST_SHARD_UNCHECKED),
        600);

    assertThat(candidates)
        .filteredOn(each -> each.reduced() != null && each.sampleKey().endsWith("-w2"))
        .isNotEmpty()
        .noneMatch(each -> failsOn(each.reduced(), Bug.LAST_SHARD_UNCHECKED));
    assertThat(candidates).extracting(Candidate::sampleKey).doesNotContain("unreduced/introduced");
  }

  @Test
  void regressionIsReducedToAScheduleThatPassesOnEveryWaivedBuild() throws Exception {
    laterWaivedBuild = openBuild(Bug.LAST_SHARD_UNCHECKED);

    examineFlood(openBuild(Bug.LAST_SHARD_UNCHECKED, Bug.LAST_COMMIT_ONLY), openBuild(), 600);

    assertThat(candidates)
        .filteredOn(each -> each.reduced() != null && each.reduced().cause().isIntroduced())
        .filteredOn(each -> !each.sampleKey().endsWith("-w2"))
        .isNotEmpty()
        .noneMatch(each -> failsOn(each.reduced(), Bug.LAST_SHARD_UNCHECKED));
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
    assertThat(replays.listMissingIds()).doesNotContain("w1");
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
    assertThat(replays.listMissingIds()).contains("w1");
    assertThat(build.getBuild().listSuspendedIds(this)).containsExactly("w1");
    nanos += Duration.ofMinutes(1).toNanos();
    assertThat(build.getBuild().listSuspendedIds(this)).isEmpty();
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

  @Test
  void rareRegressionIsOfferedInAFloodOfUnmatchedSightingsWithItsFeatures() throws Exception {
    examineSightingsWithEqualFeatures(600);

    assertThat(candidates).extracting(Candidate::sampleKey).contains("unreduced/introduced");
  }

  @Test
  void regressionIsOfferedAfterAFewUnmatchedSightingsWithItsFeatures() throws Exception {
    examineSightingsWithEqualFeatures(4);

    assertThat(candidates).extracting(Candidate::sampleKey).contains("unreduced/introduced");
  }

  /** Like race runs, the runs are not replayed as a whole, so every sighting stays unmatched. */
  private void examineSightingsWithEqualFeatures(int oldSightingCount) throws InterruptedException {
    replayTime = Duration.ofSeconds(30);
    SlotInstances build = openBuild(Bug.COIN_TOSS, Bug.GC_IGNORES_READERS);
    Triage triage = build.getBuild().getTriage();
    long endSeed = queueSightings(triage, openBuild(Bug.COIN_TOSS), 1, oldSightingCount);
    queueSightings(triage, openBuild(Bug.GC_IGNORES_READERS), endSeed, 1);
    examineQueue(build, openBuild(Bug.COIN_TOSS), 100);
  }

  /**
   * Queues {@code count} sightings of {@code source} with one fingerprint. Returns the next seed.
   */
  private long queueSightings(Triage triage, SlotInstances source, long firstSeed, int count)
      throws InterruptedException {
    Fingerprint fingerprint = new Fingerprint("equal", List.of());
    AtomicInteger remainingCount = new AtomicInteger(count);
    long seed = firstSeed;
    for (; remainingCount.get() > 0; seed++) {
      runSeed(
          source,
          seed,
          (run, sightings) ->
              triage.addSightings(
                  run,
                  sightings.stream()
                      .filter(unused -> remainingCount.getAndDecrement() > 0)
                      .map(each -> new Sighting(each.failure(), fingerprint, each.stepCount()))
                      .toList()));
      triage.closeRun(seed, false);
    }
    return seed;
  }

  @ParameterizedTest
  @CsvSource({"true,3", "false,0"})
  void causeIsSampledUnderEachValueOfASettingIfThereIsABaseline(
      boolean hasBaseline, int expected, @TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            "{isolation: serializable, target: {command: [server, '{port}', '{setting:mode}'], settings: {mode: [a, b, c]}}}");
    TargetSpec spec = CampaignFile.readCampaign(file).target();
    for (int index = 0; index < 2; index++) {
      openBuilds.add(
          InMemoryBuilds.openInstances(spec, index, features, () -> {}, Bug.LOST_UPDATE));
    }
    Triage triage = openBuilds.get(0).getBuild().getTriage();
    Set<List<String>> sightedValues = new HashSet<>();
    for (long seed = 1; sightedValues.size() < 3; ) {
      seed = queueSightings(triage, openBuilds.get(0), seed, 20);
      sightedValues.add(spec.drawSettings(seed - 1).listDrawnValues());
    }

    examineQueue(openBuilds.get(0), hasBaseline ? openBuilds.get(1) : null, 100_000);

    List<Candidate> samples =
        candidates.stream().filter(each -> each.sampleKey().contains("/setting-")).toList();
    assertThat(samples).extracting(Candidate::sampleKey).doesNotHaveDuplicates();
    assertThat(samples.stream().map(each -> each.run().origin().target().settings()).distinct())
        .hasSize(expected);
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
    for (long seed = 1; sightingCount < minSightingCount; seed++) {
      RunParameters parameters = runSeed(build, seed, triage::addSightings);
      triage.closeRun(seed, !parameters.races().racesStatements());
    }
    return examineQueue(build, baseline, fuzzingReplayCount);
  }

  private RunParameters runSeed(
      SlotInstances build, long seed, BiConsumer<RunPrefix, List<Sighting>> consumer)
      throws InterruptedException {
    Campaign campaign = build.getCampaign();
    ObjectNode drawn = Json.MAPPER.valueToTree(new SearchGuide(campaign).chooseParameters(seed));
    RunParameters parameters =
        Json.MAPPER.convertValue(drawn.put("sleep_millis", 0), RunParameters.class);
    RunOrigin origin =
        RunOrigin.forCampaign(
            campaign.withTarget(campaign.target().drawSettings(seed)), seed, null, "");
    Instance instance = build.acquireInstanceForRun(parameters, 1);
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
            consumer.accept(new RunPrefix(origin, steps, "", "", Instant.EPOCH), sightings);
          }
        });
    build.returnInstance(instance, true);
    return parameters;
  }

  private int examineQueue(SlotInstances build, SlotInstances baseline, int fuzzingReplayCount)
      throws InterruptedException {
    Triage triage = build.getBuild().getTriage();
    triage.addRun(fuzzingReplayCount * replayTime.toNanos(), 10L * fuzzingReplayCount);
    Map<String, SlotInstances> waivedBuilds = new LinkedHashMap<>();
    Optional.ofNullable(baseline).ifPresent(each -> waivedBuilds.put("w1", each));
    Optional.ofNullable(laterWaivedBuild).ifPresent(each -> waivedBuilds.put("w2", each));
    replays = new SlotReplays(build, waivedBuilds, this, () -> nanos += replayTime.toNanos());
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

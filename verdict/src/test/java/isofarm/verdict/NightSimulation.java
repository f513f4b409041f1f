package isofarm.verdict;

import isofarm.verdict.NightOracle.Observation;
import isofarm.verdict.SimulatedFarm.Campaign;
import isofarm.verdict.SimulatedFarm.Finding;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** One random sequence of nights, whose exit codes {@link NightOracle} judges. */
final class NightSimulation {
  static final int NIGHT_COUNT = 12;

  private static final int BUG_COUNT = 4;
  private static final double INTERMITTENT_RATE = 0.3;
  private static final double RARE_RATE = 0.03;

  /** Far above the error of a real retest, so that sequences meet it. */
  private static final double WRONG_ABSENCE_PROBABILITY = 0.02;

  /** What happens to a night. */
  private enum Event {
    NONE,
    NARROW_SEARCH,
    SHORT_NIGHT,
    LATE_UPLOAD,
    DELETION,
    CANCELLATION,
    DRAIN_TIMEOUT,
    FAILED_START,
    UNUSABLE_REPLAYS,
    HIDDEN_COMPARISONS,
    OVERLAP;

    boolean disturbsJobs() {
      return compareTo(CANCELLATION) >= 0;
    }
  }

  final Set<Observation> observations = EnumSet.noneOf(Observation.class);
  final Map<ExitStatus, Integer> exitCounts = new EnumMap<>(ExitStatus.class);

  private final Random random;
  private final Weakening weakening;
  private final SimulatedFarm farm;
  private final NightOracle oracle;
  private final List<Bug> bugs = new ArrayList<>();
  private final List<Build> builds = new ArrayList<>();
  private final boolean hasSharedKeys;
  private final boolean hasIntermittentBugs;

  /** The mean number of runs in which a night sights a defect that never replays. */
  private final double meanSightingCount;

  private final StringBuilder trace = new StringBuilder();

  /**
   * Whether the sequence also has overlapping campaigns, other failures on waived builds, deletions
   * of a whole night, causes that share a fingerprint, and a named baseline.
   */
  private final boolean isExtended;

  private final boolean followsRelease;

  NightSimulation(int seed, Weakening weakening, boolean isExtended) {
    this.isExtended = isExtended;
    random = new Random(new SplittableRandom(seed).nextLong());
    this.weakening = weakening;
    farm = new SimulatedFarm(random, weakening::changeInput);
    oracle = new NightOracle(farm);
    hasSharedKeys = random.nextBoolean();
    hasIntermittentBugs = random.nextBoolean();
    boolean hasUnreplayableBug = random.nextInt(3) == 0;
    meanSightingCount = List.of(0.5, 2.0, 20.0).get(random.nextInt(3));
    followsRelease = isExtended && random.nextInt(4) == 0;
    boolean hasOneFingerprint = isExtended && !hasSharedKeys && random.nextBoolean();
    for (int index = 0; index < BUG_COUNT; index++) {
      String name = Character.toString('A' + index);
      String key = hasSharedKeys && index < 3 ? "shared" : name;
      boolean isReplayable = !(hasUnreplayableBug && index == 0);
      bugs.add(
          new Bug(
              name,
              key,
              hasOneFingerprint ? "anomaly" : key,
              hasIntermittentBugs && index == 1,
              isReplayable));
    }
  }

  NightSimulation runNights() {
    for (int night = 0; night < NIGHT_COUNT && !hasViolation(); night++) {
      runNight();
    }
    return this;
  }

  boolean hasViolation() {
    return observations.stream().anyMatch(Observation::isViolation);
  }

  @Override
  public String toString() {
    return bugs + "\n" + trace;
  }

  private void runNight() {
    Campaign campaign = farm.startCampaign(drawBuild());
    int eventCount = isExtended ? Event.values().length : Event.HIDDEN_COMPARISONS.ordinal();
    Event event = random.nextBoolean() ? Event.NONE : Event.values()[random.nextInt(eventCount)];
    if (followsRelease) {
      farm.followRelease(builds.get(0), campaign);
      oracle.addDecision(Waiver.Kind.ACCEPTED, farm.campaigns.get(0), null);
    }
    if (event == Event.OVERLAP) {
      farm.builds.keySet().stream()
          .filter(build -> !build.equals(campaign.build.getId()))
          .forEach(campaign.lateBuilds::add);
    }
    campaign.isComplete = event != Event.CANCELLATION;
    campaign.searchWidth = event == Event.NARROW_SEARCH ? 0 : 1;
    campaign.commitCount /= event == Event.SHORT_NIGHT ? 10 : 1;
    campaign.build.rates().keySet().forEach(defect -> fuzzDefect(campaign, defect));
    Gate gate = farm.drainCampaign(campaign, createConditions(event));
    trace.append(
        "c%d %s %s %s, %d findings%n"
            .formatted(
                campaign.index + 1,
                campaign.build.name(),
                campaign.build.rates(),
                event,
                farm.findings.size()));
    if (event != Event.CANCELLATION) {
      judgeVerdict(campaign, gate, event);
      decideOnVerdict(campaign, gate);
    }
    if (event == Event.LATE_UPLOAD && !campaign.build.rates().isEmpty()) {
      farm.addSighting(campaign, List.of(drawElement(campaign.build.rates().keySet())), 1);
    }
    if (event == Event.DELETION && !farm.findings.isEmpty()) {
      deleteFindings(campaign);
    }
  }

  /** No deletion turns a rejection into a pass. */
  private void deleteFindings(Campaign campaign) {
    Gate before = farm.evaluateCampaign(campaign);
    drawElement(farm.findings.values()).isDeleted = true;
    if (isExtended) {
      farm.findings.values().forEach(finding -> finding.isDeleted |= finding.campaign == campaign);
    }
    Gate after = farm.evaluateCampaign(campaign);
    for (FailOn failOn : List.of(FailOn.ANY, FailOn.INTRODUCED)) {
      if (before.decideExit(List.of(failOn)) == ExitStatus.FAILED
          && after.decideExit(List.of(failOn)) == ExitStatus.PASSED) {
        observations.add(Observation.FALSE_PASS);
        trace.append("the deletion has passed it with ").append(failOn).append('\n');
        trace.append(ScenarioScript.formatVerdict(farm, before));
      }
    }
  }

  private Build drawBuild() {
    if (!builds.isEmpty() && random.nextDouble() < 0.3) {
      return random.nextDouble() < 0.7 ? farm.getLastCampaign().build : drawElement(builds);
    }
    Map<Defect, Double> rates =
        new LinkedHashMap<>(builds.isEmpty() ? Map.of() : builds.get(builds.size() - 1).rates());
    for (Bug bug : bugs) {
      List<Defect> defects = List.of(new Defect(bug, 1), new Defect(bug, 2));
      Defect defect = drawElement(defects);
      double draw = random.nextDouble();
      if (draw < 0.08) {
        double rate = drawRate(bug);
        defects.forEach(each -> rates.put(each, rate));
      } else if (draw < 0.2) {
        defects.forEach(rates::remove);
      } else if (draw < 0.28 && rates.remove(defect) == null) {
        rates.put(defect, drawRate(bug));
      }
    }
    builds.add(new Build("b" + (builds.size() + 1), rates));
    return builds.get(builds.size() - 1);
  }

  private double drawRate(Bug bug) {
    if (bug.dependsOnTiming()) {
      return INTERMITTENT_RATE;
    }
    return hasIntermittentBugs && bug.isReplayable() && random.nextInt(3) == 0 ? RARE_RATE : 1;
  }

  private void fuzzDefect(Campaign campaign, Defect defect) {
    if (defect.bug().isReplayable()) {
      if (isDroppedAsDuplicate(campaign, defect)) {
        oracle.droppedSightings.add(Map.entry(campaign, defect));
      } else if (random.nextBoolean()) {
        boolean reachesTwo = hasSharedKeys && random.nextDouble() < 0.3;
        Defect second = new Defect(bugs.get(1 + random.nextInt(2)), 1 + random.nextInt(2));
        farm.addSighting(campaign, reachesTwo ? List.of(defect, second) : List.of(defect), 1);
      }
    } else if (campaign.searchWidth > 0) {
      double share = meanSightingCount / SimulatedFarm.DEFAULT_COMMIT_COUNT;
      long runCount = random.doubles(campaign.commitCount).filter(draw -> draw < share).count();
      if (runCount > 0) {
        farm.addSighting(campaign, List.of(defect), runCount);
      }
    }
  }

  /** Without the waived builds, triage keeps only the first sighting of a fingerprint. */
  private static boolean isDroppedAsDuplicate(Campaign campaign, Defect defect) {
    return !campaign.lateBuilds.isEmpty()
        && campaign.sightingRunCounts.containsKey(defect.bug().fingerprint());
  }

  private SimulatedFarm.Conditions createConditions(Event event) {
    boolean endsEarly = event == Event.CANCELLATION || event == Event.DRAIN_TIMEOUT;
    return new SimulatedFarm.Conditions() {
      @Override
      public boolean reducesFinding(Finding finding) {
        return !endsEarly || random.nextDouble() >= 0.6;
      }

      @Override
      public boolean runsReplay(MissingReplay replay) {
        return !endsEarly || random.nextDouble() >= 0.2;
      }

      @Override
      public ReplayOutcome overrideOutcome(MissingReplay replay, Finding finding) {
        if ((event == Event.FAILED_START && replay.purpose() == MissingReplay.Purpose.COMPARISON)
            || (event == Event.UNUSABLE_REPLAYS && random.nextBoolean())) {
          return ReplayOutcome.UNUSABLE;
        }
        if (event == Event.HIDDEN_COMPARISONS
            && replay.purpose() == MissingReplay.Purpose.COMPARISON
            && finding.isReduced
            && !farm.builds.get(replay.build()).rates().isEmpty()) {
          return ReplayOutcome.OTHER_FAILURE;
        }
        double rate = farm.builds.get(replay.build()).getRate(finding.reachedDefects);
        if (0 < rate
            && rate < 1
            && finding.getBug().isReplayable()
            && random.nextDouble() < WRONG_ABSENCE_PROBABILITY) {
          oracle.wronglyAbsentFindings.add(finding);
          return ReplayOutcome.ABSENT;
        }
        return null;
      }
    };
  }

  private void judgeVerdict(Campaign campaign, Gate gate, Event event) {
    for (List<FailOn> failOn :
        List.of(
            List.of(FailOn.ANY),
            List.of(FailOn.INTRODUCED),
            List.of(FailOn.NEW, FailOn.REGRESSED))) {
      ExitStatus status = gate.decideExit(failOn);
      exitCounts.merge(status, 1, Integer::sum);
      observations.addAll(oracle.judgeExit(campaign, failOn.get(0), status, !event.disturbsJobs()));
      if (hasViolation()) {
        trace.append("%s with %s:%n".formatted(observations, failOn));
        trace.append(ScenarioScript.formatVerdict(farm, gate));
        farm.waivers.forEach(waiver -> trace.append(waiver).append('\n'));
        farm.replays.stream()
            .filter(replay -> replay.outcome() != ReplayOutcome.REPRODUCED)
            .forEach(
                replay ->
                    trace.append(
                        " %s@%s:%s"
                            .formatted(
                                replay.scheduleId(), replay.build().digest(), replay.outcome())));
        return;
      }
    }
  }

  private void decideOnVerdict(Campaign campaign, Gate gate) {
    List<Finding> failures =
        gate.listVerdicts().stream()
            .filter(verdict -> verdict.status().isFailing())
            .map(verdict -> farm.findings.get(verdict.finding().id()))
            .toList();
    Optional<Waiver> reported = weakening.createReportedWaiver(gate, campaign);
    reported.ifPresent(farm.waivers::add);
    if (gate.decideExit(List.of(FailOn.NEW, FailOn.REGRESSED)) == ExitStatus.FAILED) {
      reported.ifPresent(waiver -> addDecision(waiver, campaign));
    }
    if (!failures.isEmpty() && random.nextBoolean()) {
      String key = drawElement(failures).getBug().cause();
      Waiver muted =
          gate.createMutedWaiver(
                  failures.stream()
                      .filter(each -> each.getBug().cause().equals(key))
                      .map(each -> each.id)
                      .toList())
              .orElseThrow();
      farm.waivers.add(muted);
      addDecision(muted, campaign);
    }
    if (random.nextDouble() < 0.1 && !followsRelease) {
      farm.acceptBuild(campaign.build, campaign);
      oracle.addDecision(Waiver.Kind.ACCEPTED, campaign, null);
    } else if (weakening.acceptsBuild(gate, campaign)) {
      farm.acceptBuild(campaign.build, campaign);
    }
  }

  private void addDecision(Waiver waiver, Campaign campaign) {
    oracle.addDecision(
        waiver.kind(),
        campaign,
        waiver.findingIds().stream()
            .map(id -> farm.findings.get(id).getBug())
            .collect(Collectors.toSet()));
  }

  private <T> T drawElement(Collection<T> elements) {
    return List.copyOf(elements).get(random.nextInt(elements.size()));
  }
}

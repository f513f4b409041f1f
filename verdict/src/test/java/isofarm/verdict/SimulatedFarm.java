package isofarm.verdict;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The coordinator and workers around the gate: it stores facts, and answers the gate's missing
 * replays from the defects of each build.
 */
final class SimulatedFarm {
  static final Guarantee DEFAULT_GUARANTEE =
      new Guarantee("serializable", "serializable", "", "", "");
  static final int DEFAULT_COMMIT_COUNT = 1000;

  private static final int LABEL_RUN_COUNT = 20;
  private static final int COMPARISON_RUN_COUNT = 128;

  /** A campaign. A lower {@code searchWidth} or {@code targetWidth} reaches fewer bugs. */
  static final class Campaign {
    final int index;
    final Build build;
    final Map<String, Long> sightingRunCounts = new HashMap<>();
    final Map<String, Long> sightingCounts = new HashMap<>();
    final Set<BuildId> uncomparedBuilds = new HashSet<>();
    final Set<BuildId> lateBuilds = new HashSet<>();
    Guarantee guarantee = DEFAULT_GUARANTEE;
    NativeRuns nativeRuns = NativeRuns.NONE;
    long runCount = 100;
    long commitCount = DEFAULT_COMMIT_COUNT;
    int searchWidth = 1;
    int targetWidth = 1;
    boolean isComplete = true;
    boolean hasOutdatedKeys;
    Set<String> openRetestIds;

    Campaign(int index, Build build) {
      this.index = index;
      this.build = build;
    }
  }

  /** A finding. The first of {@code reachedDefects} caused it. */
  static final class Finding {
    final String id;
    final Campaign campaign;
    List<Defect> reachedDefects;
    boolean isReduced;
    boolean isDeleted;
    Finding successor;

    Finding(String id, Campaign campaign, List<Defect> reachedDefects) {
      this.id = id;
      this.campaign = campaign;
      this.reachedDefects = reachedDefects;
    }

    Defect getDefect() {
      return reachedDefects.get(0);
    }

    Bug getBug() {
      return getDefect().bug();
    }

    String getScheduleId() {
      return id + (isReduced ? "/case" : "/history");
    }

    FindingFacts toFacts() {
      Bug bug = getBug();
      return new FindingFacts(
          id,
          getScheduleId(),
          campaign.index,
          Set.of("hang", "error-reply").contains(bug.fingerprint()) ? bug.fingerprint() : "anomaly",
          bug.fingerprint(),
          isReduced ? bug.cause() : null,
          isReduced && bug.cause().contains("/") ? bug.cause().split("/", 2)[0] : null,
          "",
          bug.dependsOnTiming(),
          successor == null || successor.isDeleted ? null : successor.id,
          isDeleted);
    }
  }

  /** What goes wrong while a campaign's jobs run. */
  interface Conditions {
    default boolean reducesFinding(Finding finding) {
      return true;
    }

    default boolean runsReplay(MissingReplay replay) {
      return true;
    }

    /** Returns the outcome that replaces the true one, or null. */
    default ReplayOutcome overrideOutcome(MissingReplay replay, Finding finding) {
      return null;
    }

    /** Returns the outcome of an experiment between two races, or null if it does not run. */
    default MatchOutcome changeMatch(MatchOutcome outcome) {
      return outcome;
    }

    default boolean startsControl() {
      return true;
    }
  }

  final List<Campaign> campaigns = new ArrayList<>();
  final Map<String, Finding> findings = new LinkedHashMap<>();
  final Map<BuildId, Build> builds = new LinkedHashMap<>();
  final List<Replay> replays = new ArrayList<>();
  final List<Waiver> waivers = new ArrayList<>();

  /** By cause, the cause of which it is another form. */
  final Map<String, String> firstForms = new HashMap<>();

  private final Map<MissingMatch, MatchOutcome> matches = new HashMap<>();
  private final Random random;
  private final UnaryOperator<GateInput> inputFilter;

  /** {@code inputFilter} changes what the gate reads, and so weakens its rules. */
  SimulatedFarm(Random random, UnaryOperator<GateInput> inputFilter) {
    this.random = random;
    this.inputFilter = inputFilter;
  }

  Campaign getLastCampaign() {
    return campaigns.get(campaigns.size() - 1);
  }

  Campaign startCampaign(Build build) {
    builds.put(build.getId(), build);
    campaigns.add(new Campaign(campaigns.size(), build));
    return getLastCampaign();
  }

  Finding addSighting(Campaign campaign, List<Defect> reachedDefects, long runCount) {
    if (runCount > 0) {
      campaign.sightingRunCounts.merge(
          reachedDefects.get(0).bug().fingerprint(), runCount, Long::sum);
    }
    return addFinding(campaign, reachedDefects);
  }

  /** Reduces the campaign's findings and runs the missing replays, until neither adds work. */
  Gate drainCampaign(Campaign campaign, Conditions conditions) {
    Set<Object> attempts = new HashSet<>();
    while (true) {
      for (Finding finding : findings.values()) {
        if (finding.campaign == campaign
            && !finding.isReduced
            && attempts.add(finding)
            && finding.getBug().isReplayable()
            && conditions.reducesFinding(finding)) {
          reduceFinding(finding);
        }
      }
      Gate gate = evaluateCampaign(campaign);
      List<MissingReplay> missing =
          gate.listMissingReplays().stream()
              .filter(each -> attempts.add(List.of(each.scheduleId(), each.build())))
              .filter(conditions::runsReplay)
              .toList();
      List<MissingMatch> experiments =
          gate.listMissingMatches().stream().filter(attempts::add).toList();
      for (MissingMatch experiment : experiments) {
        boolean isSame =
            firstForms
                .getOrDefault(experiment.cause(), experiment.cause())
                .equals(firstForms.getOrDefault(experiment.mutedCause(), experiment.mutedCause()));
        matches.put(
            experiment,
            conditions.changeMatch(isSame ? MatchOutcome.SAME_BUG : MatchOutcome.DIFFERENT));
      }
      if (missing.isEmpty() && experiments.isEmpty()) {
        campaign.openRetestIds = gate.listOpenRetestIds();
        return gate;
      }
      missing.forEach(replay -> runReplay(campaign, replay, conditions));
    }
  }

  Gate evaluateCampaign(Campaign campaign) {
    return Gate.evaluateCampaign(inputFilter.apply(createInput()), campaign.index);
  }

  GateInput createInput() {
    return new GateInput(
        campaigns.stream()
            .map(
                each ->
                    new CampaignFacts(
                        each.index,
                        each.build.getId(),
                        each.guarantee,
                        each.runCount,
                        each.commitCount,
                        each.isComplete,
                        each.sightingCounts,
                        each.sightingRunCounts,
                        /* hasAllSightings= */ true,
                        each.hasOutdatedKeys,
                        each.nativeRuns,
                        each.openRetestIds,
                        each.uncomparedBuilds,
                        each.lateBuilds))
            .toList(),
        findings.values().stream().map(Finding::toFacts).toList(),
        replays,
        waivers,
        new SearchComparison() {
          @Override
          public boolean coversGuarantees(int laterIndex, int earlierIndex) {
            return campaigns.get(laterIndex).targetWidth >= campaigns.get(earlierIndex).targetWidth;
          }

          @Override
          public boolean coversSearch(int laterIndex, int earlierIndex) {
            return campaigns.get(laterIndex).searchWidth >= campaigns.get(earlierIndex).searchWidth;
          }
        },
        new RaceMatches() {
          @Override
          public boolean isComparable(String cause, String mutedCause) {
            return false;
          }

          @Override
          public Optional<MatchOutcome> findOutcome(
              BuildId build, String cause, String mutedCause) {
            return Optional.ofNullable(matches.get(new MissingMatch(build, cause, mutedCause)));
          }
        });
  }

  void acceptBuild(Build build, Campaign campaign) {
    builds.put(build.getId(), build);
    waivers.add(new Waiver(Waiver.Kind.ACCEPTED, build.getId(), campaign.index, List.of()));
  }

  /**
   * Names {@code build} as the baseline of all campaigns, so that each of them can fix its bugs.
   */
  void followRelease(Build build, Campaign campaign) {
    builds.put(build.getId(), build);
    waivers.add(new Waiver(Waiver.Kind.ACCEPTED, build.getId(), campaign.index, List.of(), 0));
  }

  private Finding addFinding(Campaign campaign, List<Defect> reachedDefects) {
    Finding finding = new Finding("f" + (findings.size() + 1), campaign, reachedDefects);
    findings.put(finding.id, finding);
    return finding;
  }

  private void reduceFinding(Finding finding) {
    finding.isReduced = true;
    addHits(finding.campaign, finding, finding.campaign.build, LABEL_RUN_COUNT);
  }

  private void runReplay(Campaign campaign, MissingReplay replay, Conditions conditions) {
    Finding finding = findings.get(replay.findingId());
    Build build = builds.get(replay.build());
    boolean isRetest = replay.purpose() != MissingReplay.Purpose.COMPARISON;
    double rate = build.getRate(finding.reachedDefects);
    ReplayOutcome outcome = conditions.overrideOutcome(replay, finding);
    if (outcome == null && !finding.getBug().isReplayable()) {
      outcome = ReplayOutcome.UNDECIDABLE;
    } else if (outcome == null && rate == 0) {
      outcome = ReplayOutcome.ABSENT;
    }
    if (outcome != null) {
      boolean isControlled = outcome == ReplayOutcome.ABSENT && conditions.startsControl();
      addReplay(campaign, finding, build, outcome, LABEL_RUN_COUNT, 0, isControlled);
      if (isControlled) {
        addHits(campaign, finding, finding.campaign.build, LABEL_RUN_COUNT);
      }
    } else if (isRetest) {
      retestFailure(campaign, finding, rate);
    } else {
      addHits(campaign, finding, build, COMPARISON_RUN_COUNT);
      if (campaign.build.getRate(finding.reachedDefects) > 0) {
        addHits(campaign, finding, campaign.build, COMPARISON_RUN_COUNT);
      }
    }
  }

  /** A retest stops at its first hit, and uploads the reproduction of an unreduced finding. */
  private void retestFailure(Campaign campaign, Finding finding, double rate) {
    int runCount = 1;
    while (random.nextDouble() >= rate) {
      runCount++;
    }
    addReplay(campaign, finding, campaign.build, ReplayOutcome.REPRODUCED, runCount, 1, false);
    if (!finding.isReduced) {
      finding.successor =
          addFinding(
              campaign,
              finding.reachedDefects.stream()
                  .sorted(Comparator.comparing(defect -> campaign.build.getRate(defect) == 0))
                  .toList());
    }
  }

  private void addHits(Campaign campaign, Finding finding, Build build, int runCount) {
    double rate = build.getRate(finding.reachedDefects);
    int hitCount =
        rate == 1 ? runCount : (int) random.doubles(runCount).filter(draw -> draw < rate).count();
    addReplay(
        campaign, finding, build, ReplayOutcome.REPRODUCED, runCount, Math.max(1, hitCount), false);
  }

  private void addReplay(
      Campaign campaign,
      Finding finding,
      Build build,
      ReplayOutcome outcome,
      int runCount,
      int hitCount,
      boolean isControlled) {
    replays.add(
        new Replay(
            finding.getScheduleId(),
            build.getId(),
            campaign.guarantee,
            campaign.index,
            outcome,
            runCount,
            hitCount,
            isControlled));
  }
}

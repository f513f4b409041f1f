package isofarm.verdict;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One finding's part of the evidence table, under the guarantee of the evaluated campaign. */
final class FindingHistory {
  /** The share of hits above which a schedule is reliable, as for the label "confirmed". */
  static final double RELIABLE_HIT_RATE = 0.9;

  final FindingFacts finding;
  final CampaignFacts origin;
  final int originPosition;

  /** The positions of the campaigns whose build has the failure. */
  final BitSet failingPositions = new BitSet();

  /** The positions of the campaigns whose build has evidence of absence. */
  final BitSet absentPositions = new BitSet();

  /** The positions of the campaigns on whose build replay cannot decide the finding. */
  final BitSet undecidablePositions = new BitSet();

  private final CampaignSequence campaigns;
  private final List<Replay> replays;
  private final Map<BuildId, Evidence> evidenceByBuild = new HashMap<>();

  /** Whether a sighting or a series under any guarantee is known to reproduce the failure. */
  private final BitSet sightedPositions = new BitSet();

  FindingHistory(FindingFacts finding, List<Replay> replays, CampaignSequence campaigns) {
    this.finding = finding;
    this.replays = replays;
    this.campaigns = campaigns;
    originPosition = campaigns.getPosition(finding.campaignIndex());
    origin = campaigns.getCampaign(originPosition);
    sightedPositions.set(originPosition);
    Guarantee guarantee = campaigns.getTestedCampaign().guarantee();
    if (origin.guarantee().agreesWith(guarantee, finding.anomaly())) {
      evidenceByBuild.put(origin.build(), Evidence.SIGHTING);
    }
    for (Replay replay : replays) {
      if (replay.guarantee().agreesWith(guarantee, finding.anomaly())) {
        evidenceByBuild.merge(replay.build(), Evidence.fromReplay(replay), Evidence::addEvidence);
      }
      if (replay.outcome() == ReplayOutcome.REPRODUCED) {
        sightedPositions.or(campaigns.getPositions(replay.build()));
      }
    }
    restoreUnrefutedFailure(guarantee);
    evidenceByBuild.forEach(
        (build, evidence) -> {
          if (evidence.outcome() == ReplayOutcome.REPRODUCED) {
            failingPositions.or(campaigns.getPositions(build));
          } else if (evidence.outcome() == ReplayOutcome.ABSENT) {
            absentPositions.or(campaigns.getPositions(build));
          } else if (evidence.outcome() == ReplayOutcome.UNDECIDABLE
              || evidence.outcome() == ReplayOutcome.OTHER_FAILURE
              || evidence.outcome() == ReplayOutcome.UNSUPPORTED) {
            undecidablePositions.or(campaigns.getPositions(build));
          }
        });
    sightedPositions.or(failingPositions);
    keepEarlierFixes(guarantee);
  }

  /**
   * Another guarantee does not undo a fix on an earlier build, which ends a waiver. An absence at a
   * level of neither the finding nor the evaluated campaign is no fix.
   */
  private void keepEarlierFixes(Guarantee guarantee) {
    for (Replay replay : replays) {
      BitSet positions = campaigns.getPositions(replay.build());
      if (replay.outcome() == ReplayOutcome.ABSENT
          && (replay.guarantee().hasSameIsolation(guarantee)
              || replay.guarantee().hasSameIsolation(origin.guarantee()))
          && !evidenceByBuild.containsKey(replay.build())
          && !positions.get(campaigns.getTestedPosition())
          && !positions.intersects(sightedPositions)) {
        absentPositions.or(positions);
      }
    }
  }

  /**
   * Another model, limit or timeout asks for a retest on the build that has failed. Only an
   * absence, or a retest that finds the failure allowed, then ends it; one that decides nothing
   * does not.
   */
  private void restoreUnrefutedFailure(Guarantee guarantee) {
    BuildId tested = campaigns.getTestedCampaign().build();
    ReplayOutcome outcome = getEvidence(tested).outcome();
    boolean hasFailed =
        (origin.build().equals(tested) && origin.guarantee().hasSameIsolation(guarantee))
            || replays.stream()
                .anyMatch(
                    replay ->
                        replay.outcome() == ReplayOutcome.REPRODUCED
                            && replay.build().equals(tested)
                            && replay.guarantee().hasSameIsolation(guarantee));
    if (hasFailed
        && (outcome == ReplayOutcome.UNDECIDABLE
            || outcome == ReplayOutcome.UNSUPPORTED
            || outcome == ReplayOutcome.OTHER_FAILURE)) {
      evidenceByBuild.merge(tested, Evidence.SIGHTING, Evidence::addEvidence);
    }
  }

  Evidence getEvidence(BuildId build) {
    return evidenceByBuild.getOrDefault(build, Evidence.NONE);
  }

  Evidence getTestedEvidence() {
    return getEvidence(campaigns.getTestedCampaign().build());
  }

  boolean isFailing() {
    return failingPositions.get(campaigns.getTestedPosition());
  }

  /** Returns whether a build fails, by the evidence of the campaigns up to {@code position}. */
  boolean wasKnownToFail(int position) {
    CampaignFacts campaign = campaigns.getCampaign(position);
    return failingPositions.get(position)
        && (origin.build().equals(campaign.build())
            || replays.stream()
                .filter(replay -> replay.outcome() == ReplayOutcome.REPRODUCED)
                .filter(replay -> replay.campaignIndex() <= campaign.index())
                .anyMatch(replay -> replay.build().equals(campaign.build())));
  }

  /** Returns the latest position up to {@code position} with a failure, or else the origin. */
  int findLastFailure(int position) {
    int failurePosition = sightedPositions.previousSetBit(position);
    return failurePosition < 0 ? originPosition : failurePosition;
  }

  /** Returns what the builds after the last failure showed together, up to {@code lastPosition}. */
  Evidence poolEvidenceSinceFailure(int lastPosition) {
    int startPosition = findLastFailure(lastPosition) + 1;
    Evidence pooled = Evidence.NONE;
    for (Map.Entry<BuildId, Evidence> entry : evidenceByBuild.entrySet()) {
      int position = campaigns.getPositions(entry.getKey()).nextSetBit(startPosition);
      if (0 <= position && position <= lastPosition) {
        pooled = pooled.addEvidence(entry.getValue());
      }
    }
    return pooled;
  }

  /** Returns whether the next retest is the first that can pass since the last failure. */
  boolean isOpen() {
    ReplayOutcome outcome = poolEvidenceSinceFailure(campaigns.getTestedPosition() - 1).outcome();
    return originPosition == campaigns.getTestedPosition()
        || outcome == ReplayOutcome.UNUSABLE
        || outcome == ReplayOutcome.OTHER_FAILURE;
  }

  /** A retest that reproduces an unreduced finding stores a successor, which a user can delete. */
  boolean hasHadSuccessor() {
    return finding.successorId() != null
        || (finding.cause() == null
            && replays.stream()
                .filter(replay -> replay.campaignIndex() > origin.index())
                .anyMatch(replay -> replay.outcome() == ReplayOutcome.REPRODUCED));
  }

  boolean hasReplayed() {
    return replays.stream().anyMatch(replay -> replay.outcome() == ReplayOutcome.REPRODUCED);
  }

  /**
   * Returns whether replays fail nearly always on {@code build}, or if it has none on the origin.
   */
  boolean isReliable(BuildId build) {
    Evidence evidence = getEvidence(getEvidence(build).hitCount() > 0 ? build : origin.build());
    return !finding.dependsOnTiming() && evidence.getHitRate() >= RELIABLE_HIT_RATE;
  }

  /**
   * Returns whether the schedule failed on the last named baseline up to {@code campaignIndex}, and
   * is absent from a later one. Such builds have no position, since no campaign tested them.
   */
  boolean wasFixedOnBaselineAfter(int campaignIndex) {
    List<Replay> results =
        replays.stream()
            .filter(replay -> campaigns.getPositions(replay.build()).isEmpty())
            .filter(replay -> replay.campaignIndex() <= campaigns.getTestedCampaign().index())
            .filter(replay -> replay.outcome() != ReplayOutcome.UNUSABLE)
            .sorted(Comparator.comparingInt(Replay::campaignIndex))
            .toList();
    int earlierCount =
        (int) results.stream().filter(replay -> replay.campaignIndex() <= campaignIndex).count();
    return earlierCount > 0
        && results.get(earlierCount - 1).outcome() == ReplayOutcome.REPRODUCED
        && results.stream()
            .skip(earlierCount)
            .anyMatch(replay -> replay.outcome() == ReplayOutcome.ABSENT);
  }

  /** Returns the index of the latest campaign that replayed the schedule, or else of the origin. */
  int findLastReplayIndex() {
    return replays.stream().mapToInt(Replay::campaignIndex).max().orElse(origin.index());
  }

  /** Returns whether a campaign of the tested build has a result on {@code build}. */
  boolean wasComparedWith(BuildId build) {
    BitSet positions = campaigns.getPositions(campaigns.getTestedCampaign().build());
    return streamResults(build)
        .anyMatch(replay -> positions.get(campaigns.getPosition(replay.campaignIndex())));
  }

  /** Returns whether a later campaign than the finding's own has a result on the tested build. */
  boolean wasRetested() {
    return streamResults(campaigns.getTestedCampaign().build())
        .anyMatch(replay -> replay.campaignIndex() > origin.index());
  }

  /** Returns whether a campaign after {@code campaign} has run any series on its build. */
  boolean wasAttemptedAfter(CampaignFacts campaign) {
    return replays.stream()
        .anyMatch(
            replay ->
                replay.build().equals(campaign.build())
                    && replay.campaignIndex() > campaign.index());
  }

  private Stream<Replay> streamResults(BuildId build) {
    Guarantee guarantee = campaigns.getTestedCampaign().guarantee();
    return replays.stream()
        .filter(
            replay ->
                replay.build().equals(build)
                    && replay.guarantee().agreesWith(guarantee, finding.anomaly()))
        .filter(replay -> replay.outcome() != ReplayOutcome.UNUSABLE);
  }

  MissingReplay requestReplay(MissingReplay.Purpose purpose, BuildId build, int campaignIndex) {
    return new MissingReplay(
        purpose,
        finding.id(),
        finding.scheduleId(),
        build,
        campaignIndex,
        campaigns.getCampaign(findLastFailure(campaigns.getTestedPosition())).index(),
        countAttempts(build));
  }

  /** Returns the number of series on {@code build} that the evaluated campaign has run. */
  int countAttempts(BuildId build) {
    int testedIndex = campaigns.getTestedCampaign().index();
    return (int)
        replays.stream()
            .filter(replay -> replay.campaignIndex() == testedIndex && replay.build().equals(build))
            .count();
  }
}

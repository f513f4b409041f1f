package isofarm.verdict;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Notices that a stored build no longer behaves as it did in its own campaign. An input that is not
 * stored, such as an inherited environment variable, gives an added bug to the stored build too, so
 * no replay can show that. journal/bug-unrecorded-input.md gives the reasons for the constants.
 */
final class SightingComparison {
  static final double CLEAN_BUILD_ERROR_PROBABILITY = 0.05;

  /** The known bugs of a build give new fingerprints on every night, each of which is a test. */
  private static final double ERROR_PROBABILITY = 1e-4;

  /** One wrong write can be sighted by each later read of its key. */
  private static final int SIGHTINGS_PER_EVENT = 10;

  private final CampaignSequence campaigns;
  private final SearchComparison searches;
  private final Map<RateComparison, Boolean> resultsByTest = new HashMap<>();

  SightingComparison(CampaignSequence campaigns, SearchComparison searches) {
    this.campaigns = campaigns;
    this.searches = searches;
  }

  /** Returns whether a campaign has fuzzed {@code build} with all that {@code origin} has used. */
  boolean wasSearched(BuildId build, CampaignFacts origin) {
    return streamSearches(build, origin).findAny().isPresent();
  }

  /**
   * Returns whether the campaigns of {@code build} have fuzzed enough to sight the finding, at the
   * rate of its fingerprint since the finding's campaign.
   */
  boolean wouldHaveSighted(BuildId build, FindingHistory history) {
    int lastPosition = Math.max(history.originPosition, campaigns.getTestedPosition());
    RateComparison test =
        new RateComparison(
            history.finding.fingerprint(),
            streamSearches(build, history.origin).map(CampaignFacts::index).toList(),
            IntStream.rangeClosed(history.originPosition, lastPosition)
                .mapToObj(campaigns::getCampaign)
                .filter(later -> !later.build().equals(build))
                .map(CampaignFacts::index)
                .toList());
    IntFunction<CampaignFacts> getFacts =
        index -> campaigns.getCampaign(campaigns.getPosition(index));
    return resultsByTest.computeIfAbsent(
        test,
        unused ->
            test.isSignificant(
                index -> getFacts.apply(index).commitCount(),
                index -> getFacts.apply(index).sightingRunCounts()));
  }

  /** See {@link Gate#hasOutdatedRate}. */
  boolean hasOutdatedRate(
      IntToLongFunction commitCounts, IntFunction<Map<String, Long>> sightingRunCounts) {
    return resultsByTest.entrySet().stream()
        .anyMatch(
            each ->
                each.getKey().isSignificant(commitCounts, sightingRunCounts) != each.getValue());
  }

  boolean hasNativeRuns(BuildId build) {
    return campaigns.getPositions(build).stream()
        .anyMatch(position -> campaigns.getCampaign(position).nativeRuns().runCount() > 0);
  }

  boolean hasNativeSighting(BuildId build, String fingerprint) {
    return campaigns.getPositions(build).stream()
        .mapToObj(campaigns::getCampaign)
        .anyMatch(campaign -> campaign.nativeRuns().countSightingRuns(fingerprint) > 0);
  }

  /**
   * Returns whether the native runs of the finding's campaign sighted its fingerprint far more
   * often than those of {@code build}. A flood shortens runs, so that must also hold per commit.
   */
  boolean exceedsNativeRate(FindingHistory history, BuildId build) {
    String fingerprint = history.finding.fingerprint();
    Evidence own = countNativeRuns(history.origin, fingerprint);
    Evidence other = Evidence.NONE;
    double otherCommitCount = 0;
    for (CampaignFacts campaign : streamSearches(build, history.origin).toList()) {
      if (campaign.nativeRuns().runCount() > 0) {
        other = other.addEvidence(countNativeRuns(campaign, fingerprint));
        otherCommitCount += campaign.commitCount();
      }
    }
    double factor = WaiverRule.TIMING_RATE_FACTOR;
    return own.getHitRate() > factor * other.getHitRate()
        && own.hitCount() * otherCommitCount
            > factor * other.hitCount() * history.origin.commitCount()
        && own.computeExcessProbability(other) <= WaiverRule.DECISIVE_PROBABILITY;
  }

  private static Evidence countNativeRuns(CampaignFacts campaign, String fingerprint) {
    NativeRuns runs = campaign.nativeRuns();
    return new Evidence(
        ReplayOutcome.REPRODUCED,
        (int) runs.runCount(),
        (int) runs.countSightingRuns(fingerprint),
        /* isControlled= */ false);
  }

  private Stream<CampaignFacts> streamSearches(BuildId build, CampaignFacts origin) {
    return campaigns.getPositions(build).stream()
        .mapToObj(campaigns::getCampaign)
        .filter(
            each ->
                searches.coversGuarantees(each.index(), origin.index())
                    && searches.coversSearch(each.index(), origin.index()));
  }

  /**
   * Returns whether the waived campaign did not sight the finding, although it would have at the
   * rate of the finding's own campaign. A bug can depend on the number of commits or on the kind of
   * a run, so both the conditional test for two Poisson rates and Fisher's exact test must say so.
   */
  boolean contradictsWaivedCampaign(FindingHistory history, Waiver waiver) {
    CampaignFacts waived = campaigns.getCampaign(campaigns.getPosition(waiver.campaignIndex()));
    CampaignFacts origin = history.origin;
    String fingerprint = history.finding.fingerprint();
    if (!waived.build().equals(waiver.build())
        || !waived.hasAllSightings()
        || waived.sightingRunCounts().containsKey(fingerprint)
        || origin.index() <= waived.index()) {
      return false;
    }
    long hitCount = origin.sightingRunCounts().getOrDefault(fingerprint, 0L);
    long eventCount =
        Math.max(
            hitCount, origin.sightingCounts().getOrDefault(fingerprint, 0L) / SIGHTINGS_PER_EVENT);
    double factor = history.finding.dependsOnTiming() ? WaiverRule.TIMING_RATE_FACTOR : 1;
    double commitCount = factor * (origin.commitCount() + 1);
    double commitProbability =
        Math.pow(commitCount / (commitCount + waived.commitCount()), (double) eventCount);
    double runProbability = 1;
    for (long index = 0; index < hitCount && runProbability > ERROR_PROBABILITY; index++) {
      double runCount = Math.max(1, factor * origin.runCount() - index);
      runProbability *= runCount / (runCount + waived.runCount());
    }
    return Math.max(commitProbability, runProbability)
            <= (waived.sightingRunCounts().isEmpty()
                ? CLEAN_BUILD_ERROR_PROBABILITY
                : ERROR_PROBABILITY)
        && searches.coversGuarantees(waived.index(), origin.index())
        && searches.coversSearch(waived.index(), origin.index());
  }
}

package isofarm.verdict;

/**
 * Notices that a stored build no longer behaves as it did in its own campaign. An input that is not
 * stored, such as an inherited environment variable, gives an added bug to the stored build too, so
 * no replay can show that. journal/bug-unrecorded-input.md gives the reasons for the constants.
 */
final class SightingComparison {
  /** Divided among the fingerprints of the waived campaign, which estimate the number of tests. */
  private static final double ERROR_PROBABILITY = 0.01;

  /** Some bugs depend on the kind of a run and not on its length, so two runs never suffice. */
  private static final double MINIMUM_COMMIT_SHARE = 0.2;

  private final CampaignSequence campaigns;
  private final SearchComparison searches;

  SightingComparison(CampaignSequence campaigns, SearchComparison searches) {
    this.campaigns = campaigns;
    this.searches = searches;
  }

  /**
   * Returns whether the waived campaign did not sight the finding, although it would have at the
   * rate of the finding's own campaign. This is the conditional test for two Poisson rates.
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
    double commitCount =
        origin.commitCount()
            * (history.finding.dependsOnTiming() ? WaiverRule.TIMING_RATE_FACTOR : 1);
    double share = (commitCount + 1) / (commitCount + 1 + waived.commitCount());
    double probability =
        Math.pow(
            Math.max(MINIMUM_COMMIT_SHARE, share),
            origin.sightingRunCounts().getOrDefault(fingerprint, 0L));
    return probability <= ERROR_PROBABILITY / (1 + waived.sightingRunCounts().size())
        && searches.coversGuarantees(waived.index(), origin.index())
        && searches.coversSearch(waived.index(), origin.index());
  }
}

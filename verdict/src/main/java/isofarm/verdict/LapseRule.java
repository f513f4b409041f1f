package isofarm.verdict;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** Decides when fuzzing has replaced the retest of a finding that replay cannot decide. */
final class LapseRule {
  /** The rule of three: with this many sightings expected, none occurs with probability 5%. */
  private static final int EXPECTED_SIGHTING_COUNT = 3;

  private static final double STRICT_ERROR_PROBABILITY = 1e-4;

  /** A target or model that this many consecutive campaigns do not cover counts as retired. */
  private static final int RETIREMENT_CAMPAIGN_COUNT = 3;

  private final CampaignSequence campaigns;
  private final FindingIndex findings;
  private final SearchComparison comparison;
  private final Map<Integer, long[]> commitCountsByOrigin = new HashMap<>();
  private final Map<FindingHistory, BitSet> closedPositions = new HashMap<>();

  private final boolean isStrict;
  private @Nullable LapseRule strictRule;

  LapseRule(CampaignSequence campaigns, FindingIndex findings, SearchComparison comparison) {
    this(campaigns, findings, comparison, false);
  }

  private LapseRule(
      CampaignSequence campaigns,
      FindingIndex findings,
      SearchComparison comparison,
      boolean isStrict) {
    this.findings = findings;
    this.campaigns = campaigns;
    this.comparison = comparison;
    this.isStrict = isStrict;
  }

  /**
   * Returns the rule for ending a user's waiver. A rare bug often lapses although it is present, or
   * another bug masks it, and its next sighting must not fail the night.
   */
  LapseRule getStrictRule() {
    if (strictRule == null) {
      strictRule = new LapseRule(campaigns, findings, comparison, true);
    }
    return strictRule;
  }

  /**
   * Returns how many times the fuzzing of a campaign with {@code runCount} sightings must follow.
   * If all that is known of the rate is that count, t times as much has no sighting with
   * probability {@code (1 + t)^-runCount}.
   */
  private double computeLapseFactor(long runCount) {
    return isStrict
        ? Math.pow(STRICT_ERROR_PROBABILITY, -1.0 / runCount) - 1
        : (double) EXPECTED_SIGHTING_COUNT / runCount;
  }

  boolean hasLapsed(FindingHistory history) {
    return listLapsedPositions(history).get(campaigns.getTestedPosition());
  }

  /**
   * Like {@link #hasLapsed}, for the native failure of a converted finding. Neither its case nor a
   * sandboxed run shows that failure. Another bug can keep its fingerprint in the native runs, so
   * the lapse of a single run suffices too.
   */
  boolean hasNativeFailureLapsed(FindingHistory converted) {
    IntToLongFunction countRuns =
        position ->
            campaigns
                .getCampaign(position)
                .nativeRuns()
                .countSightingRuns(converted.finding.fingerprint());
    BitSet positions =
        listLapsedPositions(
            converted,
            Math.max(1, countRuns.applyAsLong(converted.originPosition)),
            position -> countRuns.applyAsLong(position) > 0);
    positions.or(listLapsedPositions(converted, 1, position -> false));
    return positions.get(campaigns.getTestedPosition());
  }

  /**
   * Returns the positions at which {@code histories} had failed, and each of those found so far was
   * absent or had lapsed.
   */
  BitSet listPassingPositions(List<FindingHistory> histories) {
    BitSet passing = new BitSet();
    BitSet open = new BitSet();
    for (FindingHistory history : histories) {
      BitSet closed = closedPositions.computeIfAbsent(history, this::listClosedPositions);
      passing.or(closed);
      open.or(history.failingPositions);
      int endPosition = campaigns.getTestedPosition() + 1;
      if (!history.finding.isDeleted()
          && !history.hasHadSuccessor()
          && history.originPosition < endPosition) {
        BitSet ownOpen = new BitSet();
        ownOpen.set(history.originPosition, endPosition);
        ownOpen.andNot(closed);
        open.or(ownOpen);
      }
    }
    passing.andNot(open);
    return passing;
  }

  /** Returns the positions from each absence or lapse of a finding to its next failure. */
  private BitSet listClosedPositions(FindingHistory history) {
    BitSet lapsed =
        history.undecidablePositions.isEmpty() ? new BitSet() : listLapsedPositions(history);
    BitSet closed = new BitSet();
    boolean isAbsent = false;
    boolean isUndecidable = false;
    for (int position = history.originPosition + 1;
        position <= campaigns.getTestedPosition();
        position++) {
      boolean hasFailed = history.failingPositions.get(position);
      isAbsent = !hasFailed && (isAbsent || history.absentPositions.get(position));
      isUndecidable = !hasFailed && (isUndecidable || history.undecidablePositions.get(position));
      closed.set(position, isAbsent || (isUndecidable && lapsed.get(position)));
    }
    return closed;
  }

  /**
   * Returns the positions at which the fuzzing since the last failure would have shown the finding
   * again, at the rate of runs with a sighting in its own campaign.
   */
  BitSet listLapsedPositions(FindingHistory history) {
    BitSet positions = listLapsedPositions(history, history.finding.fingerprint());
    findPeerFingerprint(history)
        .ifPresent(each -> positions.or(listLapsedPositions(history, each)));
    return positions;
  }

  private BitSet listLapsedPositions(FindingHistory history, String fingerprint) {
    IntPredicate isFailing = history.failingPositions::get;
    BitSet positions =
        listLapsedPositions(
            history,
            Math.max(1, history.origin.sightingRunCounts().getOrDefault(fingerprint, 1L)),
            isFailing.or(
                position ->
                    campaigns.getCampaign(position).sightingRunCounts().containsKey(fingerprint)));
    // The sightings of another, reliable bug with this fingerprint would prevent a lapse for ever.
    // Only the stored findings tell the two apart, and only one run is known to have shown this
    // one.
    findings
        .findUnexplainedPositions(fingerprint)
        .ifPresent(
            unexplained ->
                positions.or(listLapsedPositions(history, 1, isFailing.or(unexplained::get))));
    return positions;
  }

  private BitSet listLapsedPositions(
      FindingHistory history, long runCount, IntPredicate hasFailed) {
    long[] commitCounts =
        commitCountsByOrigin.computeIfAbsent(history.originPosition, this::listCommitCounts);
    double neededCount = Math.max(1, history.origin.commitCount()) * computeLapseFactor(runCount);
    BitSet positions = new BitSet();
    long commitCount = 0;
    for (int position = history.originPosition + 1; position < commitCounts.length; position++) {
      if (hasFailed.test(position)) {
        commitCount = 0;
      } else if (!isStrict || !mayBeMasked(history, runCount, position)) {
        commitCount += commitCounts[position];
      }
      positions.set(position, commitCount >= neededCount);
    }
    return positions;
  }

  /**
   * Fuzzing sights a finding that a retest has stored under the fingerprints of its cause. Returns
   * the rarest.
   */
  private Optional<String> findPeerFingerprint(FindingHistory history) {
    Map<String, Long> runCounts = history.origin.sightingRunCounts();
    return runCounts.containsKey(history.finding.fingerprint())
        ? Optional.empty()
        : findings.listByKey(FindingIndex.formatKey(history.finding)).stream()
            .filter(peer -> peer.originPosition == history.originPosition)
            .map(peer -> peer.finding.fingerprint())
            .filter(runCounts::containsKey)
            .min(Comparator.comparing(runCounts::get));
  }

  /**
   * Returns whether the campaign at {@code position} may have sighted another failure in place of
   * the finding. The finding's schedule gives one there, and a fingerprint that its own campaign
   * lacked has at least half its rate.
   */
  private boolean mayBeMasked(FindingHistory history, long runCount, int position) {
    CampaignFacts later = campaigns.getCampaign(position);
    double expectedCount =
        (double) runCount * later.commitCount() / Math.max(1, history.origin.commitCount());
    return history.poolEvidenceSinceFailure(position).outcome() == ReplayOutcome.OTHER_FAILURE
        && later.sightingRunCounts().entrySet().stream()
            .filter(each -> !history.origin.sightingRunCounts().containsKey(each.getKey()))
            .anyMatch(
                each -> each.getValue() >= Math.min(expectedCount, (double) later.runCount()) / 2);
  }

  /** Returns, by position, the commits that could have shown a bug of the campaign's search. */
  private long[] listCommitCounts(int originPosition) {
    int originIndex = campaigns.getCampaign(originPosition).index();
    int referenceIndex =
        isRetired(originPosition) ? campaigns.getTestedCampaign().index() : originIndex;
    long[] commitCounts = new long[campaigns.getTestedPosition() + 1];
    for (int position = originPosition + 1; position < commitCounts.length; position++) {
      CampaignFacts later = campaigns.getCampaign(position);
      if (comparison.coversGuarantees(later.index(), referenceIndex)
          && comparison.coversSearch(later.index(), originIndex)) {
        commitCounts[position] = later.commitCount();
      }
    }
    return commitCounts;
  }

  private boolean isRetired(int originPosition) {
    int originIndex = campaigns.getCampaign(originPosition).index();
    int campaignCount = 0;
    for (int position = campaigns.getTestedPosition(); position > originPosition; position--) {
      CampaignFacts later = campaigns.getCampaign(position);
      if (comparison.coversGuarantees(later.index(), originIndex)) {
        return false;
      }
      if ((later.isComplete() || position == campaigns.getTestedPosition())
          && ++campaignCount == RETIREMENT_CAMPAIGN_COUNT) {
        return true;
      }
    }
    return false;
  }
}

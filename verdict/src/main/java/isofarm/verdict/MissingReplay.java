package isofarm.verdict;

/**
 * A series of replays that the gate needs, under the guarantee of the evaluated campaign.
 *
 * @param buildCampaignIndex the evaluated campaign for a retest, or one that tested or named {@code
 *     build}
 * @param controlCampaignIndex the latest campaign on whose build the schedule failed
 * @param attemptCount the series that the evaluated campaign has run for it without a decision
 */
public record MissingReplay(
    Purpose purpose,
    String findingId,
    String scheduleId,
    BuildId build,
    int buildCampaignIndex,
    int controlCampaignIndex,
    int attemptCount) {
  /** Why a replay is needed. */
  public enum Purpose {
    /** To learn whether an earlier finding fails on the tested build. */
    RETEST,
    /**
     * Like {@link #RETEST}, for a finding that has passed before or is known to fail. The exit code
     * does not wait.
     */
    REPETITION,
    /** To learn whether an earlier build has a failure too. It yields a row for each build. */
    COMPARISON
  }
}

package isofarm.api.trial;

import java.util.List;

/**
 * The reply to a {@link TrialPoll}. Each result is delivered at most once.
 *
 * @param lostIds the awaited trials that the leader does not know; post them again
 * @param helperCount how many other slots can replay this owner's trials
 */
public record TrialPollReply(List<TrialResult> results, List<String> lostIds, int helperCount) {}

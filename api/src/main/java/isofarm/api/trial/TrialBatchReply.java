package isofarm.api.trial;

import java.util.List;

/**
 * The reply to a {@link TrialBatch}.
 *
 * @param refusedIds the trials that exceed the queue's memory limit; replay them locally
 * @param helperCount how many other slots can replay this owner's trials
 */
public record TrialBatchReply(List<String> refusedIds, int helperCount) {}

package isofarm.api.trial;

import java.util.List;

/**
 * Trials to add to the queue and to remove from it. Either list may be empty.
 *
 * @param ownerId the name under which results are polled; unique to one shrink
 */
public record TrialBatch(String ownerId, List<Trial> trials, List<String> cancelledIds) {}

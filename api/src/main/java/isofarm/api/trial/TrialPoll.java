package isofarm.api.trial;

import java.time.Duration;
import java.util.List;

/**
 * A long poll that returns once any trial of {@code ownerId} has a result.
 *
 * @param awaitedIds the posted trials whose results have not been received
 */
public record TrialPoll(String ownerId, List<String> awaitedIds, Duration maxWait) {}

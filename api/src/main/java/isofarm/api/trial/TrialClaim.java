package isofarm.api.trial;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A helping slot's request for its next trial. Without a reply trial, the slot leases a task again.
 *
 * @param previous the result of the slot's previous trial
 */
public record TrialClaim(String workerId, @Nullable TrialResult previous, Duration maxWait) {}

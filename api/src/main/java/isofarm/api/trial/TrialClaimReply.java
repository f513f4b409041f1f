package isofarm.api.trial;

import org.jspecify.annotations.Nullable;

/** The next trial, or none if {@link TrialClaim#maxWait} passed. */
public record TrialClaimReply(@Nullable Trial trial) {}

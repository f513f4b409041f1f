package isofarm.api.trial;

/**
 * The result of a trial.
 *
 * @param content opaque to the coordinator
 */
public record TrialResult(String trialId, byte[] content) {}

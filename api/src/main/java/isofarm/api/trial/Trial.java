package isofarm.api.trial;

import isofarm.history.run.ReplayMode;

/**
 * One replay for another slot to run.
 *
 * @param id unique in the cluster, for example the worker id and a counter
 * @param schedule the steps in {@code StepCodec} form
 */
public record Trial(String id, String campaignId, byte[] schedule, ReplayMode mode) {}

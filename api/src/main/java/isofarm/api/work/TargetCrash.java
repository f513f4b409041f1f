package isofarm.api.work;

/**
 * A crash or hang of the target that ended a run.
 *
 * @param log the end of the target's log
 * @param schedule the run's steps in {@code StepCodec} form
 */
public record TargetCrash(String cause, String log, byte[] schedule) {}

package isofarm.execution.doctor;

import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Step;
import java.util.List;

/**
 * A crash during the set-up check, which a short campaign may not cause again.
 *
 * @param steps the statements of the check up to {@code crash}
 * @param build the target's reply to BUILD
 */
public record SetupCrash(
    List<Step> steps, TargetFailure.Crash crash, String build, String targetLog) {}

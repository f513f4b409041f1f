package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.api.finding.ScheduleSize;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.SandboxSteps;
import org.jspecify.annotations.Nullable;

/**
 * A schedule in the blob store.
 *
 * @param hasFaultOrSeed whether a step starts a fault or seeds the sandbox; null before format 5
 */
public record ScheduleRef(
    String hash,
    ScheduleSize size,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hasFaultOrSeed) {
  public static ScheduleRef forCounterexample(String hash, Counterexample counterexample) {
    return new ScheduleRef(
        hash,
        ScheduleSize.measureSchedule(counterexample),
        counterexample.steps().stream().anyMatch(step -> step.action().startsFault())
            || SandboxSteps.findSeed(counterexample.steps()).isPresent());
  }

  public boolean isSmallerThan(ScheduleRef other) {
    return size.isSmallerThan(other.size);
  }
}

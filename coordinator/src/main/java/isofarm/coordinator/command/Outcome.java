package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import isofarm.api.work.TaskResult;
import isofarm.history.run.RunStatistics;
import org.jspecify.annotations.Nullable;

/** A verified {@link TaskResult} whose schedules are replaced by references. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Outcome.Seed.class, name = "seed"),
  @JsonSubTypes.Type(value = Outcome.Shrunk.class, name = "shrunk"),
  @JsonSubTypes.Type(value = Outcome.Plain.class, name = "plain")
})
public sealed interface Outcome {
  /** The result of a seed. */
  record Seed(
      String build,
      RunStatistics statistics,
      int sightingCount,
      int skippedSightingCount,
      @Nullable Crash crash)
      implements Outcome {}

  /**
   * A crash or hang of the target.
   *
   * @param scheduleHash null if an example with this cause is stored already
   */
  record Crash(String cause, String log, @Nullable String scheduleHash) {}

  /** The result of shrinking. */
  record Shrunk(
      CaseRef shrunkCase, String signature, String groupKey, @Nullable CaseRef smallestConfirmed)
      implements Outcome {}

  /** A result that holds no schedule. */
  record Plain(TaskResult result) implements Outcome {}
}

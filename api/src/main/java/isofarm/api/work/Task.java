package isofarm.api.work;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import isofarm.history.run.RunParameters;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Leased work. Each lease has its own {@code taskId}, which fences earlier holders. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Task.Fuzz.class, name = "fuzz"),
  @JsonSubTypes.Type(value = Task.Shrink.class, name = "shrink"),
  @JsonSubTypes.Type(value = Task.Confirm.class, name = "confirm"),
  @JsonSubTypes.Type(value = Task.Retest.class, name = "retest")
})
public sealed interface Task {
  long taskId();

  /** Returns the campaign on whose build the task runs. */
  String campaignId();

  /**
   * Run one seed.
   *
   * @param timeLimit the time after which the worker ends the run and reports it
   */
  record Fuzz(
      long taskId, String campaignId, long seed, RunParameters parameters, Duration timeLimit)
      implements Task {}

  /** Shrink a finding, starting from its best checkpoint if it has one. */
  record Shrink(long taskId, String campaignId, String findingId, boolean hasCheckpoint)
      implements Task {}

  /** Replay a finding's full schedule 10 times. */
  record Confirm(long taskId, String campaignId, String findingId) implements Task {}

  /**
   * Replay an earlier campaign's case on this campaign's build.
   *
   * @param controlCampaignId the campaign whose build last showed the case; null if the case is
   *     already known to be fixed, or if that build is no longer available
   */
  record Retest(long taskId, String campaignId, String caseId, @Nullable String controlCampaignId)
      implements Task {}
}

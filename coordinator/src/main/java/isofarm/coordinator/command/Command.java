package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import isofarm.api.campaign.GroupEdit;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.Shape;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.WorkerIdentity;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.run.RunParameters;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One input of the state machine. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Command.Tick.class, name = "tick"),
  @JsonSubTypes.Type(value = Command.LeaseTask.class, name = "lease-task"),
  @JsonSubTypes.Type(value = Command.RecordResult.class, name = "record-result"),
  @JsonSubTypes.Type(value = Command.RecordOffline.class, name = "record-offline"),
  @JsonSubTypes.Type(value = Command.RemoveWorker.class, name = "remove-worker"),
  @JsonSubTypes.Type(value = Command.AddFinding.class, name = "add-finding"),
  @JsonSubTypes.Type(value = Command.SaveCheckpoint.class, name = "save-checkpoint"),
  @JsonSubTypes.Type(value = Command.DeleteFinding.class, name = "delete-finding"),
  @JsonSubTypes.Type(value = Command.AddBundle.class, name = "add-bundle"),
  @JsonSubTypes.Type(value = Command.Submit.class, name = "submit"),
  @JsonSubTypes.Type(value = Command.Cancel.class, name = "cancel"),
  @JsonSubTypes.Type(value = Command.EditGroup.class, name = "edit-group"),
  @JsonSubTypes.Type(value = Command.DismissNotification.class, name = "dismiss-notification"),
  @JsonSubTypes.Type(value = Command.SetEndpoints.class, name = "set-endpoints"),
  @JsonSubTypes.Type(value = Command.RestorePart.class, name = "restore-part")
})
public sealed interface Command {
  /**
   * The leader's periodic batch of what it has heard since its previous tick.
   *
   * @param patternCounts the leader's coverage count, by campaign id
   */
  record Tick(
      Timeouts timeouts,
      List<Heartbeat> heartbeats,
      List<OfferCount> offerCounts,
      Map<String, Integer> patternCounts)
      implements Command {}

  /** The number of offers of one shape. */
  record OfferCount(String campaignId, String shapeKey, long count) {}

  /**
   * Records {@code previous} and leases a task. The result is a {@code LeaseReply}.
   *
   * @param proposals by campaign id, the parameters to store if a new seed is issued
   */
  record LeaseTask(
      WorkerIdentity worker,
      int slotIndex,
      boolean standby,
      String requestId,
      @Nullable RecordResult previous,
      Map<String, RunParameters> proposals)
      implements Command {}

  /** The result is a {@code ResultStatus}. */
  record RecordResult(String workerId, long taskId, Outcome outcome) implements Command {}

  /** Counts a self-issued seed. The result is a {@code ResultStatus}. */
  record RecordOffline(
      String campaignId, String workerId, long sequenceNumber, long seed, Outcome.Seed outcome)
      implements Command {}

  /** Releases a worker's leases and forgets it. */
  record RemoveWorker(String workerId) implements Command {}

  /** Adds a verified finding whose history is the attached blob. */
  record AddFinding(
      String campaignId,
      Shape shape,
      ScheduleRef history,
      long byteCount,
      RunOrigin origin,
      String anomaly,
      String signature,
      boolean confirmable,
      @Nullable Instant sightedAt)
      implements Command {}

  /** Offers a verified schedule to a finding's registers. The result is the best size. */
  record SaveCheckpoint(
      String findingId, long taskId, ScheduleRef schedule, @Nullable ReplayCounts confirmation)
      implements Command {}

  /** Deletes a finding and its case. */
  record DeleteFinding(String findingId) implements Command {}

  /** Registers the attached blob as a bundle. */
  record AddBundle(String hash) implements Command {}

  /** Creates, finds or resumes a campaign. */
  record Submit(Submission submission) implements Command {}

  /** Ends a campaign. */
  record Cancel(String campaignId) implements Command {}

  /** Applies an administrator's edit. */
  record EditGroup(String groupId, GroupEdit edit) implements Command {}

  /** Removes a group's webhook notification from the outbox. */
  record DismissNotification(String groupId) implements Command {}

  /** Records the API endpoints of replicas, by replica id. */
  record SetEndpoints(Map<String, URI> endpoints) implements Command {}

  /**
   * One part of a backup's state. The last part replaces the state of a cluster without campaigns.
   *
   * @param offset the position of {@code content} in the snapshot; 0 starts a new restore
   * @param blobs the attached blobs, which are kept until the last part references them
   */
  record RestorePart(int offset, byte[] content, List<String> blobs, boolean last)
      implements Command {}
}

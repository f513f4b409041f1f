package isofarm.migration;

import static isofarm.migration.LegacyState.requireCondition;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import isofarm.api.campaign.CampaignState;
import isofarm.base.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Applies the log entries of format 1. */
public final class LegacyStateMachine {
  public static final int FORMAT = 1;

  /** Maps fields only, and skips those of format 1 that no rule and no later format needs. */
  static final ObjectMapper MAPPER =
      Json.MAPPER
          .copy()
          .setVisibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.PUBLIC_ONLY)
          .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.NON_PRIVATE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private static final long MAX_CLOCK_STEP_MILLIS = 5_000;

  private LegacyState state = new LegacyState();

  private record Snapshot(int format, LegacyState state) {}

  public static LegacyStateMachine readSnapshot(byte[] content) throws IOException {
    LegacyStateMachine machine = new LegacyStateMachine();
    machine.state = MAPPER.readValue(content, Snapshot.class).state();
    return machine;
  }

  public void writeSnapshot(OutputStream output) throws IOException {
    MAPPER.writeValue(output, new Snapshot(FORMAT, state));
  }

  /** Returns the {@code state} field of the equivalent format-2 snapshot. */
  public JsonNode convertState() {
    return new StateConversion(state).convertState();
  }

  public Set<String> listReferencedBlobs() {
    return listReferencedBlobs(state);
  }

  public void applyEntry(JsonNode entry) {
    JsonNode command = entry.path("command");
    String type = command.path("type").asText();
    advanceClock(Instant.parse(entry.path("time").asText()), type.equals("tick"));
    try {
      applyCommand(type, command);
    } catch (LegacyState.RefusedException e) {
      // The release has already returned the refusal to its client.
    }
  }

  private void applyCommand(String type, JsonNode command) {
    switch (type) {
      case "tick" -> applyTick(command);
      case "lease-task" -> new LegacyLeaseRules(state).leaseTask(command);
      case "record-result" -> new LegacyLeaseRules(state).recordResult(command);
      case "record-offline" -> recordOfflineSeed(command);
      case "remove-worker" ->
          new LegacyLeaseRules(state).removeWorker(command.path("worker_id").asText());
      case "add-finding" -> new LegacyFindingRules(state).addFinding(command);
      case "save-checkpoint" -> new LegacyFindingRules(state).saveCheckpoint(command);
      case "delete-finding" ->
          new LegacyFindingRules(state).deleteFinding(command.path("finding_id").asText());
      case "add-bundle" -> state.bundles.put(command.path("hash").asText(), state.clock.wallTime());
      case "submit" -> new LegacyCampaignRules(state).submitCampaign(command.path("submission"));
      case "cancel" ->
          new LegacyCampaignRules(state).endCampaign(getCampaign(command), CampaignState.CANCELLED);
      case "edit-group" ->
          new LegacyGroupRules(state)
              .editGroup(command.path("group_id").asText(), command.path("edit"));
      case "dismiss-notification" -> state.notifications.remove(command.path("group_id").asText());
      case "set-endpoints" -> command.path("endpoints").forEachEntry(state.endpoints::put);
      default -> applyRestorePart(command);
    }
  }

  private void advanceClock(Instant time, boolean isTick) {
    long maxStep = Math.min(MAX_CLOCK_STEP_MILLIS, state.timeouts.lease().toMillis() / 4);
    long step = time.toEpochMilli() - state.clock.wallTime().toEpochMilli();
    if (step > 0 || (isTick && step < -MAX_CLOCK_STEP_MILLIS)) {
      state.clock =
          new LegacyState.Clock(state.getNow() + Math.max(0, Math.min(step, maxStep)), time);
    }
  }

  private void applyTick(JsonNode tick) {
    LegacyLeaseRules leases = new LegacyLeaseRules(state);
    state.timeouts = MAPPER.convertValue(tick.path("timeouts"), LegacyState.Timeouts.class);
    tick.path("heartbeats").forEach(leases::applyHeartbeat);
    for (JsonNode offers : tick.path("offer_counts")) {
      LegacyCampaign.Shape shape =
          getCampaign(offers).shapes.get(offers.path("shape_key").asText());
      if (shape != null) {
        shape.offerCount += offers.path("count").asLong();
      }
    }
    for (LegacyCampaign campaign : state.listActiveCampaigns()) {
      int patternCount = tick.path("pattern_counts").path(campaign.getId()).asInt();
      campaign.counters.patternCount = Math.max(campaign.counters.patternCount, patternCount);
    }
    leases.expireWorkers();
    new LegacyCampaignRules(state).updateCampaigns();
  }

  private void recordOfflineSeed(JsonNode command) {
    LegacyCampaign campaign = getCampaign(command);
    String workerId = command.path("worker_id").asText();
    if (campaign
        .seeds
        .offlineNumbers
        .computeIfAbsent(workerId, unused -> new LegacyCampaign.Ranges())
        .addValue(command.path("sequence_number").asLong())) {
      campaign.countSeed(
          command.path("outcome"), command.path("seed").asLong(), state.workers.get(workerId));
    }
  }

  private void applyRestorePart(JsonNode part) {
    int offset = part.path("offset").asInt();
    requireCondition(
        state.campaigns.isEmpty() && (offset == 0 || offset == state.restoreContent.length));
    byte[] suffix = Base64.getDecoder().decode(part.path("content").asText());
    byte[] content = Arrays.copyOf(state.restoreContent, offset + suffix.length);
    System.arraycopy(suffix, 0, content, offset, suffix.length);
    if (!part.path("last").asBoolean()) {
      state.restoreContent = content;
      part.path("blobs").forEach(hash -> state.restoreBlobs.add(hash.asText()));
      return;
    }
    Snapshot snapshot;
    try {
      LegacyRestoreLimits.validateSnapshot(content);
      snapshot = MAPPER.readValue(content, Snapshot.class);
    } catch (IOException e) {
      return;
    }
    LegacyState restored = snapshot.state();
    requireCondition(
        snapshot.format() == FORMAT
            && state.restoreBlobs.containsAll(listReferencedBlobs(restored)));
    List.copyOf(restored.workers.keySet()).forEach(new LegacyLeaseRules(restored)::removeWorker);
    restored.endpoints.clear();
    restored.endpoints.putAll(state.endpoints);
    state = restored;
  }

  private LegacyCampaign getCampaign(JsonNode command) {
    return state.getCampaign(command.path("campaign_id").asText());
  }

  private static Set<String> listReferencedBlobs(LegacyState state) {
    JsonNode tree = MAPPER.valueToTree(state);
    Set<String> hashes = new HashSet<>(state.bundles.keySet());
    hashes.addAll(state.restoreBlobs);
    Stream.concat(
            tree.path("findings").findParents("size").stream()
                .map(schedule -> schedule.path("hash")),
            tree.path("campaigns").findValues("schedule_hash").stream())
        .filter(JsonNode::isTextual)
        .forEach(hash -> hashes.add(hash.asText()));
    return hashes;
  }
}

package isofarm.migration;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import isofarm.api.campaign.CampaignState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The state of format 1. Field names are those of its snapshot. */
final class LegacyState {
  Clock clock = new Clock(0, Instant.EPOCH);
  Timeouts timeouts =
      new Timeouts(Duration.ofSeconds(60), Duration.ofMinutes(10), Duration.ofDays(7));
  long nextTaskId = 1;
  int groupCount;
  final List<LegacyCampaign> campaigns = new ArrayList<>();
  final NavigableMap<String, Worker> workers = new TreeMap<>();
  final NavigableMap<Long, Lease> leases = new TreeMap<>();
  final NavigableMap<String, LegacyFinding> findings = new TreeMap<>();
  final NavigableMap<String, Group> groups = new TreeMap<>();
  final NavigableMap<String, NavigableMap<String, String>> groupIdsByKey = new TreeMap<>();
  final NavigableMap<String, Instant> bundles = new TreeMap<>();
  final NavigableMap<String, JsonNode> notifications = new TreeMap<>();
  final NavigableMap<String, JsonNode> endpoints = new TreeMap<>();
  byte[] restoreContent = new byte[0];
  final NavigableSet<String> restoreBlobs = new TreeSet<>();

  enum Kind {
    FUZZ,
    SHRINK,
    CONFIRM,
    RETEST
  }

  record Clock(long millis, Instant wallTime) {}

  record Timeouts(Duration lease, Duration progress, Duration bundleRetention) {}

  record Task(
      String type,
      long taskId,
      String campaignId,
      long seed,
      @Nullable JsonNode parameters,
      @JsonAlias("case_id") @Nullable String findingId) {
    Kind getKind() {
      return Kind.valueOf(type.toUpperCase(Locale.ROOT));
    }
  }

  record Job(Task task, int failureCount) {}

  record Grant(Job job, String workerId, String requestId, long startMillis) {}

  record Identity(String id, String host, int slotCount) {}

  static final class Lease {
    final Grant grant;
    long progress;
    long progressMillis;
    long listedMillis;
    int omissionCount;
    boolean hasStoredCheckpoint;

    @JsonCreator
    Lease(@JsonProperty("grant") Grant grant) {
      this.grant = grant;
      progressMillis = grant.startMillis();
      listedMillis = grant.startMillis();
    }

    Task getTask() {
      return grant.job().task();
    }
  }

  static final class Worker {
    Identity identity = new Identity("", "", 0);
    final NavigableSet<Long> taskIds = new TreeSet<>();
    boolean live;
    long heardMillis;
    int spooledFindingCount;
  }

  static final class Group {
    String id = "";
    String campaignName = "";
    final List<String> caseIds = new ArrayList<>();
    boolean muted;
    String note = "";
    @Nullable String mergedInto;
  }

  /** Ends a command at the point where format 1 refused it. */
  static final class RefusedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  static void requireCondition(boolean condition) {
    if (!condition) {
      throw new RefusedException();
    }
  }

  static <T> T requireValue(@Nullable T value) {
    return Optional.ofNullable(value).orElseThrow(RefusedException::new);
  }

  long getNow() {
    return clock.millis();
  }

  LegacyCampaign getCampaign(String idOrName) {
    int number = idOrName.matches("c[1-9]\\d{0,8}") ? Integer.parseInt(idOrName.substring(1)) : 0;
    return number > 0 && number <= campaigns.size()
        ? campaigns.get(number - 1)
        : campaigns.stream()
            .filter(campaign -> campaign.getName().equals(idOrName))
            .reduce((earlier, later) -> later)
            .orElseThrow(RefusedException::new);
  }

  LegacyFinding getFinding(@Nullable String id) {
    return requireValue(findings.get(requireValue(id)));
  }

  List<LegacyFinding> listFindings(Collection<String> ids) {
    return ids.stream().map(this::getFinding).toList();
  }

  Group resolveGroup(String id) {
    Group group = requireValue(groups.get(id));
    return group.mergedInto == null ? group : resolveGroup(group.mergedInto);
  }

  List<LegacyCampaign> listActiveCampaigns() {
    return campaigns.stream().filter(campaign -> !campaign.state.hasEnded()).toList();
  }

  List<LegacyCampaign> listRunnableCampaigns() {
    List<LegacyCampaign> active = listActiveCampaigns();
    return active.stream()
        .filter(
            campaign ->
                campaign.state != CampaignState.QUEUED
                    || !campaign.header.at("/submission/queued").asBoolean()
                    || campaign.equals(active.get(0)))
        .toList();
  }

  List<Lease> listLeases(LegacyCampaign campaign) {
    String id = campaign.getId();
    return leases.values().stream()
        .filter(lease -> lease.getTask().campaignId().equals(id))
        .toList();
  }

  List<Lease> listLeases(Worker worker) {
    return worker.taskIds.stream().map(id -> requireValue(leases.get(id))).toList();
  }

  int countLiveSlots() {
    return workers.values().stream()
        .filter(worker -> worker.live)
        .mapToInt(worker -> worker.identity.slotCount())
        .sum();
  }
}

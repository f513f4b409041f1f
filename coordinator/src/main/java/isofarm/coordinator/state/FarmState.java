package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.QualifiedIds;
import isofarm.api.campaign.Submission;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.LogEntry;
import isofarm.coordinator.command.WaiverRecord;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The root of the replicated state. */
@Stored
@JsonIgnoreProperties("known_groups") // Stored by format 2.
final class FarmState {
  ClusterClock clock = new ClusterClock();

  long nextTaskId = 1;
  int liveSlotCount;
  int groupCount;

  /** The format of the log entry that is being applied. An old entry keeps its old effect. */
  @JsonIgnore int entryFormat = LogEntry.FORMAT;

  /** In order of submission; campaign {@code cN} is at index N - 1. */
  final List<CampaignRecord> campaigns = new ArrayList<>();

  /** The indexes of the campaigns that have not ended. */
  final NavigableSet<Integer> activeIndexes = new TreeSet<>();

  final NavigableMap<String, WorkerRecord> workers = new TreeMap<>();
  final NavigableMap<Long, Lease> leases = new TreeMap<>();

  /** The cache of {@link #getLeaseIndex}. */
  @JsonIgnore volatile @Nullable LeaseIndex leaseIndex;

  final NavigableMap<String, FindingRecord> findings = new TreeMap<>();

  /** The findings that an administrator has deleted, and that an archive may still mention. */
  final NavigableSet<String> deletedFindingIds = new TreeSet<>();

  final NavigableMap<String, GroupRecord> groups = new TreeMap<>();

  /** By campaign name and cause key, the id of the cause's group. */
  final NavigableMap<String, NavigableMap<String, String>> groupIdsByKey = new TreeMap<>();

  /** In the order in which they were written, without those that a user has withdrawn. */
  final List<WaiverRecord> waivers = new ArrayList<>();

  /** The mutings that apply only to archived campaigns. Their findings may have left memory. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final List<WaiverRecord> endedMutings = new ArrayList<>();

  /** By campaign name, the cache of {@link #getGate}. */
  @JsonIgnore private final Map<String, CampaignSeries> seriesByName = new HashMap<>();

  @JsonIgnore final SimilarityCache similarities = new SimilarityCache();

  /** By hash, when a bundle was last uploaded or submitted. */
  final NavigableMap<String, Instant> bundles = new TreeMap<>();

  /**
   * By campaign id, its {@link Submission#dataDigests}, while one of its bundles is stored. They
   * are not in its header, which every later archive repeats.
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableMap<String, String> dataDigests = new TreeMap<>();

  /** By group id, the webhook calls that are not yet delivered. */
  final NavigableMap<String, Notification> notifications = new TreeMap<>();

  /** By id, the dashboard sessions that have logged out, and when their cookies expire. */
  final NavigableMap<String, Instant> endedSessions = new TreeMap<>();

  /** The time of the latest restore, which lacks the logouts since its backup. */
  @Nullable Instant restoredAt;

  /** The {@link Command.RestorePart#restoreId} of the latest restore. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable String restoreId;

  final NavigableMap<String, URI> endpoints = new TreeMap<>();

  byte[] restoreContent = new byte[0];
  final NavigableSet<String> restoreBlobs = new TreeSet<>();

  /** Whether the records are those of format 4, which {@link Format4Conversion} has yet to read. */
  @JsonIgnore boolean needsConversion;

  /** Returns whether the entry that is being applied has format 3 or lower. */
  boolean isEntryBeforeFormat4() {
    return entryFormat < 4;
  }

  /**
   * Returns whether the entry that is being applied precedes the evidence table and the waivers.
   */
  boolean isEntryBeforeFormat5() {
    return entryFormat < 5;
  }

  /** Returns whether the entry that is being applied has format 5 or lower. */
  boolean isEntryBeforeFormat6() {
    return entryFormat < 6;
  }

  /** See {@link isofarm.api.work.HeartbeatReply#cacheEpoch}. It is local to this replica. */
  @JsonIgnore volatile String cacheEpoch = UUID.randomUUID().toString();

  long getNow() {
    return clock.getMillis();
  }

  List<CampaignRecord> listActiveCampaigns() {
    return activeIndexes.stream().map(campaigns::get).toList();
  }

  /** Returns the campaign with this id or qualified id, or else the newest one with this name. */
  CampaignRecord getCampaign(String idOrName) {
    int index = CampaignRecord.parseIndex(idOrName);
    if (index >= 0 && index < campaigns.size()) {
      return campaigns.get(index);
    }
    Optional<String> uid = QualifiedIds.findUid(idOrName);
    if (uid.isPresent()) {
      CampaignRecord campaign = getCampaign(QualifiedIds.removeUids(idOrName));
      if (!campaign.computeUid().equals(uid.get())) {
        throw new ApiException(
            ErrorCode.CONFLICT,
            "the cluster has lost campaign " + idOrName + "; another campaign has its id");
      }
      return campaign;
    }
    for (index = campaigns.size() - 1; index >= 0; index--) {
      if (campaigns.get(index).getCampaign().name().equals(idOrName)) {
        return campaigns.get(index);
      }
    }
    throw describeMissing("campaign", idOrName);
  }

  /** Returns a view that depends on policy. No rule that applies a command may read it. */
  Backlog getBacklog(CampaignRecord campaign) {
    Backlog backlog = getShrinkBacklog(campaign);
    if (campaign.archive == null && !campaign.isConverted) {
      backlog.updateReplayJobs(getGate(campaign));
    }
    return backlog;
  }

  /** Like {@link #getBacklog}, but only the jobs that shrink findings are up to date. */
  Backlog getShrinkBacklog(CampaignRecord campaign) {
    if (campaign.backlog == null) {
      campaign.backlog = new Backlog(this, campaign);
    }
    campaign.backlog.updateShrinkJobs();
    return campaign.backlog;
  }

  /**
   * Returns a cached view that depends on policy. Unless a campaign of the name drains, it lacks
   * the latest seeds of those that fuzz, whose results are too frequent. A seed that can add a job
   * invalidates it.
   */
  CampaignGate getGate(CampaignRecord campaign) {
    return seriesByName
        .computeIfAbsent(campaign.getSeriesName(), name -> new CampaignSeries(this, name))
        .getGate(campaign);
  }

  /** Like {@link #getGate}, but with every seed. */
  CampaignGate evaluateGate(CampaignRecord campaign) {
    return new CampaignSeries(this, campaign.getSeriesName()).getGate(campaign);
  }

  /** Notes a change of the findings or the evidence of {@code campaign}. */
  void invalidateGates(CampaignRecord campaign) {
    seriesByName.remove(campaign.getSeriesName());
  }

  /** Notes a seed of {@code campaign} that has changed only counts. */
  void invalidateOutdatedGates(CampaignRecord campaign) {
    seriesByName.computeIfPresent(
        campaign.getSeriesName(), (name, series) -> series.hasOutdatedRate() ? null : series);
  }

  /** Discards every derived view. */
  void invalidateViews() {
    seriesByName.clear();
    campaigns.forEach(campaign -> campaign.backlog = null);
  }

  boolean hasStoredBuild(CampaignRecord campaign) {
    String bundleHash = campaign.findBundleHash();
    return bundleHash != null && bundles.containsKey(bundleHash);
  }

  CampaignRecord getCampaign(FindingRecord finding) {
    return getCampaign(finding.upload.campaignId());
  }

  /** Returns the campaigns with this {@link CampaignRecord#getSeriesName}, oldest first. */
  List<CampaignRecord> listCampaigns(String name) {
    return campaigns.stream().filter(each -> each.getSeriesName().equals(name)).toList();
  }

  WorkerRecord getHolder(Lease lease) {
    return requireNonNull(workers.get(lease.getWorkerId()));
  }

  FindingRecord getFinding(String id) {
    return requireEntry(findings, "finding", id);
  }

  GroupRecord getGroup(String id) {
    return requireEntry(groups, "group", id);
  }

  Lease getLease(long taskId) {
    return getLeaseIndex().findLease(taskId).orElseThrow();
  }

  /**
   * Returns the following lease of the same slot. With one, {@code lease} only awaits its result.
   */
  Optional<Lease> findNextLease(Lease lease) {
    if (getLeaseIndex().isLatest(lease)) {
      return Optional.empty();
    }
    return getHolder(lease).taskIds.tailSet(lease.getTask().taskId(), false).stream()
        .map(this::getLease)
        .filter(next -> next.grant.slot().index() == lease.grant.slot().index())
        .findFirst();
  }

  List<FindingRecord> listFindings(Collection<String> ids) {
    return ids.stream().map(this::getFinding).toList();
  }

  List<Lease> listLeases(CampaignRecord campaign) {
    return List.copyOf(getLeaseIndex().getLeases(campaign));
  }

  LeaseIndex getLeaseIndex() {
    LeaseIndex index = leaseIndex;
    if (index == null) {
      index = new LeaseIndex();
      for (Lease lease : leases.values()) {
        index.addLease(lease, getNow());
      }
      leaseIndex = index;
    }
    return index;
  }

  static ApiException describeMissing(String kind, String id) {
    return new ApiException(ErrorCode.NOT_FOUND, "unknown " + kind + " '" + id + "'");
  }

  private static <T> T requireEntry(Map<String, T> entries, String kind, String id) {
    T entry = entries.get(id);
    if (entry == null) {
      throw describeMissing(kind, id);
    }
    return entry;
  }
}

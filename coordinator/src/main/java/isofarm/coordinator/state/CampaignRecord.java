package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.QualifiedIds;
import isofarm.api.campaign.Submission;
import isofarm.api.report.BuildSummary;
import isofarm.api.report.TargetFailureSummary;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.coordinator.command.ArchiveRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.CoreUsage;
import isofarm.coordinator.queue.JobClass;
import isofarm.replication.BlobHash;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One campaign. Times that end in {@code Millis} are {@link ClusterClock} milliseconds. */
@Stored
@JsonIgnoreProperties({"missed_samples", "wall_offset_millis"}) // Stored by format 2.
final class CampaignRecord {
  private static final Pattern ID_FORMAT = Pattern.compile("c[1-9]\\d{0,8}");
  private static final int BUILD_ID_DIGIT_COUNT = 12;

  final Header header;

  /** See {@link isofarm.api.campaign.CampaignDefinition#baselineId}. */
  @Nullable String baselineId;

  CampaignState state = CampaignState.QUEUED;
  @Nullable Instant startedAt;
  @Nullable Instant endedAt;
  TaskResult.@Nullable Failed failure;
  long startMillis;
  long fuzzEndMillis;
  long drainEndMillis;

  /**
   * The time after the end of the campaign's duration until which it fuzzes for lack of evidence.
   */
  long extensionMillis;

  int extensionCount;

  long seedCountBeforeExtension;
  long endMillis;

  /** Null unless a late upload or a resumption has reopened the campaign. */
  @Nullable End firstEnd;

  /** See {@link Submission#awaited}. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean verdictAcknowledged;

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long acknowledgedMillis;

  /** Whether a client that waits for the verdict has joined the campaign after its submission. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hasWaitingClient;

  /** See {@link isofarm.api.report.CampaignSummary#shortfall}. Decided at the first end. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable String shortfall;

  final WorkLedger work = new WorkLedger();

  /** The id of the latest lease, or 0. */
  long lastTaskId;

  /** Whether the campaign was resumed after its end, which lifts its deadline. */
  boolean resumed;

  /** By {@link Task#getJobId}, the unfinished jobs that have had a lease. */
  final NavigableMap<String, JobRecord> jobs = new TreeMap<>();

  final NavigableMap<JobClass, CoreUsage> usage = new TreeMap<>();

  /**
   * By host and worker id, the slots that have had a lease; empty without {@code max_instances}.
   */
  final NavigableMap<String, NavigableMap<String, NavigableSet<Integer>>> usedSlots =
      new TreeMap<>();

  final SightingLedger sightings = new SightingLedger();

  final CampaignGrouping grouping = new CampaignGrouping();
  final SeedLedger seeds = new SeedLedger();
  final CampaignCounters counters = new CampaignCounters();

  /** In order of acknowledgement. */
  final ArrayList<String> findingIds = new ArrayList<>();

  /** In order of publication. */
  final List<String> caseIds = new ArrayList<>();

  /** By {@link Task#getJobId}: this campaign's column of the verdict matrix. */
  final NavigableMap<String, RetestRecord> retests = new TreeMap<>();

  /** The {@link CampaignPlan#earlierFindingCount} of the latest plan. */
  int plannedFindingCount;

  /** See {@link CampaignPlan#repeatedJobIds}. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableSet<String> repeatedJobIds = new TreeSet<>();

  /** The workers whose last heartbeat announced an unsent sighting of this campaign (format 4). */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableSet<String> spoolingWorkerIds = new TreeSet<>();

  /** The workers that deregistered during this campaign (format 4). */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final List<StoppedWorker> stoppedWorkers = new ArrayList<>();

  final List<MigratedFailure> migratedFailures = new ArrayList<>();

  /** If not null, this record keeps only what later campaigns need; see {@link PruningPolicy}. */
  @Nullable ArchiveRef archive;

  /** Whether a finding was added, changed or deleted after {@link #archive} was written. */
  boolean archiveOutdated;

  /**
   * The result of {@link BaselinePolicy#hasCompleteComparison} before a pruning, deletion or
   * resumption (format 4).
   */
  @Nullable Boolean hadCompleteComparison;

  /** See {@link isofarm.coordinator.command.Pruning#failures}. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableMap<String, String> archivedFailures = new TreeMap<>();

  /** The offline results and checkpoints that {@link #archive} lacks. */
  final List<Command> deferredChanges = new ArrayList<>();

  /** The offline results and checkpoints that arrived after the campaign's end. */
  long amendmentCount;

  /** The cache of {@link FarmState#getMembers}. */
  @JsonIgnore @Nullable GroupMembers members;

  /** The cache of {@link FarmState#getBacklog}. */
  @JsonIgnore @Nullable Backlog backlog;

  /** The findings whose jobs {@link #backlog} must derive again. */
  @JsonIgnore final Set<String> changedFindingIds = new LinkedHashSet<>();

  /** By worker id, for the workers whose last task could not be set up. */
  final NavigableMap<String, SetupFailure> setupFailures = new TreeMap<>();

  /** How and when a campaign ended. */
  record End(CampaignState state, Instant time, long millis, TaskResult.@Nullable Failed failure) {}

  /** The immutable part. */
  record Header(int index, Submission submission, Instant submittedAt) {}

  /** A crash or hang of format 1, which is not a finding. The blob is in {@code StepCodec} form. */
  record MigratedFailure(TargetFailureSummary summary, @Nullable String scheduleHash) {}

  /** A worker's consecutive setup failures. */
  record SetupFailure(TaskResult.Failed last, int count, long lastMillis) {}

  /** The times of a worker's first contact and of its deregistration. */
  record StoppedWorker(long joinedMillis, long stoppedMillis) {}

  @JsonCreator
  CampaignRecord(@JsonProperty("header") Header header) {
    this.header = header;
  }

  /** Adds up the priorities of format 2 that have become one class. */
  @JsonSetter("usage")
  void readUsage(Map<String, CoreUsage> usageByName) {
    usageByName.forEach(
        (name, added) -> usage.merge(JobClass.parseName(name), added, CoreUsage::addUsage));
  }

  /** Notes a change of a finding, or of this campaign's jobs on it. */
  void markChanged(String findingId) {
    members = null;
    if (backlog != null) {
      changedFindingIds.add(findingId);
    }
  }

  /** Returns the index of the campaign with this id, or -1 if the text is not an id. */
  static int parseIndex(String id) {
    return ID_FORMAT.matcher(id).matches() ? Integer.parseInt(id.substring(1)) - 1 : -1;
  }

  String getId() {
    return "c" + (header.index() + 1);
  }

  /** Returns the uid of {@link QualifiedIds}, from fields that every stored format has. */
  String computeUid() {
    Submission submission = header.submission();
    String text =
        List.of(header.submittedAt(), submission.baseSeed(), submission.idempotencyKey())
            .toString();
    return BlobHash.computeHash(text.getBytes(UTF_8))
        .hex()
        .substring(0, QualifiedIds.UID_DIGIT_COUNT);
  }

  /** Returns the index of the campaign whose build is the baseline, or -1 if there is none. */
  int getBaselineIndex() {
    return baselineId == null ? -1 : parseIndex(baselineId);
  }

  boolean hasUsableBaseline() {
    return baselineId != null && !grouping.hasAbandonedComparison;
  }

  Campaign getCampaign() {
    return header.submission().campaign();
  }

  /**
   * Only a bundle proves that two campaigns test one build; a BUILD reply can stand for several.
   */
  BuildSummary getBuild() {
    return summarizeBuild(counters.build);
  }

  private BuildSummary summarizeBuild(String reply) {
    String bundleHash = header.submission().bundleHash();
    if (bundleHash == null) {
      return new BuildSummary(getId(), reply, getId());
    }
    Campaign campaign = getCampaign();
    ObjectNode target = Json.MAPPER.valueToTree(campaign.target());
    target.remove(List.of("directory", "bundle"));
    String identity =
        List.of(bundleHash, reply, target, campaign.isolation(), campaign.model()).toString();
    String hash = BlobHash.computeHash(identity.getBytes(UTF_8)).hex();
    return new BuildSummary(hash.substring(0, BUILD_ID_DIGIT_COUNT), reply, getId());
  }

  boolean hasSameBuild(CampaignRecord other) {
    return Objects.equals(header.submission().bundleHash(), other.header.submission().bundleHash())
        && counters.matchesBuildReplies(other.counters)
        && getBuild().id().equals(other.summarizeBuild(counters.build).id());
  }

  /** Returns whether nothing tells the builds apart. Without a bundle, that is no proof. */
  boolean seemsUnchangedSince(CampaignRecord earlier) {
    TargetSpec target = getCampaign().target();
    TargetSpec earlierTarget = earlier.getCampaign().target();
    return Objects.equals(
            header.submission().bundleHash(), earlier.header.submission().bundleHash())
        && (earlier.counters.containsBuildReplies(counters)
            || counters.overlapsTruncatedReplies(earlier.counters))
        && (earlier.counters.programDigests.isEmpty()
            || earlier.counters.programDigests.containsAll(counters.programDigests))
        && Objects.equals(target.binDir(), earlierTarget.binDir())
        && Objects.equals(target.jdbc(), earlierTarget.jdbc())
        && target.command().equals(earlierTarget.command())
        && target.env().equals(earlierTarget.env())
        && target.alternatives().equals(earlierTarget.alternatives())
        && target.settings().equals(earlierTarget.settings());
  }

  /** Returns whether the build differs from that of every earlier campaign with a verdict. */
  boolean hasUnreportedBuild(FarmState farm) {
    return farm.listCampaigns(getCampaign().name()).stream()
        .filter(
            earlier -> earlier.header.index() < header.index() && earlier.wasDeliveredBefore(this))
        .noneMatch(this::seemsUnchangedSince);
  }

  Optional<End> findFirstEnd() {
    return Optional.ofNullable(firstEnd)
        .or(
            () ->
                Optional.ofNullable(endedAt).map(time -> new End(state, time, endMillis, failure)));
  }

  /** Returns the end at which the campaign delivered its verdict. No client awaits a second end. */
  Optional<End> findDelivery() {
    return findFirstEnd()
        .filter(end -> end.state() == CampaignState.FINISHED && !lacksAcknowledgement());
  }

  boolean lacksAcknowledgement() {
    return (header.submission().awaited() || hasWaitingClient) && !verdictAcknowledged;
  }

  /**
   * Returns whether this campaign had delivered its verdict when {@code later} ended, or by now.
   */
  boolean wasDeliveredBefore(CampaignRecord later) {
    long limitMillis = later.findFirstEnd().map(End::millis).orElse(Long.MAX_VALUE);
    return findDelivery()
        .filter(end -> Math.max(end.millis(), acknowledgedMillis) <= limitMillis)
        .isPresent();
  }

  /** Returns whether the delivered verdict covered {@code finding}, which is of this campaign. */
  boolean hasReported(FindingRecord finding) {
    return findDelivery().filter(end -> !finding.acknowledgedAt.isAfter(end.time())).isPresent();
  }

  double getElapsedSeconds(long now) {
    return startedAt == null ? 0 : ((state.hasEnded() ? endMillis : now) - startMillis) / 1000.0;
  }

  /** Returns the record of a job, or an empty one that is not stored. */
  JobRecord getJob(String jobId) {
    JobRecord job = jobs.get(jobId);
    return job == null ? new JobRecord() : job;
  }

  long computeDurationEndMillis() {
    return startMillis + getCampaign().duration().toMillis() + extensionMillis;
  }

  /** Returns whether all of the campaign's {@code seeds} are issued; false without that key. */
  boolean hasIssuedAllSeeds() {
    Integer seedCount = getCampaign().seedCount();
    return seedCount != null && seeds.issuedCount >= seedCount;
  }
}

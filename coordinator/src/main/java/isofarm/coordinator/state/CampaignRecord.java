package isofarm.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.QualifiedIds;
import isofarm.api.campaign.Submission;
import isofarm.api.report.TargetFailureSummary;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.config.Campaign;
import isofarm.coordinator.command.ArchiveRef;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.queue.CoreUsage;
import isofarm.coordinator.queue.JobClass;
import isofarm.replication.BlobHash;
import isofarm.verdict.BuildId;
import isofarm.verdict.Guarantee;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One campaign. Times that end in {@code Millis} are {@link ClusterClock} milliseconds. */
@Stored
// Stored by formats 2 to 4.
@JsonIgnoreProperties({
  "missed_samples",
  "wall_offset_millis",
  "planned_finding_count",
  "repeated_job_ids",
  "had_complete_comparison",
  "archived_failures"
})
final class CampaignRecord {
  private static final int MAX_ID_LENGTH = 10;

  final Header header;
  @JsonIgnore private final String id;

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

  /** This campaign's part of the evidence table. Rows are only appended, until its archiving. */
  final List<ReplayRecord> replays = new ArrayList<>();

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final List<DeletedFinding> deletedFindings = new ArrayList<>();

  /** See {@link isofarm.api.campaign.CampaignDefinition#waivedIds}. */
  final List<String> waivedIds = new ArrayList<>();

  /**
   * See {@link Command.RecordVerdict}. Null until that command follows the campaign's latest end.
   */
  @Nullable NavigableSet<String> openRetestIds;

  /** See {@link Command.RecordVerdict}. */
  boolean isComplete;

  /** Whether the failures of the delivered verdict have been listed, even if there were none. */
  boolean hasReportedWaiver;

  /** Whether its verdict was reached before format 5; see {@link ConvertedVerdicts}. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean isConverted;

  /** By {@link Task#getJobId}; only for {@link Format4Rules}. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableMap<String, RetestRecord> retests = new TreeMap<>();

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

  /** The offline results and checkpoints that {@link #archive} lacks. */
  final List<Command> deferredChanges = new ArrayList<>();

  /** The offline results and checkpoints that arrived after the campaign's end. */
  long amendmentCount;

  /**
   * Whether a reliable case of an earlier campaign with an equal bundle is absent. An input that is
   * not stored has then changed, so this is another build.
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hasChangedBehavior;

  /** The cache of {@link #getBuildId}. */
  @JsonIgnore private @Nullable BuildId buildId;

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

  /**
   * A worker's consecutive setup failures.
   *
   * @param seedCount those of seeds; 0 before format 6
   */
  record SetupFailure(
      TaskResult.Failed last,
      int count,
      long lastMillis,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int seedCount) {
    /** Such a failure can also be that of a control build or a waived one. */
    boolean includesOtherJob() {
      return count > seedCount;
    }
  }

  /** The times of a worker's first contact and of its deregistration. */
  record StoppedWorker(long joinedMillis, long stoppedMillis) {}

  @JsonCreator
  CampaignRecord(@JsonProperty("header") Header header) {
    this.header = header;
    this.id = "c" + (header.index() + 1);
  }

  /** Adds up the priorities of format 2 that have become one class. */
  @JsonSetter("usage")
  void readUsage(Map<String, CoreUsage> usageByName) {
    usageByName.forEach(
        (name, added) -> usage.merge(JobClass.parseName(name), added, CoreUsage::addUsage));
  }

  /** Notes a change of a finding, or of this campaign's jobs on it. */
  void markChanged(String findingId) {

    if (backlog != null) {
      changedFindingIds.add(findingId);
    }
  }

  /** Returns the index of the campaign with this id, or -1 if the text is not an id. */
  static int parseIndex(String id) {
    // This is the pattern c[1-9][0-9]{0,8}. A lease parses its campaign's id about twenty times.
    if (id.length() < 2
        || id.length() > MAX_ID_LENGTH
        || id.charAt(0) != 'c'
        || id.charAt(1) == '0') {
      return -1;
    }
    int number = 0;
    for (int index = 1; index < id.length(); index++) {
      char digit = id.charAt(index);
      if (digit < '0' || digit > '9') {
        return -1;
      }
      number = 10 * number + digit - '0';
    }
    return number - 1;
  }

  String getId() {
    return id;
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

  /** Returns the id of the definition of the baseline that the campaign file names. */
  Optional<String> findNamedBaselineId() {
    return Optional.ofNullable(baselineId).filter(unused -> getCampaign().baseline() != null);
  }

  Guarantee getGuarantee() {
    return new Guarantee(
        getCampaign().isolation().toString(),
        getCampaign().model().toString(),
        new TreeMap<>(getCampaign().target().limits()).toString(),
        getCampaign().target().statementTimeout() + " " + getCampaign().target().startTimeout(),
        getCampaign().target().faultTolerance().toString());
  }

  BuildId getBuildId() {
    if (hasChangedBehavior) {
      return new BuildId(Definitions.describeCampaign(this).formatQualifiedId());
    }
    if (buildId == null || counters.hasChangedFiles) {
      buildId = new BuildId(Definitions.describeCampaign(this).computeBuildId());
    }
    return counters.variantId.isEmpty()
        ? buildId
        : new BuildId(buildId.digest() + "-" + counters.variantId);
  }

  /** Returns the hash of the bundle that holds the tested files, or null if they are unknown. */
  @Nullable String findBundleHash() {
    return counters.hasChangedFiles ? null : header.submission().bundleHash();
  }

  /** Returns whether the leader still has to submit a {@link Command.RecordVerdict}. */
  boolean lacksVerdictRecord() {
    return state.hasEnded()
        && archive == null
        && (openRetestIds == null || (!hasReportedWaiver && findDelivery().isPresent()));
  }

  /**
   * Returns the key of the campaigns that share findings, groups and waivers. The submit token has
   * its own namespace, since it can use a name before the admin token does.
   */
  String getSeriesName() {
    return (header.submission().restricted() ? "submit token\n" : "") + getCampaign().name();
  }

  Campaign getCampaign() {
    return header.submission().campaign();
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

  /**
   * Returns whether {@code finding} was stored when this campaign reached the verdict that it
   * delivered.
   */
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

package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.config.Campaign;
import isofarm.coordinator.queue.CoreUsage;
import isofarm.coordinator.queue.Priority;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One campaign. Times that end in {@code Millis} are {@link ClusterClock} milliseconds. */
@Stored
final class CampaignRecord {
  private static final Pattern ID_FORMAT = Pattern.compile("c[1-9]\\d{0,8}");

  final Header header;
  CampaignState state = CampaignState.QUEUED;
  @Nullable Instant startedAt;
  @Nullable Instant endedAt;
  TaskResult.@Nullable Failed failure;
  long startMillis;
  long fuzzEndMillis;
  long drainEndMillis;
  long endMillis;

  /** The id of the latest lease, or 0. */
  long lastTaskId;

  /** The {@link ClusterClock#getWallOffsetMillis} at the submission. */
  long wallOffsetMillis;

  /** Whether the campaign was resumed after its end, which lifts its deadline. */
  boolean resumed;

  /** By {@link Task#getJobId}, the unfinished jobs that have had a lease. */
  final NavigableMap<String, JobRecord> jobs = new TreeMap<>();

  final NavigableMap<Priority, CoreUsage> usage = new TreeMap<>();

  /**
   * By host and worker id, the slots that have had a lease; empty without {@code max_instances}.
   */
  final NavigableMap<String, NavigableMap<String, NavigableSet<Integer>>> usedSlots =
      new TreeMap<>();

  final SightingLedger sightings = new SightingLedger();
  final SeedLedger seeds = new SeedLedger();
  final CampaignCounters counters = new CampaignCounters();

  /** In order of acknowledgement. */
  final List<String> findingIds = new ArrayList<>();

  /** In order of publication. */
  final List<String> caseIds = new ArrayList<>();

  /** The cache of {@link FarmState#getBacklog}. */
  @JsonIgnore @Nullable Backlog backlog;

  /** By worker id, for the workers whose last task could not be set up. */
  final NavigableMap<String, SetupFailure> setupFailures = new TreeMap<>();

  /** The immutable part. */
  record Header(int index, Submission submission, Instant submittedAt) {}

  /** A worker's consecutive setup failures. */
  record SetupFailure(TaskResult.Failed last, int count, long lastMillis) {}

  @JsonCreator
  CampaignRecord(@JsonProperty("header") Header header) {
    this.header = header;
  }

  /** Returns the index of the campaign with this id, or -1 if the text is not an id. */
  static int parseIndex(String id) {
    return ID_FORMAT.matcher(id).matches() ? Integer.parseInt(id.substring(1)) - 1 : -1;
  }

  String getId() {
    return "c" + (header.index() + 1);
  }

  Campaign getCampaign() {
    return header.submission().campaign();
  }

  double getElapsedSeconds(long now) {
    return startedAt == null ? 0 : ((state.hasEnded() ? endMillis : now) - startMillis) / 1000.0;
  }

  /** Returns the record of a job, or an empty one that is not stored. */
  JobRecord getJob(String jobId) {
    JobRecord job = jobs.get(jobId);
    return job == null ? new JobRecord() : job;
  }

  /** Returns whether a new seed may be issued at {@code now}. */
  boolean isFuzzing(long now) {
    return state == CampaignState.FUZZING && now < fuzzEndMillis;
  }
}

package isofarm.coordinator.state;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import isofarm.api.campaign.CampaignState;
import isofarm.api.campaign.Submission;
import isofarm.api.work.CaseVerdict;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.config.Campaign;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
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

  /** Since when the campaign has had work but no lease. */
  @Nullable Long starvedSinceMillis;

  /** Whether the campaign was resumed after its end, which lifts its deadline. */
  boolean resumed;

  /** The slot time of the completed shrinks, and their number. */
  long shrinkMillis;

  int completedShrinkCount;

  final JobQueues jobs = new JobQueues();
  final SeedLedger seeds = new SeedLedger();
  final CampaignCounters counters = new CampaignCounters();

  /** In order of acknowledgement. */
  final List<String> findingIds = new ArrayList<>();

  /** In order of publication. */
  final List<String> caseIds = new ArrayList<>();

  final NavigableMap<String, ShapeRecord> shapes = new TreeMap<>();

  final NavigableMap<String, Integer> startedShrinksByType = new TreeMap<>();
  final NavigableMap<String, Integer> startedShrinksByGroup = new TreeMap<>();

  /** The predicted groups that have a published case. */
  final NavigableSet<String> publishedGroups = new TreeSet<>();

  /** When {@link ShrinkOrder} next sorts the queued shrinks. */
  long nextSortMillis;

  /** By case id. */
  final NavigableMap<String, RetestEntry> retests = new TreeMap<>();

  /** By worker id, for the workers whose last task could not be set up. */
  final NavigableMap<String, SetupFailure> setupFailures = new TreeMap<>();

  /** The immutable part. */
  record Header(int index, Submission submission, Instant submittedAt) {}

  /**
   * The retest of one earlier case.
   *
   * @param wasFixed whether the case counted as fixed when this campaign started
   */
  record RetestEntry(boolean wasFixed, TaskResult.@Nullable Retested result) {
    boolean isFailing() {
      return result != null && result.verdict() == CaseVerdict.STILL_FAILING;
    }

    boolean isFixed() {
      return result != null
          && (result.verdict() == CaseVerdict.FIXED
              || (wasFixed && result.verdict() == CaseVerdict.ABSENT));
    }
  }

  /** A worker's consecutive setup failures. */
  record SetupFailure(TaskResult.Failed last, int count, long retryMillis) {}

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

  ShapeRecord getShape(FindingRecord finding) {
    return requireNonNull(shapes.get(finding.upload.shape().key()));
  }

  void queueTask(Task task) {
    jobs.addJob(new Job(task, 0));
  }
}

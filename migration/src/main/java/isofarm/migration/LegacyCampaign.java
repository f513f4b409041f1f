package isofarm.migration;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.campaign.CampaignState;
import isofarm.base.Json;
import isofarm.migration.LegacyState.Job;
import isofarm.migration.LegacyState.Kind;
import isofarm.migration.LegacyState.Task;
import isofarm.migration.LegacyState.Worker;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A campaign of format 1. */
final class LegacyCampaign {
  private static final int MAX_SAMPLE_COUNT = 240;
  private static final int MAX_CRASH_COUNT = 32;

  JsonNode header = Json.MAPPER.missingNode();
  CampaignState state = CampaignState.QUEUED;
  @Nullable Instant startedAt;
  @Nullable Instant endedAt;
  @Nullable Failure failure;
  long startMillis;
  long fuzzEndMillis;
  long drainEndMillis;
  long endMillis;
  long lastTaskId;
  @Nullable Long starvedSinceMillis;
  boolean resumed;
  long shrinkMillis;
  int completedShrinkCount;
  long nextSortMillis;
  final Jobs jobs = new Jobs();
  final Seeds seeds = new Seeds();
  final Counters counters = new Counters();
  final List<String> findingIds = new ArrayList<>();
  final List<String> caseIds = new ArrayList<>();
  final NavigableMap<String, Shape> shapes = new TreeMap<>();
  final NavigableMap<String, Integer> startedShrinksByType = new TreeMap<>();
  final NavigableMap<String, Integer> startedShrinksByGroup = new TreeMap<>();
  final NavigableMap<String, Retest> retests = new TreeMap<>();
  final NavigableMap<String, SetupFailure> setupFailures = new TreeMap<>();

  record Failure(String type, String kind, String cause) {}

  record SetupFailure(Failure last, int count, long retryMillis) {}

  record Sample(double elapsedSeconds, long transactionCount, int patternCount, int caseCount) {}

  /** {@code result} is a null node until the retest has finished. */
  record Retest(boolean wasFixed, JsonNode result) {
    boolean hasVerdict(String verdict) {
      return result.path("verdict").asText().equals(verdict);
    }

    boolean isFixed() {
      return hasVerdict("fixed") || (wasFixed && hasVerdict("absent"));
    }
  }

  static final class Shape {
    final List<String> findingIds = new ArrayList<>();
    long offerCount;
  }

  static final class Jobs {
    final Map<Kind, List<Job>> queued = new TreeMap<>();
    final int[] leasedCounts = new int[Kind.values().length];
    long fuzzSurplusMillis;
  }

  /** Maps the first element of each range to its exclusive end. */
  static final class Ranges {
    final NavigableMap<Long, Long> ends = new TreeMap<>();

    boolean addValue(long value) {
      Map.Entry<Long, Long> previous = ends.floorEntry(value);
      if (previous != null && value < previous.getValue()) {
        return false;
      }
      long start = previous != null && previous.getValue() == value ? previous.getKey() : value;
      ends.put(start, requireNonNullElse(ends.remove(value + 1), value + 1));
      return true;
    }
  }

  static final class Seeds {
    long issuedCount;
    long completedCount;
    long reassignedCount;
    final Ranges failedNumbers = new Ranges();
    final NavigableMap<Long, String> failureCauses = new TreeMap<>();
    final NavigableMap<String, Ranges> offlineNumbers = new TreeMap<>();
  }

  static final class Crashes {
    long totalCount;
    final List<ObjectNode> entries = new ArrayList<>();
  }

  static final class Counters {
    String build = "";
    final ObjectNode statistics = Json.MAPPER.createObjectNode();
    long seedCount;
    long sightingCount;
    long skippedSightingCount;
    long uploadedBytes;
    int patternCount;
    final Crashes crashes = new Crashes();
    final List<Sample> samples = new ArrayList<>();
    double sampleIntervalSeconds = 1;
  }

  int getIndex() {
    return header.path("index").asInt();
  }

  String getId() {
    return "c" + (getIndex() + 1);
  }

  String getName() {
    return getSetting("name").asText();
  }

  long getBaseSeed() {
    return header.at("/submission/base_seed").asLong();
  }

  JsonNode getSetting(String path) {
    return header.at("/submission/campaign/" + path);
  }

  long getMillis(String settingPath) {
    return Duration.parse(getSetting(settingPath).asText()).toMillis();
  }

  double getElapsedSeconds(long now) {
    return startedAt == null ? 0 : ((state.hasEnded() ? endMillis : now) - startMillis) / 1000.0;
  }

  List<Job> getQueue(Kind kind) {
    return jobs.queued.computeIfAbsent(kind, unused -> new ArrayList<>());
  }

  Shape getShape(LegacyFinding finding) {
    return shapes.computeIfAbsent(finding.getShapeKey(), unused -> new Shape());
  }

  void queueTask(String type, LegacyFinding finding) {
    Task task = new Task(type, 0, getId(), 0, null, finding.id);
    getQueue(task.getKind()).add(new Job(task, 0));
  }

  int countQueued() {
    return jobs.queued.values().stream().mapToInt(List::size).sum();
  }

  int countLeased() {
    return Arrays.stream(jobs.leasedCounts).sum();
  }

  int countLeasedReplays() {
    return countLeased() - jobs.leasedCounts[Kind.FUZZ.ordinal()];
  }

  int countUnfinishedReplays() {
    return countLeasedReplays() + countQueued() - getQueue(Kind.FUZZ).size();
  }

  void recordBuild(JsonNode build) {
    if (counters.build.isEmpty()) {
      counters.build = build.asText();
    }
  }

  void countSeed(JsonNode outcome, long seed, @Nullable Worker worker) {
    recordBuild(outcome.path("build"));
    addCounts(counters.statistics, outcome.path("statistics"));
    counters.seedCount++;
    counters.sightingCount += outcome.path("sighting_count").asLong();
    counters.skippedSightingCount += outcome.path("skipped_sighting_count").asLong();
    if (outcome.hasNonNull("crash")) {
      countCrash(outcome.path("crash"), seed, worker == null ? "" : worker.identity.host());
    }
  }

  void sampleProgress(long now) {
    List<Sample> samples = counters.samples;
    double lastSeconds = samples.isEmpty() ? 0 : samples.get(samples.size() - 1).elapsedSeconds();
    if (getElapsedSeconds(now) - lastSeconds < counters.sampleIntervalSeconds) {
      return;
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      for (int index = MAX_SAMPLE_COUNT - 2; index >= 0; index -= 2) {
        samples.remove(index);
      }
      counters.sampleIntervalSeconds *= 2;
    }
    long transactionCount = counters.statistics.path("transaction_count").asLong();
    samples.add(
        new Sample(
            getElapsedSeconds(now), transactionCount, counters.patternCount, caseIds.size()));
  }

  private void countCrash(JsonNode crash, long seed, String host) {
    counters.crashes.totalCount++;
    List<ObjectNode> entries = counters.crashes.entries;
    String key = crash.path("cause").asText().replaceAll("(?<!status |code |signal |\\d)\\d+", "N");
    for (ObjectNode entry : entries) {
      if (entry.path("key").asText().equals(key)) {
        entry.put("count", entry.path("count").asLong() + 1);
        return;
      }
    }
    if (entries.size() < MAX_CRASH_COUNT) {
      ObjectNode entry = Json.MAPPER.createObjectNode().put("key", key).put("count", 1);
      entries.add(entry.put("seed", seed).put("host", host).set("example", crash));
    }
  }

  private static void addCounts(ObjectNode sums, JsonNode counts) {
    counts.forEachEntry(
        (name, count) -> {
          if (count.isObject()) {
            addCounts(sums.withObjectProperty(name), count);
          } else {
            sums.put(name, sums.path(name).asLong() + count.asLong());
          }
        });
  }
}

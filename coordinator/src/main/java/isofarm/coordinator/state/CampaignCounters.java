package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.api.report.ProgressSample;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.LogEntry;
import isofarm.coordinator.command.Outcome;
import isofarm.history.run.RunStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The sums over a campaign's seed results, in bounded memory. */
@Stored
@JsonIgnoreProperties("program_digests") // Stored by format 4.
final class CampaignCounters {
  private static final int MAX_SAMPLE_COUNT = 240;

  private static final int MIN_FAILED_RUN_COUNT = 20;
  private static final int MIN_COMMITS_PER_RUN = 5;
  private static final int MAX_BUILD_REPLY_COUNT = 64;

  /** Below 1, because a run can be preempted before it fails. */
  private static final double MIN_FAILED_RUN_SHARE = 0.9;

  /** A few failed starts of a waived build leave most sightings of each bug compared. */
  private static final double MAX_UNCOMPARED_RUN_SHARE = 0.2;

  /** The first {@code BUILD} reply. */
  String build = "";

  /** The other replies of a target with alternative settings. Empty before format 4. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableSet<String> otherBuildReplies = new TreeSet<>();

  /** A reply under each of some drawn settings; see {@link BuildReplies}. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableMap<String, String> repliesBySettings = new TreeMap<>();

  /** Whether two runs had the same reply. False before format 6. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hasRepeatedReply;

  /** Whether two runs with equal settings had different new replies. False before format 6. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hasVaryingReply;

  /** Empty unless a campaign with an equal bundle had other replies; see {@link BuildReplies}. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  String variantId = "";

  /** Whether a worker before format 6 ran other files than were stored, so the build is unknown. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hasChangedFiles;

  /** The runs with a sighting. 0 before format 5. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long sightingRunCount;

  /** By the id of a waived build, the runs with a sighting whose worker could not start it. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableMap<String, Long> uncomparedRunCounts = new TreeMap<>();

  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  long sandboxedSeedCount;

  /** The first reason that a worker has given for its native runs. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  @Nullable String sandboxProblem;

  /** The workers that have reported that they cannot use the sandbox for this build. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableSet<String> nativeWorkerIds = new TreeSet<>();

  RunStatistics statistics = RunStatistics.ZERO;
  long seedCount;

  /** The runs that a crash or a hang ended. */
  long targetFailureCount;

  long uploadedBytes;
  int patternCount;

  final List<ProgressSample> samples = new ArrayList<>();
  private double sampleIntervalSeconds = 1;

  /**
   * Returns whether the target crashes or hangs too early for further runs to show anything else.
   */
  boolean failsInEveryRun() {
    return seedCount >= MIN_FAILED_RUN_COUNT
        && targetFailureCount >= MIN_FAILED_RUN_SHARE * seedCount
        && statistics.committedCount() < MIN_COMMITS_PER_RUN * seedCount;
  }

  void addSeed(Outcome.Seed outcome) {
    if (build.isEmpty()) {
      build = outcome.build();
    }
    hasChangedFiles |= outcome.hasChangedFiles();
    if (!outcome.sightingCounts().isEmpty()) {
      sightingRunCount++;
      outcome.missingBuildIds().forEach(id -> uncomparedRunCounts.merge(id, 1L, Long::sum));
    }
    statistics = statistics.addCounts(outcome.statistics());
    seedCount++;
    sandboxedSeedCount += outcome.sandbox().isSandboxed() ? 1 : 0;
    if (sandboxProblem == null) {
      sandboxProblem = outcome.sandbox().problem();
    }
    targetFailureCount += outcome.endedByFailure() ? 1 : 0;
  }

  /** Returns the waived builds with which triage could not compare too many of the runs. */
  List<String> listUncomparedIds() {
    return uncomparedRunCounts.entrySet().stream()
        .filter(entry -> entry.getValue() > MAX_UNCOMPARED_RUN_SHARE * sightingRunCount)
        .map(Map.Entry::getKey)
        .toList();
  }

  void addOtherBuildReply(String reply) {
    if (!reply.isEmpty() && !reply.equals(build)) {
      otherBuildReplies.add(reply);
    }
    // Keeping the smallest replies makes the samples of two campaigns overlap.
    if (otherBuildReplies.size() > MAX_BUILD_REPLY_COUNT) {
      otherBuildReplies.pollLast();
    }
  }

  boolean hasBuildReply(String reply) {
    return build.equals(reply) || otherBuildReplies.contains(reply);
  }

  /** Returns whether this campaign had too many replies to record, and {@code other} shares one. */
  boolean overlapsTruncatedReplies(CampaignCounters other) {
    return otherBuildReplies.size() == MAX_BUILD_REPLY_COUNT
        && otherBuildReplies.stream().anyMatch(other::hasBuildReply);
  }

  /** Format 2 took no samples, and its log must give the same state as its snapshots. */
  static void sampleProgress(FarmState state, LogEntry entry) {
    if (entry.format() > 2 && entry.command() instanceof Command.Tick) {
      for (CampaignRecord campaign : state.listActiveCampaigns()) {
        campaign.counters.addSample(
            campaign.getElapsedSeconds(state.getNow()), campaign.caseIds.size());
      }
    }
  }

  /** Appends a sample if one is due. A full series halves its resolution. */
  private void addSample(double elapsedSeconds, int caseCount) {
    double lastSeconds = samples.isEmpty() ? 0 : samples.get(samples.size() - 1).elapsedSeconds();
    if (elapsedSeconds - lastSeconds < sampleIntervalSeconds) {
      return;
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      for (int index = MAX_SAMPLE_COUNT - 2; index >= 0; index -= 2) {
        samples.remove(index);
      }
      sampleIntervalSeconds *= 2;
    }
    samples.add(createSample(elapsedSeconds, caseCount));
  }

  /** Returns the series followed by the current counts, so that it ends at the totals. */
  List<ProgressSample> listSamples(double elapsedSeconds, int caseCount) {
    List<ProgressSample> series = new ArrayList<>(samples);
    series.add(createSample(elapsedSeconds, caseCount));
    return series;
  }

  /** Groups can merge and split later, so {@link ReportView} counts them. */
  private ProgressSample createSample(double elapsedSeconds, int caseCount) {
    return new ProgressSample(
        elapsedSeconds, statistics.transactionCount(), patternCount, caseCount, 0);
  }
}

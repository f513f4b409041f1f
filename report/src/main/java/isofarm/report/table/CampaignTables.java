package isofarm.report.table;

import static isofarm.report.table.Formats.formatCount;
import static isofarm.report.table.Formats.formatReplays;
import static isofarm.report.table.Formats.formatSeconds;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;

import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CampaignTotals;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.GroupSummary;
import isofarm.api.report.ProgressSample;
import isofarm.api.report.SeedCounts;
import isofarm.api.report.TargetFailureSummary;
import isofarm.base.Durations;
import isofarm.config.ConsistencyModel;
import isofarm.config.ExecutionRules;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The tables and facts of one campaign's report. */
public final class CampaignTables {
  private CampaignTables() {}

  /**
   * Returns the tables that have rows. They omit the groups that earlier campaigns reported as
   * fixed.
   */
  public static List<Table> listTables(CampaignReport report) {
    return Stream.of(
            tabulateGroups(report, /* fixedEarlier= */ false),
            tabulateUnreduced(report),
            tabulatePending(report),
            tabulateFailures(report))
        .filter(table -> !table.rows().isEmpty())
        .toList();
  }

  public static Table tabulateGroups(CampaignReport report, boolean fixedEarlier) {
    List<String> headers =
        List.of(
            "Status",
            "Bug",
            "Group",
            "Best case",
            "Txns",
            "Ops",
            "Label",
            "Replays",
            "Cases",
            "Sightings",
            "Retest",
            "Since",
            "Note");
    return new Table(
            fixedEarlier ? "Fixed earlier" : "Groups",
            headers,
            GroupRow.listGroups(report).stream()
                .filter(
                    row -> !row.group().provisional() && row.group().fixedEarlier() == fixedEarlier)
                .map(CampaignTables::formatGroup)
                .toList())
        .removeEmptyColumns();
  }

  /** Returns the provisional groups, which collect the unreduced findings by type of failure. */
  public static Table tabulateUnreduced(CampaignReport report) {
    return new Table(
            "Unreduced findings by type",
            List.of("Status", "Anomaly", "Id", "Findings", "Sightings", "Note"),
            GroupRow.listGroups(report).stream()
                .filter(row -> row.group().provisional() && !row.group().fixedEarlier())
                .map(CampaignTables::formatUnreduced)
                .toList())
        .removeEmptyColumns();
  }

  /** Returns the pending findings, with the shortest schedule first. */
  public static Table tabulatePending(CampaignReport report) {
    List<String> headers =
        List.of(
            "State", "Anomaly", "Finding", "Ops found", "Ops now", "Checkpoints", "Seed", "Detail");
    return new Table(
            "Pending findings",
            headers,
            report.pending().stream()
                .sorted(Comparator.comparing(FindingSummary::bestSize))
                .map(CampaignTables::formatFinding)
                .toList())
        .removeEmptyColumns();
  }

  private static Table tabulateFailures(CampaignReport report) {
    return new Table(
            "Target failures",
            List.of("Runs", "First seed", "Host", "Cause"),
            report.targetFailures().stream().map(CampaignTables::formatFailure).toList())
        .removeEmptyColumns();
  }

  public static String describeCampaign(CampaignSummary summary) {
    return (summary.build().isEmpty() ? "" : "Build " + summary.build() + ", ")
        + summary.isolation()
        + " checked as "
        + summary.model();
  }

  /**
   * Returns what the campaign covered and what became of its seeds.
   *
   * @param includesCommands false for HTML, which shows a count for each command instead
   */
  public static List<Fact> listFacts(CampaignReport report, boolean includesCommands) {
    CampaignSummary summary = report.summary();
    CampaignTotals totals = summary.totals();
    RunStatistics statistics = totals.statistics();
    List<Fact> facts = new ArrayList<>();
    facts.add(new Fact("Time", describeTime(summary)));
    facts.add(new Fact("Slot time", describeSlotTime(totals)));
    facts.add(new Fact("Seeds", describeSeeds(summary.seeds(), totals)));
    if (totals.sandboxedSeedCount() > 0 || totals.sandboxProblem() != null) {
      facts.add(new Fact("Sandbox", describeSandbox(totals)));
    }
    facts.add(new Fact("Transactions", describeTransactions(statistics)));
    facts.add(new Fact("Statements", describeStatements(statistics)));
    if (!statistics.errorCounts().isEmpty()) {
      facts.add(
          new Fact(
              "Errors",
              statistics.errorCounts().entrySet().stream()
                  .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                  .map(entry -> formatCount(entry.getValue()) + " x -" + entry.getKey())
                  .collect(joining("; "))));
    }
    if (!statistics.excuseCounts().isEmpty()) {
      facts.add(
          new Fact(
              "Excused",
              statistics.excuseCounts().entrySet().stream()
                  .map(
                      entry ->
                          formatCount(entry.getValue()) + " x " + entry.getKey().getDescription())
                  .collect(joining("; "))));
    }
    if (statistics.refusedSuspensionCount() > 0) {
      facts.add(
          new Fact(
              "Races",
              formatCount(statistics.refusedSuspensionCount())
                  + " without a suspension: "
                  + RunStatistics.SUSPENSION_REFUSAL));
    }
    if (includesCommands && statistics.statementCount() > 0) {
      facts.add(new Fact("Commands", describeVerbs(statistics)));
    }
    if (!statistics.evidence().faultCounts().isEmpty()) {
      facts.add(
          new Fact(
              "Faults",
              statistics.evidence().faultCounts().entrySet().stream()
                  .map(entry -> formatCount(entry.getValue(), entry.getKey()))
                  .collect(joining(", "))));
    }
    report
        .findStrongestModels()
        .ifPresent(models -> facts.add(new Fact("Models", describeModels(models))));
    if (totals.seedCount() > 0 && !report.progress().isEmpty()) {
      facts.add(new Fact("Coverage", describeCoverage(report.progress())));
    }
    if (totals.sightingCount() > 0) {
      facts.add(
          new Fact(
              "Sightings",
              formatCount(totals.sightingCount())
                  + " in the histories"
                  + formatPart(totals.replayedSightingCount(), "replayed")
                  + formatPart(summary.findingCount(), "saved for shrinking")
                  + formatPart(totals.skippedSightingCount(), "not saved")
                  + formatPart(totals.lostSightingCount(), "lost")));
    }
    if (summary.unfinishedTaskCount() > 0) {
      facts.add(
          new Fact(
              "Unfinished",
              formatCount(summary.unfinishedTaskCount(), "shrink, confirmation or retest task")));
    }
    return facts;
  }

  /** Returns what a draining campaign waits for. */
  public static String describeDrain(CampaignSummary summary) {
    long seedCount = summary.seeds().pending() + summary.seeds().leased();
    if (summary.unfinishedTaskCount() > 0) {
      return formatCount(summary.unfinishedTaskCount(), "shrink, confirmation or retest task");
    }
    return seedCount > 0 ? formatCount(seedCount, "seed") : "labels, further cases or uploads";
  }

  /** Describes the amount of fuzzing that the campaign has requested. */
  public static String describeLimit(CampaignSummary summary) {
    return summary.seedLimit() == null
        ? "duration " + Durations.formatDuration(summary.duration())
        : "until " + formatCount(summary.seedLimit(), "seed");
  }

  private static String describeTime(CampaignSummary summary) {
    return formatSeconds(summary.totals().fuzzSeconds())
        + " of fuzzing, "
        + formatSeconds(summary.elapsedSeconds())
        + " in all"
        + (summary.startedAt() == null ? "" : ", from " + Formats.formatTime(summary.startedAt()))
        + (summary.deadline() == null ? "" : ", due " + Formats.formatTime(summary.deadline()));
  }

  private static String describeSandbox(CampaignTotals totals) {
    String problem = totals.sandboxProblem();
    String share =
        formatCount(totals.sandboxedSeedCount()) + " of " + formatCount(totals.seedCount(), "run");
    if (problem == null) {
      return share;
    }
    return (totals.sandboxedSeedCount() == 0 ? "" : share + "; some workers' ")
        + ExecutionRules.describeFallback(problem);
  }

  private static String describeSlotTime(CampaignTotals totals) {
    Double previousSeconds = totals.previousFuzzingSlotSeconds();
    return formatSeconds(totals.fuzzingSlotSeconds())
        + " of fuzzing"
        + (previousSeconds == null
            ? ""
            : "; the previous campaign got " + formatSeconds(previousSeconds));
  }

  private static String describeSeeds(SeedCounts seeds, CampaignTotals totals) {
    return formatCount(seeds.issued())
        + " issued, "
        + formatCount(seeds.completed())
        + " completed"
        + formatPart(seeds.leased(), "running")
        + formatPart(seeds.pending(), "waiting")
        + formatPart(seeds.failed(), "failed")
        + formatPart(seeds.abandoned(), "abandoned")
        + formatPart(seeds.reassigned(), "reassigned")
        + formatPart(totals.targetFailureCount(), "ended by a target failure")
        + formatPart(totals.offlineSeedCount(), "more run during coordinator outages");
  }

  private static String describeTransactions(RunStatistics statistics) {
    long openCount =
        statistics.transactionCount()
            - statistics.committedCount()
            - statistics.abortedCount()
            - statistics.rolledBackCount()
            - statistics.unknownCount();
    return formatCount(statistics.transactionCount())
        + " begun, "
        + formatCount(statistics.committedCount())
        + " committed (commit rate "
        + Formats.formatShare(statistics.computeCommitRate())
        + ")"
        + formatPart(statistics.abortedCount(), "aborted")
        + formatPart(statistics.rolledBackCount(), "rolled back on purpose")
        + formatPart(statistics.unknownCount(), "unknown")
        + formatPart(openCount, "left open");
  }

  private static String describeStatements(RunStatistics statistics) {
    return formatCount(statistics.statementCount())
        + " sent"
        + formatPart(statistics.blockedCount(), "blocked");
  }

  private static String describeModels(List<ConsistencyModel> models) {
    return models.isEmpty()
        ? "none held"
        : models.stream()
            .map(String::valueOf)
            .collect(joining(" and ", "strongest that held: ", ""));
  }

  private static String describeVerbs(RunStatistics statistics) {
    Map<Boolean, String> namesByUse =
        Arrays.stream(Verb.values())
            .collect(
                partitioningBy(
                    verb -> statistics.countExercised(verb) > 0,
                    mapping(Verb::name, joining(" "))));
    String unusedNames = namesByUse.getOrDefault(false, "");
    return namesByUse.get(true) + (unusedNames.isEmpty() ? "" : "; not exercised: " + unusedNames);
  }

  /** The time of the last new pattern tells whether a longer campaign would have covered more. */
  private static String describeCoverage(List<ProgressSample> samples) {
    int patternCount = samples.get(samples.size() - 1).patternCount();
    ProgressSample first =
        samples.stream()
            .filter(sample -> sample.patternCount() == patternCount)
            .findFirst()
            .orElseThrow();
    return formatCount(patternCount, "conflict, wait and abort pattern")
        + (patternCount == 0
            ? ""
            : ", the last new one after " + formatSeconds(first.elapsedSeconds()));
  }

  private static String formatPart(long count, String description) {
    return count == 0 ? "" : ", " + formatCount(count) + " " + description;
  }

  private static List<Cell> formatGroup(GroupRow row) {
    GroupSummary group = row.group();
    Optional<CaseSummary> best = row.findBestCase();
    int caseCount = group.caseIds().size() + group.maskedCaseIds().size();
    Function<Function<CaseSummary, Cell>, Cell> formatBest =
        formatter -> best.map(formatter).orElse(Cell.ofText(""));
    return List.of(
        Cell.ofBadge(row.describeStatus()),
        Cell.ofText(group.title()),
        Cell.ofLink(group.id(), ReportPaths.getGroupPage(group.id())),
        formatBest.apply(each -> Cell.ofLink(each.id(), ReportPaths.getCasePage(each.id()))),
        formatBest.apply(each -> Cell.ofCount(each.size().transactionCount())),
        formatBest.apply(each -> Cell.ofCount(each.size().operationCount())),
        formatBest.apply(each -> Cell.ofBadge(each.label())),
        // A retested case's own counts are those of the old build, and would contradict "fixed".
        caseCount == 0
            ? Cell.ofText("")
            : formatBest.apply(each -> Cell.ofNumber(formatReplays(each.replays()))),
        Cell.ofCount(caseCount),
        Cell.ofCount(group.sightingCount()),
        Cell.ofDetail(row.describeRetest()),
        Cell.ofDetail(row.describeRegressionRange()),
        Cell.ofDetail(group.note()));
  }

  private static List<Cell> formatUnreduced(GroupRow row) {
    GroupSummary group = row.group();
    return List.of(
        Cell.ofBadge(row.describeStatus()),
        Cell.ofText(group.anomaly()),
        Cell.ofLink(group.id(), ReportPaths.getGroupPage(group.id())),
        Cell.ofCount(group.pendingIds().size()),
        Cell.ofCount(group.sightingCount()),
        Cell.ofDetail(group.note()));
  }

  private static List<Cell> formatFinding(FindingSummary finding) {
    return List.of(
        Cell.ofBadge(finding.state()),
        Cell.ofText(finding.anomaly()),
        Cell.ofLink(finding.id(), ReportPaths.getPendingPage(finding.id())),
        Cell.ofCount(finding.size().operationCount()),
        Cell.ofCount(finding.bestSize().operationCount()),
        Cell.ofCount(finding.checkpointCount()),
        Cell.ofNumber(Long.toString(finding.seed())),
        Cell.ofText(describeDetail(finding)));
  }

  private static String describeDetail(FindingSummary finding) {
    if (finding.failureCause() != null) {
      return finding.failureCause();
    }
    return finding.confirmation() == null
        ? ""
        : finding.confirmation().label() + ", " + formatReplays(finding.confirmation().replays());
  }

  private static List<Cell> formatFailure(TargetFailureSummary failure) {
    return List.of(
        Cell.ofCount(failure.count()),
        Cell.ofNumber(Long.toString(failure.seed())),
        Cell.ofText(failure.host()),
        Cell.ofFirstLine(failure.cause()));
  }
}

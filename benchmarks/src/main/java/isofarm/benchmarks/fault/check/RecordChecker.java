package isofarm.benchmarks.fault.check;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Runs every check on a directory of traffic logs. The last reads in it are the final state.
 *
 * @param clockError the largest difference between the clocks of two recording machines
 * @param isRecordComplete whether the directory has the whole log of every worker
 */
public record RecordChecker(Duration leaseTimeout, Duration clockError, boolean isRecordComplete) {
  /** With a task type, the name of the count of tasks whose worker died while it held them. */
  public static final String UNREPORTED_PREFIX = "tasks never reported by their worker: ";

  /** With the tested and the other campaign's ids, the name of a count of comparisons. */
  public static final String ABSENCE_FORMAT = "schedules of %s absent on the build of %s";

  public static final String COMPARISONS = "schedules compared with another build";
  public static final String UNANSWERED_UPLOADS = "uploads without a reply";
  public static final String UNDRAINED_CAMPAIGNS = "campaigns with unfinished tasks";
  public static final String REASSIGNMENT_TIME =
      "a dead worker's last heartbeat to the next lease of its seed";

  public Verdict checkDirectory(Path directory) throws IOException {
    TrafficRecord record = TrafficRecord.readDirectory(directory, clockError);
    Verdict verdict = new Verdict(isRecordComplete);
    List<RecordedLease> leases = RecordedLease.listLeases(record);
    Map<String, RecordedCall> reports = record.findLastReplies(RecordedCall.GET_REPORT);
    verdict.checkRule("the record has a lease", !leases.isEmpty(), directory);
    leases.stream()
        .map(RecordedLease::getCampaignId)
        .distinct()
        .forEach(
            id ->
                verdict.checkRule(
                    "the record has each campaign's final state", reports.containsKey(id), id));
    verdict.countEvents("processes", record.listLogs().size());
    record.listLogs().forEach(log -> verdict.countEvents("calls", log.calls().size()));
    new FindingCheck(record, verdict).checkFindings(leases);
    LabelCheck.checkLabels(record, verdict, leases);
    reports.forEach((id, report) -> new SeedCheck(record, verdict, id, leases).checkSeeds(report));
    new LeaseCheck(record, verdict, leaseTimeout).checkLeases(leases);
    new ShrinkCheck(record, verdict).checkShrinks(leases);
    reports.forEach(new CompletionCheck(record, verdict, leases)::checkCampaign);
    InstanceLimitCheck.checkLimits(record, verdict, leases);
    Latencies.measureLatencies(record, verdict, leases);
    leases.forEach(lease -> countComparison(verdict, lease));
    return verdict;
  }

  private static void countComparison(Verdict verdict, RecordedLease lease) {
    lease
        .findPossiblyRecorded("compared")
        .ifPresent(
            report -> {
              verdict.countEvents(COMPARISONS, 1);
              if (report.result().at("/result/verdict").asText().equals("absent")) {
                verdict.countEvents(
                    ABSENCE_FORMAT.formatted(
                        lease.getTask().path("campaign_id").asText(),
                        lease.getTask().path("definition_id").asText()),
                    1);
              }
            });
  }
}

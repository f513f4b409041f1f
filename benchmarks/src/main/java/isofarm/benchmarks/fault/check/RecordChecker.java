package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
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

  /** With the last good and the first bad campaign's ids, the name of a count of backdatings. */
  public static final String BACKDATING_FORMAT = "cases backdated to between %s and %s";

  public static final String BACKDATINGS = "cases backdated";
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
    leases.stream()
        .flatMap(lease -> lease.findPossiblyRecorded("backdated").stream())
        .forEach(report -> countBackdating(verdict, report.result()));
    return verdict;
  }

  private static void countBackdating(Verdict verdict, JsonNode result) {
    verdict.countEvents(BACKDATINGS, 1);
    verdict.countEvents(
        BACKDATING_FORMAT.formatted(
            result.path("last_good_campaign_id").asText(),
            result.path("first_bad_campaign_id").asText()),
        1);
  }
}

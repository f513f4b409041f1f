package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** P4: no seed is dropped, and each result is counted once. */
final class SeedCheck {
  private final TrafficRecord record;
  private final Verdict verdict;
  private final String campaignId;
  private final Map<Long, List<RecordedLease>> leasesBySeed;

  SeedCheck(TrafficRecord record, Verdict verdict, String campaignId, List<RecordedLease> leases) {
    this.record = record;
    this.verdict = verdict;
    this.campaignId = campaignId;
    leasesBySeed =
        leases.stream()
            .filter(
                lease -> lease.getType().equals("fuzz") && lease.getCampaignId().equals(campaignId))
            .collect(Collectors.groupingBy(RecordedLease::getSeed));
  }

  void checkSeeds(RecordedCall finalReport) {
    Map<Long, RecordedCall> results = new HashMap<>();
    leasesBySeed.forEach(
        (seed, leases) -> {
          List<RecordedCall> recorded =
              leases.stream()
                  .flatMap(lease -> lease.findRecorded("fuzzed").stream())
                  .map(RecordedLease.Report::call)
                  .toList();
          verdict.checkRule(
              "P4 at most one result of a seed is recorded", recorded.size() <= 1, seed, recorded);
          recorded.forEach(call -> results.put(seed, call));
        });
    List<SeedLedger> ledgers =
        record.listReplies(RecordedCall.GET_SEEDS).stream()
            .filter(read -> read.id().equals(campaignId))
            .map(SeedLedger::fromReply)
            .toList();
    ledgers.forEach(ledger -> checkLedger(ledger, results));
    JsonNode summary = finalReport.reply().path("summary");
    if (Set.of("finished", "cancelled", "failed").contains(summary.path("state").asText())) {
      SeedLedger last = ledgers.get(ledgers.size() - 1);
      checkFinalLedger(last);
      checkTotals(last, finalReport);
    } else {
      verdict.countEvents("campaigns that had not ended, whose totals are not checked", 1);
    }
    summary
        .path("seeds")
        .properties()
        .forEach(
            count -> verdict.countEvents("seeds " + count.getKey(), count.getValue().asLong()));
    verdict.countEvents("seeds run offline", summary.at("/totals/offline_seed_count").asLong());
  }

  private void checkLedger(SeedLedger ledger, Map<Long, RecordedCall> results) {
    RecordedCall read = ledger.read();
    verdict.checkRule("P4 a ledger accounts for every issued seed", ledger.isConsistent(), read);
    leasesBySeed.forEach(
        (seed, leases) -> {
          String state = ledger.getState(seed);
          RecordedCall result = results.get(seed);
          if (result != null && record.isBefore(result.repliedMicros(), read.sentMicros())) {
            verdict.checkRule(
                "P4 a recorded seed is completed in every later ledger",
                state.equals("completed"),
                seed,
                state,
                result,
                read);
          } else if (record.isBefore(leases.get(0).grant().repliedMicros(), read.sentMicros())) {
            verdict.checkRule(
                "P4 a leased seed is in every later ledger", !state.equals("missing"), seed, read);
          }
        });
  }

  private void checkFinalLedger(SeedLedger ledger) {
    verdict.checkRule(
        "P4 an ended campaign has no pending or leased seed",
        ledger.streamSeeds("pending").count() + ledger.streamSeeds("leased").count() == 0,
        ledger.read());
    ledger
        .streamSeeds("completed")
        .forEach(
            seed ->
                verdict.checkRuleOnCompleteRecord(
                    "P4 a worker reported each completed seed",
                    summarizeStatements(seed).getCount() > 0,
                    campaignId,
                    seed));
  }

  /** Returns the statement counts of the results, one of which the coordinator has recorded. */
  private LongSummaryStatistics summarizeStatements(long seed) {
    List<RecordedLease> leases = leasesBySeed.getOrDefault(seed, List.of());
    List<RecordedLease.Report> reports =
        leases.stream().flatMap(lease -> lease.findRecorded("fuzzed").stream()).toList();
    return (reports.isEmpty()
            ? leases.stream().flatMap(lease -> lease.findPossiblyRecorded("fuzzed").stream())
            : reports.stream())
        .mapToLong(report -> countStatements(report.result()))
        .summaryStatistics();
  }

  private void checkTotals(SeedLedger ledger, RecordedCall report) {
    Map<String, Long> sentOffline = new HashMap<>();
    Map<String, Long> recordedOffline = new HashMap<>();
    for (RecordedCall call : record.listCalls(RecordedCall.OFFLINE_RESULT)) {
      String key = call.request().path("worker_id") + " " + call.request().path("sequence_number");
      if (call.id().equals(campaignId)) {
        sentOffline.put(key, countStatements(call.request().path("result")));
        if (record.isBefore(call.repliedMicros(), report.sentMicros())) {
          recordedOffline.put(key, sentOffline.get(key));
        }
      }
    }
    long minimum = recordedOffline.values().stream().mapToLong(Long::longValue).sum();
    long maximum = sentOffline.values().stream().mapToLong(Long::longValue).sum();
    for (long seed : ledger.streamSeeds("completed").toArray()) {
      LongSummaryStatistics statements = summarizeStatements(seed);
      if (statements.getCount() > 0) {
        minimum += statements.getMin();
        maximum += statements.getMax();
      }
    }
    JsonNode totals = report.reply().at("/summary/totals");
    long offlineCount = totals.path("offline_seed_count").asLong();
    checkTotal("statements", countStatements(totals), minimum, maximum);
    checkTotal("offline seeds", offlineCount, recordedOffline.size(), sentOffline.size());
    long completedCount = ledger.streamSeeds("completed").count();
    checkTotal(
        "leased seeds",
        totals.path("seed_count").asLong() - offlineCount,
        completedCount,
        completedCount);
  }

  private void checkTotal(String name, long total, long minimum, long maximum) {
    verdict.checkRule(
        "P4 the totals include every recorded result",
        total >= minimum,
        campaignId,
        name,
        total,
        minimum);
    verdict.checkRuleOnCompleteRecord(
        "P4 the totals count no result twice", total <= maximum, campaignId, name, total, maximum);
  }

  private static long countStatements(JsonNode result) {
    return result.at("/statistics/statement_count").asLong();
  }
}

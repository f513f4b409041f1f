package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** On each host, at most {@code max_instances} slots hold leases of a campaign at once. */
final class InstanceLimitCheck {
  private InstanceLimitCheck() {}

  static void checkLimits(TrafficRecord record, Verdict verdict, List<RecordedLease> leases) {
    Map<String, Integer> limits = new HashMap<>();
    for (RecordedCall call : record.listReplies(RecordedCall.GET_DEFINITION)) {
      limits.put(call.id(), call.reply().at("/campaign/target/max_instances").asInt());
    }
    // For each campaign and host, the time until which each slot certainly held a lease.
    Map<String, Map<String, Long>> endMicrosByHost = new HashMap<>();
    for (RecordedLease lease :
        leases.stream()
            .sorted(Comparator.comparingLong(each -> each.grant().repliedMicros()))
            .toList()) {
      int limit = limits.getOrDefault(lease.getCampaignId(), 0);
      if (limit > 0) {
        JsonNode request = lease.grant().request();
        Map<String, Long> endMicros =
            endMicrosByHost.computeIfAbsent(
                lease.getCampaignId() + request.at("/worker/host"), unused -> new HashMap<>());
        endMicros.put(
            request.at("/worker/id") + " " + request.path("slot_index"), findEndMicros(lease));
        endMicros.values().removeIf(micros -> micros < lease.grant().repliedMicros());
        verdict.checkRule(
            "a host uses at most max_instances slots",
            endMicros.size() <= limit,
            lease.grant(),
            endMicros.keySet());
      }
    }
  }

  /** Returns 0 without a recorded result, because the lease may then have ended at any time. */
  private static long findEndMicros(RecordedLease lease) {
    return lease.reports().stream().anyMatch(RecordedLease.Report::isRecorded)
        ? lease.reports().stream().mapToLong(report -> report.call().sentMicros()).min().orElse(0)
        : 0;
  }
}

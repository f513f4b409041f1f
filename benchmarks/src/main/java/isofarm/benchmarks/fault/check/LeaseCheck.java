package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** P4: a silent worker loses its tasks after the lease timeout, and a live one keeps them. */
final class LeaseCheck {
  /** Heartbeats reach the log in batches, and a new leader may lack the last ones. */
  private static final long EARLY_MICROS = 3_000_000;

  /** The 3 s after which a job other than a seed gets a second holder, less one election. */
  private static final long BACKUP_MICROS = 2_000_000;

  /** The silence after which a draining campaign takes back a seed. */
  private static final long DRAIN_SILENCE_MICROS = 10_000_000;

  private static final long LATE_MICROS = 10_000_000;

  /** A lease whose reply takes this long can end because heartbeats omit it. */
  private static final long OMISSION_MICROS = 15_000_000;

  private final TrafficRecord record;
  private final Verdict verdict;
  private final long timeoutMicros;
  private final Outages outages;
  private final Map<String, List<RecordedCall>> heartbeats;
  private final Map<String, RecordedCall> lastCalls = new HashMap<>();
  private final Map<String, List<SeedLedger>> ledgers;

  LeaseCheck(TrafficRecord record, Verdict verdict, Duration leaseTimeout) {
    this.record = record;
    this.verdict = verdict;
    timeoutMicros = leaseTimeout.toNanos() / 1000;
    outages = new Outages(record);
    heartbeats =
        record.listReplies(RecordedCall.HEARTBEAT).stream()
            .collect(Collectors.groupingBy(RecordedCall::process));
    ledgers =
        record.listReplies(RecordedCall.GET_SEEDS).stream()
            .map(SeedLedger::fromReply)
            .collect(Collectors.groupingBy(ledger -> ledger.read().id()));
    for (ProcessLog log : record.listLogs()) {
      log.calls().stream()
          .max(Comparator.comparingLong(RecordedCall::sentMicros))
          .ifPresent(call -> lastCalls.put(log.name(), call));
    }
  }

  void checkLeases(List<RecordedLease> leases) {
    outages
        .streamDurations()
        .forEach(
            micros -> verdict.addTime("period of over 1 s without a reply to any worker", micros));
    for (RecordedCall exchange : record.listReplies(RecordedCall.EXCHANGE)) {
      verdict.checkRule(
          "P4 an exchange answers each report, and grants only what it asked for",
          exchange.hasMatchingReply(),
          exchange);
    }
    Map<Long, RecordedLease> byTaskId = new HashMap<>();
    Map<String, RecordedLease> byJob = new HashMap<>();
    for (RecordedLease lease : leases) {
      RecordedLease sameId = byTaskId.put(lease.getTaskId(), lease);
      verdict.checkRule(
          "P4 a task id is leased once", sameId == null, lease.getTask(), lease.grant());
      checkReports(lease);
      RecordedLease previous = byJob.put(lease.getJobName(), lease);
      if (previous != null) {
        checkReassignment(previous, lease.grant());
        checkExpiry(previous, lease.grant().sentMicros());
      }
    }
    byJob.values().forEach(lease -> checkExpiry(lease, RecordedCall.NEVER));
    leases.stream()
        .filter(lease -> lease.getType().equals("reduce"))
        .collect(Collectors.groupingBy(RecordedLease::getFindingId))
        .values()
        .forEach(this::checkAttempts);
  }

  /** Only a drain runs several attempts at one reduction, and only after the first has missed. */
  private void checkAttempts(List<RecordedLease> attempts) {
    for (int index = 1; index < attempts.size(); index++) {
      RecordedLease next = attempts.get(index);
      boolean isDraining =
          hasDrained(attempts.get(0), 0, next.grant().repliedMicros() + BACKUP_MICROS);
      for (RecordedLease earlier : attempts.subList(0, index)) {
        if (!earlier.getJobName().equals(next.getJobName())
            && !(isDraining && earlier.getTask().path("miss_count").asInt() > 0)) {
          checkReassignment(earlier, next.grant());
        }
      }
    }
  }

  private void checkReports(RecordedLease lease) {
    boolean isFenced = lease.reports().stream().anyMatch(RecordedLease.Report::isFenced);
    boolean isRecorded = lease.reports().stream().anyMatch(RecordedLease.Report::isRecorded);
    verdict.checkRule(
        "P4 a result is recorded or fenced, never both",
        !(isFenced && isRecorded),
        lease.getTask());
    verdict.countEvents("results fenced", isFenced ? 1 : 0);
    if (lease.reports().isEmpty() && !isDeregistered(lease)) {
      verdict.countEvents(RecordChecker.UNREPORTED_PREFIX + lease.getType(), 1);
    }
  }

  private void checkReassignment(RecordedLease lease, RecordedCall nextGrant) {
    boolean isReturned =
        lease.reports().stream()
            .anyMatch(
                report ->
                    !report.isFenced()
                        && !record.isBefore(nextGrant.repliedMicros(), report.call().sentMicros()));
    boolean isOmitted =
        lease.grant().repliedMicros() - lease.grant().sentMicros()
            > Math.min(OMISSION_MICROS, timeoutMicros) - EARLY_MICROS;
    if (isReturned || isOmitted || isDeregistered(lease)) {
      return;
    }
    long heardMicros = lease.grant().sentMicros();
    long longestSilence = 0;
    for (RecordedCall heartbeat : heartbeats.getOrDefault(lease.grant().process(), List.of())) {
      if (heartbeat.sentMicros() > heardMicros
          && heartbeat.repliedMicros() < nextGrant.repliedMicros()) {
        longestSilence = Math.max(longestSilence, heartbeat.repliedMicros() - heardMicros);
        heardMicros = heartbeat.sentMicros();
      }
    }
    longestSilence = Math.max(longestSilence, nextGrant.repliedMicros() - heardMicros);
    boolean isSeed = lease.getType().equals("fuzz");
    boolean hasExpired = longestSilence >= timeoutMicros - EARLY_MICROS;
    if (isSeed
        && !hasExpired
        && !isRestarted(lease, nextGrant)
        && hasDrained(lease, heardMicros, nextGrant.repliedMicros())) {
      verdict.checkRule(
          "P4 a drain reassigns a seed only after 10 s of silence",
          longestSilence >= DRAIN_SILENCE_MICROS - EARLY_MICROS,
          lease.getTask(),
          longestSilence,
          nextGrant);
    } else if (isSeed) {
      verdict.checkRule(
          "P4 a seed is reassigned only after the lease timeout",
          hasExpired || isRestarted(lease, nextGrant),
          lease.getTask(),
          longestSilence,
          nextGrant);
    } else if (lease.reports().stream().anyMatch(RecordedLease.Report::isRecorded)) {
      // Without a recorded result, a job of higher priority may have preempted this one.
      verdict.checkRule(
          "P5 a job gets a second holder only if the first is silent",
          longestSilence >= BACKUP_MICROS,
          lease.getTask(),
          longestSilence,
          nextGrant);
    }
    if (lease.reports().isEmpty() && getLastCall(lease).sentMicros() < nextGrant.repliedMicros()) {
      verdict.addTime(
          isSeed
              ? RecordChecker.REASSIGNMENT_TIME
              : "a dead worker's last heartbeat to the next lease of its other jobs",
          nextGrant.repliedMicros() - heardMicros);
    }
  }

  /** Checks the ledgers that were read while a dead worker's seed had no later lease. */
  private void checkExpiry(RecordedLease lease, long nextLeaseMicros) {
    if (!lease.getType().equals("fuzz") || !lease.reports().isEmpty()) {
      return;
    }
    long silentMicros = getLastCall(lease).sentMicros();
    for (SeedLedger ledger : ledgers.getOrDefault(lease.getCampaignId(), List.of())) {
      RecordedCall read = ledger.read();
      if (record.isBefore(read.repliedMicros(), nextLeaseMicros)
          && outages.measureUptime(silentMicros, read.sentMicros()) > timeoutMicros + LATE_MICROS) {
        boolean hasExpired =
            !ledger.getState(lease.getSeed()).equals("leased")
                || hasLostLease(silentMicros + timeoutMicros - EARLY_MICROS, read.repliedMicros());
        verdict.checkRuleOnCompleteRecord(
            "P4 a dead worker's seed is not leased after the timeout",
            hasExpired,
            lease.getTask(),
            read);
      }
    }
  }

  /** Returns whether a worker may have been granted a lease in this period without learning it. */
  private boolean hasLostLease(long startMicros, long endMicros) {
    return record.listCalls(RecordedCall.LEASE).stream()
        .anyMatch(
            call ->
                call.hasLostAttempt()
                    && call.sentMicros() > startMicros - OMISSION_MICROS
                    && call.sentMicros() < endMicros);
  }

  private RecordedCall getLastCall(RecordedLease lease) {
    return lastCalls.getOrDefault(lease.grant().process(), lease.grant());
  }

  /**
   * Returns whether another process named the holder after its last call, and before the next
   * grant.
   */
  private boolean isRestarted(RecordedLease lease, RecordedCall nextGrant) {
    JsonNode holderId = lease.grant().request().at("/worker/id");
    return holderId.isTextual()
        && heartbeats.values().stream()
            .flatMap(List::stream)
            .anyMatch(
                heartbeat ->
                    heartbeat.request().path("predecessor_id").equals(holderId)
                        && !heartbeat.process().equals(lease.grant().process())
                        && heartbeat.sentMicros() > getLastCall(lease).sentMicros()
                        && heartbeat.sentMicros() < nextGrant.repliedMicros());
  }

  /**
   * Returns whether a heartbeat's reply between {@code heardMicros} and {@code endMicros} showed
   * that the campaign of {@code lease} had stopped fuzzing.
   */
  private boolean hasDrained(RecordedLease lease, long heardMicros, long endMicros) {
    return heartbeats.values().stream()
        .flatMap(List::stream)
        .filter(heartbeat -> record.isBefore(heardMicros, heartbeat.sentMicros()))
        .filter(heartbeat -> record.isBefore(lease.grant().repliedMicros(), heartbeat.sentMicros()))
        .filter(heartbeat -> !record.isBefore(endMicros, heartbeat.repliedMicros()))
        .map(heartbeat -> heartbeat.reply().path("fuzzing_campaign_ids"))
        .anyMatch(
            ids ->
                ids.isArray()
                    && ids.valueStream()
                        .noneMatch(id -> id.asText().equals(lease.getCampaignId())));
  }

  private boolean isDeregistered(RecordedLease lease) {
    return getLastCall(lease).route().equals(RecordedCall.DEREGISTER);
  }
}

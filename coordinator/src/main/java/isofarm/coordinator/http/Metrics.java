package isofarm.coordinator.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import isofarm.api.campaign.CampaignState;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CampaignTotals;
import isofarm.api.report.FindingSummary;
import isofarm.api.report.FindingTimes;
import isofarm.api.status.ReplicaSummary;
import isofarm.api.status.WorkerSummary;
import isofarm.coordinator.leader.Services;
import isofarm.report.ci.ReportVerdict;
import isofarm.verdict.FailOn;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Prometheus metrics. Each scrape builds them from the state, so they need no maintenance. */
final class Metrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final List<Double> LATENCY_QUANTILES = List.of(0.5, 0.99, 1.0);

  /** An older campaign is archived, so each scrape would read its files. */
  private static final Duration VERDICT_RETENTION = Duration.ofDays(7);

  private final Services services;
  private final RequestMetrics requests;

  Metrics(Services services, RequestMetrics requests) {
    this.services = services;
    this.requests = requests;
  }

  String formatMetrics() throws IOException {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {

      ReplicaSummary replica = services.monitor().describeReplica();
      addReplica(registry, replica);
      // Only the leader reports the shared state, so that a sum over the replicas is correct.
      if (replica.state() == ReplicaSummary.State.LEADER) {
        addWorkers(registry, services.state().readLocal(view -> view.getReports().listWorkers()));
        addCampaigns(
            registry, services.state().readLocal(view -> view.getReports().listCampaigns()));
      }
      return requests.formatMetrics() + registry.scrape();
    } finally {
      registry.close();
    }
  }

  private static void addReplica(MeterRegistry registry, ReplicaSummary replica) {
    addGauge(registry, "replica.open", replica.state() == ReplicaSummary.State.CLOSED ? 0 : 1);
    addGauge(registry, "replica.leader", replica.state() == ReplicaSummary.State.LEADER ? 1 : 0);
    addGauge(registry, "replica.term", replica.term());
    addGauge(registry, "replica.applied.index", replica.appliedIndex());
    addGauge(registry, "replica.missing.blobs", replica.missingBlobCount());
    addGauge(registry, "replica.disk.used.bytes", replica.diskBytes());
    addGauge(registry, "replica.disk.free.bytes", replica.freeBytes());
  }

  private static void addWorkers(MeterRegistry registry, List<WorkerSummary> workers) {
    List<WorkerSummary> live = workers.stream().filter(WorkerSummary::live).toList();
    addGauge(registry, "workers", live.size(), "state", "live");
    addGauge(registry, "workers", workers.size() - live.size(), "state", "lost");
    addGauge(registry, "slots", live.stream().mapToInt(WorkerSummary::slotCount).sum());
    addGauge(
        registry,
        "spooled.findings",
        live.stream().mapToInt(WorkerSummary::spooledFindingCount).sum());
    for (WorkerSummary worker : live) {
      String[] tags = {"worker", worker.id(), "host", worker.host()};
      registry.counter("isofarm.worker.seeds", tags).increment((double) worker.seedCount());
      registry
          .counter("isofarm.worker.transactions", tags)
          .increment((double) worker.transactionCount());
      registry.counter("isofarm.worker.fuzz.seconds", tags).increment(worker.fuzzSeconds());
    }
  }

  /** Reports the active campaigns, and the newest one of each name. */
  private void addCampaigns(MeterRegistry registry, List<CampaignSummary> campaigns)
      throws IOException {
    for (CampaignState state :
        List.of(CampaignState.QUEUED, CampaignState.FUZZING, CampaignState.DRAINING)) {
      long count = campaigns.stream().filter(campaign -> campaign.state() == state).count();
      addGauge(registry, "campaigns", count, "state", state.toString());
    }
    Instant verdictCutoff = Instant.now().minus(VERDICT_RETENTION);
    Set<String> names = new HashSet<>();
    for (CampaignSummary campaign : campaigns) {
      if (names.add(campaign.name()) || !campaign.state().hasEnded()) {
        String[] tags = {"campaign", campaign.id(), "name", campaign.name()};
        addCampaign(registry, campaign, tags);
        if (!campaign.state().hasEnded()) {
          addQueue(registry, campaign, tags);
        }
        if (campaign.endedAt() == null || campaign.endedAt().isAfter(verdictCutoff)) {
          addVerdict(
              registry,
              services
                  .archives()
                  .readCampaign(campaign.id(), view -> view.getReports().getReport(campaign.id())),
              tags);
        }
        List<FindingTimes> times =
            services
                .state()
                .readLocal(view -> view.getReports().listFindings(campaign.id()))
                .stream()
                .map(FindingSummary::times)
                .toList();
        addLatencies(registry, "acknowledgement", times, FindingTimes::acknowledgedAt, tags);
        addLatencies(registry, "publication", times, FindingTimes::publishedAt, tags);
      }
    }
  }

  private static void addCampaign(
      MeterRegistry registry, CampaignSummary campaign, String... tags) {
    CampaignTotals totals = campaign.totals();
    Map.of(
            "seeds", totals.seedCount(),
            "failed.seeds", campaign.seeds().failed(),
            "reassigned.seeds", campaign.seeds().reassigned(),
            "transactions", totals.statistics().transactionCount(),
            "statements", totals.statistics().statementCount(),
            "sightings", totals.sightingCount(),
            "target.failures", totals.targetFailureCount(),
            "uploaded.bytes", totals.uploadedBytes())
        .forEach(
            (name, count) ->
                registry.counter("isofarm.campaign." + name, tags).increment(count.doubleValue()));
    addGauge(registry, "campaign.active", campaign.state().hasEnded() ? 0 : 1, tags);
    addGauge(registry, "campaign.findings", campaign.findingCount(), tags);
    addGauge(registry, "campaign.cases", campaign.caseCount(), tags);
    addGauge(registry, "campaign.unfinished.tasks", campaign.unfinishedTaskCount(), tags);
  }

  private void addQueue(MeterRegistry registry, CampaignSummary campaign, String... tags) {
    addGauge(registry, "campaign.fuzzing.slots", campaign.fuzzingSlotCount(), tags);
    addGauge(registry, "campaign.pending.seeds", campaign.seeds().pending(), tags);
    Duration missing =
        services.state().readLocal(view -> view.computeMissingSlotTime(campaign.id()));
    addGauge(registry, "campaign.missing.slot.seconds", missing.toSeconds(), tags);
    if (campaign.deadline() != null) {
      addGauge(
          registry,
          "campaign.deadline.timestamp.seconds",
          campaign.deadline().getEpochSecond(),
          tags);
    }
  }

  /** The verdict is that of the dashboard. A running campaign has one only if it fails. */
  private static void addVerdict(MeterRegistry registry, CampaignReport report, String... tags) {
    List<FailOn> failOn =
        report.summary().failOn().isEmpty() ? List.of(FailOn.ANY) : report.summary().failOn();
    long failingCount =
        report.groups().stream().filter(group -> ReportVerdict.failsBuild(group, failOn)).count();
    addGauge(registry, "campaign.failing.groups", failingCount, tags);
    if (failingCount > 0 || report.summary().state().hasEnded()) {
      addGauge(
          registry,
          "campaign.exit.code",
          ReportVerdict.judgeReport(report, failOn).getExitCode(),
          tags);
    }
  }

  /** Adds exact quantiles of the time from sighting to {@code stage}. */
  private static void addLatencies(
      MeterRegistry registry,
      String stage,
      List<FindingTimes> findings,
      Function<FindingTimes, @Nullable Instant> getStageTime,
      String... tags) {
    List<Duration> latencies = new ArrayList<>();
    for (FindingTimes times : findings) {
      Instant stageTime = getStageTime.apply(times);
      if (times.sightedAt() != null && stageTime != null) {
        latencies.add(Duration.between(times.sightedAt(), stageTime));
      }
    }
    if (latencies.isEmpty()) {
      return;
    }
    Collections.sort(latencies);
    for (double quantile : LATENCY_QUANTILES) {
      Duration latency = latencies.get((int) Math.ceil(quantile * latencies.size()) - 1);
      double seconds = Math.max(0, latency.toSeconds() + latency.toMillisPart() / 1000.0);
      Gauge.builder("isofarm.finding." + stage + ".seconds", () -> seconds)
          .tags(tags)
          .tag("quantile", Double.toString(quantile))
          .register(registry);
    }
  }

  private static void addGauge(MeterRegistry registry, String name, Number value, String... tags) {
    Gauge.builder("isofarm." + name, () -> value).tags(tags).register(registry);
  }
}

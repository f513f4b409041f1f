package isofarm.coordinator.http;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import isofarm.api.report.CampaignSummary;
import isofarm.api.report.CampaignTotals;
import isofarm.api.status.ReplicaSummary;
import isofarm.api.status.WorkerSummary;
import isofarm.coordinator.leader.Services;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Prometheus metrics. Each scrape builds them from the state, so they need no maintenance. */
final class Metrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final Services services;
  private final Map<Integer, LongAdder> replyCounts = new ConcurrentHashMap<>();

  Metrics(Services services) {
    this.services = services;
  }

  void countReply(int httpStatus) {
    replyCounts.computeIfAbsent(httpStatus, unused -> new LongAdder()).increment();
  }

  String formatMetrics() {
    PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try {
      new JvmMemoryMetrics().bindTo(registry);
      new ProcessorMetrics().bindTo(registry);
      replyCounts.forEach(
          (status, count) ->
              registry
                  .counter("isofarm.http.replies", "status", status.toString())
                  .increment(count.doubleValue()));
      ReplicaSummary replica = services.monitor().describeReplica();
      addReplica(registry, replica);
      // Only the leader reports the shared state, so that a sum over the replicas is correct.
      if (replica.state() == ReplicaSummary.State.LEADER) {
        addWorkers(registry, services.state().readLocal(view -> view.getReports().listWorkers()));
        addCampaigns(
            registry, services.state().readLocal(view -> view.getReports().listCampaigns()));
      }
      return registry.scrape();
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
  }

  /** Reports the active campaigns, and the newest one of each name. */
  private static void addCampaigns(MeterRegistry registry, List<CampaignSummary> campaigns) {
    Set<String> names = new HashSet<>();
    for (CampaignSummary campaign : campaigns) {
      if (names.add(campaign.name()) || !campaign.state().hasEnded()) {
        addCampaign(registry, campaign, "campaign", campaign.id(), "name", campaign.name());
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

  private static void addGauge(MeterRegistry registry, String name, Number value, String... tags) {
    Gauge.builder("isofarm." + name, () -> value).tags(tags).register(registry);
  }
}

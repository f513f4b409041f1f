package isofarm.migration;

import static isofarm.migration.LegacyState.requireCondition;
import static isofarm.migration.LegacyState.requireValue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.api.campaign.CampaignState;
import isofarm.base.Durations;
import isofarm.base.Json;
import isofarm.migration.LegacyCampaign.Failure;
import isofarm.migration.LegacyCampaign.SetupFailure;
import isofarm.migration.LegacyState.Job;
import isofarm.migration.LegacyState.Kind;
import isofarm.migration.LegacyState.Lease;
import isofarm.migration.LegacyState.Task;
import isofarm.migration.LegacyState.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The workers, leases and results of format 1. */
record LegacyLeaseRules(LegacyState state) {
  private static final int SUSPECT_FAILURE_COUNT = 2;
  static final int MAX_FAILURE_COUNT = 5;
  private static final long OMISSION_TIMEOUT_MILLIS = 15_000;
  private static final long LOST_WORKER_RETENTION_MILLIS = 3_600_000;

  void leaseTask(JsonNode request) {
    if (request.hasNonNull("previous")) {
      recordResult(request.path("previous"));
    }
    Worker worker = registerWorker(request.path("worker"));
    String requestId = request.path("request_id").asText();
    List<Lease> held = state.listLeases(worker);
    requireCondition(held.stream().noneMatch(lease -> lease.grant.requestId().equals(requestId)));
    new LegacyCampaignRules(state).startCampaigns();
    List<LegacyCampaign> runnable = new ArrayList<>(state.listRunnableCampaigns());
    runnable.sort(
        Comparator.comparingInt(LegacyCampaign::countLeased)
            .thenComparingLong(campaign -> campaign.lastTaskId));
    double slotCount = (double) state.countLiveSlots() / Math.max(1, runnable.size());
    Predicate<Job> isEligible =
        job -> !isSuspect(job) || held.stream().noneMatch(lease -> isSuspect(lease.grant.job()));
    for (LegacyCampaign campaign : runnable) {
      SetupFailure failure = campaign.setupFailures.get(worker.identity.id());
      if (request.path("slot_index").asInt()
              >= campaign.getSetting("target/max_instances").asInt(Integer.MAX_VALUE)
          || (failure != null && state.getNow() < failure.retryMillis())) {
        continue;
      }
      Job job =
          new LegacyJobSelection(state, campaign).selectJob(slotCount, isEligible).orElse(null);
      Kind kind = job == null ? Kind.FUZZ : job.task().getKind();
      if ((job == null && campaign.state == CampaignState.DRAINING)
          || (request.path("standby").asBoolean() && kind != Kind.SHRINK)) {
        continue;
      }
      JsonNode parameters = request.path("proposals").get(campaign.getId());
      if (job != null) {
        campaign.getQueue(kind).remove(job);
        campaign.seeds.reassignedCount += kind == Kind.FUZZ ? 1 : 0;
        grantLease(worker, requestId, job);
      } else if (parameters != null) {
        long seed = campaign.getBaseSeed() + campaign.seeds.issuedCount++;
        grantLease(
            worker,
            requestId,
            new Job(new Task("fuzz", 0, campaign.getId(), seed, parameters, null), 0));
      }
      return;
    }
  }

  void recordResult(JsonNode report) {
    Lease lease = state.leases.get(report.path("task_id").asLong());
    if (lease == null || !lease.grant.workerId().equals(report.path("worker_id").asText())) {
      return;
    }
    JsonNode outcome = report.path("outcome");
    JsonNode result = outcome.has("result") ? outcome.path("result") : outcome;
    switch (result.path("type").asText()) {
      case "released" -> releaseLease(lease);
      case "failed" -> recordFailure(lease, Json.MAPPER.convertValue(result, Failure.class));
      default -> recordSuccess(lease, result);
    }
  }

  void applyHeartbeat(JsonNode heartbeat) {
    Worker worker = registerWorker(heartbeat.path("worker"));
    worker.spooledFindingCount = heartbeat.path("spooled_finding_count").asInt();
    Map<Long, Long> progressByTask = new HashMap<>();
    heartbeat
        .path("tasks")
        .forEach(
            task ->
                progressByTask.put(task.path("task_id").asLong(), task.path("progress").asLong()));
    long timeoutMillis = Math.min(OMISSION_TIMEOUT_MILLIS, state.timeouts.lease().toMillis());
    for (Lease lease : state.listLeases(worker)) {
      Long progress = progressByTask.get(lease.getTask().taskId());
      if (progress != null) {
        recordProgress(lease, progress);
      } else if (++lease.omissionCount >= 2
          && state.getNow() - lease.listedMillis >= timeoutMillis) {
        releaseLease(lease);
      }
    }
  }

  void expireWorkers() {
    for (Worker worker : List.copyOf(state.workers.values())) {
      long silentMillis = state.getNow() - worker.heardMillis;
      if (worker.live && silentMillis >= state.timeouts.lease().toMillis()) {
        worker.live = false;
        String cause = "the worker on " + worker.identity.host() + " stopped responding";
        state.listLeases(worker).forEach(lease -> failLease(lease, cause));
      } else if (!worker.live && silentMillis >= LOST_WORKER_RETENTION_MILLIS) {
        removeWorker(worker.identity.id());
      }
    }
  }

  void removeWorker(String workerId) {
    state.listLeases(requireValue(state.workers.get(workerId))).forEach(this::releaseLease);
    state.workers.remove(workerId);
    state.campaigns.forEach(campaign -> campaign.setupFailures.remove(workerId));
  }

  void endLease(Lease lease) {
    Task task = lease.getTask();
    state.leases.remove(task.taskId());
    requireValue(state.workers.get(lease.grant.workerId())).taskIds.remove(task.taskId());
    LegacyCampaign.Jobs jobs = state.getCampaign(task.campaignId()).jobs;
    long heldMillis = state.getNow() - lease.grant.startMillis();
    jobs.leasedCounts[task.getKind().ordinal()]--;
    jobs.fuzzSurplusMillis += task.getKind() == Kind.FUZZ ? heldMillis : -heldMillis;
  }

  void releaseLease(Lease lease) {
    requeueLease(lease, lease.grant.job().failureCount());
  }

  private static boolean isSuspect(Job job) {
    return job.failureCount() >= SUSPECT_FAILURE_COUNT;
  }

  private Worker registerWorker(JsonNode identity) {
    Worker worker =
        state.workers.computeIfAbsent(identity.path("id").asText(), unused -> new Worker());
    worker.identity = Json.MAPPER.convertValue(identity, LegacyState.Identity.class);
    worker.live = true;
    worker.heardMillis = state.getNow();
    return worker;
  }

  private void grantLease(Worker worker, String requestId, Job job) {
    Task queued = job.task();
    LegacyCampaign campaign = state.getCampaign(queued.campaignId());
    long taskId = state.nextTaskId++;
    if (queued.getKind() == Kind.SHRINK) {
      LegacyFinding finding = state.getFinding(queued.findingId());
      finding.state = "shrinking";
      finding.checkpointTaskId = taskId;
      if (queued.taskId() == 0) {
        campaign.startedShrinksByType.merge(finding.getAnomaly(), 1, Integer::sum);
        campaign.startedShrinksByGroup.merge(finding.getPredictedGroup(), 1, Integer::sum);
      }
    }
    Task task =
        new Task(
            queued.type(),
            taskId,
            queued.campaignId(),
            queued.seed(),
            queued.parameters(),
            queued.findingId());
    state.leases.put(
        taskId,
        new Lease(
            new LegacyState.Grant(
                new Job(task, job.failureCount()),
                worker.identity.id(),
                requestId,
                state.getNow())));
    worker.taskIds.add(taskId);
    campaign.lastTaskId = taskId;
    campaign.jobs.leasedCounts[task.getKind().ordinal()]++;
  }

  private void recordProgress(Lease lease, long progress) {
    lease.omissionCount = 0;
    lease.listedMillis = state.getNow();
    if (progress != lease.progress) {
      lease.progress = progress;
      lease.progressMillis = state.getNow();
      return;
    }
    LegacyCampaign campaign = state.getCampaign(lease.getTask().campaignId());
    Duration timeout =
        state
            .timeouts
            .progress()
            .plusMillis(campaign.getMillis("target/start_timeout"))
            .plusMillis(campaign.getMillis("target/statement_timeout"));
    if (state.getNow() - lease.progressMillis >= timeout.toMillis()) {
      failLease(lease, "the task made no progress for " + Durations.formatDuration(timeout));
    }
  }

  private void recordSuccess(Lease lease, JsonNode result) {
    Task task = lease.getTask();
    LegacyCampaign campaign = state.getCampaign(task.campaignId());
    switch (task.type() + " " + result.path("type").asText()) {
      case "fuzz seed" -> {
        campaign.seeds.completedCount++;
        campaign.countSeed(result, task.seed(), state.workers.get(lease.grant.workerId()));
      }
      case "shrink shrunk" -> {
        campaign.shrinkMillis += state.getNow() - lease.grant.startMillis();
        campaign.completedShrinkCount++;
        new LegacyFindingRules(state).recordCase(task, result);
      }
      case "shrink not-reproduced" ->
          new LegacyFindingRules(state)
              .endShrink(state.getFinding(task.findingId()), "not-reproduced");
      case "confirm replayed" -> state.getFinding(task.findingId()).confirmation = result;
      case "retest retested" -> new LegacyGroupRules(state).recordRetest(task, result);
      default -> throw new LegacyState.RefusedException();
    }
    endLease(lease);
    campaign.setupFailures.remove(lease.grant.workerId());
  }

  private void recordFailure(Lease lease, Failure failure) {
    if (!failure.kind().equals("error")) {
      LegacyCampaign campaign = state.getCampaign(lease.getTask().campaignId());
      SetupFailure previous = campaign.setupFailures.get(lease.grant.workerId());
      int count = previous == null ? 0 : previous.count();
      long retryMillis = state.getNow() + (250L << Math.min(count, 8));
      campaign.setupFailures.put(
          lease.grant.workerId(), new SetupFailure(failure, count + 1, retryMillis));
      if (lease.getTask().getKind() == Kind.FUZZ
          && !new LegacyCampaignRules(state).failsEverywhere(campaign)) {
        releaseLease(lease);
        return;
      }
    }
    failLease(lease, failure.cause());
  }

  private void failLease(Lease lease, String lastCause) {
    int failureCount = lease.hasStoredCheckpoint ? 1 : lease.grant.job().failureCount() + 1;
    if (failureCount < MAX_FAILURE_COUNT) {
      requeueLease(lease, failureCount);
      return;
    }
    endLease(lease);
    Task task = lease.getTask();
    String cause = failureCount + " attempts failed; the last: " + lastCause;
    ObjectNode result = Json.MAPPER.createObjectNode();
    result.putObject("replays").put("runs", 0).put("hits", 0);
    switch (task.getKind()) {
      case FUZZ -> {
        LegacyCampaign campaign = state.getCampaign(task.campaignId());
        campaign.seeds.failedNumbers.addValue(task.seed() - campaign.getBaseSeed());
        if (campaign.seeds.failureCauses.size() < 100) {
          campaign.seeds.failureCauses.put(task.seed(), cause);
        }
      }
      case SHRINK -> {
        state.getFinding(task.findingId()).failureCause = cause;
        new LegacyFindingRules(state).endShrink(state.getFinding(task.findingId()), "failed");
      }
      case CONFIRM ->
          state.getFinding(task.findingId()).confirmation =
              result.put("type", "replayed").put("label", "flaky");
      case RETEST ->
          new LegacyGroupRules(state)
              .recordRetest(
                  task,
                  result
                      .put("type", "retested")
                      .put("verdict", "inconclusive")
                      .put("reason", cause)
                      .putNull("control_replays"));
    }
  }

  private void requeueLease(Lease lease, int failureCount) {
    endLease(lease);
    Task task = lease.getTask();
    state.getCampaign(task.campaignId()).getQueue(task.getKind()).add(new Job(task, failureCount));
    if (task.getKind() == Kind.SHRINK) {
      state.getFinding(task.findingId()).state = "queued";
    }
  }
}

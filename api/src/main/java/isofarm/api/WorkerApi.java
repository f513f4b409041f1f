package isofarm.api;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.api.finding.Checkpoint;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.ScheduleSize;
import isofarm.api.work.Exchange;
import isofarm.api.work.ExchangeReply;
import isofarm.api.work.Heartbeat;
import isofarm.api.work.HeartbeatReply;
import isofarm.api.work.OfflineResult;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;

/**
 * The calls of a worker. Each is idempotent and blocks until the leader answers. It throws {@link
 * CoordinatorUnavailableException} without a leader, and {@link ApiException} if it is refused.
 */
public interface WorkerApi {
  HeartbeatReply sendHeartbeat(Heartbeat heartbeat) throws InterruptedException;

  ExchangeReply exchangeTasks(Exchange exchange) throws InterruptedException;

  void reportOfflineResult(String campaignId, OfflineResult result) throws InterruptedException;

  /** Releases the worker's leases and removes it from the status. */
  void deregisterWorker(String workerId) throws InterruptedException;

  CampaignDefinition getDefinition(String campaignId) throws InterruptedException;

  OfferReply offerFingerprints(String campaignId, Offer offer) throws InterruptedException;

  /** Returns the finding's id once the finding is durable on a majority of the replicas. */
  String uploadFinding(String campaignId, FindingUpload upload) throws InterruptedException;

  /** Returns the size of the finding's best schedule, which may be smaller than the given one. */
  ScheduleSize saveCheckpoint(String findingId, Checkpoint checkpoint) throws InterruptedException;

  /** Adds and cancels replay jobs of a task, and collects their results. */
  ReplayBatchReply exchangeReplays(ReplayBatch batch) throws InterruptedException;

  /** Returns the finding as it was uploaded, in {@code FindingFormat} form. */
  byte[] downloadFinding(String findingId) throws InterruptedException;

  /** Returns the finding's best checkpoint, or its full history if it has none. */
  Counterexample getBestSchedule(String findingId) throws InterruptedException;

  /** Returns the result of the finding's reduce task, or its best schedule if there is none. */
  Counterexample getReducedSchedule(String findingId) throws InterruptedException;

  /** Returns the schedule of a retest task: a case, a retained schedule or a pending finding. */
  Case getRetestCase(String findingId, boolean retained) throws InterruptedException;

  /** Returns the smallest reliable schedule of a case, or throws {@code NOT_FOUND}. */
  Case getConfirmedCase(String caseId) throws InterruptedException;
}

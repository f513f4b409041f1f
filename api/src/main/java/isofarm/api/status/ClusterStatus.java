package isofarm.api.status;

import isofarm.api.report.CampaignSummary;
import java.util.List;

/**
 * The cluster as one replica sees it.
 *
 * @param campaigns newest first
 */
public record ClusterStatus(
    List<ReplicaSummary> replicas, List<WorkerSummary> workers, List<CampaignSummary> campaigns) {}

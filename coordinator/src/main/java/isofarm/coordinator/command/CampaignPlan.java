package isofarm.coordinator.command;

import isofarm.api.work.Task;
import java.util.List;

/**
 * The retests that the leader has chosen for a campaign.
 *
 * @param earlierFindingCount the findings of the ended earlier campaigns that the choice covers
 */
public record CampaignPlan(List<Task.Retest> retests, int earlierFindingCount) {}

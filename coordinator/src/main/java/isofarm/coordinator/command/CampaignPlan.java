package isofarm.coordinator.command;

import isofarm.api.work.Task;
import java.util.List;

/** What the leader decided at a campaign's start. */
public record CampaignPlan(List<Task.Retest> retests) {}

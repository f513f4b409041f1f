package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import isofarm.api.work.Task;
import java.util.List;

/** The retests that the leader had chosen for a campaign, in formats 2 to 4. */
@JsonIgnoreProperties({"earlier_finding_count", "repeated_job_ids"})
public record CampaignPlan(List<Task.Retest> retests) {}

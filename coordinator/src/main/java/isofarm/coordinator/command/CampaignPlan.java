package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import isofarm.api.work.Task;
import java.util.List;

/**
 * The retests that the leader has chosen for a campaign.
 *
 * @param earlierFindingCount the findings of the ended earlier campaigns that the choice covers
 * @param repeatedJobIds the retests of unreduced findings that have passed an earlier one
 */
public record CampaignPlan(
    List<Task.Retest> retests,
    int earlierFindingCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> repeatedJobIds) {}

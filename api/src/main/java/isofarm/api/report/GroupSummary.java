package isofarm.api.report;

import java.util.List;

/**
 * One group, as of one campaign.
 *
 * @param sightingCount the offers of this group's shapes in this campaign
 * @param caseIds this campaign's cases in the group, best first; may be empty
 * @param retests the earlier cases that this campaign retests
 */
public record GroupSummary(
    String id,
    String anomaly,
    GroupStatus status,
    boolean muted,
    String note,
    String firstCampaignId,
    long sightingCount,
    List<String> caseIds,
    List<RetestSummary> retests) {}

package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The id of a group and an administrator's edits. {@link GroupMembers} derives its findings. */
@Stored
final class GroupRecord {
  final String id;
  final String campaignName;

  /** Null until the group is muted or unmuted. */
  @Nullable Boolean muted;

  /** The latest campaign that had started when {@link #muted} was set. Null before format 4. */
  @Nullable Integer mutedCampaignIndex;

  String note = "";

  /** The group that took over this one's findings. */
  @Nullable String mergedInto;

  /** The findings that a provisional group had at its edits. Their later groups inherit those. */
  final NavigableSet<String> editedFindingIds = new TreeSet<>();

  @JsonCreator
  GroupRecord(@JsonProperty("id") String id, @JsonProperty("campaign_name") String campaignName) {
    this.id = id;
    this.campaignName = campaignName;
  }
}

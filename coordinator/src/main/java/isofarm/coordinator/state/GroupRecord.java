package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The id of a group and an administrator's edits. {@link GroupMembers} derives its findings. */
@Stored
final class GroupRecord {
  final String id;
  final String campaignName;

  /** Null until the group is muted or unmuted. */
  @Nullable Boolean muted;

  /**
   * The latest campaign that had finished or shown the group when {@link #muted} was set. Null for
   * a muting before format 4, until the next campaign starts.
   */
  @Nullable Integer mutedCampaignIndex;

  /** For a provisional group, the group into which each of its findings was merged (format 4). */
  final NavigableMap<String, String> mergeTargetIds = new TreeMap<>();

  String note = "";

  /** The group that took over this one's findings. */
  @Nullable String mergedInto;

  /** The findings that a provisional group had at its edits. Their later groups inherit those. */
  final NavigableSet<String> editedFindingIds = new TreeSet<>();

  /** The latest campaign that the muting covered when one of the group's findings was deleted. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  int coveredCampaignIndex;

  /** The variants that the muting covered at such deletions. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final List<List<String>> coveredVariantKeys = new ArrayList<>();

  /** The reproductions that replace the deleted findings of a muted provisional group. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableSet<String> mutedSuccessorIds = new TreeSet<>();

  @JsonCreator
  GroupRecord(@JsonProperty("id") String id, @JsonProperty("campaign_name") String campaignName) {
    this.id = id;
    this.campaignName = campaignName;
  }

  /** Returns the edited findings without those that a later note or merge has added. */
  List<String> listMutedFindingIds() {
    return editedFindingIds.stream()
        .filter(
            findingId ->
                mutedCampaignIndex == null
                    || mutedSuccessorIds.contains(findingId)
                    || CampaignRecord.parseIndex(findingId.split("-", 2)[0]) <= mutedCampaignIndex)
        .toList();
  }
}

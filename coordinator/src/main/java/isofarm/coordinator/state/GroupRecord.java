package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The id of a group and an administrator's edits. {@link CampaignSeries} derives its findings. */
@Stored
@JsonIgnoreProperties({"covered_campaign_index", "covered_variant_keys"}) // Stored by format 4.
final class GroupRecord {
  final String id;
  final String campaignName;

  /**
   * The gate appends this to the cause keys of the group's findings. It is not empty if the group
   * was separated from another with the same keys, whose waivers must not cover it.
   */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  String keySuffix = "";

  /** Whether a user has split the group off. It then gets no further findings. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean isUserSplit;

  /** For a provisional group, the groups to which its note has been copied. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableSet<String> noteHeirIds = new TreeSet<>();

  /** Null until the group is muted or unmuted; only for {@link Format4Rules}. */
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

  /** Whether {@link #mergedInto} follows from an experiment, and not from a user's edit. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean isMatched;

  /** The findings that a provisional group had at its edits. Their later groups inherit those. */
  final NavigableSet<String> editedFindingIds = new TreeSet<>();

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

  /** Returns whether evidence has separated the group from another with the same cause keys. */
  boolean isSeparated() {
    return !keySuffix.isEmpty() && !isUserSplit;
  }
}

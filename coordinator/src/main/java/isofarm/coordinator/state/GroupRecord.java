package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cases that probably share a cause, across the campaigns of one name. */
@Stored
final class GroupRecord {
  final String id;
  final String campaignName;
  final List<String> caseIds = new ArrayList<>();
  boolean muted;
  String note = "";

  /** The group that took over this one's cases. */
  @Nullable String mergedInto;

  @JsonCreator
  GroupRecord(@JsonProperty("id") String id, @JsonProperty("campaign_name") String campaignName) {
    this.id = id;
    this.campaignName = campaignName;
  }
}

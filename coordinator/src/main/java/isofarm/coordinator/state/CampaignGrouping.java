package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.api.work.BaselineResult;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The stored facts and decisions about groups that hold for one campaign only. */
@Stored
@JsonIgnoreProperties({"deleted_verdicts", "has_abandoned_comparison"}) // Stored by format 4.
final class CampaignGrouping {
  /** The groups for which a webhook call has been queued. */
  final NavigableSet<String> announcedGroupIds = new TreeSet<>();

  /** The results of this campaign's experiments between causes. They are only appended. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final List<MatchRecord> matches = new ArrayList<>();

  /** Whether the campaign has ended since format 6, when a muted race stopped covering others. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean matchesRaces;

  /** By case id, the results on the campaign's baseline; only for {@link Format4Rules}. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableMap<String, BaselineResult> baselineResults = new TreeMap<>();

  /** By cause key, the groups that the leader had chosen; only for {@link Format4Rules}. */
  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  final NavigableMap<String, String> routes = new TreeMap<>();
}

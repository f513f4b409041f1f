package isofarm.coordinator.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import isofarm.api.work.BaselineResult;
import isofarm.history.finding.CaseVerdict;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** The stored facts and decisions about groups that hold for one campaign only. */
@Stored
final class CampaignGrouping {
  /** By case id, the results of the cases that were replayed on the campaign's baseline. */
  final NavigableMap<String, BaselineResult> baselineResults = new TreeMap<>();

  /** By {@link GroupMember#findRouteKey}, the groups that {@link CauseRouting} has chosen. */
  final NavigableMap<String, String> routes = new TreeMap<>();

  /** The groups for which a webhook call has been queued. */
  final NavigableSet<String> announcedGroupIds = new TreeSet<>();

  /**
   * By group id, what the retests of deleted findings showed: {@code FIXED} or {@code ABSENT} if
   * all did, and otherwise {@code INCONCLUSIVE}.
   */
  final NavigableMap<String, CaseVerdict> deletedVerdicts = new TreeMap<>();

  /**
   * Whether a worker examined a sighting or a finding while it could not use the baseline. An added
   * bug may then have been taken for an old one.
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  boolean hasAbandonedComparison;
}

package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What stays in memory of some archived campaigns.
 *
 * @param retestIds by the id of each of those campaigns, the job ids of the retests that stay
 * @param findings by id, the findings that stay
 * @param baselineEligibility by campaign id, whether its records made it a baseline before they
 *     were pruned
 * @param failures by the id of a campaign with a bundle, one failing member of each of its groups,
 *     as the group id by member id
 */
public record Pruning(
    Map<String, Set<String>> retestIds,
    Map<String, KeptFinding> findings,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Boolean> baselineEligibility,
    @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Map<String, String>> failures) {
  public static final Pruning NONE = new Pruning(Map.of(), Map.of(), Map.of(), Map.of());

  /**
   * The properties of a finding that were derived from records which do not stay.
   *
   * @param groupId the group to assign it to, if its cause does not give that
   * @param retired whether it needs no further retest
   */
  public record KeptFinding(@Nullable String groupId, boolean retired) {}
}

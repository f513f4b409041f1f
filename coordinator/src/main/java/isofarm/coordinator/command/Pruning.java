package isofarm.coordinator.command;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What stays in memory of some archived campaigns.
 *
 * @param retestIds by the id of each of those campaigns, the job ids of the retests that stay
 * @param findings by id, the findings that stay
 */
public record Pruning(Map<String, Set<String>> retestIds, Map<String, KeptFinding> findings) {
  public static final Pruning NONE = new Pruning(Map.of(), Map.of());

  /**
   * The properties of a finding that were derived from records which do not stay.
   *
   * @param groupId the group to assign it to, if its cause does not give that
   * @param retired whether it needs no further retest
   */
  public record KeptFinding(@Nullable String groupId, boolean retired) {}
}

package isofarm.coordinator.command;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What stays in memory of some archived campaigns.
 *
 * @param replayKeys by the id of each of those campaigns, the keys of the rows of evidence that
 *     stay; before format 5, the job ids of its retests
 * @param findings by id, the findings that stay
 * @param endedWaivers the waivers of those campaigns that can no longer cover a failure
 */
@JsonIgnoreProperties({"baseline_eligibility", "failures"}) // Stored by format 4.
public record Pruning(
    @JsonAlias("retest_ids") Map<String, Set<String>> replayKeys,
    Map<String, KeptFinding> findings,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<WaiverRecord> endedWaivers) {
  public static final Pruning NONE = new Pruning(Map.of(), Map.of(), List.of());

  /**
   * The properties of a finding that were derived from records which do not stay.
   *
   * @param groupId the group to assign it to, if its cause does not give that
   * @param retired whether it needs no further retest
   */
  public record KeptFinding(@Nullable String groupId, boolean retired) {}
}

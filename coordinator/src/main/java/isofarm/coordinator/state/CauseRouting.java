package isofarm.coordinator.state;

import isofarm.api.report.GroupStatus;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the group for each cause of one campaign. Every cause key has a default group, but two
 * bugs can have one key, which only builds can show. A route then sends this campaign's members
 * with that key to another group. Members that are absent on the baseline have a route of their
 * own.
 *
 * <p>For example, bug A has had key K and group g1 for weeks, and tonight's build adds bug B with
 * the same key. B's members are absent on the baseline, so they get a new group g2. Once A is
 * fixed, the retests of g1 are absent and those of g2 are not, so every member with key K is routed
 * to g2.
 */
final class CauseRouting {
  private final FarmState state;
  private final VerdictMatrix matrix;
  private final CampaignRecord campaign;
  private final Backdating backdating;

  /** By plain cause key, the campaign's retests that reproduced a failure or may still do so. */
  private final Map<String, List<RetestRecord>> openRetestsByKey = new TreeMap<>();

  /** The groups of those retests. */
  private final Set<String> openGroupIds = new HashSet<>();

  CauseRouting(FarmState state, VerdictMatrix matrix, CampaignRecord campaign) {
    this.state = state;
    this.matrix = matrix;
    this.campaign = campaign;
    backdating = new Backdating(state, campaign);
    for (RetestRecord retest : campaign.retests.values()) {
      GroupMember member = GroupMember.fromRetest(state, retest);
      Cause cause = member.findCause().orElse(null);
      if (cause != null
          && member.isCase()
          && (retest.result() == null || retest.getVerdict() == Verdict.REPRODUCED)) {
        openRetestsByKey
            .computeIfAbsent(cause.getPlainKey(), unused -> new ArrayList<>())
            .add(retest);
        openGroupIds.add(matrix.getGroupId(member));
      }
    }
  }

  /** Returns the commands that change the routes to what the present evidence calls for. */
  List<Command> listChanges() {
    Map<String, List<GroupMember>> membersByKey = new LinkedHashMap<>();
    for (GroupMember member : GroupMember.listMembers(state, campaign.findingIds)) {
      member
          .findRouteKey(state)
          .ifPresent(
              key -> membersByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(member));
    }
    List<Command> changes = new ArrayList<>();
    membersByKey.forEach((key, members) -> findChange(key, members).ifPresent(changes::add));
    return changes;
  }

  /**
   * Returns whether an earlier case with the key of {@code cause} may still turn out introduced.
   */
  boolean awaitsComparison(Cause cause) {
    return streamOpenCases(cause)
        .anyMatch(member -> backdating.findReportedResult(member).isEmpty());
  }

  private Optional<Command> findChange(String key, List<GroupMember> members) {
    Cause cause = members.get(0).findCause().orElseThrow();
    String defaultId = GroupRules.getDefaultGroupId(state, campaign, cause);
    String currentId = findRoute(key).orElse(defaultId);
    String chosenId =
        members.get(0).isIntroduced(state)
            ? chooseIntroducedGroup(cause, defaultId, members)
            : choosePlainGroup(cause, defaultId, members);
    return currentId.equals(chosenId)
        ? Optional.empty()
        : Optional.of(new Command.RouteCause(campaign.getId(), key, chosenId));
  }

  /** Returns null if the members need a new group. */
  private @Nullable String chooseIntroducedGroup(
      Cause cause, String defaultId, List<GroupMember> members) {
    return streamOpenCases(cause)
        .filter(backdating::isAbsentOnBaseline)
        .map(matrix::getGroup)
        .filter(this::acceptsIntroducedMembers)
        .map(group -> group.id)
        .findFirst()
        .or(() -> Optional.of(defaultId).filter(id -> isPendingGroupOf(id, members)))
        .or(() -> findRoute(cause.asIntroduced().key()))
        .orElse(isOlder(defaultId) || failsOnBaseline(defaultId) ? null : defaultId);
  }

  /**
   * Returns whether the unmuted group has only pending findings of campaigns after the baseline's,
   * and the backdated cases of {@code members} fail on the build of the first of these campaigns.
   */
  private boolean isPendingGroupOf(String groupId, List<GroupMember> members) {
    List<GroupMember> earlier =
        matrix
            .findGroup(groupId)
            .map(group -> group.listMembers(campaign.header.index()))
            .orElse(List.of());
    if (earlier.isEmpty()
        || earlier.stream().anyMatch(GroupMember::isCase)
        || Boolean.TRUE.equals(state.getGroup(groupId).muted)
        || failsOnBaseline(groupId)) {
      return false;
    }
    int firstIndex = state.getCampaign(earlier.get(0).finding()).header.index();
    return firstIndex > campaign.getBaselineIndex()
        && members.stream()
                .filter(member -> !member.masked())
                .flatMap(member -> Stream.ofNullable(member.finding().backdating))
                .mapToInt(range -> CampaignRecord.parseIndex(range.firstBadCampaignId()))
                .max()
                .orElse(Integer.MAX_VALUE)
            <= firstIndex;
  }

  /**
   * An earlier group whose own case is introduced is the same bug: one that has returned, or one
   * that is newer than a baseline which stays the same for several nights. Muting before a fix does
   * not cover a return.
   */
  private boolean acceptsIntroducedMembers(GroupHistory group) {
    return !failsOnBaseline(group.id)
        && !(Boolean.TRUE.equals(state.getGroup(group.id).muted)
            && group.computeStatus(campaign) == GroupStatus.REGRESSED);
  }

  /** A group whose retests are absent gets members only if no failing group has their key. */
  private String choosePlainGroup(Cause cause, String defaultId, List<GroupMember> members) {
    if (openGroupIds.contains(defaultId)) {
      return defaultId;
    }
    return streamOpenCases(cause)
        .map(matrix::getGroupId)
        .findFirst()
        .or(
            () ->
                findRoute(cause.asIntroduced().key())
                    .filter(unused -> members.stream().noneMatch(backdating::failsOnBaseline)))
        .or(
            () ->
                mayBeFurtherCases(defaultId, members)
                    ? findContainedTrigger(cause)
                    : Optional.empty())
        .orElse(defaultId);
  }

  /**
   * Without a verdict from a baseline, a cause that no earlier campaign reported may be a bug that
   * was just added, and must give a new group.
   */
  private boolean mayBeFurtherCases(String defaultId, List<GroupMember> members) {
    return campaign.baselineId != null
        && !isOlder(defaultId)
        && members.stream()
            .allMatch(
                member ->
                    (campaign.hasUsableBaseline()
                            && backdating.findReportedResult(member).isEmpty())
                        || backdating.failsOnBaseline(member));
  }

  /**
   * Returns the failing group of an earlier campaign with the most specific trigger that {@code
   * cause} contains. Within one campaign this rule joins too many distinct bugs; see
   * journal/introduced-groups.md.
   */
  private Optional<String> findContainedTrigger(Cause cause) {
    return openRetestsByKey.values().stream()
        .flatMap(List::stream)
        .map(retest -> GroupMember.fromRetest(state, retest))
        .filter(member -> containsTrigger(cause, member.findCause().orElseThrow()))
        .max(Comparator.comparingInt(member -> splitKey(member.findCause().orElseThrow()).size()))
        .map(matrix::getGroupId);
  }

  /**
   * Returns whether {@code cause} has every condition in the key of {@code known}, and either its
   * symptom or no further condition. One condition alone is too common to replace the symptom.
   */
  private static boolean containsTrigger(Cause cause, Cause known) {
    List<String> knownParts = splitKey(known);
    Set<String> names = new HashSet<>(splitKey(cause));
    names.addAll(cause.conditions());
    // A key with a more specific condition names its symptom less precisely.
    boolean hasSymptom =
        names.contains(knownParts.get(0))
            || known.conditions().stream()
                .anyMatch(name -> name.startsWith("symptom:") && names.contains(name));
    List<String> knownConditions = knownParts.subList(1, knownParts.size());
    boolean isEquallySpecific =
        knownConditions.size() > 1 && splitKey(cause).size() == knownParts.size();
    return (hasSymptom || isEquallySpecific) && names.containsAll(knownConditions);
  }

  /**
   * Returns the symptom of a key such as {@code wrong-version+task:gc}, followed by its conditions.
   */
  private static List<String> splitKey(Cause cause) {
    return List.of(cause.getPlainKey().split("\\+", -1));
  }

  private Stream<GroupMember> streamOpenCases(Cause cause) {
    return openRetestsByKey.getOrDefault(cause.getPlainKey(), List.of()).stream()
        .sorted(Comparator.comparing(retest -> retest.result() == null))
        .map(retest -> GroupMember.fromRetest(state, retest));
  }

  private Optional<String> findRoute(String key) {
    return Optional.ofNullable(campaign.grouping.routes.get(key))
        .map(id -> GroupRules.resolveMerges(state, id));
  }

  private boolean isOlder(String groupId) {
    return matrix
        .findGroup(groupId)
        .filter(group -> !group.listMembers(campaign.header.index()).isEmpty())
        .isPresent();
  }

  private boolean failsOnBaseline(String groupId) {
    return matrix.findGroup(groupId).filter(group -> group.hasColumn(campaign)).stream()
        .flatMap(group -> group.getColumn(campaign).listFailingCases(state).stream())
        .anyMatch(backdating::failsOnBaseline);
  }
}

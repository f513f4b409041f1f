package isofarm.coordinator.state;

import static java.util.Objects.requireNonNullElse;

import isofarm.api.work.TaskResult;
import isofarm.coordinator.command.RetainedEdits;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Cause;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits a muting to what the user saw. It does not cover a bug that returns after an absence, or a
 * new kind of failure that the muted build may lack.
 */
final class MutingScope {
  private final FarmState state;
  private final GroupHistory group;
  private final GroupRecord muting;
  private final int mutedIndex;

  /** {@code muting} is the record of {@code group}, or of a provisional group that it replaced. */
  MutingScope(FarmState state, GroupHistory group, GroupRecord muting) {
    this.state = state;
    this.group = group;
    this.muting = muting;
    mutedIndex = requireNonNullElse(muting.mutedCampaignIndex, Integer.MAX_VALUE);
  }

  /** Returns whether a group of the name of {@code campaign} was muted before that started. */
  static boolean hasEarlierMuting(FarmState state, CampaignRecord campaign) {
    return state.groups.values().stream()
        .anyMatch(
            each ->
                Boolean.TRUE.equals(each.muted)
                    && each.campaignName.equals(campaign.getCampaign().name())
                    && each.mutedCampaignIndex != null
                    && each.mutedCampaignIndex < campaign.header.index());
  }

  /**
   * Returns whether {@code causeKey} may be that of a muted bug under some values of a setting, and
   * of the remainder of an introduced bug under others. Only a retained build can tell them apart.
   */
  static boolean needsCaseForEachValue(FarmState state, CampaignRecord campaign, String causeKey) {
    return !campaign.getCampaign().target().alternatives().isEmpty()
        && hasEarlierMuting(state, campaign)
        && !Backdating.listRetainedCampaignIds(state, campaign).isEmpty()
        && !listIntroducedGroups(state, campaign, Cause.formatIntroducedKey(causeKey), 0).isEmpty();
  }

  /** With a usable baseline, a reduction has shown that the finding is not introduced. */
  boolean coversCampaign(CampaignRecord campaign) {
    return !hasEnded(campaign)
        && (!(lacksComparison(campaign)
                || hasCaseOfLaterBug(campaign)
                || hasUnexaminedValue(campaign))
            || hasMutedBuild(campaign))
        && (GroupRules.isProvisional(group.id)
            ? coversUnreducedFindings(campaign)
            : hasMutedBuild(campaign) || !group.getColumn(campaign).hasGuessedMember(state))
        && (campaign.hasUsableBaseline()
            || !hasUnseenVariant(group.getColumn(campaign), /* isCase= */ false));
  }

  /**
   * Older columns may be pruned, so only the recent ones are examined. {@link RegroupingPolicy}
   * stores the end of a muting in the meantime, except for a provisional group, whose successors
   * still inherit it.
   */
  boolean hasEnded(CampaignRecord campaign) {
    return !group.listColumnsBackFrom(campaign).stream()
        .limit(
            GroupRules.isProvisional(group.id)
                ? Long.MAX_VALUE
                : ArchivePolicy.RECENT_CAMPAIGN_COUNT)
        .filter(column -> column.campaign().header.index() > mutedIndex && column.isFailing())
        .allMatch(this::coversFailure);
  }

  RetainedEdits.Muting describeScope(CampaignRecord campaign, List<String> successorIds) {
    return new RetainedEdits.Muting(
        muting.id, campaign.header.index(), List.copyOf(listSeenKeys(campaign)), successorIds);
  }

  private boolean coversFailure(GroupHistory.Column column) {
    List<GroupHistory.Column> earlier =
        group.listColumnsBackFrom(column.campaign()).stream().skip(1).toList();
    CampaignRecord previous =
        earlier.stream()
            .filter(GroupHistory.Column::isFailing)
            .map(GroupHistory.Column::campaign)
            .findFirst()
            .orElse(state.campaigns.get(mutedIndex));
    boolean wasAbsent =
        earlier.isEmpty()
            ? hasDeletedAbsence()
                || (column.campaign().header.index() > muting.coveredCampaignIndex
                    && !hasMutedBuild(column.campaign()))
            : earlier.stream()
                .takeWhile(each -> !each.isFailing())
                .anyMatch(
                    each -> group.isGood(each) || mayBeFixed(each, previous, column.campaign()));
    return !wasAbsent
        && !isAbsentSince(column, previous)
        && !hasUnseenVariant(column, /* isCase= */ true);
  }

  /** A lapse between two failures counts as a fix unless all three campaigns have one build. */
  private boolean mayBeFixed(
      GroupHistory.Column column, CampaignRecord previous, CampaignRecord next) {
    return group.isLapsed(column)
        && !(column.campaign().seemsUnchangedSince(previous) && next.seemsUnchangedSince(previous));
  }

  private boolean hasDeletedAbsence() {
    return state.campaigns.stream()
        .skip(mutedIndex)
        .map(each -> each.grouping.deletedVerdicts.get(group.id))
        .anyMatch(verdict -> verdict != null && verdict != CaseVerdict.INCONCLUSIVE);
  }

  /** A baseline that is older than the {@code previous} failure says nothing about a return. */
  private boolean isAbsentSince(GroupHistory.Column column, CampaignRecord previous) {
    Backdating backdating = new Backdating(state, column.campaign());
    boolean isBaselineLater =
        column.campaign().getCampaign().baseline() == null
            ? column.campaign().getBaselineIndex() >= previous.header.index()
            : !mayBeNewerThanNamedBaseline(previous, column.campaign());
    return isBaselineLater
        && column.listFailingCases(state).stream().anyMatch(backdating::isAbsentOnBaseline);
  }

  private boolean mayBeNewerThanNamedBaseline(CampaignRecord campaign, CampaignRecord next) {
    if (campaign.getCampaign().baseline() == null) {
      return next.seemsUnchangedSince(campaign);
    }
    return group.hasColumn(campaign)
        && !Boolean.FALSE.equals(
            new Backdating(state, campaign)
                .decideIntroduced(group.getColumn(campaign).listFailingCases(state)));
  }

  /**
   * Tests the cases of {@code column}, or else its reduced findings. Earlier cases have passed this
   * test.
   */
  private boolean hasUnseenVariant(GroupHistory.Column column, boolean isCase) {
    CampaignRecord campaign = column.campaign();
    if (hasMutedBuild(campaign)) {
      return false;
    }
    Set<List<String>> seenKeys = listSeenKeys(campaign);
    Map<List<String>, List<GroupMember>> membersByKey =
        column.members().stream()
            .filter(member -> member.isCase() == isCase && member.findCause().isPresent())
            .collect(Collectors.groupingBy(MutingScope::getVariantKey));
    return membersByKey.entrySet().stream()
        .anyMatch(
            entry ->
                !seenKeys.contains(entry.getKey())
                    && !failsOnMutedBuild(campaign, entry.getValue()));
  }

  private Set<List<String>> listSeenKeys(CampaignRecord campaign) {
    Set<List<String>> keys = new HashSet<>(muting.coveredVariantKeys);
    Stream<GroupMember> seen =
        group.listMembers(campaign.header.index()).stream()
            .filter(
                member -> member.isCase() || hasMutedBuild(state.getCampaign(member.finding())));
    Stream.concat(seen, streamReproductions(campaign))
        .forEach(member -> keys.add(getVariantKey(member)));
    return keys;
  }

  /**
   * Returns the muted build's findings, and those that have reproduced them up to {@code campaign}.
   */
  private Stream<GroupMember> streamReproductions(CampaignRecord campaign) {
    Set<FindingRecord> findings = new HashSet<>();
    group.listMembers(mutedIndex + 1).forEach(member -> findings.add(member.finding()));
    muting.mutedSuccessorIds.stream()
        .flatMap(id -> Stream.ofNullable(state.findings.get(id)))
        .forEach(findings::add);
    int endIndex = campaign.header.index() + 1;
    for (CampaignRecord later : state.campaigns.subList(Math.min(mutedIndex, endIndex), endIndex)) {
      for (RetestRecord retest : later.retests.values()) {
        if (findings.contains(state.getFinding(retest.task().findingId()))) {
          retest
              .findSuccessor(state)
              .filter(FindingRecord::hasRetestedReplies)
              .ifPresent(findings::add);
        }
      }
    }
    return findings.stream().map(finding -> new GroupMember(finding, false));
  }

  /** Once the muted build's bundle has expired, the retained builds stand for it. */
  private boolean failsOnMutedBuild(CampaignRecord campaign, List<GroupMember> variant) {
    List<TaskResult.Backdated> ranges =
        variant.stream()
            .filter(member -> !member.masked())
            .flatMap(member -> Stream.ofNullable(member.finding().backdating))
            .toList();
    if (ranges.stream()
        .flatMap(range -> Stream.ofNullable(range.lastGoodCampaignId()))
        .anyMatch(id -> CampaignRecord.parseIndex(id) >= mutedIndex)) {
      return false;
    }
    return ranges.stream()
            .anyMatch(range -> CampaignRecord.parseIndex(range.firstBadCampaignId()) <= mutedIndex)
        || variant.stream().allMatch(new Backdating(state, campaign)::failsOnBaseline);
  }

  private boolean hasMutedBuild(CampaignRecord campaign) {
    return campaign.header.index() <= mutedIndex
        || campaign.seemsUnchangedSince(findMutedCampaign());
  }

  /** A muted campaign without a program digest is represented by the next one that has a digest. */
  private CampaignRecord findMutedCampaign() {
    CampaignRecord muted = state.campaigns.get(mutedIndex);
    return muted.header.submission().bundleHash() != null
        ? muted
        : state.campaigns.subList(mutedIndex, state.campaigns.size()).stream()
            .filter(each -> each.getCampaign().name().equals(muting.campaignName))
            .filter(each -> !each.counters.programDigests.isEmpty())
            .findFirst()
            .filter(each -> each.seemsUnchangedSince(muted))
            .orElse(muted);
  }

  private static List<String> getVariantKey(GroupMember member) {
    return member
        .findCause()
        .map(cause -> List.of(cause.getPlainKey(), cause.variant()))
        .orElse(List.of());
  }

  /**
   * A provisional id stands for a type of failure, so it also collects the findings of later bugs.
   */
  private boolean coversUnreducedFindings(CampaignRecord campaign) {
    if (hasMutedBuild(campaign)) {
      return true;
    }
    GroupHistory.Column column = group.getColumn(campaign);
    Set<String> seenKeys =
        Stream.concat(
                muting.listMutedFindingIds().stream()
                    .flatMap(id -> Stream.ofNullable(state.findings.get(id))),
                column.retests().stream().flatMap(retest -> retest.findSuccessor(state).stream()))
            .flatMap(
                finding -> Stream.of(finding.upload.fingerprint().key(), finding.getSightingKey()))
            .collect(Collectors.toSet());
    return column.members().stream()
        .allMatch(member -> seenKeys.contains(member.finding().upload.fingerprint().key()));
  }

  /** Each build fails one campaign if its baseline has expired, or a worker could not use that. */
  private boolean lacksComparison(CampaignRecord campaign) {
    return BaselinePolicy.hasExpiredBaseline(state, campaign)
        || (campaign.grouping.hasAbandonedComparison
            && BaselinePolicy.listEarlierAbandonments(state, campaign).stream()
                .noneMatch(campaign::seemsUnchangedSince));
  }

  /**
   * Once the baseline has an introduced bug, its further cases join the older group of their cause.
   * Only a muting of the introduced group covers those that are absent on the muted build.
   */
  private boolean hasCaseOfLaterBug(CampaignRecord campaign) {
    for (GroupMember member : group.getColumn(campaign).listFailingCases(state)) {
      TaskResult.Backdated range = member.masked() ? null : member.finding().backdating;
      if (range == null || range.lastGoodCampaignId() == null) {
        continue;
      }
      int lastGoodIndex = CampaignRecord.parseIndex(range.lastGoodCampaignId());
      List<GroupRecord> laterGroups =
          listIntroducedGroups(state, member).stream()
              .filter(later -> !later.id.equals(group.id))
              .toList();
      if (lastGoodIndex >= mutedIndex
          && !laterGroups.isEmpty()
          && laterGroups.stream()
              .noneMatch(
                  later ->
                      Boolean.TRUE.equals(later.muted)
                          && requireNonNullElse(later.mutedCampaignIndex, Integer.MAX_VALUE)
                              > lastGoodIndex)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the campaign ended with a member that may show a bug which was introduced after
   * the muting, because no replay has compared one of its settings' values with the muted build.
   */
  private boolean hasUnexaminedValue(CampaignRecord campaign) {
    for (GroupMember member : group.getColumn(campaign).members()) {
      Cause cause = member.findCause().orElse(null);
      List<String> values = member.finding().listDrawnValues();
      if (cause != null
          && !values.isEmpty()
          && campaign.state.hasEnded()
          && needsCaseForEachValue(state, campaign, cause.key())
          && listIntroducedGroups(state, campaign, cause.asIntroduced().key(), mutedIndex + 1L)
              .stream()
              .anyMatch(later -> !Boolean.TRUE.equals(later.muted))
          && !listExaminedValues(campaign, cause.getPlainKey()).containsAll(values)) {
        return true;
      }
    }
    return false;
  }

  /** A finding whose case got another cause counts too, since its value gets no further case. */
  private Set<String> listExaminedValues(CampaignRecord campaign, String plainKey) {
    Predicate<@Nullable Cause> hasKey =
        cause -> cause != null && cause.getPlainKey().equals(plainKey);
    Stream<FindingRecord> muted =
        group.listMembers(mutedIndex + 1).stream()
            .filter(member -> hasKey.test(member.findCause().orElse(null)))
            .map(GroupMember::finding);
    Stream<FindingRecord> replayed =
        state.listFindings(campaign.caseIds).stream()
            .filter(
                each ->
                    hasKey.test(each.caseCause)
                        ? each.backdating != null
                        : hasKey.test(each.cause));
    return Stream.concat(muted, replayed)
        .flatMap(finding -> finding.listDrawnValues().stream())
        .collect(Collectors.toSet());
  }

  /** Returns the groups that earlier campaigns introduced with the cause of {@code member}. */
  static List<GroupRecord> listIntroducedGroups(FarmState state, GroupMember member) {
    return member
        .findCause()
        .map(
            cause ->
                listIntroducedGroups(
                    state, state.getCampaign(member.finding()), cause.asIntroduced().key(), 0))
        .orElse(List.of());
  }

  private static List<GroupRecord> listIntroducedGroups(
      FarmState state, CampaignRecord campaign, String routeKey, long startIndex) {
    return state.listCampaigns(campaign.getCampaign().name()).stream()
        .filter(
            earlier ->
                startIndex <= earlier.header.index()
                    && earlier.header.index() < campaign.header.index())
        .flatMap(earlier -> Stream.ofNullable(earlier.grouping.routes.get(routeKey)))
        .map(id -> GroupRules.resolveMerges(state, id))
        .map(state::getGroup)
        .toList();
  }
}

package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.config.TargetSpec;
import isofarm.history.finding.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cases of one campaign to replay on its baseline and on earlier builds, and evaluates
 * the results. That an earlier campaign did not find a group is no evidence that its build lacks
 * the bug.
 */
final class Backdating {
  private static final int MAX_BUILD_COUNT = 16;

  private final FarmState state;
  private final CampaignRecord campaign;
  private final @Nullable String baselineId;

  /** Whether the baseline is the campaign's own build, on which every failure occurs too. */
  private final boolean isBuildUnchanged;

  Backdating(FarmState state, CampaignRecord campaign) {
    this.state = state;
    this.campaign = campaign;
    baselineId = campaign.baselineId;
    isBuildUnchanged =
        baselineId != null
            && Definitions.getDefinition(state, campaign.getId())
                .hasSameBuild(Definitions.getDefinition(state, baselineId));
  }

  /**
   * Returns the unfinished tasks. Every case that fails on the campaign's build needs a verdict on
   * the baseline. The first case of each cause that no retested case shows is replayed on earlier
   * builds too. Tasks do not depend on groups, because a new task after a split would reopen a
   * finished campaign.
   */
  static List<Task.Backdate> listTasks(FarmState state, CampaignRecord campaign) {
    Backdating backdating = new Backdating(state, campaign);
    List<Task.Backdate> tasks = new ArrayList<>();
    // A muting covers a new variant only if the muted build has it.
    boolean datesVariants = MutingScope.hasEarlierMuting(state, campaign);
    Set<List<String>> causeKeys = new HashSet<>();
    for (RetestRecord retest : campaign.retests.values()) {
      GroupMember member = GroupMember.fromRetest(state, retest);
      if (member.isCase()
          && (retest.result() == null || retest.getVerdict() == Verdict.REPRODUCED)) {
        member
            .findCause()
            .ifPresent(
                cause ->
                    causeKeys.add(
                        List.of(cause.getPlainKey(), datesVariants ? cause.variant() : "")));
      }
      if (member.isCase() && retest.getVerdict() == Verdict.REPRODUCED) {
        backdating.createTask(member, List.of()).ifPresent(tasks::add);
      }
    }
    List<String> earlierIds = listRetainedCampaignIds(state, campaign);
    for (GroupMember member : GroupMember.listMembers(state, campaign.caseIds)) {
      Cause cause = member.finding().findLatestCause().orElseThrow();
      boolean needsRange =
          !member.masked()
              && (causeKeys.add(List.of(cause.key(), datesVariants ? cause.variant() : ""))
                  || (datesVariants && !MutingScope.listIntroducedGroups(state, member).isEmpty()))
              && member.finding().backdating == null
              && member.finding().confirmation == null;
      backdating.createTask(member, needsRange ? earlierIds : List.of()).ifPresent(tasks::add);
    }
    return tasks;
  }

  static void recordResult(FarmState state, Task.Backdate task, TaskResult.Backdated reported) {
    TaskResult.Backdated result =
        state.isEntryBeforeFormat4()
            ? reported
            : checkBaselineBuild(state, state.getCampaign(task.campaignId()), reported);
    state.getCampaign(task.campaignId()).grouping.hasAbandonedComparison |=
        reported.lacksBaseline();
    GroupMember member = new GroupMember(state.getFinding(task.findingId()), task.retained());
    if (!task.earlierCampaignIds().isEmpty()) {
      member.finding().backdating =
          new TaskResult.Backdated(result.lastGoodCampaignId(), result.firstBadCampaignId(), null);
    }
    if (result.baseline() != null) {
      state
          .getCampaign(task.campaignId())
          .grouping
          .baselineResults
          .put(member.getId(), result.baseline());
    }
  }

  /**
   * An absolute path can make every old bundle start the tested build, whose replays decide
   * nothing.
   */
  private static TaskResult.Backdated checkBaselineBuild(
      FarmState state, CampaignRecord campaign, TaskResult.Backdated result) {
    BaselineResult baseline = result.baseline();
    if (baseline == null || campaign.getBaselineIndex() < 0) {
      return result;
    }
    CampaignCounters expected = state.campaigns.get(campaign.getBaselineIndex()).counters;
    if (baseline.build().isEmpty()
        || expected.hasBuildReply(baseline.build())
        || expected.overlapsTruncatedReplies(campaign.counters)
        || !campaign.counters.hasBuildReply(baseline.build())) {
      return result;
    }
    String reason =
        "the baseline answered BUILD like the tested build, and not with '"
            + expected.build
            + "'; its target may use a path outside its bundle";
    return new TaskResult.Backdated(
        null,
        campaign.getId(),
        new BaselineResult(baseline.build(), Verdict.UNUSABLE, reason, null));
  }

  /** Like {@link #findResult}, but also describes a job that failed in every attempt. */
  Optional<BaselineResult> findReportedResult(GroupMember member) {
    String jobId =
        new Task.Backdate(
                0, campaign.getId(), member.finding().id, List.of(), member.masked(), baselineId)
            .getJobId();
    return findResult(member)
        .or(
            () ->
                Optional.of(campaign.getJob(jobId))
                    .filter(Backlog::hasFailed)
                    .map(
                        job ->
                            new BaselineResult(
                                "", Verdict.UNUSABLE, job.describeFailures(), null)));
  }

  /**
   * Returns what a case that fails on the campaign's build does on the baseline, if that is known.
   */
  Optional<BaselineResult> findResult(GroupMember member) {
    BaselineResult result = campaign.grouping.baselineResults.get(member.getId());
    if (result != null && result.verdict() == Verdict.UNUSABLE && addsOnlyValueOf(member, result)) {
      return Optional.of(
          new BaselineResult(
              result.build(),
              Verdict.REPRODUCED,
              "the baseline is the same build under the settings of the case",
              null));
    } else if (result != null || baselineId == null) {
      return Optional.ofNullable(result);
    } else if (isBuildUnchanged) {
      return Optional.of(describeKnownFailure(campaign, "the baseline is the same build"));
    } else if (CampaignRecord.parseIndex(baselineId) < 0) {
      return Optional.empty();
    }
    // A known absence is replayed again, which also gives the first difference.
    CampaignRecord previous = state.getCampaign(baselineId);
    boolean hasFailed =
        member.finding().upload.campaignId().equals(baselineId)
            || previous.retests.values().stream()
                .anyMatch(
                    retest ->
                        retest.getVerdict() == Verdict.REPRODUCED
                            && retest.task().findingId().equals(member.finding().id)
                            && retest.task().retained() == member.masked());
    return hasFailed
        ? Optional.of(describeKnownFailure(previous, "it failed in campaign " + baselineId))
        : Optional.empty();
  }

  /**
   * Returns whether the campaign only adds values of settings to its baseline, and {@code member}
   * has one of them. The baseline's campaign cannot have recorded the {@code BUILD} reply for it.
   */
  private boolean addsOnlyValueOf(GroupMember member, BaselineResult result) {
    if (campaign.getBaselineIndex() < 0 || !campaign.counters.hasBuildReply(result.build())) {
      return false;
    }
    CampaignRecord previous = state.campaigns.get(campaign.getBaselineIndex());
    TargetSpec baseline = previous.getCampaign().target().withoutLocation();
    TargetSpec target = campaign.getCampaign().target().withoutLocation();
    Map<String, String> drawn = member.finding().upload.origin().target().settings();
    Set<String> names = target.alternatives().keySet();
    return Objects.equals(
            campaign.header.submission().bundleHash(), previous.header.submission().bundleHash())
        && campaign.counters.containsBuildReplies(previous.counters)
        && drawn.keySet().containsAll(names)
        && drawn.entrySet().stream()
            .anyMatch(
                each ->
                    names.contains(each.getKey())
                        && !baseline.listsSetting(each.getKey(), each.getValue()))
        && baseline.protocol() == target.protocol()
        && baseline.command().equals(target.command())
        && baseline.withSettingsOf(target).equals(target);
  }

  boolean isAbsentOnBaseline(GroupMember member) {
    return hasVerdict(member, Verdict.ABSENT);
  }

  boolean failsOnBaseline(GroupMember member) {
    return hasVerdict(member, Verdict.REPRODUCED);
  }

  /**
   * Returns {@code introduced} for a failing column. Its cases do not decide an unreduced finding.
   */
  @Nullable Boolean decideIntroduced(GroupHistory.Column column) {
    Boolean isIntroduced = decideIntroduced(column.listFailingCases(state));
    return (Boolean.FALSE.equals(isIntroduced)
            && !isBuildUnchanged
            && column.hasGuessedMember(state))
        ? null
        : isIntroduced;
  }

  /** Returns {@code introduced} for a failing group whose failing cases are {@code cases}. */
  @Nullable Boolean decideIntroduced(List<GroupMember> cases) {
    if (cases.stream().anyMatch(member -> isAbsentOnBaseline(member) || hasReturned(member))) {
      return true;
    } else if (isBuildUnchanged
        || (!campaign.grouping.hasAbandonedComparison
            && !cases.isEmpty()
            && cases.stream().allMatch(this::failsOnBaseline))) {
      return false;
    }
    return null;
  }

  /** Returns whether the campaign may still show that some case is introduced. */
  boolean expectsResults() {
    return baselineId != null
        && !isBuildUnchanged
        && !campaign.state.hasEnded()
        && (campaign.state == CampaignState.FUZZING || !listTasks(state, campaign).isEmpty());
  }

  /** Returns whether the case was absent on another build, of a campaign after the baseline's. */
  private boolean hasReturned(GroupMember member) {
    int baselineIndex = campaign.getBaselineIndex();
    TaskResult.Backdated range = member.masked() ? null : member.finding().backdating;
    return baselineIndex >= 0
        && state.campaigns.stream()
            .limit(campaign.header.index())
            .skip(baselineIndex + 1L)
            .filter(skipped -> !campaign.seemsUnchangedSince(skipped))
            .anyMatch(
                skipped ->
                    (range != null && skipped.getId().equals(range.lastGoodCampaignId()))
                        || skipped.retests.values().stream()
                            .anyMatch(
                                retest ->
                                    retest.getVerdict() == Verdict.ABSENT
                                        && GroupMember.fromRetest(state, retest).equals(member)));
  }

  private boolean hasVerdict(GroupMember member, Verdict verdict) {
    return findResult(member).filter(result -> result.verdict() == verdict).isPresent();
  }

  private static BaselineResult describeKnownFailure(CampaignRecord source, String reason) {
    return new BaselineResult(source.counters.build, Verdict.REPRODUCED, reason, null);
  }

  private Optional<Task.Backdate> createTask(GroupMember member, List<String> earlierIds) {
    String undecidedId = findResult(member).isEmpty() ? baselineId : null;
    return undecidedId == null && earlierIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Task.Backdate(
                0,
                campaign.getId(),
                member.finding().id,
                earlierIds,
                member.masked(),
                undecidedId));
  }

  static boolean isResultOf(Task.Backdate task, TaskResult.Backdated result) {
    String lastGoodId = result.lastGoodCampaignId();
    return (task.baselineId() == null) == (result.baseline() == null)
        && (lastGoodId == null || task.earlierCampaignIds().contains(lastGoodId))
        && (result.firstBadCampaignId().equals(task.campaignId())
            || task.earlierCampaignIds().contains(result.firstBadCampaignId()));
  }

  static List<String> listRetainedCampaignIds(FarmState state, CampaignRecord campaign) {
    return state.listCampaigns(campaign.getCampaign().name()).stream()
        .filter(earlier -> earlier.header.index() < campaign.header.index())
        .filter(
            earlier -> {
              String bundleHash = earlier.header.submission().bundleHash();
              return bundleHash != null && state.bundles.containsKey(bundleHash);
            })
        .sorted(Comparator.comparingInt(earlier -> -earlier.header.index()))
        .limit(MAX_BUILD_COUNT)
        .map(CampaignRecord::getId)
        .toList();
  }
}

package isofarm.coordinator.state;

import isofarm.api.campaign.CampaignState;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.command.CampaignPlan;
import isofarm.coordinator.command.Command;
import isofarm.history.finding.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Chooses the earlier schedules that a campaign retests, and their controls. */
final class RetestPolicy {
  /** The schedule that failed most recently stands for its variant. */
  private static final Comparator<ScheduleRow> REPRESENTATIVE_ORDER =
      Comparator.comparingInt(
              (ScheduleRow row) -> -CampaignRecord.parseIndex(row.getLastFailingCampaignId()))
          .thenComparing(row -> !row.isReliableCase())
          .thenComparing(row -> !row.isCase())
          .thenComparing(row -> row.retests().isEmpty())
          .thenComparing(row -> row.finding().getBestSchedule().size());

  /** An absent unreduced finding may have its own cause, but a flood leaves over 100 of one bug. */
  private static final int MAX_EXTRA_ABSENT_COUNT = 8;

  static final List<Verdict> PASSING_VERDICTS =
      List.of(Verdict.ABSENT, Verdict.UNDECIDABLE, Verdict.ALLOWED);

  private RetestPolicy() {}

  static CampaignPlan planCampaign(FarmState state, CampaignRecord campaign) {
    List<Task.Retest> tasks = new ArrayList<>();
    List<String> repeatedJobIds = new ArrayList<>();
    for (ScheduleRow row :
        selectRows(state, campaign.getCampaign().name(), campaign.header.index())) {
      Task.Retest task = createTask(state, campaign, row);
      if (!campaign.retests.containsKey(task.getJobId())) {
        tasks.add(task);
      }
      if (row.finding().findLatestCause().isEmpty() && row.hasPassed()) {
        repeatedJobIds.add(task.getJobId());
      }
    }
    return new CampaignPlan(tasks, countEarlierFindings(state, campaign), repeatedJobIds);
  }

  /** Returns the retests for findings that reached an ended campaign after this one started. */
  static Optional<Command> planLateRetests(FarmState state, CampaignRecord campaign) {
    return campaign.state == CampaignState.QUEUED
            || campaign.plannedFindingCount == countEarlierFindings(state, campaign)
        ? Optional.empty()
        : Optional.of(new Command.AddRetests(campaign.getId(), planCampaign(state, campaign)));
  }

  /**
   * Returns the schedules that a campaign at {@code campaignIndex} retests: one for each variant of
   * each group, and every pending one until it passes or has a successor. Of the passing unreduced
   * findings, it returns one per group and verdict, and a limited number of the most recent.
   */
  static List<ScheduleRow> selectRows(FarmState state, String campaignName, int campaignIndex) {
    VerdictMatrix matrix = new VerdictMatrix(state, campaignName);
    List<ScheduleRow> selected = new ArrayList<>();
    List<ScheduleRow> extraAbsentRows = new ArrayList<>();
    for (GroupHistory group : matrix.listGroups()) {
      List<ScheduleRow> rows = new ArrayList<>();
      for (GroupMember member : group.listMembers(campaignIndex)) {
        rows.add(matrix.getRow(member, campaignIndex));
      }
      rows.removeIf(row -> !row.isCase() && (row.finding().retired || row.hasSuccessor(state)));
      rows.sort(REPRESENTATIVE_ORDER);
      for (Verdict verdict : PASSING_VERDICTS) {
        List<ScheduleRow> passedRows =
            rows.stream()
                .filter(row -> row.finding().findLatestCause().isEmpty())
                .filter(row -> findLastVerdict(matrix, row) == verdict)
                .sorted(Comparator.comparing(row -> !row.isFixed()))
                .toList();
        passedRows.stream().limit(1).forEach(selected::add);
        passedRows.stream().skip(1).forEach(extraAbsentRows::add);
        rows.removeAll(passedRows);
      }
      Set<List<Object>> variantKeys = new HashSet<>();
      Set<List<Object>> reliableKeys = new HashSet<>();
      for (ScheduleRow row : rows) {
        boolean isFirst = variantKeys.add(row.getVariantKey());
        boolean isFirstReliable = row.isReliableCase() && reliableKeys.add(row.getVariantKey());
        if (isFirst
            || isFirstReliable
            || mayShowLaterBug(state, group, row)
            || (!row.isCase() && !PASSING_VERDICTS.contains(findLastVerdict(matrix, row)))) {
          selected.add(row);
        }
      }
    }
    extraAbsentRows.stream()
        .sorted(REPRESENTATIVE_ORDER)
        .limit(MAX_EXTRA_ABSENT_COUNT)
        .forEach(selected::add);
    return selected;
  }

  /** An older case of its variant cannot stand for an open case of an introduced bug. */
  private static boolean mayShowLaterBug(FarmState state, GroupHistory group, ScheduleRow row) {
    TaskResult.Backdated range = row.retained() ? null : row.finding().backdating;
    return range != null
        && range.lastGoodCampaignId() != null
        && !row.hasPassed()
        && MutingScope.listIntroducedGroups(state, row.getMember()).stream()
            .anyMatch(later -> !later.id.equals(group.id));
  }

  /**
   * Returns the retests of the open cases of each variant whose retests have all passed. A fix can
   * cover one case of a variant and miss another.
   */
  static Optional<Command> planFurtherRetests(
      FarmState state, VerdictMatrix matrix, CampaignRecord campaign) {
    List<Task.Retest> tasks = new ArrayList<>();
    for (GroupHistory group : matrix.listGroups()) {
      Map<List<Object>, Boolean> hasPassedByKey = new HashMap<>();
      if (group.hasColumn(campaign)) {
        for (RetestRecord retest : group.getColumn(campaign).retests()) {
          hasPassedByKey.merge(
              matrix.getRow(retest).getVariantKey(),
              PASSING_VERDICTS.contains(matrix.evaluateRetest(retest)),
              Boolean::logicalAnd);
        }
      }
      listOpenCases(matrix, group, campaign.header.index()).stream()
          .filter(row -> hasPassedByKey.getOrDefault(row.getVariantKey(), false))
          .map(row -> createTask(state, campaign, row))
          .filter(task -> !campaign.retests.containsKey(task.getJobId()))
          .forEach(tasks::add);
    }
    return tasks.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Command.AddRetests(
                campaign.getId(),
                new CampaignPlan(tasks, campaign.plannedFindingCount, List.of())));
  }

  /**
   * Returns the distinct cases that have not passed since they last failed, the latest failure
   * first.
   */
  static List<ScheduleRow> listOpenCases(
      VerdictMatrix matrix, GroupHistory group, int campaignIndex) {
    Map<List<Object>, ScheduleRow> distinctRows = new LinkedHashMap<>();
    group.listMembers(campaignIndex).stream()
        .filter(GroupMember::isCase)
        .map(member -> matrix.getRow(member, campaignIndex))
        .sorted(REPRESENTATIVE_ORDER)
        .forEachOrdered(
            row ->
                distinctRows.putIfAbsent(
                    List.of(
                        row.getMember().getCase().schedule().hash(),
                        row.finding().upload.origin().target().settings()),
                    row));
    return distinctRows.values().stream()
        .filter(row -> !row.finding().retired && !row.hasPassed())
        .toList();
  }

  /** Returns the verdict of the last retest that passed or reproduced, or else {@code UNUSABLE}. */
  private static Verdict findLastVerdict(VerdictMatrix matrix, ScheduleRow row) {
    return row.retests().stream()
        .filter(retest -> retest.getVerdict() != Verdict.UNUSABLE)
        .map(matrix::evaluateRetest)
        .filter(verdict -> verdict == Verdict.REPRODUCED || PASSING_VERDICTS.contains(verdict))
        .reduce(Verdict.UNUSABLE, (earlier, later) -> later);
  }

  private static Task.Retest createTask(FarmState state, CampaignRecord campaign, ScheduleRow row) {
    CampaignRecord control = state.getCampaign(row.getLastFailingCampaignId());
    boolean hasControl = !row.isFixed() && isAvailable(state, control, campaign);
    // On a build without the masking bug, a masked case can become a 1-minimal one.
    boolean needsCause =
        !row.isCase()
            || (row.retained()
                && !Definitions.getDefinition(state, campaign.getId())
                    .hasSameBuild(Definitions.getDefinition(state, control.getId())))
            || (row.finding().hasUnclassifiedCase() && !row.hasSuccessor(state));
    return new Task.Retest(
        0,
        campaign.getId(),
        row.finding().id,
        row.retained(),
        hasControl ? control.getId() : null,
        needsCause,
        row.getMember()
            .findCause()
            .map(Cause::getPlainKey)
            .filter(key -> !key.isEmpty())
            .orElse(null),
        row.isCase() ? null : row.findControlReplays().orElse(null),
        hasControl ? findControlReply(control.counters, row).orElse(null) : null,
        null);
  }

  /**
   * Returns the control's {@code BUILD} reply under the settings of {@code row}, if it is known.
   */
  private static Optional<String> findControlReply(CampaignCounters control, ScheduleRow row) {
    return Optional.of(
            control.otherBuildReplies.isEmpty()
                ? control.build
                : row.finding().upload.origin().build())
        .filter(reply -> !reply.isEmpty() && control.hasBuildReply(reply));
  }

  private static int countEarlierFindings(FarmState state, CampaignRecord campaign) {
    return state.listCampaigns(campaign.getCampaign().name()).stream()
        .filter(
            earlier -> earlier.header.index() < campaign.header.index() && earlier.state.hasEnded())
        .mapToInt(earlier -> earlier.findingIds.size())
        .sum();
  }

  /** Without a bundle, the same command starts the new build, so it cannot serve as a control. */
  private static boolean isAvailable(
      FarmState state, CampaignRecord control, CampaignRecord campaign) {
    String bundleHash = control.header.submission().bundleHash();
    return bundleHash == null
        ? !control.getCampaign().target().equals(campaign.getCampaign().target())
        : state.bundles.containsKey(bundleHash);
  }
}

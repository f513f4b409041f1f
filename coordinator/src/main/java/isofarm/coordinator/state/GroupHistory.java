package isofarm.coordinator.state;

import isofarm.api.report.BuildSummary;
import isofarm.api.report.GroupStatus;
import isofarm.api.work.Task;
import isofarm.api.work.Verdict;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.Label;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One group's part of the {@link VerdictMatrix}, and the statuses that follow from it. */
final class GroupHistory {
  /** A group's verdict is the first of these that one of its retests has. */
  private static final List<Verdict> PRECEDENCE =
      List.of(
          Verdict.REPRODUCED,
          Verdict.OTHER_FAILURE,
          Verdict.UNUSABLE,
          Verdict.UNDECIDABLE,
          Verdict.ABSENT,
          Verdict.ALLOWED);

  /** The rule of three: with this many sightings expected, none occurs with probability 5%. */
  private static final int LAPSE_SIGHTING_COUNT = 3;

  final String id;

  /** The provisional groups that became this one. It inherits their notes and muting. */
  final Set<String> formerIds = new LinkedHashSet<>();

  private final VerdictMatrix matrix;
  private final NavigableMap<Integer, Column> columns = new TreeMap<>();

  /** The group's members and retests in one campaign. */
  record Column(CampaignRecord campaign, List<GroupMember> members, List<RetestRecord> retests) {
    boolean isFailing() {
      return !members.isEmpty() || hasReproduction();
    }

    /** Returns whether the campaign delivered a verdict in which the group failed. */
    boolean wasReportedFailing() {
      return (campaign.findDelivery().isPresent() && hasReproduction())
          || members.stream().map(GroupMember::finding).anyMatch(campaign::hasReported);
    }

    /** Returns the campaign's own cases, and the earlier ones that its retests reproduced. */
    List<GroupMember> listFailingCases(FarmState state) {
      return streamFailingMembers(state).filter(GroupMember::isCase).toList();
    }

    private Stream<GroupMember> streamFailingMembers(FarmState state) {
      Stream<GroupMember> reproduced =
          retests.stream()
              .filter(retest -> retest.getVerdict() == Verdict.REPRODUCED)
              .map(retest -> GroupMember.fromRetest(state, retest));
      return Stream.concat(members.stream(), reproduced);
    }

    /**
     * Returns whether the campaign ended with an unreduced finding that only its fingerprint key
     * links to the group.
     */
    boolean hasGuessedMember(FarmState state) {
      Set<FindingRecord> reproductions =
          campaign.retests.values().stream()
              .flatMap(retest -> retest.findSuccessor(state).stream())
              .collect(Collectors.toSet());
      return campaign.state.hasEnded()
          && members.stream()
              .filter(member -> !reproductions.contains(member.finding()))
              .filter(member -> GroupRules.isProvisional(GroupRules.getGroupId(state, member)))
              .anyMatch(member -> !isExplainedMiss(state, member.finding()));
    }

    /** Returns whether {@code finding} did not replay, as is usual for the group's own bug. */
    private boolean isExplainedMiss(FarmState state, FindingRecord finding) {
      List<GroupMember> cases = listFailingCases(state);
      return campaign.getJob(Task.Reduce.formatJobId(finding.id)).missCount > 0
          && (!campaign.getCampaign().target().faults().isEmpty()
              || finding.upload.fingerprint().key().contains(Fingerprint.RACE_PREFIX)
              || cases.isEmpty()
              || cases.stream().anyMatch(member -> member.getCase().label() == Label.FLAKY));
    }

    /** Returns whether a member, or a schedule that a retest reproduced, has been reduced. */
    private boolean hasCause(FarmState state) {
      return streamFailingMembers(state).anyMatch(member -> member.findCause().isPresent());
    }

    private boolean hasReproduction() {
      return retests.stream().anyMatch(retest -> retest.getVerdict() == Verdict.REPRODUCED);
    }
  }

  /**
   * The builds between which the group's latest failures began.
   *
   * @param sourceIds the campaigns whose columns hold the evidence
   */
  record RegressionRange(
      @Nullable BuildSummary lastGood, BuildSummary firstBad, Set<String> sourceIds) {}

  GroupHistory(String id, VerdictMatrix matrix) {
    this.id = id;
    this.matrix = matrix;
  }

  boolean hasColumn(CampaignRecord campaign) {
    return columns.containsKey(campaign.header.index());
  }

  /** Returns the column of {@code campaign}, after adding it if necessary. */
  Column getColumn(CampaignRecord campaign) {
    return columns.computeIfAbsent(
        campaign.header.index(),
        unused -> new Column(campaign, new ArrayList<>(), new ArrayList<>()));
  }

  CampaignRecord getFirstCampaign() {
    return columns.firstEntry().getValue().campaign();
  }

  /** Returns the members of the campaigns below {@code endIndex}, oldest first. */
  List<GroupMember> listMembers(int endIndex) {
    return columns.headMap(endIndex).values().stream()
        .flatMap(column -> column.members().stream())
        .toList();
  }

  /** A failure counts for its build, and so for every later campaign on the same build. */
  Verdict computeVerdict(CampaignRecord campaign) {
    Column own = getColumn(campaign);
    List<RetestRecord> retests = own.retests();
    Verdict verdict =
        combineVerdicts(
                retests.stream().filter(retest -> !isUnfinishedRepetition(retest, campaign)))
            // Only a deleted absence leaves a column that has neither members nor retests.
            .orElse(retests.isEmpty() ? Verdict.ABSENT : Verdict.UNUSABLE);
    if (own.isFailing()
        || (verdict != Verdict.ALLOWED && matrix.hasArchivedFailure(id, campaign))
        || (verdict != Verdict.ALLOWED
            && listColumnsBackFrom(campaign).stream()
                .anyMatch(
                    column -> column.isFailing() && column.campaign().hasSameBuild(campaign)))) {
      return Verdict.REPRODUCED;
    }
    // Once its pending findings have lapsed, a group has the verdict of its cases.
    return verdict == Verdict.UNDECIDABLE && hasLapsed(campaign)
        ? combineVerdicts(retests.stream().filter(each -> matrix.getRow(each).isCase()))
            .orElse(verdict)
        : verdict;
  }

  /**
   * Only a sample of the pending findings that have passed is repeated, so a smaller one serves
   * too.
   */
  private boolean isUnfinishedRepetition(RetestRecord retest, CampaignRecord campaign) {
    if (retest.result() != null) {
      return false;
    }
    ScheduleRow row = matrix.getRow(retest);
    return row.finding().findLatestCause().isEmpty()
        && (row.wasAbsent() || (row.hasPassed() && hasLapsed(campaign)));
  }

  private Optional<Verdict> combineVerdicts(Stream<RetestRecord> retests) {
    return retests.map(matrix::evaluateRetest).min(Comparator.comparingInt(PRECEDENCE::indexOf));
  }

  /**
   * Returns whether the fuzzing since the group's latest finding would have shown it again, at the
   * rate of runs with a sighting in that finding's campaign. Sightings of one run are not
   * independent.
   */
  boolean hasLapsed(CampaignRecord campaign) {
    CampaignRecord last =
        listColumnsBackFrom(campaign).stream()
            .filter(column -> !column.members().isEmpty())
            .map(Column::campaign)
            .findFirst()
            .orElse(getFirstCampaign());
    CampaignRecord lastFailing =
        listColumnsBackFrom(campaign).stream()
            .filter(Column::isFailing)
            .map(Column::campaign)
            .findFirst()
            .orElse(last);
    return (double) Math.max(1, matrix.countSightingRuns(this, last))
            * matrix.countLaterCommits(last.getCampaign(), lastFailing, campaign)
        >= LAPSE_SIGHTING_COUNT * Math.max(1, last.counters.statistics.committedCount());
  }

  GroupStatus computeStatus(CampaignRecord campaign) {
    return switch (computeVerdict(campaign)) {
      case REPRODUCED ->
          listColumnsBackFrom(campaign).stream()
              .skip(1)
              .filter(
                  column ->
                      (column.wasReportedFailing()
                              && column.campaign().wasDeliveredBefore(campaign)
                              && !wasHiddenByOlderFindings(column))
                          || isGood(column)
                          || isLapsed(column))
              .findFirst()
              .map(
                  previous ->
                      previous.isFailing() ? GroupStatus.STILL_FAILING : GroupStatus.REGRESSED)
              .orElse(GroupStatus.NEW);
      case ABSENT ->
          isConfirmed(getColumn(campaign)) ? GroupStatus.FIXED : GroupStatus.INCONCLUSIVE;
      case ALLOWED -> GroupStatus.LAPSED;
      case UNDECIDABLE -> hasLapsed(campaign) ? GroupStatus.LAPSED : GroupStatus.INCONCLUSIVE;
      case OTHER_FAILURE, UNUSABLE -> GroupStatus.INCONCLUSIVE;
    };
  }

  /**
   * Returns whether the report of {@code column} may have shown this group's unreduced findings as
   * those of an older bug, because another build had already filled their provisional group.
   */
  private boolean wasHiddenByOlderFindings(Column column) {
    FarmState state = matrix.getState();
    Column first = columns.firstEntry().getValue();
    if (GroupRules.isProvisional(id)
        || listColumnsBackFrom(column.campaign()).stream().anyMatch(each -> each.hasCause(state))) {
      return false;
    }
    CampaignRecord campaign = first.campaign();
    Set<String> provisionalIds =
        first.members().stream()
            .map(member -> GroupRules.computeProvisionalId(campaign, member.getAnomaly()))
            .collect(Collectors.toSet());
    return state.listCampaigns(campaign.getCampaign().name()).stream()
        .filter(earlier -> earlier.header.index() < campaign.header.index())
        .filter(
            earlier ->
                earlier.wasDeliveredBefore(campaign) && !campaign.seemsUnchangedSince(earlier))
        .flatMap(earlier -> state.listFindings(earlier.findingIds).stream())
        .map(
            finding ->
                state
                    .getMembers(state.getCampaign(finding))
                    .getGroupId(new GroupMember(finding, false)))
        .anyMatch(provisionalIds::contains);
  }

  RegressionRange computeRange(CampaignRecord campaign) {
    RangeEvidence evidence = new RangeEvidence(matrix);
    boolean hasFailed = false;
    for (Column column : listColumnsBackFrom(campaign)) {
      if (column.isFailing()) {
        hasFailed = true;
        evidence.addFailingColumn(column);
      } else if (hasFailed && isGood(column)) {
        return evidence.computeRange(column.campaign());
      }
    }
    evidence.addFailingColumn(columns.firstEntry().getValue());
    return evidence.computeRange(null);
  }

  /** Returns the campaigns that found the group absent since it last failed, newest first. */
  List<CampaignRecord> listGoodCampaigns(CampaignRecord campaign) {
    return listColumnsBackFrom(campaign).stream()
        .takeWhile(column -> !column.isFailing())
        .filter(this::isGood)
        .map(Column::campaign)
        .toList();
  }

  /** A regression needs only an absence before it, with or without a control. */
  boolean isGood(Column column) {
    Verdict verdict = column.isFailing() ? Verdict.REPRODUCED : computeVerdict(column.campaign());
    return verdict == Verdict.ABSENT
        || (verdict != Verdict.REPRODUCED
            && column.retests().stream().allMatch(retest -> retest.getVerdict() == Verdict.ABSENT));
  }

  boolean isLapsed(Column column) {
    Verdict verdict = computeVerdict(column.campaign());
    return verdict == Verdict.ALLOWED
        || (verdict == Verdict.UNDECIDABLE && hasLapsed(column.campaign()));
  }

  /**
   * Returns whether controls have confirmed the absence of some schedule, and of a case of every
   * variant. The bundles of a variant's older cases may have expired.
   */
  private boolean isConfirmed(Column column) {
    if (column.retests().isEmpty()) {
      return column.campaign().grouping.deletedVerdicts.get(id) == CaseVerdict.FIXED;
    }
    List<ScheduleRow> rows =
        column.retests().stream()
            .filter(retest -> retest.getVerdict() != Verdict.ALLOWED)
            .map(matrix::getRow)
            .toList();
    Set<List<Object>> fixedKeys =
        rows.stream()
            .filter(row -> row.isCase() && row.isFixed())
            .map(ScheduleRow::getVariantKey)
            .collect(Collectors.toSet());
    return rows.stream().anyMatch(ScheduleRow::isFixed)
        && rows.stream()
            .filter(ScheduleRow::isCase)
            .map(ScheduleRow::getVariantKey)
            .allMatch(fixedKeys::contains);
  }

  Collection<Column> listColumnsBackFrom(CampaignRecord campaign) {
    return columns.headMap(campaign.header.index(), true).descendingMap().values();
  }
}

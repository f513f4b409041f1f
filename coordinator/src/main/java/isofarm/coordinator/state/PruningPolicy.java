package isofarm.coordinator.state;

import isofarm.api.work.Verdict;
import isofarm.coordinator.command.Pruning;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses what stays in memory of the archived campaigns of one name. Later campaigns need the
 * schedules that they retest, and the few columns of the {@link VerdictMatrix} that decide a status
 * or name a build. Their number depends on the groups, and not on the number of nights.
 *
 * <p>For example, a group that failed in nights 1 to 40 and has been fixed since keeps night 1 (its
 * first), night 40 (its last failure) and night 41 (its fix).
 *
 * <p>A column keeps either all of its decisive retests or none, because a part could give another
 * verdict.
 */
final class PruningPolicy {
  /** A bug that stays for a year gets a case of each variant in every night. */
  private static final int MAX_OPEN_CASES_PER_VARIANT = 16;

  private final FarmState state;
  private final VerdictMatrix matrix;
  private final Set<String> archivedIds;
  private final Set<FindingRecord> selectedFindings = new HashSet<>();
  private final Set<FindingRecord> keptFindings = new HashSet<>();
  private final Set<RetestRecord> keptRetests = new HashSet<>();

  private PruningPolicy(FarmState state, String campaignName, List<CampaignRecord> archived) {
    this.state = state;
    this.archivedIds = archived.stream().map(CampaignRecord::getId).collect(Collectors.toSet());
    this.matrix = new VerdictMatrix(state, campaignName);
  }

  /** Returns what stays of {@code archived}, which are campaigns named {@code campaignName}. */
  static Pruning planPruning(FarmState state, String campaignName, List<CampaignRecord> archived) {
    PruningPolicy policy = new PruningPolicy(state, campaignName, archived);
    List<CampaignRecord> campaigns = state.listCampaigns(campaignName);
    for (ScheduleRow row : RetestPolicy.selectRows(state, campaignName, Integer.MAX_VALUE)) {
      policy.selectedFindings.add(row.finding());
      policy.keepRow(row);
    }
    policy.keepRetests(
        campaigns.stream().flatMap(campaign -> campaign.retests.values().stream()).toList());
    for (GroupHistory group : List.copyOf(policy.matrix.listGroups())) {
      policy.keepOpenCases(group);
      policy.keepColumns(
          group, campaigns.stream().filter(group::hasColumn).map(group::getColumn).toList());
    }
    policy.keepReferencedFindings();
    Map<String, Set<String>> retestIds = new TreeMap<>();
    Map<String, Pruning.KeptFinding> findings = new TreeMap<>();
    for (CampaignRecord campaign : archived) {
      retestIds.put(
          campaign.getId(),
          campaign.retests.values().stream()
              .filter(policy.keptRetests::contains)
              .map(retest -> retest.task().getJobId())
              .collect(Collectors.toSet()));
      state.listFindings(campaign.findingIds).stream()
          .filter(policy.keptFindings::contains)
          .forEach(finding -> findings.put(finding.id, policy.describeFinding(finding)));
    }
    Map<String, Boolean> eligibility =
        archived.stream()
            .filter(campaign -> campaign.archive == null)
            .collect(
                Collectors.toMap(
                    CampaignRecord::getId,
                    campaign -> BaselinePolicy.hasCompleteComparison(state, campaign)));
    Map<String, Map<String, String>> failures =
        archived.stream()
            .filter(
                campaign ->
                    campaign.archive == null && campaign.header.submission().bundleHash() != null)
            .collect(Collectors.toMap(CampaignRecord::getId, policy::listFailures));
    return new Pruning(retestIds, findings, eligibility, failures);
  }

  private Map<String, String> listFailures(CampaignRecord campaign) {
    Map<String, String> groupIdsByMemberId = new TreeMap<>();
    for (GroupHistory group : matrix.listGroups()) {
      if (group.hasColumn(campaign)) {
        GroupHistory.Column column = group.getColumn(campaign);
        Stream.concat(column.listFailingCases(state).stream(), column.members().stream())
            .findFirst()
            .ifPresent(member -> groupIdsByMemberId.put(member.getId(), group.id));
      }
    }
    return groupIdsByMemberId;
  }

  /** Keeps the recent retests, and the first by which each group passed a finding to another. */
  private void keepRetests(List<RetestRecord> retests) {
    Set<List<String>> moves = new HashSet<>();
    for (RetestRecord retest : retests) {
      if (!archivedIds.contains(retest.task().campaignId())) {
        keptRetests.add(retest);
        keepRow(matrix.getRow(retest));
      }
      GroupMember member = GroupMember.fromRetest(state, retest);
      retest
          .findSuccessor(state)
          .filter(
              successor ->
                  moves.add(List.of(getUnmovedGroupId(member), matrix.getGroupId(successor))))
          .ifPresent(unused -> keptRetests.add(retest));
    }
  }

  /** Keeps a retested schedule, its measured hit rate, and its last retest of each kind. */
  private void keepRow(ScheduleRow row) {
    keptFindings.add(row.finding());
    row.retests().stream()
        .filter(retest -> retest.result() != null && retest.result().controlReplays() != null)
        .findFirst()
        .ifPresent(keptRetests::add);
    keptRetests.addAll(
        selectLastOfEachKind(
            row.retests(),
            retest ->
                List.of(
                    archivedIds.contains(retest.task().campaignId()),
                    retest.getVerdict(),
                    matrix.evaluateRetest(retest),
                    retest.isConfirmedAbsent())));
  }

  private void keepOpenCases(GroupHistory group) {
    Map<List<Object>, Integer> counts = new HashMap<>();
    for (ScheduleRow row : RetestPolicy.listOpenCases(matrix, group, Integer.MAX_VALUE)) {
      if (counts.merge(row.getVariantKey(), 1, Integer::sum) <= MAX_OPEN_CASES_PER_VARIANT) {
        selectedFindings.add(row.finding());
        keepRow(row);
      }
    }
  }

  private void keepColumns(GroupHistory group, List<GroupHistory.Column> columns) {
    if (columns.isEmpty()) {
      return;
    }

    Set<String> campaignIds = new HashSet<>(Set.of(group.getFirstCampaign().getId()));
    for (int index = 0; index < columns.size(); index++) {
      CampaignRecord campaign = columns.get(index).campaign();
      if (index == columns.size() - 1 || !archivedIds.contains(campaign.getId())) {
        GroupHistory.RegressionRange range = group.computeRange(campaign);
        campaignIds.addAll(range.sourceIds());
        Stream.of(range.lastGood(), range.firstBad())
            .filter(Objects::nonNull)
            .forEach(build -> campaignIds.add(build.campaignId()));
        group.listGoodCampaigns(campaign).stream()
            .reduce((later, earlier) -> earlier)
            .ifPresent(fixing -> campaignIds.add(fixing.getId()));
      }
    }
    columns.stream()
        .filter(column -> column.members().stream().anyMatch(GroupMember::isCase))
        .findFirst()
        .ifPresent(column -> campaignIds.add(column.campaign().getId()));
    selectLastOfEachKind(listStatusColumns(columns), column -> classifyColumn(group, column))
        .forEach(column -> campaignIds.add(column.campaign().getId()));
    for (GroupHistory.Column column : columns) {
      if (campaignIds.contains(column.campaign().getId())
          || column.retests().stream().anyMatch(keptRetests::contains)) {
        column.members().forEach(member -> keptFindings.add(member.finding()));
        keepDecisiveRetests(column);
      }
    }
  }

  /** No status depends on a column before the last archived one with a reported case. */
  private List<GroupHistory.Column> listStatusColumns(List<GroupHistory.Column> columns) {
    int startIndex = 0;
    for (int index = 0; index < columns.size(); index++) {
      GroupHistory.Column column = columns.get(index);
      if (archivedIds.contains(column.campaign().getId())
          && column.members().stream().anyMatch(GroupMember::isCase)
          && column.wasReportedFailing()) {
        startIndex = index;
      }
    }
    return columns.subList(startIndex, columns.size());
  }

  /** Of the equally absent schedules of one variant, one decides the column's verdict. */
  private void keepDecisiveRetests(GroupHistory.Column column) {
    Set<List<Object>> absenceKeys = new HashSet<>();
    for (RetestRecord retest :
        column.retests().stream()
            .sorted(Comparator.comparing(each -> !keptRetests.contains(each)))
            .toList()) {
      ScheduleRow row = matrix.getRow(retest);
      if (matrix.evaluateRetest(retest) != Verdict.ABSENT
          || absenceKeys.add(List.of(row.isCase(), row.getVariantKey(), row.isFixed()))) {
        keptRetests.add(retest);
      }
    }
  }

  private Object classifyColumn(GroupHistory group, GroupHistory.Column column) {
    return List.of(
        archivedIds.contains(column.campaign().getId()),
        group.computeStatus(column.campaign()),
        group.computeVerdict(column.campaign()),
        column.campaign().findDelivery().isPresent(),
        column.members().isEmpty(),
        column.isFailing(),
        column.wasReportedFailing());
  }

  private void keepReferencedFindings() {
    for (RetestRecord retest : keptRetests) {
      keptFindings.add(state.getFinding(retest.task().findingId()));
      retest.findUpload(state, retest.getVerdict()).ifPresent(keptFindings::add);
    }
    // A note or a muting passes through these from a provisional group to its successors.
    state.groups.values().stream()
        .flatMap(group -> group.editedFindingIds.stream())
        .filter(state.findings::containsKey)
        .forEach(id -> keptFindings.add(state.getFinding(id)));
  }

  private Pruning.KeptFinding describeFinding(FindingRecord finding) {
    GroupMember member = new GroupMember(finding, false);
    boolean keepsSuccessor =
        matrix.getRow(member, Integer.MAX_VALUE).retests().stream()
            .anyMatch(
                retest -> keptRetests.contains(retest) && retest.findSuccessor(state).isPresent());
    String groupId = keepsSuccessor ? getUnmovedGroupId(member) : matrix.getGroupId(member);
    boolean isGivenByCause =
        member.findCause().isPresent() && groupId.equals(GroupRules.getGroupId(state, member));
    return new Pruning.KeptFinding(
        isGivenByCause ? null : groupId, !selectedFindings.contains(finding));
  }

  private String getUnmovedGroupId(GroupMember member) {
    return state.getMembers(state.getCampaign(member.finding())).getGroupId(member);
  }

  private static <T> Collection<T> selectLastOfEachKind(
      List<T> elements, Function<T, Object> classifier) {
    Map<Object, T> lastByKind = new HashMap<>();
    elements.forEach(element -> lastByKind.put(classifier.apply(element), element));
    return lastByKind.values();
  }
}

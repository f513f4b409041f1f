package isofarm.report.table;

import static java.util.stream.Collectors.toMap;

import isofarm.api.finding.ScheduleSize;
import isofarm.api.report.BuildSummary;
import isofarm.api.report.CampaignReport;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.GroupStatus;
import isofarm.api.report.GroupSummary;
import isofarm.api.report.RetestSummary;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Label;
import isofarm.history.proof.TargetFailure;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A group with its cases resolved.
 *
 * @param cases this campaign's cases and masked cases, best first, then the retested cases of
 *     earlier campaigns
 */
public record GroupRow(GroupSummary group, List<CaseSummary> cases) {
  public static final String INTRODUCED = "introduced";

  /** Introduced groups come first, then new ones. */
  public static final Comparator<GroupSummary> STATUS_ORDER =
      Comparator.comparing((GroupSummary group) -> !Boolean.TRUE.equals(group.introduced()))
          .thenComparing(GroupSummary::status);

  private static final Comparator<GroupRow> ORDER =
      Comparator.comparing((GroupRow row) -> row.group.provisional())
          .thenComparing(row -> row.group.muted())
          .thenComparing(GroupRow::group, STATUS_ORDER)
          .thenComparing(row -> row.cases.isEmpty())
          .thenComparing(
              row -> row.findBestCase().map(CaseSummary::size).orElse(new ScheduleSize(0, 0, 0)))
          .thenComparing(row -> row.group.id());

  /**
   * Returns the groups by status, and then smallest case first. Muted and provisional ones are
   * last.
   */
  public static List<GroupRow> listGroups(CampaignReport report) {
    Map<String, CaseSummary> casesById =
        Stream.concat(report.cases().stream(), report.maskedCases().stream())
            .collect(toMap(CaseSummary::id, summary -> summary));
    return report.groups().stream()
        .map(group -> new GroupRow(group, listCases(group, casesById)))
        .sorted(ORDER)
        .toList();
  }

  public Optional<CaseSummary> findBestCase() {
    return cases.stream().findFirst();
  }

  /** Returns whether the group fails on this campaign's build and is not muted. */
  public boolean isOpen() {
    return group.status().isFailing() && !group.muted();
  }

  public boolean isIntroduced() {
    return Boolean.TRUE.equals(group.introduced());
  }

  public String describeStatus() {
    String muted = group.status().isFailing() ? "muted" : "muted, " + group.status();
    return (isIntroduced() ? INTRODUCED + ", " : "") + (group.muted() ? muted : group.status());
  }

  /** Says why the title does not name the anomaly of {@code summary}; empty if it does. */
  public String explainTitle(CaseSummary summary) {
    String symptom = group.title().split(";", 2)[0];
    return symptom.replace('-', ' ').contains(summary.anomaly().replace('-', ' '))
            || TargetFailure.NAMES.contains(summary.anomaly())
        ? ""
        : "The group is named after the first thing that goes wrong (%s). The proof of this case shows the anomaly that follows from it (%s)."
            .formatted(symptom, summary.anomaly());
  }

  public List<Fact> listFacts() {
    return Stream.of(
            new Fact("Group", group.description()),
            new Fact("Since", describeRegressionRange()),
            new Fact("Group's retest", describeRetest()))
        .filter(fact -> !fact.value().isEmpty())
        .toList();
  }

  /**
   * Names the first bad and the last good build, or the fix; empty if no earlier campaign is
   * involved.
   */
  public String describeRegressionRange() {
    if (group.fixedBuild() != null) {
      return "fixed in " + formatBuild(group.fixedBuild());
    }
    BuildSummary lastGood = group.lastGoodBuild();
    boolean beginsHere =
        group.status() == GroupStatus.NEW
            && group.firstBadBuild().campaignId().equals(group.firstCampaignId());
    if (!group.status().isFailing() || (lastGood == null && beginsHere)) {
      return "";
    }
    return formatBuild(group.firstBadBuild())
        + (lastGood == null ? "" : "; absent on " + formatBuild(lastGood));
  }

  private static String formatBuild(BuildSummary build) {
    return build.name() + " (" + build.campaignId() + ")";
  }

  /** Describes the retest that matters most; empty if there is none. */
  public String describeRetest() {
    return sortRetests(group).findFirst().map(GroupRow::describeResult).orElse("");
  }

  private static String describeResult(RetestSummary retest) {
    RetestSummary.Result result = retest.result();
    if (result == null) {
      return "unfinished";
    }
    String text = result.verdict() + " (" + Formats.formatReplays(result.replays());
    return result.controlReplays() == null
        ? text + ")"
        : text + "; old build " + Formats.formatReplays(result.controlReplays()) + ")";
  }

  private static List<CaseSummary> listCases(
      GroupSummary group, Map<String, CaseSummary> casesById) {
    return Stream.concat(
            Stream.concat(group.caseIds().stream(), group.maskedCaseIds().stream())
                .map(casesById::get)
                .filter(Objects::nonNull),
            sortRetests(group).map(RetestSummary::retestedCase))
        .distinct()
        .sorted(Comparator.comparing(summary -> !summary.isIntroduced()))
        .toList();
  }

  private static Stream<RetestSummary> sortRetests(GroupSummary group) {
    return group.retests().stream()
        .sorted(
            Comparator.comparingInt(GroupRow::rankRetest)
                .thenComparing(RetestSummary::retained)
                .thenComparing(retest -> retest.retestedCase().label() == Label.FLAKY)
                .thenComparing(retest -> retest.retestedCase().label())
                .thenComparing(retest -> retest.retestedCase().size()));
  }

  private static int rankRetest(RetestSummary retest) {
    CaseVerdict verdict =
        retest.result() == null ? CaseVerdict.INCONCLUSIVE : retest.result().verdict();
    return switch (verdict) {
      case STILL_FAILING -> 0;
      case INCONCLUSIVE -> 1;
      case ABSENT -> 2;
      case FIXED -> 3;
    };
  }
}

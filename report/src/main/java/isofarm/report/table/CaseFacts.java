package isofarm.report.table;

import static isofarm.report.table.Formats.formatReplays;
import static isofarm.report.table.Formats.formatSeconds;
import static isofarm.report.table.Formats.formatSize;

import isofarm.api.finding.ScheduleSize;
import isofarm.api.report.CaseSummary;
import isofarm.api.report.FindingSummary;
import isofarm.api.work.BaselineResult;
import isofarm.api.work.TaskResult;
import isofarm.history.finding.Case;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.finding.RunOrigin;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.report.timeline.StepText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The facts that accompany the schedule of a case or of a pending finding. */
public final class CaseFacts {
  private CaseFacts() {}

  public static String describeFailure(Failure failure) {
    return failure instanceof Anomaly anomaly && !anomaly.adyaClass().equals(anomaly.anomaly())
        ? anomaly.anomaly() + " (" + anomaly.adyaClass() + ")"
        : failure.anomaly();
  }

  /** Returns the label, the replay counts and the size. */
  public static String describeStrength(Case shownCase) {
    ReplayCounts neighborhood = shownCase.replays().neighborhood();
    return shownCase.label()
        + ", reproduced in "
        + formatReplays(shownCase.replays())
        + " replays"
        + (neighborhood == null || neighborhood.runs() == 0
            ? ""
            : " and under " + formatReplays(neighborhood) + " other seeds")
        + "; "
        + formatSize(ScheduleSize.measureSchedule(shownCase.counterexample()))
        + (shownCase.minimality() == null ? "" : ", 1-minimal");
  }

  /** Returns the label and the size. */
  public static String summarizeCase(CaseSummary summary) {
    return summary.label()
        + (summary.isMasked() ? ", masked, " : ", ")
        + formatSize(summary.size());
  }

  /**
   * Returns what a reader needs to know before the schedule: baseline, masking, probes and title.
   */
  public static List<Fact> listRemarks(Case shownCase, CaseSummary summary, GroupRow row) {
    List<Fact> facts = new ArrayList<>();
    BaselineResult baseline = summary.baseline();
    if (baseline != null) {
      String result =
          switch (baseline.verdict()) {
            case ABSENT -> "Introduced: absent on the baseline";
            case REPRODUCED -> "Also fails on the baseline";
            case OTHER_FAILURE, UNUSABLE, UNDECIDABLE, ALLOWED -> "No evidence from the baseline";
          };
      facts.add(
          new Fact(
              "Baseline",
              (result + " " + baseline.build()).strip() + "; " + baseline.reason() + "."));
      facts.addAll(
          describeDifference(shownCase.counterexample().steps(), baseline.firstDifference()));
    }
    if (summary.isMasked()) {
      facts.add(
          new Fact(
              "Masked",
              "This case is as small as its own bug allows, but not 1-minimal: a further removal shows the bug of group "
                  + String.join(", ", summary.maskedBy())
                  + "."));
    }
    facts.addAll(describeProbes(shownCase));
    facts.add(new Fact("Title", row.explainTitle(summary)));
    facts.removeIf(fact -> fact.value().isEmpty());
    return facts;
  }

  /** On several nodes, probes write. The failure may need their commits, so a reader must know. */
  public static List<Fact> describeProbes(Case shownCase) {
    return shownCase.origin().target().nodes() == 1
            || SandboxSteps.skipsProbes(shownCase.counterexample().steps())
        ? List.of()
        : List.of(
            new Fact(
                "Probes",
                "Before step 1, each node commits a probe, which writes ~probe: keys. The failure may"
                    + " need these commits, and those of later probes."));
  }

  private static List<Fact> describeDifference(
      List<Step> steps, BaselineResult.@Nullable Difference difference) {
    if (difference == null
        || difference.stepIndex() < 0
        || difference.stepIndex() >= steps.size()) {
      return List.of();
    }
    Step own = steps.get(difference.stepIndex());
    Step other = difference.baselineStep();
    return List.of(
        new Fact(
            "First difference",
            "step " + (difference.stepIndex() + 1) + ": " + StepText.formatAction(own.action())),
        new Fact("On this build", StepText.formatDifferingReply(own, other == null ? own : other)),
        new Fact(
            "On the baseline",
            other == null
                ? "the step could not be sent"
                : StepText.formatDifferingReply(other, own)));
  }

  public static String describeOrigin(RunOrigin origin) {
    return "build "
        + origin.build()
        + ", seed "
        + origin.seed()
        + ", "
        + origin.isolation()
        + " checked as "
        + origin.model();
  }

  public static List<Fact> listFacts(Case shownCase, CaseSummary summary) {
    List<Fact> facts = new ArrayList<>();
    facts.add(new Fact("Origin", describeOrigin(shownCase.origin())));
    facts.add(
        new Fact(
            "Timing",
            "found after "
                + formatSeconds(summary.acknowledgedAfterSeconds())
                + ", published after "
                + formatSeconds(summary.publishedAfterSeconds())));
    facts.add(describeHistory(summary.findingSize(), summary.findingConfirmation()));
    Minimality minimality = shownCase.minimality();
    if (minimality != null) {
      String text =
          String.format(
              Locale.ROOT,
              "no single removal reproduced; one that reproduces in %s of replays is missed at most once in %,.0f times",
              Formats.formatShare(minimality.reproductionFloor()),
              1 / minimality.errorProbability());
      facts.add(new Fact("Minimality", text));
    }
    if (summary.confirmedSize() != null) {
      facts.add(new Fact("Smallest confirmed", formatSize(summary.confirmedSize())));
    }
    return facts;
  }

  public static List<Fact> listFacts(FindingSummary finding) {
    List<Fact> facts = new ArrayList<>();
    facts.add(
        new Fact(
            "Origin",
            "seed "
                + finding.seed()
                + ", found after "
                + formatSeconds(finding.acknowledgedAfterSeconds())));
    facts.add(describeHistory(finding.size(), finding.confirmation()));
    facts.add(new Fact("Shrinking", Formats.formatCount(finding.checkpointCount(), "checkpoint")));
    if (finding.failureCause() != null) {
      facts.add(new Fact("Failure", finding.failureCause()));
    }
    return facts;
  }

  private static Fact describeHistory(ScheduleSize size, TaskResult.@Nullable Replayed replayed) {
    String replays =
        replayed == null
            ? ""
            : "; " + replayed.label() + ", reproduced in " + formatReplays(replayed.replays());
    return new Fact("Full history", formatSize(size) + replays);
  }
}

package isofarm.report.html;

import isofarm.checker.render.ProofSvg;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.report.timeline.Explanation;
import isofarm.report.timeline.Timeline;

/**
 * A schedule with its proof.
 *
 * @param cycleSvg markup in which all text from the target is escaped; empty without a cycle
 */
public record ScheduleView(Timeline timeline, String cycleSvg, Explanation explanation) {
  static ScheduleView viewSchedule(Counterexample counterexample) {
    Timeline timeline = Timeline.layOutSchedule(counterexample);
    String cycleSvg =
        timeline.failure() instanceof Anomaly anomaly && !anomaly.proof().cycle().isEmpty()
            ? ProofSvg.renderProof(anomaly, timeline::getTransactionName)
            : "";
    return new ScheduleView(timeline, cycleSvg, Explanation.explainProof(timeline));
  }
}

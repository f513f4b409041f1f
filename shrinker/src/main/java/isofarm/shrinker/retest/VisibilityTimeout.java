package isofarm.shrinker.retest;

import isofarm.config.TargetSpec;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.trial.ReplayEvaluator;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A write that becomes visible within {@code statementTimeout} is not lost. A run waits that long
 * before it records a proof, but the recorded quiet period is shorter.
 */
public record VisibilityTimeout(Duration statementTimeout) {
  /** Returns the timeout of the evaluator's target, or the default if it has no target. */
  public static VisibilityTimeout forEvaluator(ReplayEvaluator evaluator) {
    TargetSpec target = evaluator.getTargetSpec();
    return new VisibilityTimeout(
        target == null
            ? Duration.ofMillis(Action.Quiesce.MAXIMUM_LAG_MILLIS)
            : target.statementTimeout());
  }

  /** Returns whether {@code failure} may rest on a write that is only late. */
  public boolean needsConfirmation(@Nullable Counterexample failure) {
    return failure != null
        && failure.failure() instanceof Anomaly anomaly
        && anomaly.adyaClass().equals("recovery")
        && failure.steps().stream().anyMatch(this::isShortPeriod);
  }

  /** Returns {@code stored} with quiet periods of at least the timeout. */
  public Counterexample extendQuietPeriods(Counterexample stored) {
    Action period = new Action.Quiesce(getMillis());
    return new Counterexample(
        Recording.fromCounterexample(stored)
            .schedule()
            .mapSteps(
                step ->
                    isShortPeriod(step)
                        ? new Step(step.session(), period, step.reply(), step.delay())
                        : step)
            .getSteps(),
        stored.failure());
  }

  private boolean isShortPeriod(Step step) {
    return step.action() instanceof Action.Quiesce period && period.millis() < getMillis();
  }

  public int getMillis() {
    return (int) Math.min(Integer.MAX_VALUE, statementTimeout.toMillis());
  }
}

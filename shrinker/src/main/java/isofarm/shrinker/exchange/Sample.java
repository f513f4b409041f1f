package isofarm.shrinker.exchange;

import isofarm.execution.replay.Replay;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A replay of a {@link Form} with its thread suspended at {@code point}.
 *
 * @param waiterCount the number of statements that waited for that thread
 */
record Sample(Preempt point, boolean fails, int waiterCount) {
  private static final int MAX_DELAY_MILLIS = 250;

  /** Returns nothing if {@code run} has not suspended the thread of {@code form}. */
  static Optional<Sample> fromRun(Form form, CaseReplayer.Run run) {
    Replay replay = run.replay();
    List<Step> steps = replay.steps();
    return Suspension.listSuspensions(steps).stream()
        .filter(each -> replay.sourceIndexes()[each.index()] == form.suspension().index())
        .filter(each -> !each.preempt().isMissed())
        .filter(each -> !isDelayed(form, steps, each))
        .findFirst()
        .map(
            each ->
                new Sample(
                    each.preempt(),
                    run.fails(),
                    (int)
                        IntStream.range(each.index(), each.endIndex())
                            .filter(index -> steps.get(index).isBlocked())
                            .count()));
  }

  /** A sleep lasts until the point is reached, which can take another timer with another bug. */
  private static boolean isDelayed(Form form, List<Step> steps, Suspension recorded) {
    int anchorIndex = form.suspension().anchorIndex();
    return anchorIndex >= 0
        && form.schedule().getStep(anchorIndex).action() instanceof Action.Sleep planned
        && steps.get(recorded.anchorIndex()).action() instanceof Action.Sleep actual
        && actual.millis() > planned.millis() + MAX_DELAY_MILLIS;
  }
}

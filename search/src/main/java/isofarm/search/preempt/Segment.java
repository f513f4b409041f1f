package isofarm.search.preempt;

import isofarm.execution.Release;
import isofarm.history.step.Action;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive steps of a scenario.
 *
 * @param steps returns null once the segment is finished or blocked
 * @param isArmed whether its steps can suspend a thread, which ends the segment
 */
record Segment(Kind kind, Supplier<@Nullable Release> steps, boolean isArmed) {
  enum Kind {
    STATEMENTS,

    /** Commits of long values, and sleeps. */
    STIMULUS,

    RESUMPTION,

    /** Waits for blocked statements, and ends only when no program is open. */
    COMPLETION
  }

  Segment(Kind kind, Supplier<@Nullable Release> steps) {
    this(kind, steps, false);
  }

  static Segment ofActions(Kind kind, List<Action> actions) {
    Iterator<Action> remaining = actions.iterator();
    return new Segment(kind, () -> remaining.hasNext() ? new Release(0, remaining.next()) : null);
  }

  Segment asArmed() {
    return withArming(true);
  }

  Segment withArming(boolean isNewArmed) {
    return new Segment(kind, steps, isNewArmed);
  }

  /** Returns a segment that continues with the steps of {@code next}. */
  Segment appendSegment(Segment next) {
    return new Segment(
        kind,
        () -> {
          Release release = steps.get();
          return release != null ? release : next.steps.get();
        },
        isArmed);
  }
}

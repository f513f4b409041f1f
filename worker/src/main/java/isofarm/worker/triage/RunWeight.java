package isofarm.worker.triage;

import isofarm.history.step.StepWeight;
import java.util.Comparator;
import java.util.List;

/** Estimates the memory that a run's sightings retain, as a number of ordinary steps. */
final class RunWeight {
  private RunWeight() {}

  /** All {@code sightings} belong to one run, and share the steps of its longest prefix. */
  static long weighRun(List<QueuedSighting> sightings) {
    return sightings.stream()
        .map(each -> each.run.steps())
        .max(Comparator.comparingInt(List::size))
        .map(StepWeight::weighSteps)
        .orElse(0L);
  }
}

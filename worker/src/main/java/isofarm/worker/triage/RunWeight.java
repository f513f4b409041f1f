package isofarm.worker.triage;

import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.Comparator;
import java.util.List;

/** Estimates the memory that a run's sightings retain, as a number of ordinary steps. */
final class RunWeight {
  private static final int BYTES_PER_STEP = 100;

  private RunWeight() {}

  /** All {@code sightings} belong to one run, and share the steps of its longest prefix. */
  static long weighRun(List<QueuedSighting> sightings) {
    return sightings.stream()
        .map(each -> each.run.steps())
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of())
        .stream()
        .mapToLong(step -> 1 + countReplyBytes(step) / BYTES_PER_STEP)
        .sum();
  }

  private static long countReplyBytes(Step step) {
    if (step.reply() instanceof Reply.Rows rows) {
      return rows.keysAndValues().stream().mapToLong(String::length).sum();
    } else if (step.reply() instanceof Reply.Failure failure) {
      return failure.text().length();
    }
    return step.reply() instanceof Reply.Value value ? value.text().length() : 0;
  }
}

package isofarm.history.step;

import java.util.List;

/** Estimates the memory that steps retain, as a number of ordinary steps. */
public final class StepWeight {
  private static final int BYTES_PER_STEP = 100;

  private StepWeight() {}

  public static long weighSteps(List<Step> steps) {
    return steps.stream().mapToLong(step -> 1 + countReplyBytes(step) / BYTES_PER_STEP).sum();
  }

  private static long countReplyBytes(Step step) {
    if (step.reply() instanceof Reply.Rows rows) {
      return rows.keysAndValues().stream().mapToLong(String::length).sum();
    } else if (step.reply() instanceof Reply.Failure failure) {
      return failure.text().length();
    } else if (step.reply() instanceof Reply.Status status) {
      return status.text().length();
    }
    return step.reply() instanceof Reply.Value value ? value.text().length() : 0;
  }
}

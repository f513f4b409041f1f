package isofarm.history.step;

import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Interprets the {@link Action.Preempt} steps of a schedule. */
public final class PreemptionSteps {
  private PreemptionSteps() {}

  public static boolean hasPreemption(List<Step> steps) {
    return steps.stream().anyMatch(step -> step.action() instanceof Action.Preempt);
  }

  /** Returns {@code steps} with {@code mapping} applied to each preemption, in order. */
  public static List<Step> mapPreemptions(List<Step> steps, UnaryOperator<Action.Preempt> mapping) {
    return steps.stream()
        .map(
            step ->
                step.action() instanceof Action.Preempt preempt
                    ? new Step(0, mapping.apply(preempt), Reply.OK, 0)
                    : step)
        .toList();
  }

  /** Returns the innermost frame outside the language's runtime and standard library, if any. */
  public static Optional<SourceFrame> findOwnFrame(Action.Preempt preempt) {
    return preempt.stack().stream()
        .filter(frame -> !frame.isLibrary())
        .findFirst()
        .or(() -> preempt.stack().stream().findFirst());
  }

  /** Returns a text such as "commit_batch (store.cc:212)". */
  public static String describeLocation(Action.Preempt preempt) {
    return findOwnFrame(preempt).map(PreemptionSteps::describeFrame).orElse(preempt.location());
  }

  public static String describeFrame(SourceFrame frame) {
    String fileName = frame.file().substring(frame.file().lastIndexOf('/') + 1);
    return frame.function()
        + (fileName.isEmpty() ? "" : " (" + fileName + ":" + frame.line() + ")");
  }
}

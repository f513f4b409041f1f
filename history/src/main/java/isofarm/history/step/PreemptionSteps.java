package isofarm.history.step;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Interprets the {@link Action.Preempt} steps of a schedule. */
public final class PreemptionSteps {
  /** A target's own locks and allocators have many callers, so their frames tell no races apart. */
  private static final Pattern PRIMITIVE =
      Pattern.compile(
          "(?i)mutex|spin_?lock|rw_?lock|lwlock|atomic|lock_?guard|semaphore|condvar"
              + "|(^|::|\\.)(try_?|r|w)?(un)?lock(_shared)?$|(^|::|\\.)[mp]alloc$");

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

  /** Returns a copy of {@code steps} with {@code preempt} at {@code index}. */
  public static List<Step> replacePreemption(List<Step> steps, int index, Action.Preempt preempt) {
    List<Step> result = new ArrayList<>(steps);
    result.set(index, new Step(0, preempt, Reply.OK, 0));
    return result;
  }

  /** Returns the name under which the races at the location of {@code preempt} are grouped. */
  public static String nameFunction(Action.Preempt preempt) {
    return findOwnFrame(preempt).map(SourceFrame::function).orElse(preempt.location());
  }

  /**
   * Returns the innermost frame that is neither of a library nor of a synchronization primitive.
   */
  public static Optional<SourceFrame> findOwnFrame(Action.Preempt preempt) {
    return preempt.stack().stream()
        .filter(frame -> !frame.isLibrary() && !PRIMITIVE.matcher(frame.function()).find())
        .findFirst()
        .or(() -> preempt.stack().stream().filter(frame -> !frame.isLibrary()).findFirst())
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

package isofarm.history.step;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Interprets the {@link Action.Preempt} steps of a schedule. */
public final class PreemptionSteps {
  /** A target's own locks, allocators and lambdas have names that tell no races apart. */
  private static final Pattern PRIMITIVE =
      Pattern.compile(
          "(?i)mutex|spin_?lock|rw_?lock|lwlock|atomic|lock_?guard|semaphore|condvar"
              + "|(^|::|\\.)(try_?|r|w)?(un)?lock(_shared)?$|(^|::|\\.)([mp]alloc|operator\\(\\))$");

  /**
   * Java's {@code lambda$commit$2}, Go's {@code .func1} and Rust's closures. An edit renumbers
   * them.
   */
  private static final Pattern CLOSURE =
      Pattern.compile("lambda\\$(\\w+)\\$\\d+$|(?:\\.func\\d+(?:\\.\\d+)*|::\\{+closure[^}]*}+)+$");

  /** The directories of a Go package, and the UUID of a library that each start unpacks. */
  private static final Pattern VARYING_PART =
      Pattern.compile("^[\\w.~/-]+/|\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}-?");

  /**
   * A sleep that precedes a preemption lasts until its hit, and at most this much longer than
   * recorded. The timer is due at another time once earlier steps are gone.
   */
  public static final int SLEEP_EXTENSION_MILLIS = 5_000;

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
    return findOwnFrame(preempt).map(PreemptionSteps::nameFrame).orElse(preempt.location());
  }

  /** Omits {@link #VARYING_PART}, and names a closure after the function that has it. */
  public static String nameFrame(SourceFrame frame) {
    String name = VARYING_PART.matcher(frame.function()).replaceFirst("");
    return CLOSURE.matcher(name).replaceFirst("$1");
  }

  private static Optional<SourceFrame> findOwnFrame(Action.Preempt preempt) {
    return preempt.stack().stream().skip(findOwnFrameIndex(preempt)).findFirst();
  }

  /**
   * Returns the frame that names {@code preempt}: from its {@code frameIndex} outwards, the first
   * that is neither of a library nor of a synchronization primitive.
   */
  public static int findOwnFrameIndex(Action.Preempt preempt) {
    List<SourceFrame> stack = preempt.stack();
    IntPredicate isOwn = index -> !stack.get(index).isLibrary();
    IntPredicate isCaller =
        isOwn.and(index -> !PRIMITIVE.matcher(stack.get(index).function()).find());
    return IntStream.concat(
            IntStream.range(preempt.frameIndex(), stack.size()).filter(isCaller),
            IntStream.range(0, stack.size()).filter(isOwn))
        .findFirst()
        .orElse(0);
  }

  /** Returns a text such as "commit_batch (store.cc:212)". */
  public static String describeLocation(Action.Preempt preempt) {
    return findOwnFrame(preempt).map(PreemptionSteps::describeFrame).orElse(preempt.location());
  }

  public static String describeFrame(SourceFrame frame) {
    String fileName = frame.file().substring(frame.file().lastIndexOf('/') + 1);
    return nameFrame(frame)
        + (fileName.isEmpty() ? "" : " (" + fileName + ":" + frame.line() + ")");
  }
}

package isofarm.shrinker;

import isofarm.history.finding.Counterexample;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.edit.Schedule;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Defines "smaller" for checkpoints and for the cases of a group. Replies are not compared. */
public final class CounterexampleOrder {
  /**
   * Compares operations, then transactions, then maintenance steps. A final case is never larger in
   * this order than a checkpoint that reproduces.
   */
  public static final Comparator<Counterexample> BY_SIZE =
      Comparator.comparing(example -> measureSize(example.steps()), Arrays::compare);

  private static final Comparator<List<Step>> STEP_ORDER =
      Comparator.comparing(CounterexampleOrder::measureSize, Arrays::compare)
          .thenComparing(CounterexampleOrder::measureReadability, Arrays::compare)
          .thenComparing(CounterexampleOrder::formatRequests);

  /** Refines {@link #BY_SIZE} by readability, and then by the text of the requests. */
  public static final Comparator<Counterexample> TOTAL =
      Comparator.comparing(Counterexample::steps, STEP_ORDER);

  private CounterexampleOrder() {}

  public static boolean isSmaller(Counterexample candidate, Counterexample stored) {
    return TOTAL.compare(candidate, stored) < 0;
  }

  static boolean isSmaller(Schedule candidate, Schedule current) {
    return STEP_ORDER.compare(candidate.getSteps(), current.getSteps()) < 0;
  }

  private static long[] measureSize(List<Step> steps) {
    return new long[] {
      countSteps(steps, step -> step.request().verb().isOperation()),
      countSteps(steps, step -> step.request().verb() == Verb.BEGIN),
      countSteps(steps, step -> step.request().verb() == Verb.MAINTAIN)
    };
  }

  private static long[] measureReadability(List<Step> steps) {
    return new long[] {
      countSteps(steps, Step::raced),
      countSteps(steps, step -> step.request().verb() == Verb.YIELDS),
      countSteps(steps, Step::isBlocked),
      countSteps(steps, step -> step.request().form() != 0),
      steps.stream().mapToInt(Step::session).distinct().count(),
      countContextSwitches(steps),
      steps.stream()
          .map(Step::request)
          .mapToLong(request -> request.first().length() + request.second().length())
          .sum(),
      steps.size()
    };
  }

  private static long countSteps(List<Step> steps, Predicate<Step> predicate) {
    return steps.stream().filter(predicate).count();
  }

  private static int countContextSwitches(List<Step> steps) {
    int switchCount = 0;
    for (int index = 1; index < steps.size(); index++) {
      if (steps.get(index).session() != steps.get(index - 1).session()) {
        switchCount++;
      }
    }
    return switchCount;
  }

  /** The session is one character, so that session numbers compare numerically. */
  private static String formatRequests(List<Step> steps) {
    StringBuilder text = new StringBuilder();
    for (Step step : steps) {
      Request request = step.request();
      text.append((char) step.session()).append(String.join(" ", request.listWords())).append('\n');
    }
    return text.toString();
  }
}

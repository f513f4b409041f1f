package isofarm.scheduler.replay;

import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.util.List;
import java.util.stream.IntStream;

/** Compares what two executions did. */
public final class Traces {
  private Traces() {}

  /** Returns whether both have the same requests, equivalent replies and the same blocking. */
  public static boolean areEqual(List<Step> first, List<Step> second) {
    return first.size() == second.size()
        && IntStream.range(0, first.size())
            .allMatch(index -> areEqualSteps(first.get(index), second.get(index)));
  }

  private static boolean areEqualSteps(Step first, Step second) {
    return first.session() == second.session()
        && first.request().equals(second.request())
        && first.delay() == second.delay()
        && areEquivalentReplies(first.reply(), second.reply());
  }

  /** Errors are compared by their first word, since a reason may hold an address or a time. */
  static boolean areEquivalentReplies(Reply first, Reply second) {
    if (first instanceof Reply.Failure firstFailure
        && second instanceof Reply.Failure secondFailure) {
      return getErrorCode(firstFailure).equals(getErrorCode(secondFailure));
    }
    return first.equals(second);
  }

  private static String getErrorCode(Reply.Failure failure) {
    return failure.text().split(" ", 2)[0];
  }
}

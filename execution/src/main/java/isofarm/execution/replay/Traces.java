package isofarm.execution.replay;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import it.unimi.dsi.fastutil.HashCommon;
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

  /** Returns a 64-bit hash that equal traces share. It is valid within one process. */
  public static long hashTrace(List<Step> steps) {
    long hash = steps.size();
    for (Step step : steps) {
      hash = HashCommon.murmurHash3(hash + ((long) step.session() << Integer.SIZE) + step.delay());
      hash = hashReply(hashAction(hash, step.action()), step.reply());
    }
    return hash;
  }

  /** Returns a 64-bit hash of {@code seed} and every field of {@code action}. */
  public static long hashAction(long seed, Action action) {
    if (!(action instanceof Request request)) {
      return hashText(seed, action.toString());
    }
    long hash =
        HashCommon.murmurHash3(
            seed + ((long) request.form() << Integer.SIZE) + request.verb().ordinal());
    long argumentHash = hashText(hashText(hash, request.first()), request.second());
    return request.condition().isEmpty()
        ? argumentHash
        : hashText(argumentHash, request.condition());
  }

  /** Avoids {@link String#hashCode}, because the generator chooses keys on which that collides. */
  private static long hashText(long seed, String text) {
    long hash = HashCommon.murmurHash3(seed + text.length() + 1);
    for (int index = 0; index < text.length(); index++) {
      hash = HashCommon.mix(hash + text.charAt(index));
    }
    return hash;
  }

  /** Returns a hash of each scheduled step's reply, whatever their order and blocking. */
  public static long hashReplies(Replay replay) {
    long hash = 0;
    for (int index = 0; index < replay.steps().size(); index++) {
      long sourceIndex = replay.sourceIndexes()[index];
      hash += hashReply(sourceIndex << Integer.SIZE, replay.steps().get(index).reply());
    }
    return hash;
  }

  /** Returns whether a step got an error that is no outcome of its transaction. */
  public static boolean hasErrorReply(List<Step> steps) {
    return steps.stream()
        .map(Step::reply)
        .anyMatch(
            reply ->
                reply instanceof Reply.Failure
                    && !Reply.isAborted(reply)
                    && !Reply.isUnknown(reply)
                    && !reply.equals(Reply.CLOSED));
  }

  private static long hashReply(long seed, Reply reply) {
    long hash = HashCommon.murmurHash3(seed + reply.getClass().hashCode());
    if (reply instanceof Reply.Status status) {
      return hashText(hash, status.text());
    } else if (reply instanceof Reply.Value value) {
      return hashText(hash, value.text());
    } else if (reply instanceof Reply.Failure failure) {
      return hashText(hash, getErrorCode(failure));
    } else if (reply instanceof Reply.Rows rows) {
      for (String text : rows.keysAndValues()) {
        hash = hashText(hash, text);
      }
    }
    return hash;
  }

  private static boolean areEqualSteps(Step first, Step second) {
    return first.session() == second.session()
        && first.action().equals(second.action())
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

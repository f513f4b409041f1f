package isofarm.target;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;

/** One request of a batch. */
public record BatchStep(int session, Request request) {
  /** The step was not executed, because an earlier step of the batch aborted its transaction. */
  public static final Reply SKIPPED = new Reply.Status("SKIPPED");

  /** The step is outstanding, and its reply arrives like that of a single request. */
  public static final Reply PENDING = new Reply.Status("PENDING");

  /** Returns whether a request with {@code verb} is skipped once its transaction has failed. */
  public static boolean continuesTransaction(Verb verb) {
    return verb != Verb.BEGIN && verb != Verb.MAINTAIN && verb != Verb.YIELDS;
  }
}

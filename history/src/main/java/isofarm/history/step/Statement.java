package isofarm.history.step;

import java.util.List;

/**
 * A request with its final reply, after its {@code +YIELD} replies and {@code RESUME} steps are
 * folded.
 *
 * @param stepIndex the step that sent {@code request}
 * @param replyStepIndex the step that holds {@code reply}: {@code stepIndex} or the last RESUME
 * @param reply {@link Reply#CLOSED} if the statement was left paused
 */
public record Statement(int stepIndex, int replyStepIndex, Request request, Reply reply) {

  /** Returns whether this is a PUT or DELETE that affected no row. */
  public boolean isUnchangedWrite() {
    return (request.verb() == Verb.PUT || request.verb() == Verb.DELETE)
        && reply.equals(Reply.UNCHANGED);
  }

  /**
   * Returns what this statement did. A write that affected no row created no version, and read the
   * state that it requested. A DELETE did so through a predicate, so it counts as a scan.
   */
  public Statement toEffect() {
    if (!isUnchangedWrite()) {
      return this;
    }
    String key = request.first();
    return request.verb() == Verb.PUT
        ? new Statement(
            stepIndex,
            replyStepIndex,
            new Request(Verb.GET, key, ""),
            new Reply.Value(request.second()))
        : new Statement(
            stepIndex,
            replyStepIndex,
            new Request(Verb.SCAN, key, key + '\0'),
            new Reply.Rows(List.of()));
  }
}

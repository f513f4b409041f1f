package isofarm.history.step;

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
}

package isofarm.history.step;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One released action and its eventual reply.
 *
 * @param session 0 if {@code action} belongs to no session
 * @param reply {@link Reply#OK} for a completed action that is not a request
 * @param delay how many later steps were released before the reply arrived; 0 unless the step
 *     blocked or raced
 * @param raced whether the next step was released without waiting for quiescence
 * @param sql the statement that a SQL target ran; present only in case files
 * @param effects what a disk fault did when this step was recorded, as sentences for the reader
 */
@JsonSerialize(using = StepJson.Serializer.class)
@JsonDeserialize(using = StepJson.Deserializer.class)
public record Step(
    int session,
    Action action,
    Reply reply,
    int delay,
    boolean raced,
    @Nullable String sql,
    List<String> effects) {
  public Step(
      int session, Action action, Reply reply, int delay, boolean raced, @Nullable String sql) {
    this(session, action, reply, delay, raced, sql, List.of());
  }

  public Step(int session, Action action, Reply reply, int delay) {
    this(session, action, reply, delay, false, null);
  }

  public Step withEffects(List<String> newEffects) {
    return new Step(session, action, reply, delay, raced, sql, newEffects);
  }

  public boolean isRequest() {
    return action instanceof Request;
  }

  /** Returns {@code action}. Requires {@link #isRequest}. */
  public Request request() {
    return (Request) action;
  }

  public boolean hasVerb(Verb verb) {
    return action instanceof Request request && request.verb() == verb;
  }

  /** Returns whether {@code action} is a data statement. */
  public boolean isOperation() {
    return action instanceof Request request && request.verb().isOperation();
  }

  /** Returns whether the step had no reply when the next was released. */
  public boolean isBlocked() {
    return delay > 0;
  }

  /** Returns this step with {@code mapping} applied to each node that {@code action} names. */
  public Step mapNodes(IntUnaryOperator mapping) {
    return isRequest()
        ? this
        : new Step(session, action.mapNodes(mapping), reply, delay).withEffects(effects);
  }
}

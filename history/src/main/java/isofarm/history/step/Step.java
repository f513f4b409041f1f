package isofarm.history.step;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import org.jspecify.annotations.Nullable;

/**
 * One released request and its eventual reply.
 *
 * @param delay how many later steps were released before the reply arrived; 0 unless the step
 *     blocked or raced
 * @param raced whether the next step was released without waiting for quiescence
 * @param sql the statement that a SQL target ran; present only in case files
 */
@JsonSerialize(using = StepJson.Serializer.class)
@JsonDeserialize(using = StepJson.Deserializer.class)
public record Step(
    int session, Request request, Reply reply, int delay, boolean raced, @Nullable String sql) {
  public Step(int session, Request request, Reply reply, int delay) {
    this(session, request, reply, delay, false, null);
  }

  /** Returns whether the step had no reply when the next was released. */
  public boolean isBlocked() {
    return delay > 0;
  }
}

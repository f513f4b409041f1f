package isofarm.api.finding;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;
import java.time.Duration;
import java.util.List;

/**
 * One decision for each offered shape, in order.
 *
 * @param retryAfter the time after which to offer the {@code ASK_AGAIN} shapes again
 */
public record OfferReply(List<Decision> decisions, Duration retryAfter) {
  /** What the worker does with a sighting. */
  public enum Decision {
    UPLOAD,
    /** Enough findings of this shape are durable. This does not acknowledge the sighting. */
    DUPLICATE,
    /** Another upload of this shape is in progress, and may fail. */
    ASK_AGAIN;

    @JsonValue
    @Override
    public String toString() {
      return EnumNames.formatName(this);
    }
  }
}

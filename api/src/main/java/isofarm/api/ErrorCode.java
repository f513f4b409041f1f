package isofarm.api;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** The cause of an error reply. */
public enum ErrorCode {
  /** The request is malformed, or its proof fails verification. */
  INVALID(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  CONFLICT(409),
  TOO_LARGE(413),
  /** The leader's admission limit is reached. */
  OVERLOADED(429),
  INTERNAL(500),
  NOT_LEADER(503),
  /** The replica is closed or has no majority. */
  UNAVAILABLE(503),
  DISK_FULL(507);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns whether the same request can succeed later or on another replica. */
  public boolean isRetryable() {
    return this == OVERLOADED || httpStatus >= 500;
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}

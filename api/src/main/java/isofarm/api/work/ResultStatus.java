package isofarm.api.work;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** What became of a reported result. */
public enum ResultStatus {
  /** The result is recorded, by this request or by an earlier copy of it. */
  RECORDED,
  /** The lease had ended, and the request changed nothing. */
  FENCED;

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}

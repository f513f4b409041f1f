package isofarm.api.work;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** The result of replaying one schedule on one build. */
public enum Verdict {
  REPRODUCED,
  ABSENT,
  OTHER_FAILURE,
  UNUSABLE,
  /**
   * No replay failed, but no number of replays can show absence, so the schedule awaits its lapse.
   */
  UNDECIDABLE,
  /** The campaign's model allows the recorded history, so the schedule was not replayed. */
  ALLOWED;

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}

package isofarm.api.campaign;

import com.fasterxml.jackson.annotation.JsonValue;
import isofarm.base.EnumNames;

/** The phase of a campaign. */
public enum CampaignState {
  /** No task has been leased yet, and the campaign's clock has not started. */
  QUEUED,
  FUZZING,
  /** No new seed is issued; outstanding seeds, reductions, first cases and retests finish. */
  DRAINING,
  /** All work is done, or the drain timeout or the deadline has passed. */
  FINISHED,
  CANCELLED,
  /** The target could not be set up on any worker. */
  FAILED,
  /** Only in a report that was made without a quorum, which can lack acknowledged results. */
  INCOMPLETE;

  public boolean hasEnded() {
    return this == FINISHED || this == CANCELLED || this == FAILED || this == INCOMPLETE;
  }

  @JsonValue
  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}

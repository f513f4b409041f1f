package isofarm.coordinator.state;

import isofarm.history.finding.Label;

/** An undelivered webhook call for a new group. */
public record Notification(String url, Payload payload) {
  /**
   * The body of the call.
   *
   * @param text one sentence, in the field that chat services display
   */
  public record Payload(
      String event,
      String text,
      String campaign,
      String campaignId,
      String build,
      String group,
      String caseId,
      String anomaly,
      Label label) {}
}

package isofarm.coordinator.state;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.campaign.Submission;
import java.time.Instant;

/** Decides whether a submission with a used idempotency key repeats the first one. */
final class Resubmissions {
  private Resubmissions() {}

  static void requireSameSubmission(FarmState state, Submission given, Instant now) {
    for (CampaignRecord campaign : state.campaigns) {
      Submission stored = campaign.header.submission();
      if (stored.hasSameKey(given)
          && !isRepetition(stored, campaign.header.submittedAt(), given, now)) {
        throw new ApiException(
            ErrorCode.CONFLICT,
            "idempotency key '"
                + given.idempotencyKey()
                + "' belongs to campaign "
                + campaign.getId()
                + ", which has a different target, bundle, isolation, model, name, search, baseline or duration");
      }
    }
  }

  /**
   * A repeated command draws another seed and computes another deadline. A resumption only drains.
   */
  private static boolean isRepetition(
      Submission stored, Instant submittedAt, Submission given, Instant now) {
    return stored.campaign().hasSameSubject(given.campaign())
        && stored.listBundleHashes().equals(given.listBundleHashes())
        && (given.resume()
            || stored.campaign().duration().equals(given.campaign().duration())
            || (stored.campaign().fuzzesUntilDeadline(submittedAt)
                && given.campaign().fuzzesUntilDeadline(now)));
  }
}

package isofarm.api.campaign;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import isofarm.config.Campaign;
import isofarm.verdict.FailOn;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request to run a campaign.
 *
 * @param idempotencyKey a second submission with this key returns the first one's campaign
 * @param baseSeed the first seed; later seeds are consecutive
 * @param bundleHash the SHA-256 of an uploaded bundle, in lowercase hexadecimal
 * @param queued whether to wait until all earlier campaigns end instead of sharing the workers
 * @param resume whether an existing campaign with this key revokes its leases and, if it ended with
 *     unfinished work, drains again
 * @param baselineBundleHash like {@code bundleHash}, for the campaign's {@code baseline}
 * @param awaited whether a client waits for the verdict. The campaign then counts as a report or a
 *     baseline only once a client has acknowledged that verdict
 * @param failOn the {@code --fail-on} of the verdict on the dashboard; empty stands for {@code any}
 * @param restricted whether it came with the submit token. The coordinator sets it
 * @param followsBaseline whether the campaigns of the name that have this {@code baseline} test
 *     successive builds, and not branches. A fix in one then ends the baseline's waiver of that bug
 * @param dataDigests those of the data files that the implicit bundles lack, which a stored build
 *     gets while they are unchanged. They are no part of a build's id
 */
public record Submission(
    String idempotencyKey,
    Campaign campaign,
    long baseSeed,
    @Nullable String bundleHash,
    boolean queued,
    boolean resume,
    @Nullable String baselineBundleHash,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean awaited,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<FailOn> failOn,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean restricted,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean followsBaseline,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String dataDigests) {
  /**
   * As a campaign's {@code webhook}, this stands for the URL in the leader's environment variable
   * of the same name. That keeps the URL out of the data directory.
   */
  public static final String WEBHOOK_VARIABLE = "ISOFARM_WEBHOOK";

  /** Creates a submission whose verdict needs no acknowledgement. */
  public Submission(
      String idempotencyKey,
      Campaign campaign,
      long baseSeed,
      @Nullable String bundleHash,
      boolean queued,
      boolean resume,
      @Nullable String baselineBundleHash) {
    this(
        idempotencyKey,
        campaign,
        baseSeed,
        bundleHash,
        queued,
        resume,
        baselineBundleHash,
        false,
        List.of(),
        false,
        false,
        "");
  }

  /** Creates a submission without a baseline bundle. */
  public Submission(
      String idempotencyKey,
      Campaign campaign,
      long baseSeed,
      @Nullable String bundleHash,
      boolean queued,
      boolean resume) {
    this(idempotencyKey, campaign, baseSeed, bundleHash, queued, resume, null);
  }

  public Submission withRestricted(boolean isRestricted) {
    return new Submission(
        idempotencyKey,
        campaign,
        baseSeed,
        bundleHash,
        queued,
        resume,
        baselineBundleHash,
        awaited,
        failOn,
        isRestricted,
        followsBaseline,
        dataDigests);
  }

  public Submission withDataDigests(String newDataDigests) {
    return new Submission(
        idempotencyKey,
        campaign,
        baseSeed,
        bundleHash,
        queued,
        resume,
        baselineBundleHash,
        awaited,
        failOn,
        restricted,
        followsBaseline,
        newDataDigests);
  }

  /** The admin token and the submit token each have their own idempotency keys. */
  public boolean hasSameKey(Submission other) {
    return idempotencyKey.equals(other.idempotencyKey) && restricted == other.restricted;
  }

  public List<String> listBundleHashes() {
    return Stream.of(bundleHash, baselineBundleHash).filter(Objects::nonNull).toList();
  }
}

package isofarm.api.campaign;

import isofarm.config.Campaign;
import org.jspecify.annotations.Nullable;

/**
 * What a worker needs to run a campaign's tasks. It never changes after the campaign's start, so
 * workers cache it.
 *
 * @param uid see {@link QualifiedIds}
 * @param baselineId the id of the definition of the build to compare with: that of an earlier
 *     campaign, or {@code id} with {@link #BASELINE_SUFFIX} if the campaign file names a baseline
 */
public record CampaignDefinition(
    String id,
    String uid,
    Campaign campaign,
    @Nullable String bundleHash,
    @Nullable String baselineId) {
  public static final String BASELINE_SUFFIX = "-baseline";

  public String formatQualifiedId() {
    return QualifiedIds.formatId(id, uid);
  }

  /** Only a bundle proves that two definitions start the same programs. */
  public boolean hasSameBuild(CampaignDefinition other) {
    return bundleHash != null
        && bundleHash.equals(other.bundleHash)
        && campaign.target().withoutLocation().equals(other.campaign.target().withoutLocation());
  }
}

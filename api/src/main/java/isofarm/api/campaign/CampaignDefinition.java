package isofarm.api.campaign;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * What a worker needs to run a campaign's tasks. It never changes after the campaign's start, so
 * workers cache it.
 *
 * @param uid see {@link QualifiedIds}
 * @param baselineId the id of the definition of the build to compare with: that of an earlier
 *     campaign, or {@code id} with {@link #BASELINE_SUFFIX} if the campaign file names a baseline
 * @param waivedIds the definitions of the other builds that had a waiver at the start, oldest first
 * @param dataDigests see {@link Submission}
 */
public record CampaignDefinition(
    String id,
    String uid,
    Campaign campaign,
    @Nullable String bundleHash,
    @Nullable String baselineId,
    List<String> waivedIds,
    Instant submittedAt,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        String dataDigests) {
  public static final String BASELINE_SUFFIX = "-baseline";
  private static final int BUILD_ID_DIGIT_COUNT = 16;

  public String formatQualifiedId() {
    return QualifiedIds.formatId(id, uid);
  }

  /**
   * Returns the identity of the build: a hash of its files, command, environment and settings. A
   * build without a stored bundle has unknown files, so it equals no other campaign's.
   */
  public String computeBuildId() {
    if (bundleHash == null) {
      return formatQualifiedId();
    }
    TargetSpec target = campaign.target();
    List<@Nullable Object> identity =
        Arrays.asList(
            bundleHash,
            target.protocol(),
            target.command(),
            target.binDir(),
            target.jdbc(),
            target.nodes(),
            target.env(),
            target.settings(),
            target.alternatives());
    return DigestUtils.sha256Hex(Json.MAPPER.valueToTree(identity).toString())
        .substring(0, BUILD_ID_DIGIT_COUNT);
  }

  public boolean hasSameBuild(CampaignDefinition other) {
    return computeBuildId().equals(other.computeBuildId());
  }
}

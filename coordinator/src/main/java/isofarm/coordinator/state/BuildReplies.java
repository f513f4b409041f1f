package isofarm.coordinator.state;

import isofarm.config.TargetSpec;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Tells apart the builds of equal bundles that answer {@code BUILD} differently, because they run
 * code from outside the bundle. Each <em>variant</em> is named by its first campaign.
 */
final class BuildReplies {
  private static final int MAX_REPLY_COUNT = 64;
  private static final int KEY_DIGIT_COUNT = 12;

  private BuildReplies() {}

  /** Records the reply of a run of {@code drawn}, and returns whether the variant has changed. */
  static boolean recordReply(
      FarmState state, CampaignRecord campaign, TargetSpec drawn, String reply) {
    NavigableMap<String, String> replies = campaign.counters.repliesBySettings;
    String key = formatKey(drawn);
    CampaignCounters counters = campaign.counters;
    String earlier = replies.get(key);
    if (reply.isEmpty() || counters.hasVaryingReply) {
      return false;
    }
    boolean hasNews = !counters.hasRepeatedReply && replies.containsValue(reply);
    counters.hasRepeatedReply |= hasNews;
    // A start time does not recur in another campaign, unlike the version that some workers kept.
    if (earlier == null || (!earlier.equals(reply) && !isKnownReply(state, campaign, reply))) {
      counters.hasVaryingReply = earlier != null && !isKnownReply(state, campaign, earlier);
      replies.put(key, reply);
      // Keeping the smallest keys makes the samples of two campaigns overlap.
      hasNews |= replies.size() <= MAX_REPLY_COUNT || !replies.pollLastEntry().getKey().equals(key);
    }
    if (!hasNews) {
      return false;
    }
    String variantId = chooseVariantId(state, campaign);
    boolean hasChanged = !variantId.equals(campaign.counters.variantId);
    campaign.counters.variantId = variantId;
    return hasChanged;
  }

  /** Returns the reply that a campaign had with the drawn settings of {@code recorded}. */
  static Optional<String> findReply(CampaignCounters counters, TargetSpec recorded) {
    return Optional.ofNullable(counters.repliesBySettings.get(formatKey(recorded)));
  }

  private static String chooseVariantId(FarmState state, CampaignRecord campaign) {
    Set<String> variantIds = new LinkedHashSet<>(Set.of(""));
    Set<String> contradictedIds = new HashSet<>();
    for (CampaignRecord other : state.listCampaigns(campaign.getSeriesName())) {
      if (!other.equals(campaign)
          && !other.counters.build.isEmpty()
          && Objects.equals(other.findBundleHash(), campaign.findBundleHash())
          && Definitions.describeCampaign(other)
              .hasSameBuild(Definitions.describeCampaign(campaign))) {
        variantIds.add(other.counters.variantId);
        if (areRepliesComparable(campaign.counters, other.counters)
            && contradictsReplies(campaign.counters.repliesBySettings, other.counters)) {
          contradictedIds.add(other.counters.variantId);
        }
      }
    }
    variantIds.removeAll(contradictedIds);
    return variantIds.stream().findFirst().orElse(campaign.getId());
  }

  /** A reply can hold a start time, and then says nothing about the build. */
  private static boolean areRepliesComparable(CampaignCounters first, CampaignCounters second) {
    return (first.hasRepeatedReply || second.hasRepeatedReply)
        && !first.hasVaryingReply
        && !second.hasVaryingReply;
  }

  private static boolean isKnownReply(FarmState state, CampaignRecord campaign, String reply) {
    return state.listCampaigns(campaign.getSeriesName()).stream()
        .anyMatch(other -> !other.equals(campaign) && other.counters.hasBuildReply(reply));
  }

  /** Without common settings, only a common reply removes the doubt. */
  private static boolean contradictsReplies(Map<String, String> replies, CampaignCounters other) {
    Map<String, String> common = new TreeMap<>(replies);
    common.keySet().retainAll(other.repliesBySettings.keySet());
    return common.isEmpty()
        ? replies.values().stream().noneMatch(other::hasBuildReply)
        : !other.repliesBySettings.entrySet().containsAll(common.entrySet());
  }

  private static String formatKey(TargetSpec drawn) {
    Map<String, String> values = new TreeMap<>(drawn.settings());
    values.keySet().retainAll(drawn.alternatives().keySet());
    return DigestUtils.sha256Hex(values.toString()).substring(0, KEY_DIGIT_COUNT);
  }
}

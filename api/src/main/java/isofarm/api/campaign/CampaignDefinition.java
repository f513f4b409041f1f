package isofarm.api.campaign;

import isofarm.config.Campaign;
import org.jspecify.annotations.Nullable;

/** What a worker needs to run a campaign's tasks. It never changes, so workers cache it. */
public record CampaignDefinition(String id, Campaign campaign, @Nullable String bundleHash) {}

package isofarm.worker.build;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.target.Target;

/** A campaign and its opened target. */
public record Build(CampaignDefinition definition, Target target) {}

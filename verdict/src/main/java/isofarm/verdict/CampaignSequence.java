package isofarm.verdict;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The campaigns of a name, seen from the evaluated one. A <i>position</i> is an offset into that
 * list, whereas an <i>index</i> is the caller's number of a campaign.
 */
final class CampaignSequence {
  private final List<CampaignFacts> campaigns;
  private final Map<Integer, Integer> positionsByIndex = new HashMap<>();
  private final Map<BuildId, BitSet> positionsByBuild = new HashMap<>();
  private final int testedPosition;

  CampaignSequence(List<CampaignFacts> campaigns, int testedIndex) {
    this.campaigns = campaigns;
    for (int position = 0; position < campaigns.size(); position++) {
      CampaignFacts campaign = campaigns.get(position);
      positionsByIndex.put(campaign.index(), position);
      positionsByBuild.computeIfAbsent(campaign.build(), unused -> new BitSet()).set(position);
    }
    testedPosition = getPosition(testedIndex);
  }

  int getTestedPosition() {
    return testedPosition;
  }

  CampaignFacts getTestedCampaign() {
    return campaigns.get(testedPosition);
  }

  CampaignFacts getCampaign(int position) {
    return campaigns.get(position);
  }

  int getPosition(int campaignIndex) {
    Integer position = positionsByIndex.get(campaignIndex);
    if (position == null) {
      throw new IllegalArgumentException("the input has no campaign with index " + campaignIndex);
    }
    return position;
  }

  /** Returns the positions of the campaigns that tested {@code build}. Do not modify them. */
  BitSet getPositions(BuildId build) {
    return positionsByBuild.getOrDefault(build, new BitSet());
  }
}

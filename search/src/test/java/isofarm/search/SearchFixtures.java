package isofarm.search;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.config.SearchSettings;
import isofarm.config.SessionRange;
import isofarm.config.TargetSpec;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.StatementForms;
import isofarm.target.TargetInfo;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;

final class SearchFixtures {
  static final TargetInfo FULL_TARGET =
      new TargetInfo(
          "test",
          EnumSet.allOf(Feature.class),
          List.of("gc", "flush"),
          new StatementForms(Map.of(Verb.PUT, 3), List.of(""), List.of()));

  private SearchFixtures() {}

  static Campaign createCampaign(
      String strategy, double raceShare, Integer operationCount, String... disabledFeatures) {
    return Campaign.forTarget(
            "test",
            TargetSpec.forCommand(List.of("unused")),
            IsolationLevel.SERIALIZABLE,
            ConsistencyModel.SERIALIZABLE)
        .withSearch(
            new SearchSettings(
                SessionRange.DEFAULT,
                strategy,
                raceShare,
                operationCount,
                List.of(disabledFeatures),
                List.of()));
  }

  static RunGenerator createGenerator(Campaign campaign, TargetInfo target, long seed) {
    return new RunGenerator(
        campaign, target, seed, new SearchGuide(campaign).chooseParameters(seed));
  }
}

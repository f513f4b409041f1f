package isofarm.worker.build;

import isofarm.config.Campaign;
import isofarm.execution.replay.LocalReplayer;
import isofarm.shrinker.Triage;
import isofarm.target.InstancePool;

/** One slot's instances of one build. */
public record SlotInstances(Build build, InstancePool pool, LocalReplayer replayer, Triage triage) {
  public Campaign getCampaign() {
    return build.definition().campaign();
  }

  public String getCampaignId() {
    return build.definition().id();
  }
}

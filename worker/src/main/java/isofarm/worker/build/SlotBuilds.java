package isofarm.worker.build;

import isofarm.execution.replay.LocalReplayer;
import isofarm.shrinker.Triage;
import isofarm.target.InstancePool;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** The builds that one slot used last. Two stay open, because a retest needs a control. */
public final class SlotBuilds implements AutoCloseable {
  private static final int OPEN_BUILD_LIMIT = 2;

  private final Builds builds;
  private final Map<String, SlotInstances> leastRecentFirst = new LinkedHashMap<>(4, 1, true);

  public SlotBuilds(Builds builds) {
    this.builds = builds;
  }

  public SlotInstances getInstances(String campaignId) throws IOException, InterruptedException {
    SlotInstances instances = leastRecentFirst.get(campaignId);
    if (instances == null) {
      if (leastRecentFirst.size() == OPEN_BUILD_LIMIT) {
        closeLeastRecent();
      }
      Build build = builds.acquireBuild(campaignId);
      InstancePool pool = new InstancePool(build.target(), 1);
      instances =
          new SlotInstances(
              build,
              pool,
              new LocalReplayer(pool, 1),
              new Triage(build.definition().campaign().model(), System::nanoTime));
      leastRecentFirst.put(campaignId, instances);
    }
    return instances;
  }

  private void closeLeastRecent() {
    SlotInstances instances = leastRecentFirst.values().iterator().next();
    leastRecentFirst.remove(instances.getCampaignId());
    instances.replayer().close();
    instances.pool().close();
    builds.releaseBuild(instances.build());
  }

  /** Stops the slot's instances. {@link #getInstances} may be called again afterwards. */
  @Override
  public void close() {
    while (!leastRecentFirst.isEmpty()) {
      closeLeastRecent();
    }
  }
}

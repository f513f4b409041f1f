package isofarm.worker.build;

import static java.util.Objects.requireNonNull;

import isofarm.base.TimeSource;
import isofarm.config.TargetSpec;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The builds that one slot used last. Two stay open, because a retest needs a control. */
public final class SlotBuilds implements AutoCloseable {
  private static final int OPEN_BUILD_LIMIT = 2;

  private final Builds builds;
  private final StartConcurrency startConcurrency;
  private final SlotCores cores;
  private final Map<String, SlotInstances> leastRecentFirst = new LinkedHashMap<>(4, 1, true);

  private final AtomicReference<@Nullable TargetSpec> selection = new AtomicReference<>();

  private Map<String, String> qualifiedIds = Map.of();

  public SlotBuilds(Builds builds, StartConcurrency startConcurrency, SlotCores cores) {
    this.cores = cores;
    this.builds = builds;
    this.startConcurrency = startConcurrency;
  }

  /** Sets the {@link isofarm.api.work.LeaseReply#qualifiedIds} of the slot's next task. */
  public void selectCampaigns(Map<String, String> newQualifiedIds) {
    qualifiedIds = newQualifiedIds;
  }

  /** Returns the id under which the worker caches and uploads the data of {@code campaignId}. */
  public String qualifyId(String campaignId) {
    return qualifiedIds.getOrDefault(campaignId, campaignId);
  }

  public SlotInstances getInstances(String campaignId) throws IOException, InterruptedException {
    SlotInstances instances = leastRecentFirst.get(qualifyId(campaignId));
    if (instances == null) {
      if (leastRecentFirst.size() == OPEN_BUILD_LIMIT) {
        closeLeastRecent();
      }
      instances =
          new SlotInstances(
              builds.acquireBuild(qualifyId(campaignId)), startConcurrency, cores, selection);
      leastRecentFirst.put(qualifyId(campaignId), instances);
    }
    return instances;
  }

  /**
   * Gives the slot's later runs and replays the drawn settings of {@code recorded}, on every build.
   * Null selects each campaign's first values.
   */
  public void selectSettings(@Nullable TargetSpec recorded) {
    selection.set(recorded);
  }

  public @Nullable TargetSpec getSelection() {
    return selection.get();
  }

  private void closeLeastRecent() {
    String qualifiedId = leastRecentFirst.keySet().iterator().next();
    requireNonNull(leastRecentFirst.remove(qualifiedId)).close();
    builds.releaseBuild(qualifiedId);
  }

  /** Stops the slot's instances. {@link #getInstances} may be called again afterwards. */
  @Override
  public void close() {
    while (!leastRecentFirst.isEmpty()) {
      closeLeastRecent();
    }
  }

  /**
   * Returns the instances of the baseline of {@code instances}, or null if there is no other usable
   * build.
   */
  public @Nullable SlotInstances findBaseline(SlotInstances instances, TimeSource clock)
      throws InterruptedException {
    Build build = instances.getBuild();
    String baselineId = build.getDefinition().baselineId();
    if (baselineId == null || !build.mayHaveBaseline()) {
      return null;
    }
    long startNanos = clock.getNanos();
    try {
      SlotInstances baseline = getInstances(baselineId);
      if (!baseline.getBuild().getDefinition().hasSameBuild(build.getDefinition())) {
        return baseline;
      }
      build.ignoreBaseline();
    } catch (IOException | RuntimeException e) {
      build.suspendBaseline(e, startNanos, clock);
    }
    return null;
  }
}

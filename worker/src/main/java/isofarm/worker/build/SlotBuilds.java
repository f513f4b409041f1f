package isofarm.worker.build;

import static java.util.Objects.requireNonNull;

import isofarm.base.TimeSource;
import isofarm.config.TargetSpec;
import isofarm.history.proof.Failure;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The builds that one slot used last. None is closed during a task. */
public final class SlotBuilds implements AutoCloseable {
  /** This many builds keep an idle instance between tasks: the tested one, and one other. */
  private static final int RECENT_BUILD_COUNT = 2;

  private final Builds builds;
  private final StartConcurrency startConcurrency;
  private final SlotCores cores;
  private final Map<Builds.Key, SlotInstances> leastRecentFirst = new LinkedHashMap<>(4, 1, true);

  private final AtomicReference<@Nullable TargetSpec> selection = new AtomicReference<>();

  /** The builds that the present task has opened. */
  private final Set<Builds.Key> usedKeys = new HashSet<>();

  private Map<String, String> qualifiedIds = Map.of();
  private Builds.@Nullable Conditions testedConditions;

  public SlotBuilds(Builds builds, StartConcurrency startConcurrency, SlotCores cores) {
    this.cores = cores;
    this.builds = builds;
    this.startConcurrency = startConcurrency;
  }

  /**
   * Sets the {@link isofarm.api.work.LeaseReply#qualifiedIds} of the slot's next task. Of the
   * builds that were not used last, those that it names only stop their instances.
   */
  public void selectCampaigns(Map<String, String> newQualifiedIds) {
    qualifiedIds = newQualifiedIds;
    usedKeys.clear();
    List<Map.Entry<Builds.Key, SlotInstances>> entries = List.copyOf(leastRecentFirst.entrySet());
    for (var entry : entries.subList(0, Math.max(0, entries.size() - RECENT_BUILD_COUNT))) {
      if (!qualifiedIds.containsValue(entry.getKey().qualifiedId())) {
        closeBuild(entry.getKey());
      } else if (entry.getKey().isStored()) {
        entry.getValue().close();
      }
    }
  }

  /** Returns the id under which the worker caches and uploads the data of {@code campaignId}. */
  public String qualifyId(String campaignId) {
    return qualifiedIds.getOrDefault(campaignId, campaignId);
  }

  /** Returns the instances of the build that {@code campaignId} tests. */
  public SlotInstances getInstances(String campaignId) throws IOException, InterruptedException {
    SlotInstances instances =
        openInstances(new Builds.Key(qualifyId(campaignId), /* isStored= */ false, null));
    testedConditions = Builds.Conditions.fromTarget(instances.getCampaign().target());
    return instances;
  }

  /**
   * Returns the instances of an earlier build or a baseline, which runs from its stored files, and
   * with the faults, limits and timeout of the last call of {@link #getInstances}.
   */
  public SlotInstances getStoredInstances(String definitionId)
      throws IOException, InterruptedException {
    return openInstances(
        new Builds.Key(qualifyId(definitionId), /* isStored= */ true, testedConditions));
  }

  /** Names the build of {@link #getStoredInstances} for another slot of the same campaign. */
  public record StoredBuild(String qualifiedId, boolean judgesHang) {}

  public StoredBuild describeStoredBuild(String definitionId) {
    return new StoredBuild(qualifyId(definitionId), requireNonNull(testedConditions).judgesHang());
  }

  /** Returns the instances of the build that another slot has described. */
  public SlotInstances getDescribedInstances(StoredBuild build)
      throws IOException, InterruptedException {
    testedConditions = requireNonNull(testedConditions).withJudgesHang(build.judgesHang());
    return getStoredInstances(build.qualifiedId());
  }

  /** Names the failure that the present task replays on the stored builds that it opens later. */
  public void selectFailure(Failure failure) {
    testedConditions = requireNonNull(testedConditions).adaptToFailure(failure);
  }

  private SlotInstances openInstances(Builds.Key key) throws IOException, InterruptedException {
    SlotInstances instances = leastRecentFirst.get(key);
    if (instances == null) {
      instances = new SlotInstances(builds.acquireBuild(key), startConcurrency, cores, selection);
      leastRecentFirst.put(key, instances);
    }
    usedKeys.add(key);
    return instances;
  }

  /**
   * Ends a task, and returns whether files of one of its builds have changed. Its result is then
   * void, and the next task opens that build again.
   */
  public boolean closeChangedBuilds() {
    List<Builds.Key> changedKeys =
        leastRecentFirst.entrySet().stream()
            .filter(
                entry ->
                    usedKeys.contains(entry.getKey())
                        && entry.getValue().getBuild().hasChangedFiles())
            .map(Map.Entry::getKey)
            .toList();
    changedKeys.forEach(this::closeBuild);
    return !changedKeys.isEmpty();
  }

  /**
   * Returns by id, oldest first, the waived builds of the campaign of {@code instances} that this
   * worker can open now.
   */
  public Map<String, SlotInstances> openWaivedBuilds(SlotInstances instances, TimeSource clock)
      throws InterruptedException {
    Build build = instances.getBuild();
    Map<String, SlotInstances> waivedBuilds = new LinkedHashMap<>();
    for (String waivedId : build.listWaivedIds()) {
      long startNanos = clock.getNanos();
      try {
        if (!build.listSuspendedIds(clock).contains(waivedId)) {
          waivedBuilds.put(waivedId, getStoredInstances(waivedId));
        }
      } catch (IOException | RuntimeException e) {
        build.suspendWaivedBuild(waivedId, e, startNanos, clock);
      }
    }
    return waivedBuilds;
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

  private void closeBuild(Builds.Key key) {
    SlotInstances instances = requireNonNull(leastRecentFirst.remove(key));
    instances.close();
    builds.releaseBuild(key, instances.getBuild());
  }

  /** Stops the slot's instances. {@link #getInstances} may be called again afterwards. */
  @Override
  public void close() {
    List.copyOf(leastRecentFirst.keySet()).forEach(this::closeBuild);
  }
}

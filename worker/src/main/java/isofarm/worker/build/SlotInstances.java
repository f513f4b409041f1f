package isofarm.worker.build;

import isofarm.config.Campaign;
import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.execution.FeatureSupport;
import isofarm.execution.replay.LocalReplayer;
import isofarm.execution.replay.Replay;
import isofarm.history.run.RaceMode;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.TargetInfo;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One slot's instances of one build. The last used one stays for accelerated replays, across tasks.
 * No instance starts during a fresh replay, since that would change its timing.
 */
public final class SlotInstances implements AutoCloseable {
  /** A run amortizes its start, so a larger batch would only occupy memory. */
  private static final int MAX_BATCH_FOR_RUNS = 2;

  private final Build build;
  private final StartConcurrency startConcurrency;
  private final SlotCores cores;

  /** The argument of {@link SlotBuilds#selectSettings}, which all builds of the slot share. */
  final AtomicReference<@Nullable TargetSpec> selection;

  private InstancePool pool;
  private LocalReplayer replayer;

  /** The cores of the threads and instances of {@code pool}; empty before its first use. */
  private List<Integer> poolCores = List.of();

  /** The settings of the instances of {@code pool}. */
  private Map<String, String> poolSettings;

  SlotInstances(
      Build build,
      StartConcurrency startConcurrency,
      SlotCores cores,
      AtomicReference<@Nullable TargetSpec> selection) {
    this.selection = selection;
    poolSettings = build.getTarget().getSpec().settings();
    this.cores = cores;
    this.build = build;
    this.startConcurrency = startConcurrency;
    pool = new InstancePool(build.getTarget(), 0);
    replayer = new LocalReplayer(pool, 1);
  }

  public Build getBuild() {
    return build;
  }

  public Campaign getCampaign() {
    return build.getDefinition().campaign();
  }

  /** Returns this build's target with the settings that the slot has selected. */
  private Target getSelectedTarget() {
    TargetSpec recorded = selection.get();
    return recorded == null ? build.getTarget() : build.selectTarget(recorded);
  }

  Map<String, String> getPoolSettings() {
    return poolSettings;
  }

  public Duration getStartTime() {
    return build.getTarget().getStartTime();
  }

  /** Returns a fresh instance, which the caller passes to {@link #returnInstance}. */
  public Instance acquireInstanceForRun(RaceMode races, long seed) throws InterruptedException {
    preparePool(races.countCores(getCampaign().target()));
    if (pool.usesSandbox()) {
      build.checkSetup(pool);
      return pool.startSandboxedInstance(OptionalInt.of(SandboxSteps.deriveSeed(seed)));
    }
    // The next run may draw other settings, and could then not use a spare instance.
    startConcurrency.startBatch(
        getCampaign().target().alternatives().isEmpty() ? MAX_BATCH_FOR_RUNS : 1,
        pool::prepareFreshInstances);
    build.checkSetup(pool);
    return pool.acquireFreshInstance();
  }

  /** Returns the campaign for a run on an instance from {@link #acquireInstanceForRun}. */
  public Campaign getCheckedCampaign() {
    return build.getCheckedCampaign();
  }

  public void returnInstance(Instance instance, boolean isReusable) {
    build.recordInfo(poolSettings, instance.getInfo());
    if (isReusable) {
      pool.releaseInstance(instance);
    } else {
      pool.discardInstance(instance);
    }
  }

  public TargetInfo fetchTargetInfo() throws InterruptedException {
    return fetchProfile().info();
  }

  /** Starts an instance, because a program outside the bundle can change after the first start. */
  public String fetchBuildReply() throws InterruptedException {
    preparePool(1);
    Instance instance = pool.startFreshInstance();
    String reply = instance.getInfo().build();
    pool.releaseInstance(instance);
    return reply;
  }

  /**
   * Returns a clause if another build, whose campaign recorded {@code expectedReply}, now answers
   * BUILD like this one. A path outside its bundle has then made it start this build.
   */
  public Optional<String> findTestedBuildReply(String reply, @Nullable String expectedReply)
      throws InterruptedException {
    return (expectedReply != null
            && !reply.equals(expectedReply)
            && reply.equals(fetchTargetInfo().build()))
        ? Optional.of("answered BUILD like the tested build, and not with '" + expectedReply + "'")
        : Optional.empty();
  }

  /** Returns why this build cannot execute {@code steps}. */
  public Optional<String> findUnsupportedStep(List<Step> steps) throws InterruptedException {
    TargetInfo info = fetchTargetInfo();
    return ActionSupport.findProblem(getCampaign().target(), steps)
        .or(() -> FeatureSupport.findProblem(info, steps));
  }

  /** Starts an instance only if the worker has had none with the selected settings. */
  Build.Profile fetchProfile() throws InterruptedException {
    Build.Profile profile = build.findProfile(getSelectedTarget().getSpec().settings());
    if (profile == null) {
      preparePool(1);
      Instance instance = pool.acquireResetInstance();
      profile = build.recordInfo(poolSettings, instance.getInfo());
      pool.releaseInstance(instance);
    }
    return profile;
  }

  /** Replays on the calling thread. */
  public Replay replaySchedule(List<Step> schedule, ReplayMode mode) throws InterruptedException {
    preparePool(RaceBlock.fromSchedule(schedule).map(RaceBlock::coreCount).orElse(1));
    return replayer.runReplay(schedule, mode);
  }

  private void preparePool(int coreCount) throws InterruptedException {
    List<Integer> pinned = cores.pinThread(getCampaign().target(), coreCount);
    Target target = getSelectedTarget();
    if ((!poolCores.isEmpty() && !poolCores.equals(pinned))
        || pool.usesSandbox() != target.getSpec().usesSandbox()
        || !poolSettings.equals(target.getSpec().settings())) {
      replacePool(target);
    }
    poolCores = pinned;
  }

  /** Stops the idle instances. The next replay starts a new one. */
  void stopInstances() {
    replacePool(build.getTarget());
  }

  private void replacePool(Target target) {
    close();
    poolSettings = target.getSpec().settings();
    pool = new InstancePool(target, 0);
    replayer = new LocalReplayer(pool, 1);
  }

  @Override
  public void close() {
    replayer.close();
    pool.close();
  }
}

package isofarm.worker.build;

import static java.util.Objects.requireNonNull;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.Campaign;
import isofarm.config.ExecutionMode;
import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.execution.FeatureSupport;
import isofarm.execution.doctor.SetupCrash;
import isofarm.execution.replay.Replay;
import isofarm.history.run.RaceMode;
import isofarm.history.run.ReplayMode;
import isofarm.history.run.RunMode;
import isofarm.history.run.RunParameters;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import isofarm.shrinker.exchange.TriggerCache;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.SandboxErrors;
import isofarm.target.StartSeed;
import isofarm.target.Target;
import isofarm.target.TargetInfo;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import isofarm.worker.triage.Triage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  /** The native and the sandboxed pool, so that replays of both modes can reuse an instance. */
  private final Map<ExecutionMode, SlotPool> pools = new ConcurrentHashMap<>();

  /** The settings of the pool that was used last. */
  private Map<String, String> poolSettings;

  /** An action on a pool. */
  private interface PoolAction<T> {
    T usePool(SlotPool pool) throws InterruptedException;
  }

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

  /** Returns the start time in the selected mode. */
  public Duration getStartTime() {
    return getSelectedTarget().getStartTime();
  }

  /** Checks the set-up with the selected settings, unless a slot has done so. */
  public void checkSetup(RunParameters parameters, Consumer<SetupCrash> crashConsumer)
      throws InterruptedException {
    if (build.isSetupChecked()) {
      return;
    }
    InstancePool pool = preparePool(1).instances();
    if (!pool.usesSandbox()
        && parameters.mode() != RunMode.SANDBOX
        && !omitsDiskFaults(parameters)) {
      // The run's instance starts while another slot checks.
      startInstances(pool);
    }
    build.checkSetup(pool, crashConsumer);
  }

  /** Returns a fresh instance, which the caller passes to {@link #returnInstance}. */
  public Instance acquireInstanceForRun(RunParameters parameters, long seed)
      throws InterruptedException {
    RaceMode races = parameters.races();
    SlotPool pool = preparePoolForRun(races);
    if (pool.spec().usesSandbox()) {
      pool.instances().evictIdleInstances();
      // No later run would use the snapshot of a start that is not shared.
      boolean needsRealStart =
          parameters.startOffset() != 0 || !build.getSnapshotUse().allowsSnapshot(races);
      return pool.instances()
          .startSandboxedInstance(createStartSeed(parameters, seed).withRealStart(needsRealStart));
    }
    startInstances(pool.instances());
    return pool.instances().acquireFreshInstance();
  }

  /**
   * Like {@link #acquireInstanceForRun}, for a run that {@link #omitsDiskFaults}. No replay can
   * reuse the instance.
   */
  public Instance startInstanceWithoutDiskFaults(RaceMode races) throws InterruptedException {
    return preparePoolForRun(races).instances().startInstanceWithoutDiskFaults();
  }

  /** Like {@link #acquireInstanceForRun}, for a sandboxed run that must use a real start. */
  public Instance startSandboxWithoutSnapshot(RunParameters parameters, long seed)
      throws InterruptedException {
    return preparePoolForRun(parameters.races())
        .instances()
        .startSandboxedInstance(createStartSeed(parameters, seed).withRealStart(true));
  }

  private StartSeed createStartSeed(RunParameters parameters, long seed) {
    return new StartSeed(
        parameters.deriveSandboxSeed(seed, getCampaign().target().maxInstances() != null));
  }

  private SlotPool preparePoolForRun(RaceMode races) throws InterruptedException {
    SlotPool pool = preparePool(races.countCores(getCampaign().target()));
    if (build.listTriages().stream().noneMatch(Triage::hasWork)) {
      closePools(other -> !other.equals(pool));
    }
    return pool;
  }

  /** Whether the campaign has disk faults, but a run with {@code parameters} injects none. */
  public boolean omitsDiskFaults(RunParameters parameters) {
    return parameters.mode() == RunMode.PLAIN
        && getCampaign().target().faults().stream().anyMatch(FaultType::isDiskFault);
  }

  private void startInstances(InstancePool pool) throws InterruptedException {
    // The next run may draw other settings, and could then not use a spare instance.
    startConcurrency.startBatch(
        getCampaign().target().alternatives().isEmpty() ? MAX_BATCH_FOR_RUNS : 1,
        pool::prepareFreshInstances);
  }

  /** Returns the campaign for a run after {@link #checkSetup}. */
  public Campaign getCheckedCampaign() {
    return build.getCheckedCampaign();
  }

  public void returnInstance(Instance instance, boolean isReusable) {
    SlotPool pool = requireNonNull(pools.get(getSelectedTarget().getSpec().resolveExecution()));
    build.recordInfo(pool.spec(), instance.getInfo());
    if (isReusable) {
      pool.instances().releaseInstance(instance);
    } else {
      pool.instances().discardInstance(instance);
    }
  }

  public TargetInfo fetchTargetInfo() throws InterruptedException {
    return fetchProfile().info();
  }

  public TriggerCache fetchTriggerCache() throws InterruptedException {
    return fetchProfile().triggers();
  }

  /** Starts an instance, because a program outside the bundle can change after the first start. */
  public String fetchBuildReply() throws InterruptedException {
    return runOnPool(
        1,
        pool -> {
          // A snapshot would still run the old program.
          Instance instance =
              pool.spec().usesSandbox()
                  ? pool.instances().startSandboxedInstance(new StartSeed(0).withRealStart(true))
                  : pool.instances().startFreshInstance();
          String reply = instance.getInfo().build();
          pool.instances().releaseInstance(instance);
          return reply;
        });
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
    return findUnsupportedAction(steps).or(() -> FeatureSupport.findProblem(info, steps));
  }

  /** Returns why this build lacks a fault or a node of {@code steps}. */
  public Optional<String> findUnsupportedAction(List<Step> steps) {
    return ActionSupport.findProblem(build.getTarget().getSpec(), steps);
  }

  /** Starts an instance only if the worker has had none with the selected settings. */
  Build.Profile fetchProfile() throws InterruptedException {
    Build.Profile profile = build.findProfile(getSelectedTarget().getSpec());
    return profile != null ? profile : runOnPool(1, this::recordProfile);
  }

  private Build.Profile recordProfile(SlotPool pool) throws InterruptedException {
    Instance instance = pool.instances().acquireResetInstance();
    Build.Profile profile = build.recordInfo(pool.spec(), instance.getInfo());
    pool.instances().releaseInstance(instance);
    return profile;
  }

  /** See {@link InstancePool#isWarmingUp}. Any thread may call it. */
  public boolean isWarmingUp() {
    return pools.values().stream().anyMatch(pool -> pool.instances().isWarmingUp());
  }

  /** Replays on the calling thread. */
  public Replay replaySchedule(List<Step> schedule, ReplayMode mode) throws InterruptedException {
    return runOnPool(
        RaceBlock.fromSchedule(schedule).map(RaceBlock::coreCount).orElse(1),
        pool -> pool.replayer().runReplay(schedule, mode));
  }

  /** The limits of the sandbox do not make the campaign invalid for a task other than a seed. */
  private <T> T runOnPool(int coreCount, PoolAction<T> action) throws InterruptedException {
    SlotPool pool = preparePool(coreCount);
    if (pool.spec().usesSandbox()) {
      build.checkSandboxReplay();
    }
    try {
      T result = action.usePool(pool);
      build.checkFiles();
      return result;
    } catch (InvalidInputException e) {
      if (SandboxErrors.isUnavailable(e)) {
        throw new NoSandboxException(String.valueOf(e.getMessage()));
      }
      throw SandboxErrors.isUnsupported(e) && !getCampaign().target().usesSandbox()
          ? new InconclusiveException(String.valueOf(e.getMessage()), e)
          : e;
    }
  }

  private SlotPool preparePool(int coreCount) throws InterruptedException {
    List<Integer> pinned = cores.pinThread(getCampaign().target(), coreCount);
    Target target = getSelectedTarget();
    poolSettings = target.getSpec().settings();
    ExecutionMode mode = target.getSpec().resolveExecution();
    closePools(
        pool ->
            !pool.spec().settings().equals(poolSettings)
                || (pool.spec().resolveExecution() == mode && !pool.cores().equals(pinned)));
    return pools.computeIfAbsent(mode, unused -> SlotPool.openPool(target, pinned));
  }

  private void closePools(Predicate<SlotPool> isClosed) {
    for (SlotPool pool : List.copyOf(pools.values())) {
      if (isClosed.test(pool)) {
        pools.remove(pool.spec().resolveExecution());
        pool.close();
      }
    }
  }

  /** Stops the idle instances. The next replay starts a new one. */
  @Override
  public void close() {
    closePools(pool -> true);
  }
}

package isofarm.worker.build;

import static java.util.Objects.requireNonNull;

import isofarm.config.Campaign;
import isofarm.execution.replay.LocalReplayer;
import isofarm.execution.replay.Replay;
import isofarm.history.run.RaceMode;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.TargetInfo;
import isofarm.worker.load.SlotCores;
import isofarm.worker.load.StartConcurrency;
import java.time.Duration;
import java.util.List;

/**
 * One slot's instances of one build. The last used one stays for accelerated replays, across tasks.
 * No instance starts during a fresh replay, since that would change its timing.
 */
public final class SlotInstances implements AutoCloseable {
  /** A run amortizes its start, so a larger batch would only occupy memory. */
  private static final int MAX_BATCH_FOR_RUNS = 2;

  private static final int MAX_BATCH_FOR_REPLAYS = 16;

  private final Build build;
  private final StartConcurrency startConcurrency;
  private final SlotCores cores;
  private InstancePool pool;
  private LocalReplayer replayer;

  /** The cores of the threads and instances of {@code pool}; empty before its first use. */
  private List<Integer> poolCores = List.of();

  SlotInstances(Build build, StartConcurrency startConcurrency, SlotCores cores) {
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

  public Duration getStartTime() {
    return build.getTarget().getStartTime();
  }

  /** Returns a fresh instance, which the caller passes to {@link #returnInstance}. */
  public Instance acquireInstanceForRun(RaceMode races) throws InterruptedException {
    useCores(races.countCores(getCampaign().target()));
    startConcurrency.startBatch(MAX_BATCH_FOR_RUNS, pool::prepareFreshInstances);
    build.checkSetup(pool);
    return pool.acquireFreshInstance();
  }

  /** Returns the campaign for a run on an instance from {@link #acquireInstanceForRun}. */
  public Campaign getCheckedCampaign() {
    return build.getCheckedCampaign();
  }

  public void returnInstance(Instance instance, boolean isReusable) {
    build.setInfo(instance.getInfo());
    if (isReusable) {
      pool.releaseInstance(instance);
    } else {
      pool.discardInstance(instance);
    }
  }

  /** Starts an instance only if the worker has had none of this build. */
  public TargetInfo fetchTargetInfo() throws InterruptedException {
    if (build.getInfo() == null) {
      useCores(1);
      returnInstance(pool.acquireResetInstance(), true);
    }
    return requireNonNull(build.getInfo());
  }

  /** Replays on the calling thread. */
  public Replay replaySchedule(List<Step> schedule, ReplayMode mode) throws InterruptedException {
    useCores(RaceBlock.fromSchedule(schedule).map(RaceBlock::coreCount).orElse(1));
    if (mode == ReplayMode.FRESH) {
      startConcurrency.startBatch(MAX_BATCH_FOR_REPLAYS, pool::prepareFreshInstances);
    }
    return replayer.runReplay(schedule, mode);
  }

  private void useCores(int coreCount) throws InterruptedException {
    List<Integer> pinned = cores.pinThread(getCampaign().target(), coreCount);
    if (!poolCores.isEmpty() && !poolCores.equals(pinned)) {
      close();
      pool = new InstancePool(build.getTarget(), 0);
      replayer = new LocalReplayer(pool, 1);
    }
    poolCores = pinned;
  }

  @Override
  public void close() {
    replayer.close();
    pool.close();
  }
}

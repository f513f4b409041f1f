package isofarm.cli.replay;

import isofarm.execution.Release;
import isofarm.execution.replay.Relocation;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.Replayer;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lets {@code observer} and {@code cores} follow the first replay. Later ones run unattended. */
public final class ObservedReplayer implements Replayer {
  private final LocalTarget target;
  private final ReplayObserver observer;
  private final @Nullable CoreRequest cores;
  private boolean isFirstReplay = true;

  public ObservedReplayer(
      LocalTarget target, ReplayObserver observer, @Nullable CoreRequest cores) {
    this.target = target;
    this.observer = observer;
    this.cores = cores;
  }

  @Override
  public CompletableFuture<Replay> replaySchedule(List<Step> schedule, ReplayMode mode) {
    if (!isFirstReplay) {
      return target.getReplayer().replaySchedule(schedule, mode);
    }
    isFirstReplay = false;
    try {
      Relocation.PreparedReplay sandboxed =
          new Relocation(target.getPool())
              .startRequiredSandbox(schedule, /* needsRealStart= */ true);
      Instance instance =
          sandboxed != null ? sandboxed.instance() : target.getPool().acquireFreshInstance();
      try {
        Replay replay =
            ScheduleReplay.replaySchedule(
                instance,
                sandboxed != null ? sandboxed.schedule() : schedule,
                createObserver(instance));
        if (cores != null) {
          cores.finishReplay(instance, schedule.size());
        }
        return CompletableFuture.completedFuture(replay);
      } finally {
        target.getPool().discardInstance(instance);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return CompletableFuture.failedFuture(e);
    }
  }

  private ReplayObserver createObserver(Instance instance) {
    return new ReplayObserver() {
      @Override
      public void observeRelease(int scheduleIndex, Release release) {
        try {
          if (cores != null) {
            cores.writeCoresIfDue(instance, scheduleIndex);
          }
          observer.observeRelease(scheduleIndex, release);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
        }
      }

      @Override
      public void observeReply(int session, Reply reply) {
        observer.observeReply(session, reply);
      }
    };
  }

  @Override
  public int getParallelism() {
    return 1;
  }
}

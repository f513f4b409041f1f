package isofarm.yardstick.catalog;

import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.LocalReplayer;
import isofarm.execution.replay.Replay;
import isofarm.history.proof.Failure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.apache.commons.io.FileUtils;

/**
 * Replays and checks schedules on any build, on processes that it resets and reuses. Thread-safe.
 */
public final class BuildReplayer implements AutoCloseable {
  /** A replay with its anomalies, crashes, hangs and error replies. */
  public record CheckedReplay(Replay replay, List<Failure> failures) {}

  /** Each replayer has a pool of its own, because a pool keeps only one used process. */
  private record OpenBuild(
      ConsistencyModel model, Target target, Deque<LocalReplayer> idleReplayers) {}

  private final CampaignOptions options;
  private final Path directory;
  private final Map<Build, OpenBuild> openBuilds = new ConcurrentHashMap<>();
  private final Deque<InstancePool> pools = new ConcurrentLinkedDeque<>();

  public BuildReplayer(CampaignOptions options) throws IOException {
    this.options = options;
    directory = Files.createTempDirectory("yardstick");
  }

  public CheckedReplay replaySchedule(Build build, List<Step> schedule) {
    OpenBuild open = openBuilds.computeIfAbsent(build, this::openBuild);
    LocalReplayer replayer = open.idleReplayers().poll();
    if (replayer == null) {
      var pool = new InstancePool(open.target(), /* spareCount= */ 0);
      pools.add(pool);
      replayer = new LocalReplayer(pool, /* parallelism= */ 1);
    }
    try {
      Replay replay = replayer.runReplay(schedule, ReplayMode.ACCELERATED);
      List<Failure> failures = new ArrayList<>(replay.failures());
      failures.addAll(Checker.checkSteps(replay.steps(), open.model()).anomalies());
      return new CheckedReplay(replay, failures);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while replaying on " + build, interruption);
    } finally {
      open.idleReplayers().push(replayer);
    }
  }

  private OpenBuild openBuild(Build build) {
    try {
      Campaign campaign =
          CampaignFile.readCampaign(
              options.writeReplayCampaign(build, Files.createTempDirectory(directory, "build")));
      return new OpenBuild(
          campaign.model(),
          Targets.openTarget(campaign.target(), directory),
          new ConcurrentLinkedDeque<>());
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  @Override
  public void close() throws IOException {
    pools.forEach(InstancePool::close);
    openBuilds.values().forEach(open -> open.target().close());
    FileUtils.deleteDirectory(directory.toFile());
  }
}

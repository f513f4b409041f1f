package isofarm.benchmarks.faultbugs;

import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.step.Step;
import isofarm.standin.engine.Bug;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds the bugs that a case shows, by replaying its {@code steps} with some bugs turned off. */
record BugAttribution(FaultBuild build, List<Step> steps, Path directory) {
  /** A case counts as absent after this many replays without a failure. */
  private static final int REPLAY_COUNT = 3;

  /** Returns each bug that reproduces the case alone. A flaky case may have none. */
  List<Bug> listSufficientBugs() throws IOException, InterruptedException {
    List<Bug> candidates = new ArrayList<>(build.bugs());
    List<Bug> sufficientBugs = new ArrayList<>();
    while (!candidates.isEmpty()) {
      Optional<Bug> bug = findSufficientBug(candidates);
      if (bug.isEmpty()) {
        break;
      }
      sufficientBugs.add(bug.get());
      candidates.remove(bug.get());
    }
    return sufficientBugs;
  }

  private Optional<Bug> findSufficientBug(List<Bug> bugs) throws IOException, InterruptedException {
    if (!reproducesWith(bugs)) {
      return Optional.empty();
    } else if (bugs.size() == 1) {
      return Optional.of(bugs.get(0));
    }
    Optional<Bug> bug = findSufficientBug(bugs.subList(0, bugs.size() / 2));
    return bug.isPresent() ? bug : findSufficientBug(bugs.subList(bugs.size() / 2, bugs.size()));
  }

  private boolean reproducesWith(List<Bug> bugs) throws IOException, InterruptedException {
    Campaign campaign = new FaultBuild(build.engine(), bugs).createCampaign(directory);
    try (Target target = Targets.openTemporaryTarget(campaign.target())) {
      for (int attempt = 0; attempt < REPLAY_COUNT; attempt++) {
        try (Instance instance = target.startInstance()) {
          Replay replay = ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE);
          if (replay.failure() != null
              || !Checker.checkSteps(replay.steps(), campaign.model()).anomalies().isEmpty()) {
            return true;
          }
        }
      }
    }
    return false;
  }
}

package isofarm.worker.task;

import isofarm.api.work.ShrunkCase;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.TimeSource;
import isofarm.config.TargetSpec;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Minimality;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.format.FindingFormat;
import isofarm.history.step.SandboxSteps;
import isofarm.shrinker.LabeledSchedule;
import isofarm.shrinker.MinimalCase;
import isofarm.shrinker.ReducedFinding;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.shrinker.publication.LabelSeries;
import isofarm.shrinker.reduction.SeedRemoval;
import isofarm.shrinker.schedule.Recording;
import isofarm.worker.build.SlotReplays;
import isofarm.worker.outbox.CoordinatorLink;
import isofarm.worker.triage.SharedReductions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The tasks that turn a stored finding into a case. */
record FindingTasks(
    CoordinatorLink link, SlotReplays replays, Replayer replayer, TimeSource clock) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FindingTasks.class);

  TaskResult reduceFinding(Task.Reduce task) throws InterruptedException {
    Finding stored = openFinding(task);
    Counterexample finding = stored.counterexample();
    Counterexample checkpoint = task.hasCheckpoint() ? downloadCheckpoint(task) : null;
    try (CheckpointSender sender = new CheckpointSender(link, task)) {
      Shrinker shrinker = replays.createShrinker(sender, replayer);
      // A retry omits the waived builds, so that a wrong comparison cannot keep a finding
      // unreduced.
      Optional<Counterexample> slice =
          replays.hasWaivedBuild() && task.missCount() == 0
              ? shrinker.findFailingSlice(finding, 0)
              : Optional.empty();
      if (slice.isPresent()) {
        replays.requirePassOn(shrinker, replays.matchBuilds(shrinker, slice.get()).passedIds());
      }

      SharedReductions.ReduceAction action =
          () -> shrinker.resumeReduction(finding, checkpoint, task.missCount());
      // With a waived build, the result depends on the builds that each reduction was compared to.
      Optional<ReducedFinding> reduced =
          task.missCount() == 0 && replays.getBuild().listWaivedIds().isEmpty()
              ? replays.getBuild().getTriage().sharedReductions.reduceOnce(stored, action)
              : action.reduceFinding();
      reduced.ifPresent(
          each -> LOGGER.debug("{} has the cause {}", task.getJobId(), each.cause().key()));
      return createResult(
          task,
          shrinker,
          reduced.map(each -> new TaskResult.Reduced(each.counterexample(), each.cause())));
    }
  }

  TaskResult publishCase(Task.Publish task) throws InterruptedException {
    Finding stored = openFinding(task);
    Counterexample finding = stored.counterexample();
    Counterexample checkpoint = task.hasCheckpoint() ? downloadCheckpoint(task) : null;
    ReducedFinding reduced =
        new ReducedFinding(
            selectExecution(
                stored.origin().target(),
                link.awaitInput(api -> api.getReducedSchedule(task.findingId()), clock),
                checkpoint),
            task.cause());
    try (CheckpointSender sender = new CheckpointSender(link, task)) {
      Shrinker shrinker = replays.createShrinker(sender, replayer);
      shrinker.setFlakyCaseCount(task.flakyCaseCount());
      if (task.cause().isIntroduced()) {
        replays.requirePassOn(shrinker, listPassedIds(shrinker, reduced.counterexample()));
      }
      return createResult(
          task,
          shrinker,
          shrinker
              .publishCase(finding, reduced, checkpoint, task.missCount())
              .map(FindingTasks::convertCase));
    }
  }

  /**
   * Returns the native form of {@code reduced} if a plain bug was sighted in the sandbox, and else
   * {@code reduced}. From here on, a schedule without a seed step runs natively.
   */
  private Counterexample selectExecution(
      TargetSpec recorded, Counterexample reduced, @Nullable Counterexample checkpoint)
      throws InterruptedException {
    if (!replays.permitsNativeCase()
        || !SeedRemoval.isPlain(Recording.fromCounterexample(reduced))) {
      return reduced;
    }
    replays.selectSettings(recorded.withExecution(null));
    Optional<Counterexample> plain =
        replays.createShrinker(ShrinkListener.NONE, replayer).findNativeForm(reduced);
    if (plain.isEmpty()
        && (checkpoint == null || SandboxSteps.findSeed(checkpoint.steps()).isPresent())) {
      replays.selectSettings(recorded);
    }
    return plain.orElse(reduced);
  }

  /** An introduced cause has passed on a waived build, so a single one needs no comparison. */
  private List<String> listPassedIds(Shrinker shrinker, Counterexample reduced)
      throws InterruptedException {
    List<String> waivedIds = new ArrayList<>(replays.listWaivedIds());
    waivedIds.addAll(replays.listMissingIds());
    return waivedIds.size() <= 1 ? waivedIds : replays.matchBuilds(shrinker, reduced).passedIds();
  }

  TaskResult confirmFinding(Task.Confirm task) throws InterruptedException {
    LabeledSchedule confirmation = LabelSeries.labelFinding(openFinding(task), replayer);
    return new TaskResult.Replayed(confirmation.label(), confirmation.replays());
  }

  private static TaskResult createResult(
      Task task, Shrinker shrinker, Optional<TaskResult> success) {
    LOGGER.debug("{}: {}", task.getJobId(), shrinker.getCost());
    ReplayCounts counts = shrinker.getReproductionCounts();
    return success.orElse(
        counts.hits() > 0
            ? new TaskResult.NotMinimal(counts)
            : new TaskResult.NotReproduced(counts));
  }

  private static TaskResult convertCase(MinimalCase minimal) {
    return new TaskResult.Shrunk(
        convertSchedule(minimal.schedule(), minimal.minimality()),
        minimal.cause(),
        minimal.confirmed() == null ? null : convertSchedule(minimal.confirmed(), null),
        minimal.retained() == null ? null : convertSchedule(minimal.retained(), null));
  }

  private static ShrunkCase convertSchedule(
      LabeledSchedule schedule, @Nullable Minimality minimality) {
    return new ShrunkCase(
        schedule.counterexample(),
        schedule.label(),
        schedule.replays(),
        minimality,
        schedule.targetLog());
  }

  /** Downloads the finding of {@code task}, and selects its settings for the task's replays. */
  private Finding openFinding(Task.FindingTask task) throws InterruptedException {
    Finding finding =
        FindingFormat.decodeFinding(
            link.awaitInput(api -> api.downloadFinding(task.findingId()), clock));
    replays.selectSettings(finding.origin().target());
    return finding;
  }

  private Counterexample downloadCheckpoint(Task.FindingTask task) throws InterruptedException {
    return link.awaitInput(api -> api.getBestSchedule(task.findingId()), clock);
  }
}

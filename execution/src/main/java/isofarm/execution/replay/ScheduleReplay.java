package isofarm.execution.replay;

import isofarm.execution.AdaptiveTimeout;
import isofarm.execution.Executor;
import isofarm.execution.StatementSource;
import isofarm.execution.UnplannedReleaseException;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.FaultLog;
import isofarm.history.step.NodePermutation;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Rotation;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.target.Instance;
import isofarm.target.routing.RoutingDriver;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Replays one schedule on one instance. */
public final class ScheduleReplay {
  private ScheduleReplay() {}

  /** Runs {@code schedule} to its end, or until the target fails, tolerating any divergence. */
  public static Replay replaySchedule(
      Instance instance, List<Step> schedule, ReplayObserver observer) throws InterruptedException {
    return replaySchedule(instance, schedule, observer, AdaptiveTimeout.forSingleRun());
  }

  /** Replays {@code schedule} with a {@code timeout} that earlier replays have trained. */
  public static Replay replaySchedule(
      Instance instance, List<Step> schedule, ReplayObserver observer, AdaptiveTimeout timeout)
      throws InterruptedException {
    Replay replay = replayInAnyForm(instance, schedule, observer, timeout);
    // A replay that equals its recording has the failure that was checked with that recording.
    if (replay.firstDivergentStep() >= 0) {
      for (TargetFailure failure : replay.failures()) {
        SandboxControl.checkFailure(instance, replay.steps(), failure, () -> {});
      }
    }
    return replay;
  }

  private static Replay replayInAnyForm(
      Instance instance, List<Step> schedule, ReplayObserver observer, AdaptiveTimeout timeout)
      throws InterruptedException {
    if (schedule.stream().anyMatch(step -> step.action() instanceof Action.Clear)) {
      instance.checkResetAllowed();
    }
    Optional<RaceBlock> block = RaceBlock.fromSchedule(schedule);
    if (block.isPresent()) {
      return BlockRunner.replayBlock(instance, block.get(), observer);
    }
    Optional<Action.Rotate> rotate = RotationRunner.findRotateAction(schedule);
    return rotate.isPresent()
        ? RotationRunner.replayRotation(
            instance, new Rotation(schedule, rotate.get()), observer, timeout)
        : RotationRunner.replayElection(instance, schedule, observer, timeout);
  }

  /** {@code logMapping} maps the node numbers of the returned log to those of {@code schedule}. */
  static Replay replayOnce(
      Instance instance,
      List<Step> schedule,
      ReplayObserver observer,
      AdaptiveTimeout timeout,
      IntUnaryOperator logMapping)
      throws InterruptedException {
    ScheduleSource source = new ScheduleSource(schedule, observer, false);
    return runReplay(
        instance, schedule, source, new Executor(instance, source, timeout), logMapping);
  }

  /**
   * Replays {@code schedule} in batches, if the target has them. Returns null if the result could
   * differ from that of single statements, because a repair or a crash fell inside a batch.
   */
  public static @Nullable Replay replayInBatches(
      Instance instance, List<Step> schedule, AdaptiveTimeout timeout) throws InterruptedException {
    if (RaceBlock.isRepeated(schedule) || instance.getDriver() instanceof RoutingDriver) {
      return replaySchedule(instance, schedule, ReplayObserver.NONE);
    }
    ScheduleSource source = new ScheduleSource(schedule, ReplayObserver.NONE, true);
    Executor executor = new Executor(instance, source, timeout);
    try {
      Replay replay = runReplay(instance, schedule, source, executor, IntUnaryOperator.identity());
      return executor.hasUnansweredBatch() && !needsBatches(schedule) ? null : replay;
    } catch (UnplannedReleaseException e) {
      return null;
    }
  }

  /**
   * Returns whether {@code instance} is a sandbox that started with the seed of {@code schedule}.
   */
  static boolean isExact(Instance instance, List<Step> schedule) {
    return instance.getSeed().isPresent()
        && instance.getSeed().equals(SandboxSteps.findSeed(schedule));
  }

  /**
   * Returns a source of the steps of a run up to the pause or suspension that preceded its exit,
   * without the seed.
   */
  public static StatementSource createSourceBeforeDelay(List<Step> steps, boolean isPause) {
    return createPrefixSource(
        steps, isPause ? findLastPause(steps) : DelayControl.findSuspensionStart(steps));
  }

  /** Like {@link #createSourceBeforeDelay}, up to the first fault after the last recovery. */
  public static StatementSource createSourceBeforeOutage(List<Step> steps) {
    FaultLog faults = Transactions.splitSteps(steps).getFaults();
    int endIndex = 0;
    boolean isRecovered = true;
    for (int index = 0; index < steps.size(); index++) {
      Action action = steps.get(index).action();
      if (action.startsFault()) {
        endIndex = isRecovered ? index : endIndex;
        isRecovered = false;
      } else if (action instanceof Action.AwaitRecovery && !faults.hasFaultDuring(index, index)) {
        isRecovered = true;
      }
    }
    return createPrefixSource(steps, endIndex);
  }

  private static StatementSource createPrefixSource(List<Step> steps, int endIndex) {
    return new ScheduleSource(
        steps.subList(0, endIndex).stream()
            .filter(step -> !(step.action() instanceof Action.Seed))
            .toList(),
        ReplayObserver.NONE,
        false);
  }

  /** Several nodes are paused in successive steps. */
  private static int findLastPause(List<Step> steps) {
    int index = steps.size() - 1;
    while (index > 0
        && (!(steps.get(index).action() instanceof Action.Pause)
            || steps.get(index - 1).action() instanceof Action.Pause)) {
      index--;
    }
    return index;
  }

  static boolean needsBatches(List<Step> schedule) {
    return schedule.stream().anyMatch(step -> step.action() instanceof Action.Batch);
  }

  private static Replay runReplay(
      Instance instance,
      List<Step> schedule,
      ScheduleSource source,
      Executor executor,
      IntUnaryOperator logMapping)
      throws InterruptedException {
    boolean hasRoles =
        schedule.stream().anyMatch(step -> step.action() instanceof Action.AwaitLeader);
    // An exact replay connects when its recording did, and a sandbox has no connection latency.
    executor.openSessions(
        hasRoles || instance.getSeed().isPresent() ? Set.of() : listInitialSessions(schedule));
    executor.executeAllSteps();
    List<Step> steps =
        hasRoles
            ? NodePermutation.renumberNodes(executor.getSteps(), source.getNodeMapping())
            : executor.getSteps();
    int[] releasedIndexes = source.buildSourceIndexes();
    int[] sourceIndexes = Arrays.copyOf(releasedIndexes, steps.size());
    // The steps of an unanswered batch are recorded without a release.
    for (int index = releasedIndexes.length; index < steps.size(); index++) {
      sourceIndexes[index] = sourceIndexes[index - 1] + 1;
    }

    executor.checkRefusedCommits();
    DelayControl.checkReplay(instance, executor, schedule);
    List<TargetFailure> failures = UnknownOutcomeCheck.checkReplay(instance, executor, schedule);
    return new Replay(
        steps,
        sourceIndexes,
        findFirstDivergentStep(schedule, steps, sourceIndexes),
        failures,
        !executor.hasTerminalFailure(),
        instance.readLog(logMapping.andThen(source.getNodeMapping())));
  }

  /**
   * Returns the sessions to connect before the first step, so that connection latency does not
   * shift the steps against the target's timers. A session that may replace a closed one connects
   * on first use, so that a replay never needs more connections than its recording.
   */
  private static Set<Integer> listInitialSessions(List<Step> schedule) {
    Set<Integer> sessions = new LinkedHashSet<>();
    Set<Integer> explicitSessions = new HashSet<>();
    int endIndex = schedule.size();
    for (int index = 0; index < endIndex; index++) {
      Step step = schedule.get(index);
      if (step.action() instanceof Action.Connect) {
        explicitSessions.add(step.session());
      } else if (step.isRequest() && !explicitSessions.contains(step.session())) {
        sessions.add(step.session());
      }
      if (step.action() instanceof Action.Disconnect
          || step.action() instanceof Action.Kill
          || step.reply().equals(Reply.CLOSED)) {
        endIndex = (int) Math.min(endIndex, index + 1L + step.delay());
      }
    }
    return sessions;
  }

  /** Returns {@code steps} with the SQL text of each request, if {@code instance} speaks SQL. */
  public static List<Step> attachSql(Instance instance, List<Step> steps) {
    return steps.stream()
        .map(
            step ->
                new Step(
                    step.session(),
                    step.action(),
                    step.reply(),
                    step.delay(),
                    step.raced(),
                    step.isRequest() ? instance.getDriver().formatSql(step) : null,
                    step.effects()))
        .toList();
  }

  private static int findFirstDivergentStep(
      List<Step> schedule, List<Step> steps, int[] sourceIndexes) {
    BitSet matchingIndexes = new BitSet(schedule.size());
    for (int index = 0; index < steps.size(); index++) {
      int sourceIndex = sourceIndexes[index];
      if (sourceIndex != ScheduleSource.ADDED_STEP) {
        matchingIndexes.set(sourceIndex, matchesRecording(schedule, sourceIndex, steps.get(index)));
      }
    }
    int firstDivergentStep = matchingIndexes.nextClearBit(0);
    return firstDivergentStep < schedule.size() ? firstDivergentStep : -1;
  }

  private static boolean matchesRecording(List<Step> schedule, int scheduleIndex, Step replayed) {
    Step recorded = schedule.get(scheduleIndex);
    boolean endsWithSchedule = scheduleIndex + recorded.delay() >= schedule.size() - 1;
    if (endsWithSchedule && recorded.reply().equals(Reply.CLOSED)) {
      // The recording was cut before this step's reply, so there is nothing to compare.
      return true;
    }
    return recorded.isBlocked() == replayed.isBlocked()
        && Traces.areEquivalentReplies(recorded.reply(), replayed.reply());
  }
}

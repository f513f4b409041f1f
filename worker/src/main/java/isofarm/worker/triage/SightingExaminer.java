package isofarm.worker.triage;

import isofarm.config.TargetSpec;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.PreemptionSteps;
import isofarm.shrinker.ReducedFinding;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.worker.build.BuildMatch;
import isofarm.worker.build.SlotReplays;
import isofarm.worker.outbox.Candidate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes queued sightings through their stages on one slot, until it is the turn of fuzzing. */
public final class SightingExaminer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SightingExaminer.class);

  /** The attempts at one sighting. The last has 128 times the first budget. */
  private static final int MAX_ATTEMPT_COUNT = 8;

  /** After this many attempts, a regression is also offered to the coordinator's reduce jobs. */
  private static final int ATTEMPTS_BEFORE_UPLOAD = 2;

  /** The first reduction uses a reused instance, and the second also fresh ones. */
  private static final int MAX_MISS_COUNT = 2;

  /**
   * With {@code max_instances: 1}, each change between the build and its baseline costs a start.
   */
  private static final int SLICES_PER_BATCH = 32;

  /** The known causes whose plain forms are replayed. */
  private static final int CONTROL_COUNT = 2;

  /** Other settings need a new instance. This keeps such starts to about a tenth of the time. */
  private static final int START_TIMES_PER_SETTINGS = 10;

  private final Triage triage;
  private final SlotReplays replays;
  private final Consumer<Candidate> outbox;
  private int replayedCount;
  private int recurringCount;
  private long settingsChangeNanos;

  public SightingExaminer(Triage triage, SlotReplays replays, Consumer<Candidate> outbox) {
    this.triage = triage;
    this.replays = replays;
    this.outbox = outbox;
    settingsChangeNanos = replays.getNanos();
  }

  /** Returns the number of sightings whose first replay was that of their run on a waived build. */
  public int getRecurringCount() {
    return recurringCount;
  }

  /** Returns the number of sightings whose first replay was that of their slices. */
  public int getReplayedCount() {
    return replayedCount;
  }

  /** An interrupt returns the current sighting to the queue, with its progress. */
  public void examineSightings() throws InterruptedException {
    runWithPermit(triage::hasComparisonTime, triage::chooseStage);
  }

  /** Only compares the ended runs and their unmatched sightings, until one shows a regression. */
  public void finishComparisons() throws InterruptedException {
    runWithPermit(
        () -> !triage.hasRegression(),
        () -> triage.hasRegression() ? null : triage.chooseComparisonStage());
  }

  private void runWithPermit(BooleanSupplier mayCompareRun, Supplier<@Nullable Stage> chooseStage)
      throws InterruptedException {
    if (triage.slotPermits.tryAcquire()) {
      try {
        compareRuns(mayCompareRun);
        runStages(chooseStage);
      } finally {
        triage.slotPermits.release();
      }
    }
  }

  private void runStages(Supplier<@Nullable Stage> chooseStage) throws InterruptedException {

    for (Stage stage = chooseStage.get(); stage != null; stage = chooseStage.get()) {
      boolean hasTakenUnmatched = false;
      boolean isBatched = replays.hasWaivedBuild() && stage.isScreening();
      for (int count = isBatched ? SLICES_PER_BATCH : 1; count > 0; count--) {
        boolean mayChangeSettings =
            replays.getNanos() - settingsChangeNanos
                >= START_TIMES_PER_SETTINGS * replays.getStartTime().toNanos();
        QueuedSighting queued =
            triage.takeSighting(stage, each -> mayChangeSettings || hasPoolSettings(each));
        if (queued != null && hasTakenUnmatched && !queued.isUnmatched) {
          // The precedence of unmatched sightings does not extend to the rest of their batch.
          triage.queueSighting(queued);
          break;
        } else if (queued != null) {
          hasTakenUnmatched = queued.isUnmatched;
          examineSighting(queued);
        }
      }
    }
  }

  private void compareRuns(BooleanSupplier mayCompareRun) throws InterruptedException {
    while (mayCompareRun.getAsBoolean()) {
      RunSightings run = triage.takeRun();
      if (run == null) {
        return;
      } else if (replays.hasWaivedBuild()) {
        compareRun(run);
      }
    }
  }

  private void compareRun(RunSightings run) throws InterruptedException {
    for (String waivedId : replays.listWaivedIds()) {
      compareRun(run, waivedId);
    }
    triage.prioritizeUnmatched(run);
  }

  private void compareRun(RunSightings run, String waivedId) throws InterruptedException {
    long startNanos = replays.getNanos();
    replays.startBudget(Long.MAX_VALUE);
    try {
      run.removeRecurring(
          replays, waivedId, triage, each -> recurringCount += countFirstReplay(each));
    } catch (InterruptedException | RuntimeException e) {
      if (Thread.interrupted() || e instanceof InterruptedException) {
        triage.queueRun(run);
        throw new InterruptedException();
      }
      // The build may lack a feature of the run, which most slices do not use.
      LOGGER.debug(
          "{} did not replay a run with {} sightings", waivedId, run.unmatched().size(), e);
    } finally {
      long nanos = replays.getNanos() - startNanos;
      triage.addTime(Stage.CONTROL, nanos);
      triage.addComparisonTime(nanos);
    }
  }

  private static int countFirstReplay(QueuedSighting queued) {
    return queued.wasReplayed.getAndSet(true) ? 0 : 1;
  }

  private boolean hasPoolSettings(QueuedSighting queued) {
    TargetSpec recorded = queued.run.origin().target();
    return recorded.alternatives().keySet().stream()
        .allMatch(
            name ->
                Objects.equals(recorded.settings().get(name), replays.getPoolSettings().get(name)));
  }

  private void acceptJobResult(QueuedSighting queued, Optional<ReducedFinding> result) {
    result.ifPresentOrElse(
        reduced -> triage.recordCause(queued, reduced.cause()), () -> triage.queueSighting(queued));
  }

  private void examineSighting(QueuedSighting queued) throws InterruptedException {
    if (triage.sharedReductions.followJob(queued, result -> acceptJobResult(queued, result))) {
      return;
    }
    Stage stage = queued.stage;
    Stage nextStage = stage;
    boolean hadSlice = queued.hasSlice;
    long startNanos = replays.getNanos();
    if (!hasPoolSettings(queued)) {
      settingsChangeNanos = startNanos;
    }
    replays.selectSettings(queued.run.origin().target());
    replays.startBudget(triage.computeBudgetNanos(queued));
    try {
      nextStage =
          switch (stage) {
            case SLICING -> findSlice(queued);
            case CONTROL -> replayControls(queued);
            case UNEXPLAINED, RETRY, EXPLAINED -> reduceSighting(queued);
          };
      triage.recordAttempt(queued, false);
    } catch (SlotReplays.BudgetExhaustedException e) {
      triage.recordAttempt(queued, true);
      nextStage = stage.isScreening() ? Stage.UNEXPLAINED : postponeSighting(queued);
    } catch (RuntimeException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      // The run's result must not be lost, and a reduce job reports the failure if it persists.
      LOGGER.warn("the triage of a sighting of seed {} failed", queued.run.origin().seed(), e);
      outbox.accept(Candidate.forUndecided(queued.run, queued.sighting, queued.match));
      nextStage = null;
    } finally {
      long nanos = replays.getNanos() - startNanos;
      triage.addAttemptTime(queued, hadSlice, nanos);
      TriageLog.recordStage(queued, nextStage, nanos);
      if (nextStage != null) {
        queued.stage = nextStage;
        triage.queueSighting(queued);
      }
    }
  }

  /** A sighting without a narrow slice that fails may need a long history, so it is unexplained. */
  private Stage findSlice(QueuedSighting queued) throws InterruptedException {
    Optional<Counterexample> slice =
        replays.createShrinker(ShrinkListener.NONE).findFailingSlice(queued.schedule, 0);
    replayedCount += countFirstReplay(queued);
    queued.hasSlice = slice.isPresent();
    slice.ifPresent(each -> queued.schedule = each);
    return slice.isPresent() ? Stage.CONTROL : Stage.UNEXPLAINED;
  }

  private Stage replayControls(QueuedSighting queued) throws InterruptedException {
    matchWaivedBuilds(queued);
    return isExplained(queued) ? Stage.EXPLAINED : Stage.UNEXPLAINED;
  }

  private boolean isExplained(QueuedSighting queued) throws InterruptedException {
    Shrinker shrinker = replays.createShrinker(ShrinkListener.NONE);
    Set<String> present = shrinker.listConditions(queued.schedule);
    List<Set<String>> controls =
        triage.listKnownConditions(queued, listSampledValues(queued)).stream()
            .filter(present::containsAll)
            .limit(CONTROL_COUNT)
            .toList();
    for (Set<String> conditions : controls) {
      if (shrinker.failsInPlainForm(queued.schedule, conditions)) {
        return true;
      }
    }
    return false;
  }

  /**
   * With a baseline, each cause is sampled under each value of a setting: a bug of the baseline can
   * be muted under one value, and newer than the muting under another.
   */
  private List<String> listSampledValues(QueuedSighting queued) {
    return replays.hasWaivedBuild() ? queued.run.origin().target().listDrawnValues() : List.of();
  }

  private void matchWaivedBuilds(QueuedSighting queued) throws InterruptedException {
    queued.match =
        replays.matchBuilds(replays.createShrinker(ShrinkListener.NONE), queued.schedule);
    queued.isCompared = true;
    if (replays.hasWaivedBuild() && !queued.match.isRegression()) {
      triage.recordRecurring(List.of(queued));
    }
    // The queue is discarded when fuzzing ends, but the drain waits for a stored finding.
    if (queued.match.isIntroduced() && !triage.hasIntroducedCause(queued.match)) {
      outbox.accept(Candidate.forUnreducedRegression(queued.run, queued.sighting, queued.match));
    }
  }

  private @Nullable Stage reduceSighting(QueuedSighting queued) throws InterruptedException {
    // A race has several sightings at once, and the first reduction explains the others.
    if (queued.stage == Stage.UNEXPLAINED
        && queued.hasSlice
        && queued.isCompared
        && PreemptionSteps.hasPreemption(queued.schedule.steps())
        && isExplained(queued)) {
      return Stage.EXPLAINED;
    }
    // Screening has exceeded its budget. Without the comparison, a regression could slip to an old
    // bug.
    if (replays.hasWaivedBuild()
        && !queued.isCompared
        && (queued.hasSlice || findSlice(queued) == Stage.CONTROL)) {
      matchWaivedBuilds(queued);
    }
    Shrinker shrinker =
        replays.createShrinker(
            new ShrinkListener() {
              @Override
              public boolean storesCheckpoints() {
                return false;
              }

              @Override
              public void acceptReduction(Counterexample smaller) {
                queued.schedule = smaller;
              }
            });
    replays.requirePassOn(shrinker, queued.match.passedIds());
    Optional<ReducedFinding> reduced = shrinker.reduceFinding(queued.schedule, queued.missCount);
    if (reduced.isEmpty()) {
      queued.missCount++;
      queued.schedule = queued.getHistory();
      queued.hasSlice = false;
      return postponeSighting(queued);
    }
    queued.schedule = reduced.get().counterexample();
    if (!queued.match.isRegression()) {
      // It had no slice to compare, or its slice also showed a bug of a waived build.
      BuildMatch match = replays.matchBuilds(shrinker, queued.schedule);
      if (match.passedIds().size() > queued.match.passedIds().size()) {
        queued.match = match;
        return Stage.UNEXPLAINED;
      }
    }
    triage.recordCause(queued, reduced.get().cause());
    triage.sharedReductions.addReduction(queued, reduced.get());
    TriageLog.recordCause(queued, reduced.get().cause());
    outbox.accept(Candidate.forReduced(queued.run, queued.sighting, reduced.get(), queued.match));
    for (String value :
        triage.recordSettingValues(queued, reduced.get().cause(), listSampledValues(queued))) {
      outbox.accept(
          Candidate.forReducedValue(
              queued.run, queued.sighting, reduced.get(), queued.match, value));
    }
    return null;
  }

  /** Returns the stage of the next attempt, or null if there is none. */
  private @Nullable Stage postponeSighting(QueuedSighting queued) {
    triage.recordUndecided(queued);
    boolean isLastAttempt =
        ++queued.attemptCount == MAX_ATTEMPT_COUNT || queued.missCount == MAX_MISS_COUNT;
    // These are the costliest findings, and the drain waits for each, so few are uploaded.
    if (isLastAttempt
        || (queued.match.isIntroduced() && queued.attemptCount == ATTEMPTS_BEFORE_UPLOAD)) {
      outbox.accept(Candidate.forUndecided(queued.run, queued.sighting, queued.match));
    }
    if (isLastAttempt) {
      return null;
    }
    return queued.stage == Stage.EXPLAINED ? Stage.EXPLAINED : Stage.RETRY;
  }
}

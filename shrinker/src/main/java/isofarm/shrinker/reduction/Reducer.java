package isofarm.shrinker.reduction;

import isofarm.history.finding.Counterexample;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.shim.Feature;
import isofarm.shrinker.schedule.Cuts;
import isofarm.shrinker.schedule.Insertions;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.VolumeCuts;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.BudgetExceededException;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Trial;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Finds the narrowest cut of a finding that reproduces, and removes what its proof does not need.
 */
public final class Reducer {
  /** At effort 0, a cut has at most this many steps. */
  private static final long FIRST_CUT_STEP_LIMIT = 5000;

  /** At effort 0, a shortened block of filler has this many transactions. */
  private static final int FIRST_FILLER_LIMIT = 600;

  /** The statements for the cheap cuts at effort 0: enough to bisect 300 commits. */
  private static final long FIRST_CHEAP_BUDGET = 150_000;

  /** The statements for the costly cuts at effort 0: enough to reduce a window of 200 steps. */
  private static final long FIRST_COSTLY_BUDGET = 8000;

  /** A cheap cut that reproduces may cost this many replays of its length. */
  private static final long REPLAYS_PER_REDUCTION = 150;

  /** Three hits in a row expose a coin toss seven times in eight. */
  private static final int FINAL_HIT_COUNT = 3;

  /**
   * These exceed timers of 100 and 500 ms. Longer ones need a recorded sleep or a higher effort.
   */
  private static final int SHORT_SLEEP_MILLIS = 150;

  private static final int LONG_SLEEP_MILLIS = 600;

  private final SearchContext context;
  private final Recording finding;
  private final Cuts cuts;
  private final Consumer<Recording> freshListener;

  /** {@code freshListener} receives each gain that was recorded on a fresh instance. */
  public Reducer(SearchContext context, Counterexample finding, Consumer<Recording> freshListener) {
    this.context = context;
    this.finding = Recording.fromCounterexample(finding);
    this.freshListener = freshListener;
    cuts = new Cuts(this.finding);
  }

  /**
   * Returns a reduced recording, or nothing if no cut reproduces repeatably in one of {@code
   * modes}. The reduction of a dense cut takes hundreds of replays, so the cheap cuts come first in
   * all modes.
   */
  public Optional<Recording> reduceFinding(List<ReplayMode> modes) throws InterruptedException {
    Optional<Recording> reduced = Optional.empty();
    for (boolean isCostly : List.of(false, true)) {
      for (int index = 0; index < modes.size() && reduced.isEmpty(); index++) {
        ReplayMode mode = modes.get(index);
        context.startBudget(scaleByEffort(isCostly ? FIRST_COSTLY_BUDGET : FIRST_CHEAP_BUDGET));
        try {
          reduced = reduceFirstCut(mode, isCostly);
        } catch (BudgetExceededException e) {
          // The next mode or the next effort continues the search.
        } finally {
          context.runner().clearBudget();
        }
      }
    }
    return reduced;
  }

  /** Each effort allows eight times more, so that a few efforts span all history lengths. */
  private long scaleByEffort(long limit) {
    return limit * (long) Math.pow(context.getEffortFactor(), 3);
  }

  private Optional<Recording> reduceFirstCut(ReplayMode mode, boolean isCostly)
      throws InterruptedException {
    List<Supplier<Schedule>> suppliers = isCostly ? listCostlyCuts(mode) : listCheapCuts(mode);
    LongSet triedHashes = new LongOpenHashSet();
    long stepLimit = scaleByEffort(FIRST_CUT_STEP_LIMIT);
    Iterator<Trial> trials =
        suppliers.stream()
            .map(Supplier::get)
            .filter(cut -> cut.countSteps() <= stepLimit && triedHashes.add(cut.hashActions()))
            .map(cut -> createTrial(cut, mode))
            .iterator();
    while (trials.hasNext()) {
      Optional<Recording> hit =
          context.runner().searchTrials(trials, mode).flatMap(Trial::findAcceptedHit);
      Optional<Recording> reduced = hit.isEmpty() ? hit : reduceCut(hit.get(), mode, isCostly);
      if (reduced.isPresent()) {
        return reduced.map(recording -> FailureMatcher.renameFailure(context.model(), recording));
      }
    }
    return Optional.empty();
  }

  /** Inserted background steps can trigger another bug, so they follow the cuts of similar cost. */
  private List<Supplier<Schedule>> listCheapCuts(ReplayMode mode) {
    Supplier<VolumeCuts> volume = cuts::createVolumeCuts;
    int fillerLimit = (int) scaleByEffort(FIRST_FILLER_LIMIT);
    return Stream.of(
            addBatchedCuts(cuts.listSparseCuts(), mode),
            cuts.listFillerCuts(fillerLimit),
            editShortCut(Stabilizer.listMaintenanceEdits(context.target())),
            List.<Supplier<Schedule>>of(
                cuts::cutWithAllVersions,
                () -> volume.get().cutWithOpenTransactions(),
                () -> volume.get().cutWithSleep(SHORT_SLEEP_MILLIS),
                () -> volume.get().cutWithWindowRows(),
                () -> cuts.cutWithDistinctFiller(fillerLimit),
                () -> volume.get().cutWithAllRows(),
                () -> volume.get().cutWithSleep(LONG_SLEEP_MILLIS)))
        .flatMap(List::stream)
        .toList();
  }

  private List<Supplier<Schedule>> listCostlyCuts(ReplayMode mode) {
    boolean allowsSleeps = context.effort() > (mode == ReplayMode.FRESH ? 1 : 0);
    return Stream.of(
            editShortCut(
                Stabilizer.listSleepEdits(allowsSleeps ? context.countSleepDurations() : 0)),
            addBatchedCuts(cuts.listDenseCuts(), mode))
        .flatMap(List::stream)
        .toList();
  }

  /** Fuzzing sends batches. Without a step for them, only accelerated replays that complete do. */
  private List<Supplier<Schedule>> addBatchedCuts(
      List<Supplier<Schedule>> plainCuts, ReplayMode mode) {
    boolean mayDiffer =
        context.target().features().contains(Feature.BATCH)
            && (mode == ReplayMode.FRESH || finding.failure() instanceof TargetFailure);
    Stream<Supplier<Schedule>> batchedCuts =
        plainCuts.stream().map(cut -> () -> Insertions.insertBatchStep(cut.get()));
    return mayDiffer ? Stream.concat(plainCuts.stream(), batchedCuts).toList() : plainCuts;
  }

  private List<Supplier<Schedule>> editShortCut(List<UnaryOperator<Schedule>> edits) {
    return edits.stream()
        .<Supplier<Schedule>>map(
            edit ->
                () -> {
                  Schedule cut = cuts.cutToWriters();
                  return cut.isShort() ? edit.apply(cut) : cut;
                })
        .toList();
  }

  /**
   * A cut that costs a process start, a sleep or many statements gets a quarter of the attempts.
   */
  private Trial createTrial(Schedule cut, ReplayMode mode) {
    boolean isCheap =
        cut.isShort()
            && mode == ReplayMode.ACCELERATED
            && cut.getSteps().stream().noneMatch(step -> step.action() instanceof Action.Sleep);
    double attemptCount = context.getEffortFactor() * (isCheap ? 2 : 0.5);
    double rate = 1 - Math.pow(Reduction.MISS_PROBABILITY, 1 / attemptCount);
    return new Trial(
        cut,
        new FailureMatcher(context.model(), finding, Criterion.OWN_PROOF),
        SequentialTest.forAbsence(rate, Reduction.MISS_PROBABILITY),
        cut.isShort() ? Reduction.UNCOUNTED_RUN_LIMIT : context.effort());
  }

  private Optional<Recording> reduceCut(Recording cut, ReplayMode mode, boolean isCostly)
      throws InterruptedException {
    if (cut.schedule().isShort()) {
      // To abandon a short reduction would cost more, since the next effort repeats it.
      context.startBudget(scaleByEffort(FIRST_CHEAP_BUDGET));
    }
    Reduction reduction = new Reduction(context, cut, mode);
    if (mode == ReplayMode.FRESH) {
      reduction.setGainListener(freshListener);
    }
    if (!reduction.isRepeatable(1)) {
      return Optional.empty();
    }
    if (!isCostly) {
      context.startBudget(
          Math.max(
              scaleByEffort(FIRST_CHEAP_BUDGET),
              REPLAYS_PER_REDUCTION * cut.schedule().countSteps()));
    }
    DeltaDebugger.removeUncitedUnits(reduction);
    if (!finding.failure().isConfirmable()
        && reduction.getSchedule().isShort()
        && reduction.adoptCandidate(Rewrites.redirectUncitedReads(reduction.getCurrent()))) {
      // Otherwise 1-minimality would keep the anomaly of those reads instead of the finding's.
      DeltaDebugger.removeUncitedUnits(reduction);
    }
    boolean isRepeatable = reduction.isRepeatable(FINAL_HIT_COUNT);
    if ((isRepeatable && reduction.getRate() == 1)
        || Stabilizer.stabilizeReduction(reduction, context.target(), 0, List.of(cut.schedule()))) {
      return Optional.of(reduction.getCurrent());
    }
    if (!isRepeatable) {
      return Optional.empty();
    }
    DeltaDebugger.removeUncitedUnits(reduction);
    return Optional.of(reduction.getCurrent());
  }
}

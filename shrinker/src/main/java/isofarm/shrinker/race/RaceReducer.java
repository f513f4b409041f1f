package isofarm.shrinker.race;

import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Step;
import isofarm.shim.Feature;
import isofarm.shrinker.reduction.Reduction;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.reduction.Stabilizer;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.Trial;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reduces a race block to the units and the inner statements that its failure needs. A candidate
 * takes hundreds of repetitions, so it gets a fresh process, as the case will, and few are tried.
 */
public final class RaceReducer {

  /** A serial order gets more replays, because its wrong rejection reports a race that is none. */
  private static final int SERIAL_REPLAY_COUNT = 3;

  private final SearchContext context;

  private Recording current;

  private RaceReducer(SearchContext context, Recording start) {
    this.context = context;

    current = start;
  }

  /**
   * Returns a reduced block, or a schedule without repetitions if the failure needs no race, or
   * nothing if {@code finding} does not reproduce.
   */
  public static Optional<Recording> reduceBlock(SearchContext context, Recording finding)
      throws InterruptedException {
    Optional<Recording> plain = findPlainSchedule(context, finding);
    if (plain.isPresent()) {
      return plain;
    }
    // On one core repetitions are faster, and they fail more often unless they need parallelism.
    RaceBlock block = RepeatCountSearch.getBlock(finding);
    List<Step> confined =
        new RaceBlock(block.steps(), new Action.Repeat(block.count(), 1, 0)).toSchedule();
    Optional<Recording> sized =
        RepeatCountSearch.sizeForReduction(
            context, new Recording(Schedule.fromSteps(confined), finding.failure()));
    if (sized.isEmpty() && block.coreCount() > 1) {
      sized = RepeatCountSearch.sizeForReduction(context, finding);
    }
    if (sized.isEmpty()) {
      return sized;
    }
    RaceReducer reducer = new RaceReducer(context, sized.get());
    Optional<Recording> paused = reducer.findPausedSchedule();
    if (paused.isPresent()) {
      return paused;
    }
    reducer.removeUncitedUnits();
    reducer.narrowRace();
    return reducer.findSerialFailure().or(() -> Optional.of(reducer.current));
  }

  /**
   * Returns {@code block} with the count of a case, or a schedule without repetitions if a removal
   * has exposed another bug, which needs no race.
   */
  public static Optional<Recording> prepareCase(SearchContext context, Recording block)
      throws InterruptedException {
    Optional<Recording> plain =
        RepeatCountSearch.getBlock(block).listRacingSteps().isEmpty()
            ? Optional.of(removeRepetitions(block))
            : findPlainSchedule(context, block);
    return plain.isPresent() ? plain : RepeatCountSearch.sizeForCase(context, block);
  }

  /**
   * Returns a serial order of {@code finding} that fails nearly always on a reused process. Most
   * findings of races show an ordinary bug, for which a timer supplied a task or an abort.
   */
  private static Optional<Recording> findPlainSchedule(SearchContext context, Recording finding)
      throws InterruptedException {
    List<Schedule> orders =
        RepeatCountSearch.getBlock(finding).listSerialOrders().stream()
            .map(Schedule::fromSteps)
            .toList();
    List<Schedule> aborting = orders.stream().map(Rewrites::makeAbortsExplicit).toList();
    Stream<Schedule> maintained =
        Stabilizer.listMaintenanceEdits(context.target()).stream()
            .flatMap(edit -> aborting.stream().map(edit));
    FailureMatcher matcher =
        new FailureMatcher(context.model(), finding, FailureMatcher.Criterion.SIGNATURE);
    LongSet hashes = new LongOpenHashSet();
    Stream<Trial> trials =
        Stream.of(orders.stream(), aborting.stream(), maintained)
            .flatMap(Function.identity())
            .filter(schedule -> hashes.add(schedule.hashActions()))
            .map(schedule -> new Trial(schedule, matcher, Reduction.DETERMINISM_TEST, 1));
    return context
        .runner()
        .searchTrials(trials.iterator(), ReplayMode.ACCELERATED)
        .flatMap(Trial::findAcceptedHit);
  }

  /** A pause point of the target inside the race's window makes the failure deterministic. */
  private Optional<Recording> findPausedSchedule() throws InterruptedException {
    Reduction reduction =
        new Reduction(context, removeRepetitions(current), ReplayMode.ACCELERATED);
    return context.target().features().contains(Feature.YIELD)
            && Stabilizer.stabilizeReduction(reduction, context.target(), 0, List.of())
        ? Optional.of(reduction.getCurrent())
        : Optional.empty();
  }

  private void removeUncitedUnits() throws InterruptedException {
    List<Unit> all = listUncitedUnits();
    if (all.size() > 1 && adoptCandidate(current.schedule().removeUnits(all).getSteps())) {
      return;
    }
    for (int index = 0; index < listUncitedUnits().size(); ) {
      Unit unit = listUncitedUnits().get(index);
      index += adoptCandidate(current.schedule().removeUnits(List.of(unit)).getSteps()) ? 0 : 1;
    }
  }

  private List<Unit> listUncitedUnits() {
    return UnitTree.listUnits(current).stream().filter(unit -> !unit.isCited()).toList();
  }

  /** Moves inner statements behind the outer one, and then before it, in chunks of halving size. */
  private void narrowRace() throws InterruptedException {
    for (boolean movesEnd : List.of(true, false)) {
      for (int size = countInnerSteps() / 2;
          size > 0;
          size = Math.min(size, countInnerSteps() / 2)) {
        RaceBlock block = RepeatCountSearch.getBlock(current);
        int innerCount = countInnerSteps();
        RaceBlock narrowed =
            movesEnd
                ? block.moveRace(block.findOuterIndex(), block.findRaceEnd() - size)
                : block.moveRace(block.findOuterIndex() + size, block.findRaceEnd());
        Recording previous = current;
        if (!adoptCandidate(narrowed.toSchedule())
            || countInnerSteps() >= innerCount
            || (outlastsRace(current) && !outlastsRace(previous))) {
          current = previous;
          size /= 2;
        }
      }
    }
  }

  /**
   * Such a recording owes its failure to a late thread, which is far rarer than a suspended one.
   */
  private static boolean outlastsRace(Recording recording) {
    List<Step> racing = RepeatCountSearch.getBlock(recording).listRacingSteps();
    return !racing.isEmpty() && racing.get(0).delay() >= racing.size();
  }

  private int countInnerSteps() {
    return RepeatCountSearch.getBlock(current).listRacingSteps().size() - 1;
  }

  /**
   * A bug that depends on chance, a timer or earlier commits also fails in repetitions without a
   * race.
   */
  private Optional<Recording> findSerialFailure() throws InterruptedException {
    RaceBlock block = RepeatCountSearch.getBlock(current);
    if (block.listRacingSteps().isEmpty()) {
      return Optional.of(removeRepetitions(current));
    }
    for (List<Step> order : block.listSerialOrders()) {
      HitSample sample = new HitSample(context, current);
      sample.addReplays(
          Schedule.fromSteps(block.withSteps(order).expandSteps()), SERIAL_REPLAY_COUNT);
      if (sample.getHitCount() > 0) {
        return sample.findFirstHit();
      }
    }
    return Optional.empty();
  }

  private static Recording removeRepetitions(Recording block) {
    return new Recording(
        Schedule.fromSteps(RepeatCountSearch.getBlock(block).steps()), block.failure());
  }

  private boolean adoptCandidate(List<Step> candidate) throws InterruptedException {
    Optional<Recording> hit =
        RepeatCountSearch.measureCandidate(context, current, Schedule.fromSteps(candidate));
    current = hit.orElse(current);
    return hit.isPresent();
  }
}

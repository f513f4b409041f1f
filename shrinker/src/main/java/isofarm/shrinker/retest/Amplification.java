package isofarm.shrinker.retest;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Multiplies the counts in a reduced schedule. Reduction stops exactly at a bug's threshold, so a
 * build that only raises the threshold passes the case. The units that the proof does not cite are
 * the ones that supply such a count.
 */
final class Amplification {
  /** Covers a threshold that was rounded up to a power of two, and then doubled. */
  static final int FACTOR = 4;

  private Amplification() {}

  /** Returns a schedule for each kind of count: keys, transactions and time. */
  static List<Schedule> listSchedules(Recording reduced) {
    Schedule schedule = reduced.schedule();
    List<Unit> uncited =
        UnitTree.listUnits(reduced).stream().filter(unit -> !unit.isCited()).toList();
    boolean sleeps =
        schedule.getSteps().stream().anyMatch(step -> step.action() instanceof Action.Sleep);
    return Stream.of(
            multiplyKeys(
                schedule,
                uncited.stream().filter(unit -> isKeyOperation(schedule, unit)).toList(),
                FACTOR),
            multiplyTransactions(
                schedule,
                uncited.stream().filter(unit -> isUninterrupted(schedule, unit)).toList(),
                FACTOR),
            sleeps ? FaultEdits.scaleWaits(schedule, FACTOR) : schedule)
        .filter(amplified -> amplified.hashActions() != schedule.hashActions())
        .toList();
  }

  static String formatName(int factor) {
    return "the schedule with " + factor + " times its counts";
  }

  static Schedule multiplyKeys(Schedule schedule, List<Unit> operations, int factor) {
    return insertCopies(
        schedule,
        operations.stream().map(Unit::stepIndexes).toList(),
        factor,
        (source, copyNumber) ->
            new Step(source.session(), changeKey(source.request(), copyNumber), Reply.OK, 0));
  }

  /** Like {@link #multiplyKeys}, but all new keys sort directly after {@code lowerKey}. */
  static Schedule multiplyKeysAfter(
      Schedule schedule, List<Unit> operations, int factor, String lowerKey) {
    return insertCopies(
        schedule,
        operations.stream().map(Unit::stepIndexes).toList(),
        factor,
        (source, copyNumber) -> {
          Request copy = changeKey(source.request(), copyNumber);
          return new Step(source.session(), copy.mapKeys(key -> lowerKey + "_" + key), Reply.OK, 0);
        });
  }

  /** Copies the uncited operations of each ended transaction into transactions of their own. */
  static Schedule multiplyKeysInNewTransactions(Recording reduced, int factor) {
    Schedule schedule = reduced.schedule();
    List<IntList> copied = new ArrayList<>();
    for (Unit root : UnitTree.listRoots(reduced)) {
      IntList indexes = IntArrayList.of(root.getFirstIndex());
      root.children().stream()
          .filter(unit -> !unit.isCited() && isKeyOperation(schedule, unit))
          .forEach(unit -> indexes.add(unit.getFirstIndex()));
      Step last = schedule.getStep(root.getLastIndex());
      if (indexes.size() > 1 && (last.hasVerb(Verb.COMMIT) || last.hasVerb(Verb.ROLLBACK))) {
        indexes.add(root.getLastIndex());
        copied.add(indexes);
      }
    }
    return insertCopies(
        schedule,
        copied,
        factor,
        (source, copyNumber) ->
            new Step(
                source.session(),
                source.isOperation() ? changeKey(source.request(), copyNumber) : source.request(),
                Reply.OK,
                0));
  }

  static Schedule multiplyTransactions(Schedule schedule, List<Unit> transactions, int factor) {
    return insertCopies(
        schedule,
        transactions.stream().map(Unit::stepIndexes).toList(),
        factor,
        (source, copyNumber) ->
            new Step(source.session(), changeValue(source.request(), copyNumber), Reply.OK, 0));
  }

  /** Copies each step to new sessions. The copies lock other keys, so that none waits. */
  static Schedule multiplySessions(Schedule schedule, List<Unit> transactions, int factor) {
    int sessionOffset = schedule.findUnusedSession();
    return insertCopies(
        schedule,
        transactions.stream()
            .flatMapToInt(unit -> unit.stepIndexes().intStream())
            .mapToObj(IntList::of)
            .toList(),
        factor,
        (source, copyNumber) -> {
          boolean locks = source.request().verb().isWrite() || source.hasVerb(Verb.GETFORUPDATE);
          return new Step(
              source.session() + copyNumber * sessionOffset,
              locks ? changeKey(source.request(), copyNumber) : source.request(),
              Reply.OK,
              0);
        });
  }

  static boolean isKeyOperation(Schedule schedule, Unit unit) {
    return unit.kind() == Unit.Kind.OPERATION
        && schedule.getStep(unit.getFirstIndex()).request().verb().hasOneKey();
  }

  static boolean isUninterrupted(Schedule schedule, Unit unit) {
    Step last = schedule.getStep(unit.getLastIndex());
    return unit.kind() == Unit.Kind.TRANSACTION
        && unit.getLastIndex() - unit.getFirstIndex() < unit.stepIndexes().size()
        && (last.hasVerb(Verb.COMMIT) || last.hasVerb(Verb.ROLLBACK));
  }

  /** The new key sorts next to the old one, so that the same scans cover it. */
  private static Request changeKey(Request request, int copyNumber) {
    return request.mapKeys(key -> key + "_" + copyNumber);
  }

  /** The checker identifies a write by its value. */
  private static Request changeValue(Request request, int copyNumber) {
    return request.verb().carriesValue() && !request.second().isEmpty()
        ? request.withValue(copyNumber + "_" + request.second())
        : request;
  }

  /** Inserts the copies of each unit before it. Each reply stays after the same step as before. */
  private static Schedule insertCopies(
      Schedule schedule,
      List<IntList> units,
      int factor,
      BiFunction<Step, Integer, Step> copyStep) {
    Map<Integer, IntList> unitsByIndex = new HashMap<>();
    units.forEach(unit -> unitsByIndex.put(unit.getInt(0), unit));
    List<Step> steps = new ArrayList<>();
    int[] newIndexes = new int[schedule.countSteps()];
    for (int index = 0; index < newIndexes.length; index++) {
      IntList unit = unitsByIndex.get(index);
      for (int copyNumber = 1; unit != null && copyNumber < factor; copyNumber++) {
        for (int sourceIndex : unit) {
          Step source = schedule.getStep(sourceIndex);
          if (source.isRequest() && !source.hasVerb(Verb.RESUME)) {
            steps.add(copyStep.apply(source, copyNumber));
          }
        }
      }
      newIndexes[index] = steps.size();
      steps.add(schedule.getStep(index));
    }
    for (int index = 0; index < newIndexes.length; index++) {
      Step step = schedule.getStep(index);
      int delay =
          newIndexes[Math.min(index + step.delay(), newIndexes.length - 1)] - newIndexes[index];
      steps.set(
          newIndexes[index],
          new Step(step.session(), step.action(), step.reply(), delay, step.raced(), null));
    }
    return Schedule.fromSteps(steps);
  }
}

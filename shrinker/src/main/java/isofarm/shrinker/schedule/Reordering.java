package isofarm.shrinker.schedule;

import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** Edits that change the interleaving or the sessions and keep the statements. */
public final class Reordering {
  private Reordering() {}

  /** Numbers the sessions in the order of their first step. */
  public static Schedule renumberSessions(Schedule schedule) {
    Int2IntMap numbers = new Int2IntOpenHashMap();
    numbers.put(0, 0);
    return schedule.mapSteps(
        step -> {
          numbers.putIfAbsent(step.session(), numbers.size());
          return moveToSession(step, numbers.get(step.session()));
        });
  }

  /**
   * Runs each transaction and maintenance step on the first session that is idle. A session with
   * pause points, a lost connection or a race keeps its steps, because they depend on it.
   */
  public static Schedule compactSessions(Schedule schedule) {
    List<Step> steps = schedule.getSteps();
    IntSet pinnedSessions =
        IntOpenHashSet.toSet(
            steps.stream()
                .filter(
                    step ->
                        step.hasVerb(Verb.YIELDS)
                            || !step.isRequest()
                            || step.reply().equals(Reply.CLOSED)
                            || step.raced())
                .mapToInt(Step::session));
    int[] unitEnds = findUnitEnds(steps);
    int firstNumber = schedule.findUnusedSession();
    IntList busyUntil = new IntArrayList();
    Int2IntMap numbers = new Int2IntOpenHashMap();
    Schedule.Builder moved = schedule.createBuilder();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (startsUnit(step) && !pinnedSessions.contains(step.session())) {
        numbers.put(step.session(), firstNumber + occupySlot(busyUntil, index, unitEnds[index]));
      }
      moved.replaceStep(
          index, moveToSession(step, numbers.getOrDefault(step.session(), step.session())));
    }
    return renumberSessions(moved.build());
  }

  private static int occupySlot(IntList busyUntil, int startIndex, int endIndex) {
    for (int slot = 0; slot < busyUntil.size(); slot++) {
      if (busyUntil.getInt(slot) < startIndex) {
        busyUntil.set(slot, endIndex);
        return slot;
      }
    }
    busyUntil.add(endIndex);
    return busyUntil.size() - 1;
  }

  /**
   * Returns, at each BEGIN or MAINTAIN, the index after which its session is idle again. A
   * transaction that is left open occupies its session until the end.
   */
  private static int[] findUnitEnds(List<Step> steps) {
    int[] unitEnds = new int[steps.size()];
    Int2IntMap unitStarts = new Int2IntOpenHashMap();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (startsUnit(step)) {
        unitStarts.put(step.session(), index);
      }
      boolean isFinal =
          step.hasVerb(Verb.COMMIT)
              || step.hasVerb(Verb.ROLLBACK)
              || step.hasVerb(Verb.MAINTAIN)
              || Reply.isAborted(step.reply());
      if (unitStarts.containsKey(step.session())) {
        unitEnds[unitStarts.get(step.session())] = isFinal ? index + step.delay() : steps.size();
      }
    }
    return unitEnds;
  }

  private static boolean startsUnit(Step step) {
    return step.hasVerb(Verb.BEGIN) || step.hasVerb(Verb.MAINTAIN);
  }

  static Step moveToSession(Step step, int session) {
    return new Step(session, step.action(), step.reply(), step.delay(), step.raced(), null);
  }

  /** Runs each transaction outside the proof without interruption, at the index of its end. */
  public static Schedule serializeConcurrentTransactions(Recording recording) {
    Schedule schedule = recording.schedule();
    List<Long> proofTransactions = recording.failure().proof().listTransactions();
    int[] positions = IntStream.range(0, schedule.countSteps()).toArray();
    for (Transaction transaction :
        Transactions.splitSteps(schedule.getSteps()).listTransactions()) {
      if (!proofTransactions.contains((long) transaction.id())) {
        for (int index : transaction.stepIndexes()) {
          positions[index] = transaction.endIndex();
        }
      }
    }
    return sortSteps(schedule, index -> positions[index]);
  }

  /** Runs each transaction that spans no fault or wait without interruption, at its last step. */
  public static Schedule serializeBetweenFaults(Schedule schedule) {
    List<Step> steps = new ArrayList<>(schedule.getSteps());
    int[] positions = IntStream.range(0, steps.size()).toArray();
    for (Transaction transaction :
        Transactions.splitSteps(schedule.getSteps()).listTransactions()) {
      int lastIndex = transaction.stepIndexes().intStream().max().orElseThrow();
      int endIndex = Math.min(transaction.endIndex(), steps.size() - 1);
      if (IntStream.rangeClosed(transaction.id(), endIndex)
          .allMatch(index -> steps.get(index).session() != 0)) {
        for (int index : transaction.stepIndexes()) {
          Step step = steps.get(index);
          positions[index] = lastIndex;
          steps.set(index, new Step(step.session(), step.action(), step.reply(), 0));
        }
      }
    }
    return sortSteps(schedule.withSteps(steps), index -> positions[index]);
  }

  /** Releases each blocked step after the step during which its reply arrived. */
  public static Schedule releaseAtReplies(Schedule schedule) {
    List<Step> steps = schedule.getSteps();
    return sortSteps(
            schedule,
            index ->
                2 * (index + steps.get(index).delay()) + (steps.get(index).isBlocked() ? 1 : 0))
        .mapSteps(step -> new Step(step.session(), step.action(), step.reply(), 0));
  }

  /** Sorts stably by the position that {@code getPosition} gives each index. */
  private static Schedule sortSteps(Schedule schedule, ToIntFunction<Integer> getPosition) {
    return schedule.selectSteps(
        IntStream.range(0, schedule.countSteps())
            .boxed()
            .sorted(Comparator.comparingInt(getPosition))
            .mapToInt(Integer::intValue)
            .toArray());
  }

  /**
   * Returns the schedules with fewer context switches that result from joining two successive runs
   * of one session's steps, at the position of either.
   */
  public static List<Schedule> listRunMerges(Schedule schedule) {
    List<Step> steps = schedule.getSteps();
    int[] starts = findRunStarts(steps);
    List<Schedule> merges = new ArrayList<>();
    for (int first = 0; first + 1 < starts.length; first++) {
      for (int second = first + 2; second + 1 < starts.length; second++) {
        if (steps.get(starts[first]).session() == steps.get(starts[second]).session()) {
          merges.add(swapRanges(schedule, starts[first + 1], starts[second], starts[second + 1]));
          merges.add(swapRanges(schedule, starts[first], starts[first + 1], starts[second]));
          break;
        }
      }
    }
    return merges;
  }

  /**
   * Returns the schedules in which one context switch is perturbed: a step passes the adjacent step
   * or the whole adjacent run of another session.
   */
  public static List<Schedule> listNeighbors(Schedule schedule, int maximumCount) {
    int[] starts = findRunStarts(schedule.getSteps());
    List<Schedule> neighbors = new ArrayList<>();
    // The proof ends the schedule, so the last context switches matter most.
    for (int run = starts.length - 2; run >= 1 && neighbors.size() < maximumCount; run--) {
      int boundary = starts[run];
      for (int start : IntStream.of(boundary - 1, starts[run - 1]).distinct().toArray()) {
        for (int end : IntStream.of(boundary + 1, starts[run + 1]).distinct().toArray()) {
          neighbors.add(swapRanges(schedule, start, boundary, end));
        }
      }
    }
    return neighbors.subList(0, Math.min(maximumCount, neighbors.size()));
  }

  /** Returns the first index of each run of one session's steps, and then the step count. */
  private static int[] findRunStarts(List<Step> steps) {
    return IntStream.rangeClosed(0, steps.size())
        .filter(
            index ->
                index == 0
                    || index == steps.size()
                    || steps.get(index).session() != steps.get(index - 1).session())
        .toArray();
  }

  /** Exchanges the steps in [start, middle) with those in [middle, end). */
  private static Schedule swapRanges(Schedule schedule, int start, int middle, int end) {
    return schedule.selectSteps(
        IntStream.range(0, schedule.countSteps())
            .map(
                index ->
                    index < start || index >= end
                        ? index
                        : start + (index - start + middle - start) % (end - start))
            .toArray());
  }
}

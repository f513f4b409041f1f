package isofarm.shrinker.edit;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Edits that replace statements with simpler ones. */
public final class Rewrites {
  private Rewrites() {}

  /** Makes the replay wait for quiescence after every step. */
  public static Schedule removeRaces(Schedule schedule) {
    return schedule.mapSteps(
        step ->
            new Step(
                step.session(), step.request(), step.reply(), step.raced() ? 0 : step.delay()));
  }

  /** Uses the first statement form of a SQL target everywhere. */
  public static Schedule resetForms(Schedule schedule) {
    return schedule.mapRequests(
        request -> new Request(request.verb(), request.first(), request.second()));
  }

  /** Turns pause points off on the {@code isSelected} sessions. */
  public static Schedule removeYields(Schedule schedule, IntPredicate isSelected) {
    return schedule.filterSteps(
        step ->
            !isSelected.test(step.session())
                || (step.request().verb() != Verb.YIELDS && step.request().verb() != Verb.RESUME));
  }

  /**
   * Like {@link #removeYields} on all sessions, but a paused statement is released where its last
   * RESUME was.
   */
  public static Schedule removeYieldsLate(Schedule schedule) {
    List<Step> steps = schedule.getSteps();
    IntList order = new IntArrayList();
    Int2IntMap statementIndexes = new Int2IntOpenHashMap();
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      if (step.request().verb() != Verb.RESUME) {
        statementIndexes.put(step.session(), index);
      }
      if (step.request().verb() != Verb.YIELDS && !Reply.isYield(step.reply())) {
        order.add(statementIndexes.get(step.session()));
      }
    }
    return schedule.selectSteps(order.toIntArray());
  }

  /**
   * Replaces each COMMIT that the target aborted with ROLLBACK, so that the transaction also aborts
   * when the cause, such as a timer or a removed transaction, is absent.
   */
  public static Schedule makeAbortsExplicit(Schedule schedule) {
    return replaceAborts(schedule, verb -> verb == Verb.COMMIT);
  }

  /** Like {@link #makeAbortsExplicit}, but also replaces the operations that the target aborted. */
  public static Schedule makeAllAbortsExplicit(Schedule schedule) {
    return replaceAborts(schedule, verb -> verb == Verb.COMMIT || verb.isOperation());
  }

  private static Schedule replaceAborts(Schedule schedule, Predicate<Verb> isReplaced) {
    return schedule.mapSteps(
        step ->
            isReplaced.test(step.request().verb()) && Reply.isAborted(step.reply())
                ? new Step(step.session(), Request.ROLLBACK, Reply.OK, 0)
                : step);
  }

  /** Replaces each GETFORUPDATE, SCAN or DELETE, as {@code verb} selects, with GET or a write. */
  public static Schedule replaceVerb(Schedule schedule, Verb verb) {
    List<Request> requests = schedule.getSteps().stream().map(Step::request).toList();
    AtomicInteger writeCount = new AtomicInteger();
    return expandSteps(
        schedule,
        step -> {
          Request request = step.request();
          if (request.verb() != verb) {
            return List.of(step);
          }
          List<Request> replacements =
              verb.isRead()
                  ? listPointReads(request, requests)
                  : List.of(
                      createWrite(request.first(), "d" + writeCount.incrementAndGet(), requests));
          return replacements.stream().map(each -> Schedule.replaceRequest(step, each)).toList();
        });
  }

  /** Inserts a read of an unused key before the step at {@code index}, in the same session. */
  public static Schedule insertUnrelatedRead(Schedule schedule, int index) {
    List<Step> steps = new ArrayList<>(schedule.getSteps());
    IntList ids = IntArrayList.toList(IntStream.range(0, steps.size()).map(schedule::getId));
    Request read = new Request(Verb.GET, "unrelated", "");
    for (int earlier = 0; earlier < index; earlier++) {
      Step step = steps.get(earlier);
      if (earlier + step.delay() >= index) {
        steps.set(
            earlier,
            new Step(
                step.session(),
                step.request(),
                step.reply(),
                step.delay() + 1,
                step.raced(),
                null));
      }
    }
    steps.add(index, new Step(steps.get(index).session(), read, Reply.NIL, 0));
    ids.add(index, schedule.findUnusedId());
    return new Schedule(steps, ids.toIntArray());
  }

  /**
   * Inserts an unrelated read before each blocked first operation of a transaction. The read takes
   * the snapshot, so that the operation can be released later.
   */
  public static Schedule takeSnapshotsBeforeWaits(Schedule schedule) {
    int[] indexes =
        Transactions.splitSteps(schedule.getSteps()).listTransactions().stream()
            .flatMap(transaction -> transaction.operations().stream().limit(1))
            .mapToInt(Statement::stepIndex)
            .filter(index -> schedule.getSteps().get(index).isBlocked())
            .sorted()
            .toArray();
    Schedule result = schedule;
    for (int position = indexes.length - 1; position >= 0; position--) {
      result = insertUnrelatedRead(result, indexes[position]);
    }
    return result;
  }

  private static List<Request> listPointReads(Request read, List<Request> requests) {
    if (read.verb() != Verb.SCAN) {
      return List.of(new Request(Verb.GET, read.first(), ""));
    }
    List<String> keys =
        requests.stream()
            .filter(request -> request.verb().isWrite() && read.coversKey(request.first()))
            .map(Request::first)
            .distinct()
            .sorted()
            .toList();
    // A bug may need the operation only because it counts operations.
    return (keys.isEmpty() ? List.of(read.first()) : keys)
        .stream().map(key -> new Request(Verb.GET, key, "")).toList();
  }

  private static Request createWrite(String key, String value, List<Request> requests) {
    boolean isList =
        requests.stream().anyMatch(each -> each.verb() == Verb.APPEND && each.first().equals(key));
    return isList
        ? new Request(Verb.APPEND, key, value + Request.ELEMENT_TERMINATOR)
        : new Request(Verb.PUT, key, value);
  }

  /** Replaces each step by a list of steps, which get new identifiers after the first. */
  private static Schedule expandSteps(Schedule schedule, Function<Step, List<Step>> expansion) {
    List<Step> steps = new ArrayList<>();
    IntList ids = new IntArrayList();
    int nextId = schedule.findUnusedId();
    for (int index = 0; index < schedule.countSteps(); index++) {
      int firstPosition = steps.size();
      for (Step step : expansion.apply(schedule.getSteps().get(index))) {
        ids.add(steps.size() == firstPosition ? schedule.getId(index) : nextId++);
        steps.add(step);
      }
    }
    return new Schedule(steps, ids.toIntArray());
  }
}

package isofarm.shrinker.edit;

import isofarm.execution.replay.Replay;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Steps with identifiers that survive edits and replays, so that a transaction can be recognized
 * after the steps before it are gone.
 */
public final class Schedule {
  /** The identifier of a step that a replay added. */
  private static final int NO_ID = -1;

  private final List<Step> steps;
  private final int[] ids;

  Schedule(List<Step> steps, int[] ids) {
    this.steps = steps;
    this.ids = ids;
  }

  /** Returns a schedule in which each step's identifier is its index. */
  public static Schedule fromSteps(List<Step> steps) {
    return new Schedule(steps, IntStream.range(0, steps.size()).toArray());
  }

  public List<Step> getSteps() {
    return steps;
  }

  public int countSteps() {
    return steps.size();
  }

  public int getId(int index) {
    return ids[index];
  }

  /** Returns the index of the step with identifier {@code id}, or -1. */
  public int findIndex(int id) {
    return IntArrayList.wrap(ids).indexOf(id);
  }

  public IntSet collectIds() {
    return new IntOpenHashSet(ids);
  }

  int findUnusedId() {
    return Arrays.stream(ids).max().orElse(NO_ID) + 1;
  }

  public Verb getVerb(int index) {
    return steps.get(index).request().verb();
  }

  /** Returns the identifiers of the transactions whose BEGIN steps are at {@code beginIndexes}. */
  public IntSet mapTransactionIds(Collection<Long> beginIndexes) {
    return IntOpenHashSet.toSet(beginIndexes.stream().mapToInt(index -> ids[index.intValue()]));
  }

  /** Returns the recording of {@code replay}, which must be a replay of this schedule. */
  public Schedule mapReplay(Replay replay) {
    return new Schedule(
        replay.steps(),
        Arrays.stream(replay.sourceIndexes())
            .map(index -> index < 0 ? NO_ID : ids[index])
            .toArray());
  }

  /** Returns the steps at {@code indexes}, in that order. */
  Schedule selectSteps(int[] indexes) {
    return new Schedule(
        Arrays.stream(indexes).mapToObj(steps::get).toList(),
        Arrays.stream(indexes).map(index -> ids[index]).toArray());
  }

  Schedule filterSteps(Predicate<Step> isKept) {
    return selectSteps(
        IntStream.range(0, steps.size()).filter(index -> isKept.test(steps.get(index))).toArray());
  }

  /** Applies {@code mapping} to each step, in release order. */
  Schedule mapSteps(UnaryOperator<Step> mapping) {
    return replaceSteps(steps.stream().map(mapping).toList());
  }

  /** Returns a schedule of {@code newSteps}, which correspond to this one's steps by index. */
  Schedule replaceSteps(List<Step> newSteps) {
    return new Schedule(newSteps, ids);
  }

  Schedule mapRequests(UnaryOperator<Request> mapping) {
    return mapSteps(step -> replaceRequest(step, mapping.apply(step.request())));
  }

  static Step replaceRequest(Step step, Request request) {
    return new Step(step.session(), request, step.reply(), step.delay(), step.raced(), null);
  }

  /**
   * Removes the units that start with the steps {@code unitIds}: a BEGIN stands for its whole
   * transaction, and any other statement for itself and its RESUME steps.
   */
  public Schedule removeUnits(IntSet unitIds) {
    IntPredicate isRemoved = index -> unitIds.contains(ids[index]);
    IntSet inRemovedTransaction = new IntOpenHashSet();
    IntSet inRemovedStatement = new IntOpenHashSet();
    IntSet usedSessions = new IntOpenHashSet();
    IntList keptIndexes = new IntArrayList();
    for (int index = 0; index < steps.size(); index++) {
      int session = steps.get(index).session();
      Verb verb = getVerb(index);
      if (verb == Verb.BEGIN || verb == Verb.MAINTAIN || verb == Verb.YIELDS) {
        setMembership(inRemovedTransaction, session, verb == Verb.BEGIN && isRemoved.test(index));
      }
      if (verb != Verb.RESUME) {
        boolean isRemovable = verb.isOperation() || verb == Verb.MAINTAIN;
        setMembership(inRemovedStatement, session, isRemovable && isRemoved.test(index));
      }
      if (!inRemovedTransaction.contains(session) && !inRemovedStatement.contains(session)) {
        keptIndexes.add(index);
        if (verb != Verb.YIELDS) {
          usedSessions.add(session);
        }
      }
    }
    return selectSteps(
        keptIndexes
            .intStream()
            .filter(index -> usedSessions.contains(steps.get(index).session()))
            .toArray());
  }

  private static void setMembership(IntSet set, int element, boolean isMember) {
    if (isMember) {
      set.add(element);
    } else {
      set.remove(element);
    }
  }

  /** Returns whether both schedules send the same requests on the same sessions. */
  public boolean hasSameRequests(Schedule other) {
    return steps.size() == other.steps.size()
        && IntStream.range(0, steps.size())
            .allMatch(
                index ->
                    steps.get(index).session() == other.steps.get(index).session()
                        && steps.get(index).request().equals(other.steps.get(index).request()));
  }
}

package isofarm.shrinker.schedule;

import isofarm.execution.replay.Replay;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Steps with identifiers that survive edits and replays, so that a step can be recognized after the
 * steps before it are gone.
 */
public final class Schedule {
  /**
   * A longer schedule needs accumulated state. It is too long to read step by step, and the
   * statements of its single removals outweigh a labeling series.
   */
  private static final int SHORT_STEP_COUNT = 120;

  private static final int LONG_SLEEP_MILLIS = 60;

  private final List<Step> steps;
  private final int[] ids;

  /** Exceeds the identifiers of this schedule and of all that it was derived from. */
  private final int nextId;

  private Schedule(List<Step> steps, int[] ids, int nextId) {
    this.steps = steps;
    this.ids = ids;
    this.nextId = nextId;
  }

  /** Returns a schedule in which each step's identifier is its index. */
  public static Schedule fromSteps(List<Step> steps) {
    return new Schedule(steps, IntStream.range(0, steps.size()).toArray(), steps.size());
  }

  public List<Step> getSteps() {
    return steps;
  }

  public Step getStep(int index) {
    return steps.get(index);
  }

  public int countSteps() {
    return steps.size();
  }

  public boolean isShort() {
    return steps.size() <= SHORT_STEP_COUNT;
  }

  /** Returns whether one replay sleeps as long as a hundred plain ones take. */
  public boolean hasLongSleep() {
    return steps.stream()
        .anyMatch(
            step ->
                step.action() instanceof Action.Sleep sleep && sleep.millis() > LONG_SLEEP_MILLIS);
  }

  public boolean hasFault() {
    return steps.stream().anyMatch(step -> step.action().startsFault());
  }

  public int getId(int index) {
    return ids[index];
  }

  /** Returns the index of the step with identifier {@code id}, or -1. */
  int findIndex(int id) {
    return IntArrayList.wrap(ids).indexOf(id);
  }

  /** Returns a 64-bit hash of what a replay releases: sessions, actions and races. */
  public long hashActions() {
    long hash = steps.size();
    for (Step step : steps) {
      hash = HashCommon.murmurHash3(hash + 2L * step.session() + (step.raced() ? 1 : 0));
      hash = HashCommon.murmurHash3(hash + step.action().getClass().getName().hashCode());
      hash = HashCommon.murmurHash3(hash + step.action().hashCode());
      if (step.isRequest()) {
        // A record's hash is linear in its fields, so "PUT a 20" and "PUT b 10" would collide.
        hash = HashCommon.murmurHash3(hash + step.request().first().hashCode());
      }
    }
    return hash;
  }

  /**
   * Returns the recording of {@code replay}, which must be a replay of this schedule. Of a
   * transaction that the replay retried, only the last attempt is kept.
   */
  public Schedule mapReplay(Replay replay) {
    int[] sourceIndexes = replay.sourceIndexes();
    int[] lastReleases = new int[steps.size()];
    for (int index = 0; index < sourceIndexes.length; index++) {
      if (sourceIndexes[index] >= 0) {
        lastReleases[sourceIndexes[index]] = index;
      }
    }
    Builder builder = createBuilder();
    for (int index = 0; index < sourceIndexes.length; index++) {
      if (sourceIndexes[index] < 0) {
        builder.addStep(replay.steps().get(index));
      } else if (lastReleases[sourceIndexes[index]] == index) {
        builder.replaceStep(sourceIndexes[index], replay.steps().get(index));
      }
    }
    return builder.build();
  }

  /** Removes the steps of {@code units}, and the set-up of each session that is left unused. */
  public Schedule removeUnits(List<Unit> units) {
    BitSet kept = new BitSet();
    kept.set(0, steps.size());
    units.forEach(unit -> unit.stepIndexes().intStream().forEach(kept::clear));
    return selectWithSetUp(kept);
  }

  /** Returns the steps at {@code indexes}, with the set-up steps of exactly their sessions. */
  Schedule selectWithSetUp(BitSet indexes) {
    int[] keptIndexes = addSetUpIndexes(indexes);
    return hasFault() ? selectKeepingReplyOrder(keptIndexes) : selectSteps(keptIndexes);
  }

  /**
   * A replay awaits each reply where the recording has it, which replaces the time of removed
   * steps.
   */
  private Schedule selectKeepingReplyOrder(int[] indexes) {
    Builder builder = createBuilder();
    for (int position = 0; position < indexes.length; position++) {
      Step step = steps.get(indexes[position]);
      int found = Arrays.binarySearch(indexes, indexes[position] + step.delay());
      int delay = (found < 0 ? ~found - 1 : found) - position;
      builder.replaceStep(
          indexes[position],
          new Step(step.session(), step.action(), step.reply(), delay, step.raced(), null));
    }
    return builder.build();
  }

  int[] addSetUpIndexes(BitSet indexes) {
    IntSet sessions =
        IntOpenHashSet.toSet(
            indexes.stream()
                .mapToObj(steps::get)
                .filter(step -> !isSetUp(step))
                .mapToInt(Step::session));
    boolean hasKill =
        indexes.stream().anyMatch(index -> steps.get(index).action() instanceof Action.Kill);
    int lastIndex = indexes.stream().filter(index -> !isSetUp(steps.get(index))).max().orElse(-1);
    IntList kept = new IntArrayList();
    IntSet awaitedNodes = null;
    int leaderIndex = -1;
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      boolean isKept =
          isSetUp(step)
              ? sessions.contains(step.session()) || (hasKill && isNodeMarker(step))
              : indexes.get(index);
      if (step.action() instanceof Action.Rotate) {
        isKept = true;
      } else if (step.action() instanceof Action.AwaitLeader) {
        // Of the leaders between two kept faults, a replay uses only the last.
        isKept = index < lastIndex;
        if (isKept) {
          kept.rem(leaderIndex);
          leaderIndex = index;
        }
      } else if (step.action() instanceof Action.AwaitRecovery await) {
        // After a failed request, the step probes that transaction's keys.
        boolean followsFailure =
            index > 0
                && indexes.get(index - 1)
                && steps.get(index - 1).reply() instanceof Reply.Failure;
        isKept = awaitedNodes != null && (awaitedNodes.add(await.node()) || followsFailure);
      } else if (isKept && !step.action().listNodes().isEmpty()) {
        awaitedNodes = new IntOpenHashSet();
        leaderIndex = -1;
      }
      if (isKept) {
        kept.add(index);
      }
    }
    return kept.toIntArray();
  }

  /**
   * Returns whether {@code step} is the unused first connection that shows a target to have several
   * nodes.
   */
  boolean isNodeMarker(Step step) {
    return step.action() instanceof Action.Connect
        && step.equals(steps.get(0))
        && steps.stream().skip(1).noneMatch(other -> other.session() == step.session());
  }

  /**
   * Returns whether {@code step} only configures its session or the replay, or awaits the effect of
   * a fault.
   */
  static boolean isSetUp(Step step) {
    return step.hasVerb(Verb.YIELDS)
        || step.action() instanceof Action.AwaitRecovery
        || step.action() instanceof Action.AwaitLeader
        || step.action() instanceof Action.Rotate
        || step.action() instanceof Action.Connect;
  }

  /** Returns the steps at {@code indexes}, in that order. */
  Schedule selectSteps(int[] indexes) {
    return new Schedule(
        Arrays.stream(indexes).mapToObj(steps::get).toList(),
        Arrays.stream(indexes).map(index -> ids[index]).toArray(),
        nextId);
  }

  /** Applies {@code mapping} to each step, in release order. */
  Schedule mapSteps(UnaryOperator<Step> mapping) {
    return new Schedule(steps.stream().map(mapping).toList(), ids, nextId);
  }

  Schedule mapRequests(UnaryOperator<Request> mapping) {
    return mapSteps(
        step ->
            step.action() instanceof Request request
                ? new Step(
                    step.session(),
                    mapping.apply(request),
                    step.reply(),
                    step.delay(),
                    step.raced(),
                    null)
                : step);
  }

  int findUnusedSession() {
    return steps.stream().mapToInt(Step::session).max().orElse(0) + 1;
  }

  Builder createBuilder() {
    return new Builder();
  }

  /** Assembles a schedule from new steps and steps of the enclosing one. */
  final class Builder {
    private final List<Step> newSteps = new ArrayList<>();
    private final IntList newIds = new IntArrayList();
    private int newNextId = nextId;

    void addStep(Step step) {
      newSteps.add(step);
      newIds.add(newNextId++);
    }

    void copyStep(int index) {
      replaceStep(index, steps.get(index));
    }

    /** Appends {@code step} with the identifier of the step at {@code index}. */
    void replaceStep(int index, Step step) {
      newSteps.add(step);
      newIds.add(ids[index]);
    }

    Schedule build() {
      return new Schedule(Collections.unmodifiableList(newSteps), newIds.toIntArray(), newNextId);
    }
  }
}

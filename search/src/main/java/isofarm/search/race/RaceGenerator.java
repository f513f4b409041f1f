package isofarm.search.race;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.target.Feature;
import isofarm.target.TargetInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

/**
 * Draws the steps of {@link RaceBlock}s: an interleaved cycle in which conflicting statements race.
 */
public final class RaceGenerator {
  private static final int EMPTY_STORE_PERCENT = 30;
  private static final int LOAD_PERCENT = 55;
  private static final int TASK_PERCENT = 25;
  private static final int SAME_SESSION_PERCENT = 40;

  /** A race that contains all remaining steps of the other sessions has the most chances. */
  private static final int LONGEST_RACE_PERCENT = 50;

  /** Statements on different keys still share counters, logs and index pages. */
  private static final int UNAIMED_PERCENT = 8;

  private static final Action.Repeat ONCE = new Action.Repeat(1, 1, 0);

  private final TargetInfo target;
  private final Request begin;
  private final ConsistencyModel model;
  private final SeededRandom random;

  /** {@code target} lists only the features that the campaign may use. */
  public RaceGenerator(Campaign campaign, TargetInfo target, long seed) {
    this.target = target;
    begin = new Request(Verb.BEGIN, campaign.isolation().toString(), "");
    model = campaign.model();
    random = new SeededRandom(seed);
  }

  public List<Step> drawSteps() {
    boolean isEmpty =
        target.features().contains(Feature.RESET) && random.drawChance(EMPTY_STORE_PERCENT);
    RaceTransactions transactions = new RaceTransactions(target, begin, random);
    List<List<Request>> programs = new ArrayList<>(transactions.drawCycle(model));
    if (target.features().contains(Feature.MAINTAIN) && random.drawChance(TASK_PERCENT)) {
      programs.add(List.of(new Request(Verb.MAINTAIN, random.drawElement(target.tasks()), "")));
    }
    List<Step> steps = new ArrayList<>();
    if (isEmpty) {
      steps.add(createStep(0, new Action.Clear()));
    } else if (random.drawChance(LOAD_PERCENT)) {
      transactions.createLoad().forEach(request -> steps.add(createStep(1, request)));
    }
    steps.addAll(drawRace(programs, isEmpty).steps());
    transactions.createFinalRead().forEach(request -> steps.add(createStep(1, request)));
    return steps;
  }

  private static Step createStep(int session, Action action) {
    return new Step(session, action, Reply.OK, 0);
  }

  private RaceBlock drawRace(List<List<Request>> programs, boolean isEmpty) {
    boolean isAimed = !random.drawChance(UNAIMED_PERCENT);
    while (true) {
      RaceBlock block = new RaceBlock(placeRace(interleavePrograms(programs), isEmpty), ONCE);
      if (!block.listRacingSteps().isEmpty() && (!isAimed || isAimed(block, isEmpty))) {
        return block;
      }
    }
  }

  private List<Step> interleavePrograms(List<List<Request>> programs) {
    List<Deque<Step>> queues = new ArrayList<>();
    for (List<Request> program : programs) {
      int session = queues.size() + 1;
      queues.add(
          new ArrayDeque<>(program.stream().map(each -> createStep(session, each)).toList()));
    }
    List<Step> steps = new ArrayList<>();
    while (!queues.isEmpty()) {
      Deque<Step> queue = random.drawElement(queues);
      do {
        steps.add(queue.remove());
      } while (!queue.isEmpty() && random.drawChance(SAME_SESSION_PERCENT));
      queues.removeIf(Deque::isEmpty);
    }
    return steps;
  }

  /** Chooses an outer statement, and moves the next steps of other sessions inside it. */
  private List<Step> placeRace(List<Step> steps, boolean isEmpty) {
    int outerIndex =
        random.drawWeightedIndex(
            steps.stream().mapToInt(step -> weighOuterStep(step, isEmpty)).toArray());
    int outerSession = steps.get(outerIndex).session();
    int endLimit =
        random.drawChance(LONGEST_RACE_PERCENT)
            ? steps.size()
            : outerIndex + 1 + random.drawInteger(1, steps.size() - outerIndex);
    int endIndex = outerIndex + 1;
    for (int index = endIndex; index < steps.size() && endIndex < endLimit; index++) {
      if (steps.get(index).session() != outerSession) {
        steps.add(endIndex++, steps.remove(index));
      }
    }
    return RaceBlock.markRace(steps, outerIndex, endIndex);
  }

  /**
   * Commits, rollbacks and tasks change the most shared state, but operations meet an empty store
   * first.
   */
  private static int weighOuterStep(Step step, boolean isEmpty) {
    int weight = step.hasVerb(Verb.BEGIN) || step.isOperation() != isEmpty ? 1 : 2;
    // Each verb has code of its own, and a block has few steps of these.
    return step.hasVerb(Verb.SCAN) || step.hasVerb(Verb.DELETE) || step.hasVerb(Verb.ROLLBACK)
        ? 2 * weight
        : weight;
  }

  /**
   * Returns whether the race has the round's task, or else a conflict. On an empty store, the first
   * write or the first commit, which create its structures, must be in the race too.
   */
  private static boolean isAimed(RaceBlock block, boolean isEmpty) {
    List<Step> racing = block.listRacingSteps();
    Predicate<Step> isTask = step -> step.hasVerb(Verb.MAINTAIN);
    if (block.steps().stream().anyMatch(isTask)) {
      return racing.stream().anyMatch(isTask)
          && racing.stream().anyMatch(isTask.negate().and(step -> !step.hasVerb(Verb.BEGIN)));
    }
    Step outer = racing.get(0);
    Predicate<Step> createsStructures =
        outer.isOperation()
            ? step -> step.request().verb().isWrite()
            : step -> step.hasVerb(Verb.COMMIT);
    return racing.stream().skip(1).anyMatch(inner -> mayConflict(outer.request(), inner.request()))
        && (!isEmpty
            || (racing.stream().anyMatch(createsStructures)
                && block.steps().stream()
                    .limit(block.findOuterIndex())
                    .noneMatch(createsStructures)));
  }

  private static boolean mayConflict(Request first, Request second) {
    if (first.verb() == Verb.BEGIN || second.verb() == Verb.BEGIN) {
      return !first.verb().isOperation() && !second.verb().isOperation();
    }
    return !first.verb().isOperation()
        || !second.verb().isOperation()
        || (first.verb().isWrite() && second.coversKey(first.first()))
        || (second.verb().isWrite() && first.coversKey(second.first()));
  }
}

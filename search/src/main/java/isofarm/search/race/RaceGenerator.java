package isofarm.search.race;

import isofarm.config.Campaign;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Action;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.SettingsSampler;
import isofarm.shim.Feature;
import isofarm.target.TargetInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Draws the steps of {@link RaceBlock}s. A block is either an interleaved cycle in which
 * conflicting statements race, or a <em>nesting</em>: whole transactions and tasks inside any one
 * statement. They share counters, logs and index pages with it, even on other keys. Some blocks
 * have further commits and tasks before and after the race.
 */
public final class RaceGenerator {
  private static final int EMPTY_STORE_PERCENT = 30;
  private static final int LOAD_PERCENT = 55;
  private static final int TASK_PERCENT = 25;
  private static final int SAME_SESSION_PERCENT = 40;

  /** A race that contains all remaining steps of the other sessions has the most chances. */
  private static final int LONGEST_RACE_PERCENT = 50;

  private static final int NESTING_PERCENT = 30;
  private static final int NESTED_WRITER_PERCENT = 80;
  private static final int NESTED_TASKS_PERCENT = 35;
  private static final int NESTED_TASK_LIMIT = 3;
  private static final int READER_PERCENT = 35;

  /**
   * A history multiplies the cost of a repetition, and mostly matters to tasks, which process it.
   */
  private static final int HISTORY_WITHOUT_TASK_PERCENT = 10;

  private static final Action.Repeat ONCE = new Action.Repeat(1, 1, 0);

  private final TargetInfo target;
  private final Request begin;
  private final ConsistencyModel model;
  private final SeededRandom random;
  private final SettingsSampler sampler;

  /** {@code target} lists only the features that the campaign may use. */
  public RaceGenerator(Campaign campaign, TargetInfo target, long seed) {
    this.target = target;
    begin = new Request(Verb.BEGIN, campaign.isolation().toString(), "");
    model = campaign.model();
    random = new SeededRandom(seed);
    sampler = new SettingsSampler(Map.of(), target.features(), random);
  }

  public List<Step> drawSteps() {
    boolean isEmpty =
        target.features().contains(Feature.RESET) && random.drawChance(EMPTY_STORE_PERCENT);
    RaceTransactions transactions = new RaceTransactions(target, begin, random);
    boolean isNesting = random.drawChance(NESTING_PERCENT);
    List<Step> race =
        isNesting ? drawNesting(transactions, isEmpty) : drawCycle(transactions, isEmpty);

    List<Request> tasks =
        race.stream().filter(step -> step.hasVerb(Verb.MAINTAIN)).map(Step::request).toList();
    int historyLength =
        !tasks.isEmpty() || random.drawChance(HISTORY_WITHOUT_TASK_PERCENT)
            ? sampler.drawSettings().getValue(Parameter.RACE_HISTORY)
            : 0;
    List<Step> steps = new ArrayList<>();
    if (isEmpty) {
      steps.add(new Step(0, new Action.Clear(), Reply.OK, 0));
    } else if (isNesting || random.drawChance(LOAD_PERCENT)) {
      steps.addAll(createSteps(1, transactions.createLoad(isNesting)));
    }
    if (historyLength > 0 && !isEmpty) {
      steps.addAll(drawHistory(transactions, historyLength, tasks));
    }
    steps.addAll(race);
    if (historyLength > 0) {
      steps.addAll(drawHistory(transactions, random.drawLogUniform(1, historyLength), tasks));
    }
    steps.addAll(createSteps(1, transactions.createFinalRead()));
    return steps;
  }

  /**
   * Returns {@code writerCount} serial transactions, and half the time {@code tasks} after them.
   * They avoid the session of the final read, whose cache could hide the loss of its own writes.
   */
  private List<Step> drawHistory(
      RaceTransactions transactions, int writerCount, List<Request> tasks) {
    List<Request> program = new ArrayList<>();
    for (int index = 0; index < writerCount; index++) {
      program.addAll(transactions.drawWriter());
    }
    program.addAll(random.drawChance(50) ? tasks : List.of());
    return createSteps(2, program);
  }

  private static List<Step> createSteps(int session, List<Request> program) {
    return program.stream().map(request -> new Step(session, request, Reply.OK, 0)).toList();
  }

  /**
   * Returns up to {@code limit} tasks with a probability of {@code percent} in 100, or else none.
   */
  private List<Request> drawTasks(int percent, int limit) {
    if (!target.features().contains(Feature.MAINTAIN) || !random.drawChance(percent)) {
      return List.of();
    }
    List<String> tasks = new ArrayList<>(target.tasks());
    random.shuffleElements(tasks);
    return tasks.stream().limit(limit).map(task -> new Request(Verb.MAINTAIN, task, "")).toList();
  }

  private List<Step> drawNesting(RaceTransactions transactions, boolean isEmpty) {
    List<Request> outer = drawTasks(TASK_PERCENT, 1);
    boolean isOuterReader = outer.isEmpty() && random.drawChance(READER_PERCENT);
    if (outer.isEmpty()) {
      outer = isOuterReader ? transactions.drawReader() : transactions.drawWriter();
    }
    List<Step> steps = new ArrayList<>(createSteps(1, outer));
    int outerIndex = drawOuterIndex(steps, isEmpty);

    if (isOuterReader || random.drawChance(NESTED_WRITER_PERCENT)) {
      steps.addAll(createSteps(2, transactions.drawWriter()));
    }
    steps.addAll(createSteps(2, drawTasks(NESTED_TASKS_PERCENT, NESTED_TASK_LIMIT)));
    int innerCount = steps.size() - outer.size();
    if (innerCount == 0 || (!isOuterReader && random.drawChance(READER_PERCENT))) {
      List<Request> reader = transactions.drawReader();
      steps.addAll(createSteps(3, reader));
      innerCount += random.drawInteger(2, reader.size());
    }
    return placeRace(steps, outerIndex, innerCount);
  }

  private List<Step> drawCycle(RaceTransactions transactions, boolean isEmpty) {
    List<List<Request>> programs = new ArrayList<>(transactions.drawCycle(model));
    drawTasks(TASK_PERCENT, 1).forEach(task -> programs.add(List.of(task)));
    while (true) {
      List<Step> steps = interleavePrograms(programs);
      int outerIndex = drawOuterIndex(steps, isEmpty);
      int innerCount =
          random.drawChance(LONGEST_RACE_PERCENT)
              ? steps.size()
              : random.drawInteger(1, steps.size() - outerIndex);
      RaceBlock block = new RaceBlock(placeRace(steps, outerIndex, innerCount), ONCE);
      if (!block.listRacingSteps().isEmpty() && isAimed(block, isEmpty)) {
        return block.steps();
      }
    }
  }

  private List<Step> interleavePrograms(List<List<Request>> programs) {
    List<Deque<Step>> queues = new ArrayList<>();
    for (List<Request> program : programs) {
      queues.add(new ArrayDeque<>(createSteps(queues.size() + 1, program)));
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

  private int drawOuterIndex(List<Step> steps, boolean isEmpty) {
    return random.drawWeightedIndex(
        steps.stream().mapToInt(step -> weighOuterStep(step, isEmpty)).toArray());
  }

  /** Moves up to {@code innerCount} next steps of other sessions inside the outer statement. */
  private static List<Step> placeRace(List<Step> steps, int outerIndex, int innerCount) {
    int outerSession = steps.get(outerIndex).session();
    int endLimit = outerIndex + 1 + innerCount;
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

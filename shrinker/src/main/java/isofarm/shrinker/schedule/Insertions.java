package isofarm.shrinker.schedule;

import static isofarm.shrinker.schedule.ScheduleEditor.createStep;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Edits that add steps, to supply what timers, races or other traffic supplied in the history. */
public final class Insertions {
  private Insertions() {}

  /** Runs each of {@code tasks} at each context switch. */
  public static Schedule insertMaintenance(Schedule schedule, List<String> tasks) {
    int session = schedule.findUnusedSession();
    return insertAtSwitches(
        schedule,
        tasks.stream()
            .map(task -> createStep(session, new Request(Verb.MAINTAIN, task, "")))
            .toList());
  }

  /** Makes fresh replays send batches too. */
  public static Schedule insertBatchStep(Schedule schedule) {
    return insertSteps(
        schedule,
        number -> List.of(createStep(0, new Action.Batch())),
        index -> index == 0 ? 1 : 0);
  }

  /**
   * Before the first BEGIN, inserts {@code count} rows in its session, and opens and closes as many
   * connections.
   */
  public static Schedule insertLeadingCommits(Schedule schedule, Request begin, int count) {
    int beginIndex = findFirstBegin(schedule);
    int unusedSession = schedule.findUnusedSession();
    return insertSteps(
        schedule,
        number -> {
          int session = schedule.getStep(beginIndex).session();
          return List.of(
              createStep(unusedSession + number, begin),
              createStep(unusedSession + number, Request.COMMIT),
              createStep(unusedSession + number, new Action.Disconnect()),
              createStep(session, begin),
              createStep(session, new Request(Verb.PUT, "lead" + number, "lead" + number)),
              createStep(session, Request.COMMIT));
        },
        index -> index == beginIndex ? count : 0);
  }

  /** Before the first BEGIN, commits a row for each of {@code keys} in its session. */
  public static Schedule insertLeadingRows(Schedule schedule, Request begin, List<String> keys) {
    int beginIndex = findFirstBegin(schedule);
    int session = schedule.getStep(beginIndex).session();
    return insertSteps(
        schedule,
        number ->
            Stream.of(
                    begin, new Request(Verb.PUT, keys.get(number), "lead" + number), Request.COMMIT)
                .map(action -> createStep(session, action))
                .toList(),
        index -> index == beginIndex ? keys.size() : 0);
  }

  private static int findFirstBegin(Schedule schedule) {
    return (int) schedule.getSteps().stream().takeWhile(step -> !step.hasVerb(Verb.BEGIN)).count();
  }

  /** Sleeps at each context switch. */
  public static Schedule insertSleeps(Schedule schedule, int millis) {
    return insertAtSwitches(schedule, List.of(createStep(0, new Action.Sleep(millis))));
  }

  /**
   * Replaces all races by one certain order: the statement at {@code index} passes {@code
   * passedCount} pause points, and stays at the next until the race has ended.
   */
  public static Schedule insertPause(Schedule schedule, int index, int passedCount) {
    Schedule ordered = Rewrites.removeRaces(schedule);
    Step paused = ordered.getStep(index);
    Reply yieldReply = new Reply.Status("YIELD");
    Schedule.Builder builder = ordered.createBuilder();
    builder.addStep(createStep(paused.session(), Request.YIELDS_ON));
    IntStream.range(0, index).forEach(builder::copyStep);
    builder.replaceStep(index, new Step(paused.session(), paused.action(), yieldReply, 0));
    for (int count = 0; count < passedCount; count++) {
      builder.addStep(new Step(paused.session(), Request.RESUME, yieldReply, 0));
    }
    int raceEnd = index + 1;
    while (raceEnd < schedule.countSteps() && schedule.getStep(raceEnd - 1).raced()) {
      builder.copyStep(raceEnd++);
    }
    builder.addStep(new Step(paused.session(), Request.RESUME, paused.reply(), 0));
    IntStream.range(raceEnd, schedule.countSteps()).forEach(builder::copyStep);
    return builder.build();
  }

  /**
   * Inserts {@code countAtIndex} transactions before each step. Each writes one key that no step of
   * {@code schedule} accesses.
   */
  public static Schedule insertFiller(
      Schedule schedule, IntUnaryOperator countAtIndex, IntFunction<String> formatKeySuffix) {
    Optional<Request> begin = TransactionMode.findDefaultBegin(schedule.getSteps());
    List<String> keys = Renaming.listKeys(schedule);
    if (begin.isEmpty() || keys.isEmpty()) {
      return schedule;
    }
    int session = schedule.findUnusedSession();
    String lastKey = keys.get(keys.size() - 1);
    String key = lastKey.compareTo("~") < 0 ? "~" : lastKey + "~";
    IntFunction<List<Step>> createFiller =
        number ->
            Stream.of(
                    begin.get(),
                    new Request(Verb.PUT, key + formatKeySuffix.apply(number), "0"),
                    Request.COMMIT)
                .map(action -> createStep(session, action))
                .toList();
    return insertSteps(schedule, createFiller, countAtIndex);
  }

  private static Schedule insertAtSwitches(Schedule schedule, List<Step> inserted) {
    return insertSteps(schedule, number -> inserted, index -> isSwitch(schedule, index) ? 1 : 0);
  }

  /** Returns whether the step at {@code index} follows a step of another transaction. */
  private static boolean isSwitch(Schedule schedule, int index) {
    Step step = schedule.getStep(index);
    return index > 0
        && !schedule.getStep(index - 1).raced()
        && (step.session() != schedule.getStep(index - 1).session() || step.hasVerb(Verb.BEGIN));
  }

  private static Schedule insertSteps(
      Schedule schedule, IntFunction<List<Step>> createSteps, IntUnaryOperator countAtIndex) {
    int number = 0;
    Schedule.Builder builder = schedule.createBuilder();
    for (int index = 0; index < schedule.countSteps(); index++) {
      for (int count = countAtIndex.applyAsInt(index); count > 0; count--) {
        createSteps.apply(number++).forEach(builder::addStep);
      }
      builder.copyStep(index);
    }
    return builder.build();
  }

  /** Returns {@code schedule} with the sandbox seed of {@code source}, unless it has one. */
  public static Schedule insertSeedOf(Schedule schedule, Schedule source) {
    Optional<Action.Seed> seed = SandboxSteps.findSeedAction(source.getSteps());
    if (seed.isEmpty() || SandboxSteps.findSeed(schedule.getSteps()).isPresent()) {
      return schedule;
    }
    Schedule.Builder builder = schedule.createBuilder();
    builder.addStep(new Step(0, seed.get(), Reply.OK, 0));
    IntStream.range(0, schedule.countSteps()).forEach(builder::copyStep);
    return builder.build();
  }
}

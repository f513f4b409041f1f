package isofarm.shrinker.slice;

import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ways in which background work can interleave with the statements of one short slice:
 *
 * <ul>
 *   <li>It runs between two statements.
 *   <li>It is suspended while a statement runs. After a commit, other background work runs too, as
 *       a flush does during a compaction.
 *   <li>It runs while a statement is suspended.
 * </ul>
 *
 * <p>Fillers, sleeps and tasks start that work.
 */
final class BackgroundWindows {
  /** A window without a suspension takes one replay. It comes first, as the simplest trigger. */
  private static final double SERIAL_WEIGHT = 4;

  /** A commit whose write another transaction has read was seldom the one that lost the race. */
  private static final double VISIBLE_COMMIT_WEIGHT = 0.02;

  /** Enough for several flushes of a small buffer, and so for a compaction. */
  private static final int OUTER_TRANSACTION_COUNT = 8;

  /** Each has its own session, since its commit can wait for a suspended one. */
  private static final int INNER_TRANSACTION_COUNT = 3;

  /** About 1 MB, and the number of the fillers' keys. */
  private static final int MAX_WRITE_COUNT = 32;

  private static final int OUTER_SLEEP_MILLIS = 2_500;

  /** Fires every timer of up to a second, and is shorter than a suspension. */
  private static final int INNER_SLEEP_MILLIS = 1_100;

  /** These span the lengths of native runs. The longest can expire an open transaction. */
  private static final List<Integer> GAP_SLEEP_MILLIS = List.of(12_000, 40_000, 150_000);

  private static final int MIN_GAP_STEP_COUNT = 5_000;

  private static final int NO_STEP = -1;

  /** Steps that start background work. The last one, the trigger, can have a preemption. */
  private record Stimulus(Supplier<List<Step>> steps, boolean isTask, double weight) {}

  private final SearchContext context;
  private final Schedule slice;
  private Fillers fillers;
  private final int unusedSession;

  /** Multiplies the volume and the longest sleep, for larger buffers and slower timers. */
  private final int scale;

  private final List<RaceWindow> windows = new ArrayList<>();

  /** The step after which the next windows run background work to its end. */
  private int settledIndex = NO_STEP;

  private BackgroundWindows(SearchContext context, Schedule slice) {
    this.context = context;
    this.slice = slice;
    fillers = new Fillers(context.begin());
    unusedSession = slice.findUnusedSession();
    scale = Math.min(MAX_WRITE_COUNT, context.getEffortFactor() * context.getEffortFactor());
  }

  /** Returns the windows around each stale read of {@code proof}, and the commit that it lacks. */
  static List<RaceWindow> listStaleReadWindows(
      SearchContext context, ProofSlice proof, Schedule slice) {
    BackgroundWindows builder = new BackgroundWindows(context, slice);
    proof.listStaleReads().forEach(stale -> builder.addStaleReadWindows(proof, stale));
    return builder.windows;
  }

  private void addStaleReadWindows(ProofSlice proof, StaleRead stale) {
    Schedule history = proof.getHistory();
    int readIndex = slice.findIndex(history.getId(stale.readIndex()));
    int commitIndex = slice.findIndex(history.getId(stale.findCommitIndex(history.getSteps())));
    // The version that the read has found may have reached the disk long before the lost ones.
    settledIndex =
        stale.streamEarlierCommits(slice.getSteps(), commitIndex, true).max().orElse(NO_STEP);
    int firstLostIndex =
        stale
            .streamEarlierCommits(slice.getSteps(), commitIndex, false)
            .filter(index -> index > settledIndex)
            .min()
            .orElse(commitIndex);
    // An earlier witness that lacks the write shows that the loss came before it.
    int firstReadIndex =
        proof.getWitnesses().keySet().stream()
            .filter(index -> !stale.isVisibleIn(history.getStep(index)))
            .mapToInt(index -> slice.findIndex(history.getId(index)))
            .filter(index -> index > commitIndex)
            .reduce(readIndex, Math::min);
    insertBackgroundWork(IntStream.of(commitIndex));
    insertBackgroundWork(IntStream.of(firstReadIndex - 1));
    suspendBackgroundWork(firstReadIndex, NO_STEP, readIndex, 2);
    suspendBackgroundWork(readIndex, NO_STEP, readIndex, 2);
    suspendBackgroundWork(firstLostIndex, commitIndex, firstReadIndex - 1, 1);
    suspendBackgroundWork(firstLostIndex, commitIndex, commitIndex, 1);
    boolean wasVisible =
        proof.getWitnesses().keySet().stream()
            .anyMatch(index -> stale.isVisibleIn(history.getStep(index)));
    suspendStatement(commitIndex, commitIndex, wasVisible ? VISIBLE_COMMIT_WEIGHT : 1);
  }

  /** Returns the windows around every statement of {@code slice}. */
  static List<RaceWindow> listAllWindows(SearchContext context, Schedule slice) {
    BackgroundWindows builder = new BackgroundWindows(context, slice);
    builder.insertBackgroundWork(
        IntStream.range(0, slice.countSteps())
            .filter(index -> slice.getStep(index).hasVerb(Verb.COMMIT)));
    for (int index = 0; index < slice.countSteps(); index++) {
      if (slice.getStep(index).isRequest()) {
        builder.insertBackgroundWork(IntStream.of(index));
        Step step = slice.getStep(index);
        builder.suspendBackgroundWork(
            index, step.hasVerb(Verb.COMMIT) ? index : NO_STEP, index, step.isOperation() ? 2 : 1);
        builder.suspendStatement(index, index, 1);
      }
    }
    return builder.windows;
  }

  /** Returns the windows that sleep wherever much of {@code history} lay between two steps. */
  static List<RaceWindow> listElapsedTimeWindows(Schedule history, Schedule slice) {
    int[] indexes =
        IntStream.range(0, slice.countSteps())
            .map(index -> history.findIndex(slice.getId(index)))
            .toArray();
    List<RaceWindow> windows = new ArrayList<>();
    for (int millis : GAP_SLEEP_MILLIS) {
      ScheduleEditor editor = RaceWindow.createEditor(slice);
      Step sleep = ScheduleEditor.createStep(0, new Action.Sleep(millis));
      IntStream.range(1, indexes.length)
          .filter(index -> indexes[index - 1] >= 0)
          .filter(index -> indexes[index] - indexes[index - 1] >= MIN_GAP_STEP_COUNT)
          .forEach(index -> editor.insertAfter(index - 1, sleep));
      windows.add(new RaceWindow(editor.buildSchedule(), SERIAL_WEIGHT));
    }
    return windows;
  }

  /** Returns the windows in which a statement overlaps others, and background work too. */
  static List<RaceWindow> listOverlapWindows(
      SearchContext context, Schedule slice, List<Overlap> overlaps) {
    BackgroundWindows builder = new BackgroundWindows(context, slice);
    overlaps.forEach(each -> builder.suspendStatement(each.index(), each.endIndex(), 1));
    return builder.windows;
  }

  /** Runs background work to its end after each step of {@code indexes}. */
  private void insertBackgroundWork(IntStream indexes) {
    ScheduleEditor editor = createEditor();
    indexes.forEach(index -> insertSteps(editor, index, createCompleteStimulus()));
    addWindow(editor, SERIAL_WEIGHT);
  }

  private ScheduleEditor createEditor() {
    ScheduleEditor editor = RaceWindow.createEditor(slice);
    return settledIndex == NO_STEP
        ? editor
        : insertSteps(editor, settledIndex, createCompleteStimulus());
  }

  /**
   * Suspends background work during the steps from {@code firstIndex} to {@code lastIndex}. Other
   * background work follows the step {@code innerIndex}.
   */
  private void suspendBackgroundWork(int firstIndex, int innerIndex, int lastIndex, double weight) {
    for (Stimulus stimulus : listOuterStimuli()) {
      ScheduleEditor editor = createEditor();
      insertSteps(editor, firstIndex - 1, stimulus.steps.get());
      editor.insertAfter(firstIndex - 1, RaceWindow.createPreemption(!stimulus.isTask));
      if (innerIndex != NO_STEP) {
        insertSteps(editor, innerIndex, createInnerStimulus());
      }
      addWindow(editor.insertAfter(lastIndex, RaceWindow.RESUMPTION), weight * stimulus.weight);
    }
  }

  /** Suspends the statement at {@code index} during the steps up to {@code lastIndex}. */
  private void suspendStatement(int index, int lastIndex, double weight) {
    ScheduleEditor editor = createEditor().insertAfter(index, RaceWindow.createPreemption(false));
    insertSteps(editor, lastIndex, createInnerStimulus());
    addWindow(editor.insertAfter(lastIndex, RaceWindow.RESUMPTION), weight);
  }

  /** Background work starts at a timer, at the commit that fills a buffer, or on request. */
  private List<Stimulus> listOuterStimuli() {
    List<String> tasks = context.target().tasks();
    return Stream.concat(
            Stream.of(
                new Stimulus(this::createTimerStimulus, false, 1),
                new Stimulus(
                    () -> fillers.createTransactions(unusedSession, scale, MAX_WRITE_COUNT),
                    false,
                    0.5)),
            tasks.stream()
                .map(
                    task ->
                        new Stimulus(
                            () -> List.of(createTask(unusedSession, task)),
                            true,
                            1.0 / tasks.size())))
        .toList();
  }

  private List<Step> createTimerStimulus() {
    List<Step> steps = fillers.createTransactions(unusedSession, OUTER_TRANSACTION_COUNT, scale);
    steps.add(ScheduleEditor.createStep(0, new Action.Sleep(OUTER_SLEEP_MILLIS * scale)));
    return steps;
  }

  private List<Step> createCompleteStimulus() {
    List<Step> steps = createTimerStimulus();
    context.target().tasks().forEach(task -> steps.add(createTask(unusedSession, task)));
    return steps;
  }

  private List<Step> createInnerStimulus() {
    List<Step> steps = new ArrayList<>();
    int session = unusedSession;
    for (int count = 0; count < INNER_TRANSACTION_COUNT; count++) {
      steps.addAll(fillers.createTransactions(++session, 1, scale));
    }
    for (String task : context.target().tasks()) {
      steps.add(createTask(session + 1, task));
    }
    steps.add(ScheduleEditor.createStep(0, new Action.Sleep(INNER_SLEEP_MILLIS)));
    return steps;
  }

  private static Step createTask(int session, String task) {
    return ScheduleEditor.createStep(session, new Request(Verb.MAINTAIN, task, ""));
  }

  private static ScheduleEditor insertSteps(ScheduleEditor editor, int index, List<Step> steps) {
    steps.forEach(step -> editor.insertAfter(index, step));
    return editor;
  }

  /** The next window has its own fillers, so that equal windows have equal steps. */
  private void addWindow(ScheduleEditor editor, double weight) {
    windows.add(new RaceWindow(editor.buildSchedule(), weight));
    fillers = new Fillers(context.begin());
  }
}

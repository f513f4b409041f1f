package isofarm.shrinker.slice;

import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.history.step.VolumeFiller;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces what earlier scenarios did to the phase of the target's background work, by fillers and
 * sleeps.
 */
final class WarmUps {
  /** The fillers before a scenario, in the order in which they are tried. */
  private static final List<Integer> FILLER_COUNTS = List.of(1, 2, 4, 6, 3, 5, 7, 8, 10, 16);

  /**
   * Such a warm-up ends with a sleep that fires the short timers, and shifts the others' phases.
   */
  private static final int MIN_SLEEP_MILLIS = 1_100;

  private static final int SLEEP_MILLIS_PER_FILLER = 350;

  /** The fillers that are added to a suspension, to fill a buffer whatever its phase. */
  private static final List<Integer> INNER_FILLER_COUNTS = List.of(0, 4, 32, 128);

  /** About 10 MB. */
  private static final int MAX_PROBE_FILLER_COUNT = 300;

  private static final int MAX_PROBE_SLEEP_COUNT = 48;
  private static final int MAX_PROBE_SLEEP_MILLIS = 2_500;

  private final Schedule slice;
  private final int session;
  private final Optional<Fillers> fillers;

  WarmUps(Schedule slice) {
    this.slice = slice;
    session = slice.findUnusedSession();
    fillers = TransactionMode.findDefaultBegin(slice.getSteps()).map(Fillers::new);
  }

  /** Returns variants of the slice, the most likely first. It can take one replay to find them. */
  List<Supplier<Schedule>> listSlices(SearchContext context) throws InterruptedException {
    List<Supplier<Schedule>> slices = new ArrayList<>();
    if (fillers.isEmpty()
        || slice.getSteps().stream().noneMatch(VolumeFiller::startsBackgroundWork)) {
      return slices;
    }
    // Most targets have small buffers, or none, so a short probe comes first.
    List<Step> warmUp = findWarmUp(context, MAX_PROBE_FILLER_COUNT / 8);
    if (warmUp == null) {
      warmUp = findWarmUp(context, MAX_PROBE_FILLER_COUNT);
    }
    List<Step> prefix = warmUp == null ? List.of() : warmUp;
    List<Supplier<Schedule>> probed = new ArrayList<>();
    INNER_FILLER_COUNTS.forEach(count -> probed.add(() -> createSlice(prefix, count)));
    slices.addAll(probed.subList(0, 2));
    for (int count : FILLER_COUNTS) {
      slices.add(
          () ->
              createSlice(
                  createStimulus(count, MIN_SLEEP_MILLIS + SLEEP_MILLIS_PER_FILLER * count), 0));
    }
    slices.addAll(probed.subList(2, probed.size()));
    // A dry run gets each slice too, and a second call would number its writes differently.
    return slices.stream().map(Supplier::get).<Supplier<Schedule>>map(each -> () -> each).toList();
  }

  /**
   * If the first preemption is of background work, repeats its stimulus until a thread reaches its
   * location. Returns the repetitions before that one, or null if {@code fillerLimit} is too low.
   */
  private @Nullable List<Step> findWarmUp(SearchContext context, int fillerLimit)
      throws InterruptedException {
    Suspension first =
        Suspension.listSuspensions(slice.getSteps()).stream().findFirst().orElse(null);
    if (first == null || first.anchorIndex() < 1) {
      return List.of();
    }
    Action anchor = slice.getStep(first.anchorIndex()).action();
    int sleepMillis =
        anchor instanceof Action.Sleep sleep ? Math.min(sleep.millis(), MAX_PROBE_SLEEP_MILLIS) : 0;
    int fillerCount = sleepMillis == 0 ? 1 : Math.max(1, countFillers(first.anchorIndex()));
    if (sleepMillis == 0 && !isFillerCommit(first.anchorIndex())) {
      return List.of();
    }
    List<Step> probe = new ArrayList<>(slice.getSteps().subList(0, first.index() + 1));
    Step resumption = ScheduleEditor.createStep(0, new Action.ResumeThread(first.preempt().id()));
    probe.add(resumption);
    int repetitionCount =
        Math.min(
            fillerLimit / fillerCount,
            sleepMillis == 0 ? Integer.MAX_VALUE : MAX_PROBE_SLEEP_COUNT);
    for (int index = 0; index < repetitionCount; index++) {
      probe.addAll(createStimulus(fillerCount, sleepMillis));
      probe.add(slice.getStep(first.index()));
      probe.add(resumption);
    }
    int missCount =
        (int)
            context
                .evaluator()
                .runReplay(Schedule.fromSteps(probe), ReplayMode.FRESH)
                .steps()
                .stream()
                .filter(step -> step.action() instanceof Action.Preempt)
                .takeWhile(step -> ((Action.Preempt) step.action()).isMissed())
                .count();
    // A sleep before a missed preemption has lasted longer.
    int elapsedMillis = sleepMillis == 0 ? 0 : sleepMillis + PreemptionSteps.SLEEP_EXTENSION_MILLIS;
    return missCount > repetitionCount
        ? null
        : IntStream.range(0, missCount)
            .mapToObj(index -> createStimulus(fillerCount, elapsedMillis))
            .flatMap(List::stream)
            .toList();
  }

  private boolean isFillerCommit(int index) {
    Step write = slice.getStep(index - 1);
    return slice.getStep(index).hasVerb(Verb.COMMIT)
        && write.isRequest()
        && VolumeFiller.isFiller(write.request());
  }

  /** Counts the fillers right before {@code endIndex}. Each has three steps. */
  private int countFillers(int endIndex) {
    int count = 0;
    while (endIndex - 3 * count > 1 && isFillerCommit(endIndex - 3 * count - 1)) {
      count++;
    }
    return count;
  }

  private List<Step> createStimulus(int fillerCount, int sleepMillis) {
    List<Step> steps = fillers.orElseThrow().createTransactions(session, fillerCount, 1);
    if (sleepMillis > 0) {
      steps.add(ScheduleEditor.createStep(0, new Action.Sleep(sleepMillis)));
    }
    return steps;
  }

  /** Adds {@code innerCount} fillers to the last ones of each suspension. */
  private Schedule createSlice(List<Step> warmUp, int innerCount) {
    ScheduleEditor editor = new ScheduleEditor(slice);
    int startIndex = slice.getStep(0).action() instanceof Action.Seed ? 0 : -1;
    warmUp.forEach(step -> editor.insertAfter(startIndex, step));
    for (Suspension suspension : Suspension.listSuspensions(slice.getSteps())) {
      IntStream.range(suspension.index() + 1, suspension.endIndex() - 1)
          .filter(
              index ->
                  isFillerCommit(index)
                      && !(slice.getStep(index + 1).action() instanceof Action.Preempt))
          .max()
          .ifPresent(
              index ->
                  createStimulus(innerCount, 0).forEach(step -> editor.insertAfter(index, step)));
    }
    return editor.buildSchedule();
  }
}

package isofarm.shrinker.exchange;

import isofarm.history.step.Action;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.Suspension;
import isofarm.history.step.VolumeFiller;
import isofarm.shrinker.exchange.CaseReplayer.Run;
import isofarm.shrinker.schedule.Schedule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds the thread whose suspension alone gives the failure of a case, and its window. */
record WindowSearch(CaseReplayer replayer) {
  private static final int MAX_POINT_COUNT = 64;
  private static final int MAX_RELOCATION_POINT_COUNT = 400;
  private static final int MAX_SUSPENSION_COUNT = 3;
  private static final int PLAIN_RUN_COUNT = 4;

  /**
   * A background thread passes hundreds of points in a sleep, so only the most similar are tried.
   */
  private static final int NEIGHBOR_COUNT = 16;

  /**
   * Returns the window of the overlapped statement for which the fewest others wait. If no
   * statement has one, returns those of the suspensions of {@code schedule} itself.
   */
  List<Window> findWindows(Schedule schedule) throws InterruptedException {
    List<Form> forms = new ArrayList<>();
    for (int index : Overlaps.listStatements(schedule, replayer.stored().listCitedIds())) {
      Schedule shortened = shortenOverlap(schedule, index);
      forms.add(Overlaps.suspendStatement(shortened, shortened.findIndex(schedule.getId(index))));
    }
    List<List<Preempt>> surveys = surveyForms(forms, form -> Overlaps.UNKNOWN_POINT);
    Optional<Window> direct =
        sampleForms(
                forms,
                surveys,
                points -> Window.selectEvenly(streamMajorPoints(points).toList(), MAX_POINT_COUNT))
            .stream()
            .min(
                Comparator.comparingInt(Window::countWaiters)
                    .thenComparingInt(each -> -each.listFailingPoints().size()));
    if (direct.isPresent()) {
      return WindowSplit.selectOwnRange(
              direct.get(),
              surveys.get(forms.indexOf(direct.get().form())),
              schedule.hasAction(Action.DiskHold.class::isInstance))
          .stream()
          .toList();
    }
    return sampleOwnForms(
        schedule, points -> streamMajorPoints(points).limit(NEIGHBOR_COUNT).toList());
  }

  /** On another build, the most similar point can lie outside the window. */
  List<Window> findRelocatedWindows(Schedule schedule) throws InterruptedException {
    return sampleOwnForms(
        schedule, points -> points.stream().limit(MAX_RELOCATION_POINT_COUNT).toList());
  }

  private List<Window> sampleOwnForms(Schedule schedule, UnaryOperator<List<Preempt>> selector)
      throws InterruptedException {
    List<Form> own = listOwnForms(schedule);
    return sampleForms(own, surveyForms(own, Form::ownPoint), selector);
  }

  /** Beside a background thread, a statement that has no window by itself only delays something. */
  private static List<Form> listOwnForms(Schedule schedule) {
    List<Form> forms =
        Suspension.listSuspensions(schedule.getSteps()).stream()
            .filter(each -> !each.preempt().isMissed())
            .map(each -> Form.forOwnSuspension(schedule, each))
            .toList();
    List<Form> background = forms.stream().filter(form -> !form.stopsStatement()).toList();
    return forms.size() > MAX_SUSPENSION_COUNT
        ? List.of()
        : background.isEmpty() ? forms : background;
  }

  private Schedule shortenOverlap(Schedule schedule, int index) throws InterruptedException {
    List<Run> hits =
        replayer.runSchedules(Overlaps.listShorterOverlaps(schedule, index)).stream()
            .filter(Run::fails)
            .toList();
    return hits.isEmpty() ? schedule : hits.get(0).schedule();
  }

  /** Returns the points that each of {@code forms} reaches; see {@link Form#createSurvey}. */
  private List<List<Preempt>> surveyForms(List<Form> forms, Function<Form, Preempt> getReference)
      throws InterruptedException {
    return replayer
        .runSchedules(
            forms.stream().map(form -> form.createSurvey(getReference.apply(form))).toList())
        .stream()
        .map(run -> run.replay().locations())
        .toList();
  }

  /**
   * The point after an atomic instruction mostly has the effect of the one before the next, and
   * plain accesses are too many.
   */
  private static Stream<Preempt> streamMajorPoints(List<Preempt> points) {
    return points.stream()
        .filter(point -> !point.isAtPlainAccess() && !Window.getKind(point).equals("after_atomic"));
  }

  /** Tries each form's own point, and then the selected ones. Returns the localized windows. */
  private List<Window> sampleForms(
      List<Form> forms, List<List<Preempt>> surveys, UnaryOperator<List<Preempt>> selector)
      throws InterruptedException {
    List<List<Preempt>> points = new ArrayList<>();
    List<Schedule> schedules = new ArrayList<>();
    for (int index = 0; index < forms.size(); index++) {
      Form form = forms.get(index);
      points.add(
          Stream.concat(
                  Stream.of(form.ownPoint()).filter(unused -> form.hasOwnPoint()),
                  selector.apply(surveys.get(index)).stream())
              .toList());
      points.get(index).stream().map(form::moveTo).forEach(schedules::add);
    }
    List<Run> runs = replayer.runSchedules(schedules);
    List<Window> windows = new ArrayList<>();
    for (int index = 0, start = 0; index < forms.size(); index++) {
      int end = start + points.get(index).size();
      windows.add(
          new Window(
              forms.get(index), listSamples(forms.get(index), runs.subList(start, end)), Set.of()));
      start = end;
    }
    return windows.stream().filter(Window::isLocalized).toList();
  }

  private static List<Sample> listSamples(Form form, List<Run> runs) {
    return runs.stream().flatMap(run -> Sample.fromRun(form, run).stream()).toList();
  }

  /**
   * Returns {@code own} with samples at the probe points of {@code other}. The hit count of a
   * background thread's point includes the timer's earlier runs in the other case's sleep. A point
   * that gives no sample with that count is therefore tried with the hit count of {@code own}.
   */
  Window probePoints(Window own, Window other) throws InterruptedException {
    List<Preempt> points = other.listProbePoints();
    Window probed = addMissingSamples(own, points);
    if (own.form().stopsStatement()) {
      return probed;
    }
    int hitCount = own.form().ownPoint().hitCount();
    return addMissingSamples(
        probed,
        points.stream()
            .filter(point -> point.hitCount() > hitCount)
            .map(
                point ->
                    new Preempt(
                        point.id(), point.location(), hitCount, point.background(), point.stack()))
            .toList());
  }

  private Window addMissingSamples(Window window, List<Preempt> points)
      throws InterruptedException {
    List<Schedule> schedules =
        points.stream()
            .filter(point -> !window.hasSampleAt(point))
            .map(window.form()::moveTo)
            .toList();
    return window.addSamples(listSamples(window.form(), replayer.runSchedules(schedules)));
  }

  /** Returns whether the failure is lost without the sleeps, tasks and filler of the schedule. */
  boolean needsBackgroundWork(Window window) throws InterruptedException {
    Form form = window.form();
    if (form.schedule().getSteps().stream().noneMatch(VolumeFiller::startsBackgroundWork)) {
      return false;
    }
    return form.suspendsBackgroundWork()
        || replayer
            .runSchedules(
                Window.selectEvenly(window.listFailingPoints(), PLAIN_RUN_COUNT).stream()
                    .map(
                        point -> form.moveTo(point).removeSteps(VolumeFiller::startsBackgroundWork))
                    .toList())
            .stream()
            .noneMatch(Run::fails);
  }
}

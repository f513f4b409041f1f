package isofarm.shrinker.cause;

import static isofarm.shrinker.cause.ScheduleEditor.createStep;

import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.Experiments.Series;
import isofarm.shrinker.cause.Need.Rank;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds what one occurrence needs, with as many repetitions as its reproduction rate requires. */
final class Analysis {
  /** A minimal occurrence and its needs. */
  record Result(Occurrence occurrence, List<Need> needs) {}

  /**
   * The repetitions of one analysis.
   *
   * @param hitLimit the hits that end a series which measures a rate
   * @param missLimit the misses that end that series, and the most replays of one candidate
   * @param error the accepted probability of taking an unnecessary property for a need
   */
  record Effort(ReplayMode mode, int hitLimit, int missLimit, double error) {
    /** A common bug is classified hundreds of times, and each error adds a group. */
    static final Effort REUSED_PROCESS = new Effort(ReplayMode.ACCELERATED, 6, 48, 0.002);

    /** Each replay costs a process start. */
    static final Effort FRESH_PROCESSES = new Effort(ReplayMode.FRESH, 3, 6, 0.05);
  }

  /** A key is irrelevant if it can have each of these prefixes instead of its own bytes. */
  private static final List<String> KEY_PREFIXES = List.of("q", "key-", "m");

  private final Experiments experiments;
  private final Effort effort;
  private final List<String> tasks;
  private Occurrence current;
  private Series series = new Series(0, 0);

  Analysis(
      Occurrence recorded, Oracle oracle, Replayer replayer, Effort effort, List<String> tasks) {
    experiments = new Experiments(replayer, effort.mode(), oracle);
    this.effort = effort;
    this.tasks = tasks;
    current = recorded;
  }

  /** Returns nothing if the occurrence reproduces too rarely for experiments. */
  Optional<Result> findNeeds() throws InterruptedException {
    if (experiments.findHit(getSteps(), effort.hitLimit()).isPresent()) {
      current = Minimizer.minimizeOccurrence(current, each -> experiments.findHit(each, 1));
      confirmMinimality();
    }
    if (!isReliable() || getSteps().stream().anyMatch(Analysis::isSleep)) {
      replaceTimer();
    }
    if (series.hitCount() < effort.hitLimit()) {
      return Optional.empty();
    }
    List<Need> needs = new ArrayList<>(NeedExtractor.listNeeds(current));
    findTaskNeed().ifPresent(needs::add);
    if (!isReliable()) {
      needs.add(new Need(Rank.DETAIL, "", "a condition that only some replays meet"));
    } else if (dependsOnKeys()) {
      needs.add(new Need(Rank.DETAIL, "particular-keys", "particular keys"));
    }
    return Optional.of(new Result(current, needs));
  }

  private List<Step> getSteps() {
    return current.trace().getSteps();
  }

  private boolean isReliable() {
    return series.missCount() < series.hitCount();
  }

  private Optional<Occurrence> testCandidate(List<Step> schedule) throws InterruptedException {
    return experiments.findHit(
        schedule, series.countSignificantMisses(effort.error(), effort.missLimit()));
  }

  private void confirmMinimality() throws InterruptedException {
    Occurrence measured;
    do {
      measured = current;
      series = experiments.runSeries(getSteps(), effort.hitLimit(), effort.missLimit());
      if (series.hitCount() == effort.hitLimit()) {
        current = Minimizer.minimizeOccurrence(current, this::testCandidate);
      }
    } while (!current.equals(measured));
  }

  /** Runs a task after every step, in case the occurrence depends on a timer that runs it. */
  private void replaceTimer() throws InterruptedException {
    for (String task : tasks) {
      ScheduleEditor editor = new ScheduleEditor(current.trace());
      Step maintenance = createStep(editor.allocateSession(), new Request(Verb.MAINTAIN, task, ""));
      for (int index = 0; index < getSteps().size(); index++) {
        if (isSleep(getSteps().get(index))) {
          editor.removeStep(index);
        }
        editor.insertAfter(index, maintenance);
      }
      Optional<Occurrence> hit = findReliableHit(editor.buildSchedule());
      if (hit.isPresent()) {
        current = Minimizer.minimizeOccurrence(hit.get(), this::findReliableHit);
        series = new Series(effort.hitLimit(), 0);
        return;
      }
    }
  }

  /** Requires five hits for each miss, which a schedule that misses half the time rarely has. */
  private Optional<Occurrence> findReliableHit(List<Step> schedule) throws InterruptedException {
    int missLimit = effort.hitLimit() / 2;
    return experiments.runSeries(schedule, 5 * missLimit, missLimit).missCount() < missLimit
        ? experiments.findHit(schedule, effort.hitLimit())
        : Optional.empty();
  }

  /** Names every task that can replace the last MAINTAIN step, since one may include another. */
  private Optional<Need> findTaskNeed() throws InterruptedException {
    int index = getSteps().size() - 1;
    while (index >= 0 && !getSteps().get(index).hasVerb(Verb.MAINTAIN)) {
      index--;
    }
    if (index < 0) {
      return Optional.empty();
    }
    SortedSet<String> names = new TreeSet<>(List.of(getSteps().get(index).request().first()));
    for (String task : tasks) {
      ScheduleEditor editor = new ScheduleEditor(current.trace());
      editor.replaceRequest(index, new Request(Verb.MAINTAIN, task, ""));
      if (!names.contains(task) && testCandidate(editor.buildSchedule()).isPresent()) {
        names.add(task);
      }
    }
    return Optional.of(
        new Need(
            Rank.EVENT,
            "task:" + String.join(":", names),
            "a " + String.join(" or ", names) + NeedExtractor.describePosition(current, index)));
  }

  private boolean dependsOnKeys() throws InterruptedException {
    for (String prefix : KEY_PREFIXES) {
      if (testCandidate(Simplifications.renameKeys(current.trace(), prefix)).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSleep(Step step) {
    return step.action() instanceof Action.Sleep;
  }
}

package isofarm.shrinker.cause;

import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.Experiments.Series;
import isofarm.shrinker.cause.Need.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    static final Effort REUSED_PROCESS = new Effort(ReplayMode.ACCELERATED, 8, 64, 0.002);

    /** Each replay costs a process start. */
    static final Effort FRESH_PROCESSES = new Effort(ReplayMode.FRESH, 3, 6, 0.05);
  }

  /** A key is irrelevant if it can have each of these prefixes instead of its own bytes. */
  private static final List<String> KEY_PREFIXES = List.of("q", "key-", "m");

  /** Drift of a few percent rarely causes this many misses in one series. */
  private static final int DRIFT_MISS_LIMIT = 3;

  private final Experiments experiments;
  private final Effort effort;
  private final List<String> tasks;
  private final Map<List<Map.Entry<Integer, Action>>, Integer> missCounts = new HashMap<>();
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
      current = Minimizer.minimizeOccurrence(current, each -> testCandidate(each, 1));
      if (isLong() && mayFillBuffer()) {
        replaceBackgroundTask();
      }
      if (isLong()) {
        return Optional.of(
            new Result(
                current,
                NeedExtractor.listNeeds(current).stream()
                    .filter(
                        need ->
                            need.kind() == Kind.LARGE_TRANSACTION
                                || need.kind() == Kind.MANY_OPERATIONS)
                    .toList()));
      }
      confirmMinimality();
    }
    if (!isReliable() || hasNeed(Kind.SLEEP) || mayFillBuffer()) {
      replaceBackgroundTask();
    }
    if (series.hitCount() < effort.hitLimit()) {
      return Optional.empty();
    }
    List<Need> needs = new ArrayList<>(NeedExtractor.listNeeds(current));
    findTaskNeed().ifPresent(needs::add);
    if (!isReliable()) {
      needs.add(new Need(Kind.CHANCE));
    } else if (dependsOnKeys()) {
      needs.add(new Need(Kind.PARTICULAR_KEYS));
    }
    return Optional.of(new Result(current, needs));
  }

  private List<Step> getSteps() {
    return current.trace().getSteps();
  }

  private boolean isLong() {
    return getSteps().size() > Minimizer.MAXIMUM_STEP_COUNT;
  }

  private boolean isReliable() {
    return series.missCount() < series.hitCount();
  }

  private Optional<Occurrence> testCandidate(List<Step> schedule) throws InterruptedException {
    return testCandidate(
        schedule, series.countSignificantMisses(effort.error(), effort.missLimit()));
  }

  /**
   * Replays {@code schedule} until it hits or has missed {@code missLimit} times in this analysis.
   */
  private Optional<Occurrence> testCandidate(List<Step> schedule, int missLimit)
      throws InterruptedException {
    var releases = Minimizer.listReleases(schedule);
    Optional<Occurrence> hit =
        experiments.findHit(schedule, missLimit - missCounts.getOrDefault(releases, 0));
    if (hit.isEmpty()) {
      missCounts.merge(releases, missLimit, Math::max);
    }
    return hit;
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

  private boolean hasNeed(Kind kind) {
    return NeedExtractor.listNeeds(current).stream().anyMatch(need -> need.kind() == kind);
  }

  /** Operations that trigger a task by their number can mostly precede the core transactions. */
  private boolean mayFillBuffer() throws InterruptedException {
    return !tasks.isEmpty()
        && hasNeed(Kind.MANY_OPERATIONS)
        && testCandidate(TaskInsertion.moveFillerToStart(current), DRIFT_MISS_LIMIT).isPresent();
  }

  /**
   * Replaces a timer or a size limit that runs a task by MAINTAIN steps, if they have that effect.
   */
  private void replaceBackgroundTask() throws InterruptedException {
    for (List<Step> schedule : TaskInsertion.listSchedules(current, tasks)) {
      Optional<Occurrence> hit = findReliableHit(schedule, 2 * effort.hitLimit());
      if (hit.isPresent()) {
        current =
            Minimizer.minimizeOccurrence(
                hit.get(), each -> findReliableHit(each, effort.hitLimit()));
        series = new Series(effort.hitLimit(), 0);
        return;
      }
    }
  }

  private Optional<Occurrence> findReliableHit(List<Step> schedule, int hitCount)
      throws InterruptedException {
    return experiments.runSeries(schedule, hitCount, DRIFT_MISS_LIMIT).hitCount() == hitCount
        ? experiments.findHit(schedule, hitCount)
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
            Kind.TASK,
            String.join(":", names),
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
}

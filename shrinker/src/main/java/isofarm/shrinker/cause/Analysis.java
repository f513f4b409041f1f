package isofarm.shrinker.cause;

import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.shrinker.cause.Need.Kind;
import isofarm.shrinker.cause.edit.KeyEdits;
import isofarm.shrinker.cause.edit.Minimizer;
import isofarm.shrinker.cause.edit.Minimizer.CandidateTest;
import isofarm.shrinker.cause.edit.OperationEdits;
import isofarm.shrinker.cause.edit.ScheduleEditor;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Oracle;
import isofarm.shrinker.cause.phenomenon.Trace;
import isofarm.target.TargetInfo;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds what one occurrence needs, and keeps its simplifications from reaching another bug. */
final class Analysis {

  /** The keys are irrelevant if they can have each of these prefixes instead of their own bytes. */
  private static final List<String> KEY_PREFIXES = List.of("q", "key-", "m");

  /** Brings a key close to the limit of the protocol, 256 bytes. */
  private static final String LONG_KEY_PADDING = "x".repeat(230);

  private final Experiments experiments;
  private final Experiments freshExperiments;
  private final Effort effort;
  private final TargetInfo target;
  private final Request begin;
  private Occurrence current;
  private CandidateTest test;
  private double rate;
  private boolean areReadsMinimal;
  private boolean needsUsedProcess;

  Analysis(
      Occurrence recorded,
      Oracle oracle,
      Replayer replayer,
      Effort effort,
      TargetInfo target,
      Request begin) {
    experiments = new Experiments(replayer, effort.mode(), oracle);
    freshExperiments = new Experiments(replayer, ReplayMode.FRESH, oracle);
    this.effort = effort;
    this.target = target;
    this.begin = begin;
    current = recorded;
    test = schedule -> experiments.findHit(schedule, 1);
  }

  /** Returns nothing if the occurrence reproduces too rarely for experiments. */
  Optional<Explanation> findNeeds() throws InterruptedException {
    Trace recorded = current.trace();
    boolean wasLong = Minimizer.isLong(current);
    if (!minimizeOccurrence()) {
      return Optional.empty();
    }
    Optional<String> missingPrefix = findMissingPrefix("");
    needsUsedProcess =
        wasLong && !Minimizer.isLong(current) && freshExperiments.findHit(getSteps(), 2).isEmpty();
    Explanation result = createExplanation(missingPrefix.isPresent());
    if (missingPrefix.isPresent()) {
      // If the recording does not need its keys, a simplification has reached a bug that does.
      Optional<Occurrence> renamed =
          test.testCandidate(KeyEdits.renameKeys(recorded, missingPrefix.get()));
      if (renamed.isPresent()) {
        current = renamed.get();
        if (minimizeOccurrence()) {
          result = createExplanation(findMissingPrefix("").isPresent());
        }
      }
    }
    return Optional.of(result);
  }

  private boolean minimizeOccurrence() throws InterruptedException {
    List<Step> recorded = getSteps();
    if (experiments.findHit(recorded, effort.hitCount()).isPresent()) {
      minimizeStructure(current);
      confirmMinimality();
    }
    if (isIntermittent() && !adoptReliableSchedule(List.of(recorded)) && mayNeedTimer(recorded)) {
      insertTasks();
    }
    if (rate == 0) {
      return false;
    }
    replaceReads();
    replaceRollback();
    if (mayTriggerTask() && insertTasks()) {
      replaceReads();
    }
    return true;
  }

  private void minimizeStructure(Occurrence initial) throws InterruptedException {
    current = new Minimizer(initial, test, begin).applyEdits(/* replacesReads= */ false);
  }

  /** Repeats the candidates that missed, as often as the reproduction rate requires. */
  private void confirmMinimality() throws InterruptedException {
    if (Minimizer.isLong(current)) {
      rate = 1; // Each repetition is expensive, and the result is a volume in any case.
      return;
    }
    Occurrence measured;
    do {
      measured = current;
      rate = experiments.measureRate(getSteps(), effort.hitCount(), effort.missLimit());
      if (rate > 0) {
        int missLimit = effort.countSignificantMisses(rate);
        test = schedule -> experiments.findHit(schedule, missLimit);
        minimizeStructure(current);
      }
    } while (!current.equals(measured));
  }

  /** A short replay rarely meets a timer, on any process. */
  private boolean mayNeedTimer(List<Step> recorded) throws InterruptedException {
    return rate == 0
        && !target.tasks().isEmpty()
        && effort.mode() == ReplayMode.ACCELERATED
        && collectKinds(current).stream().noneMatch(kind -> kind.rank == Need.Rank.STATE)
        && freshExperiments.findHit(recorded, 1).isEmpty();
  }

  /** Time can trigger a task, and so can filler that mostly precedes the core transactions. */
  private boolean mayTriggerTask() throws InterruptedException {
    Set<Kind> kinds = collectKinds(current);
    return !target.tasks().isEmpty()
        && (kinds.contains(Kind.SLEEP)
            || (kinds.contains(Kind.MANY_OPERATIONS)
                && TaskInsertion.hasFiller(current)
                && isHit(TaskInsertion.moveFillerToStart(current))));
  }

  /** Continues with the first of {@code schedules} that hits reliably, and keeps it reliable. */
  private boolean adoptReliableSchedule(List<List<Step>> schedules) throws InterruptedException {
    CandidateTest reliableTest = experiments::findReliableHit;
    for (List<Step> schedule : schedules) {
      Optional<Occurrence> hit = reliableTest.testCandidate(schedule);
      // Tested twice: after a false positive, every step would seem necessary.
      if (hit.isPresent()
          && !Minimizer.isLong(hit.get())
          && reliableTest.testCandidate(schedule).isPresent()) {
        test = reliableTest;
        rate = 1;
        minimizeStructure(hit.get());
        return true;
      }
    }
    return false;
  }

  private boolean insertTasks() throws InterruptedException {
    return adoptReliableSchedule(TaskInsertion.listSchedules(current, target.tasks()));
  }

  private void replaceReads() throws InterruptedException {
    if (Minimizer.isLong(current)) {
      return;
    }
    Occurrence plain = new Minimizer(current, test, begin).applyEdits(/* replacesReads= */ true);
    Set<Kind> lostKinds = collectKinds(current);
    lostKinds.removeAll(collectKinds(plain));
    areReadsMinimal = lostKinds.stream().noneMatch(Kind::isTrigger);
    if (areReadsMinimal) {
      current = plain;
    }
  }

  /** A rolled back insert often leaves the same tombstone as a delete. */
  private void replaceRollback() throws InterruptedException {
    Optional<List<Step>> schedule = OperationEdits.replaceRollback(current, begin);
    if (schedule.isPresent()
        && target.features().contains(Feature.DELETE)
        && !Minimizer.isLong(current)) {
      test.testCandidate(schedule.get()).ifPresent(hit -> current = hit);
    }
  }

  private Explanation createExplanation(boolean dependsOnKeys) throws InterruptedException {
    List<Need> needs = new ArrayList<>(NeedExtractor.listNeeds(current));
    if (!areReadsMinimal) {
      needs.removeIf(need -> need.kind() == Kind.SCAN || need.kind() == Kind.LOCKING_READ);
    }
    if (needs.removeIf(need -> need.kind() == Kind.TASK)) {
      needs.add(findTaskNeed());
    }
    Optional<List<Step>> withWrites = OperationEdits.addWritesToReaders(current, begin);
    if (needs.isEmpty() && withWrites.isPresent() && !isHit(withWrites.get())) {
      needs.add(new Need(Kind.READ_ONLY));
    }
    if (needsUsedProcess) {
      needs.add(new Need(Kind.USED_PROCESS));
    } else if (isIntermittent()) {
      needs.add(new Need(Kind.CHANCE));
    } else if (!Minimizer.isLong(current) && !isHit(KeyEdits.renameValues(current.trace()))) {
      // As in a collision of checksums, whose steps and keys differ between findings.
      needs.removeIf(need -> need.kind() == Kind.EQUAL_VALUES);
      needs.add(new Need(Kind.EQUAL_VALUES));
    } else if (dependsOnKeys) {
      needs.add(
          new Need(
              findMissingPrefix(LONG_KEY_PADDING).isEmpty()
                  ? Kind.LONG_KEYS
                  : Kind.PARTICULAR_KEYS));
    }
    return new Explanation(current, needs);
  }

  /** Names every task that can replace the last MAINTAIN step, since one may include another. */
  private Need findTaskNeed() throws InterruptedException {
    int index = getSteps().size() - 1;
    while (!getSteps().get(index).hasVerb(Verb.MAINTAIN)) {
      index--;
    }
    SortedSet<String> names = new TreeSet<>(List.of(getSteps().get(index).request().first()));
    for (String task : target.tasks()) {
      ScheduleEditor editor = new ScheduleEditor(current.trace());
      editor.replaceRequest(index, new Request(Verb.MAINTAIN, task, ""));
      if (!names.contains(task)
          && !isIntermittent()
          && experiments.findReliableHit(editor.buildSchedule()).isPresent()) {
        names.add(task);
      }
    }
    return new Need(
        Kind.TASK,
        String.join(":", names),
        "the task " + String.join(" or ", names) + NeedExtractor.describePosition(current, index));
  }

  /** Returns a key prefix with which the occurrence does not reproduce. */
  private Optional<String> findMissingPrefix(String padding) throws InterruptedException {
    if (isIntermittent() || Minimizer.isLong(current)) {
      return Optional.empty();
    }
    for (String prefix : KEY_PREFIXES) {
      if (!isHit(KeyEdits.renameKeys(current.trace(), prefix + padding))) {
        return Optional.of(prefix);
      }
    }
    return Optional.empty();
  }

  private List<Step> getSteps() {
    return current.trace().getSteps();
  }

  private boolean isIntermittent() {
    return rate <= 0.5;
  }

  private boolean isHit(List<Step> schedule) throws InterruptedException {
    return test.testCandidate(schedule).isPresent();
  }

  private static Set<Kind> collectKinds(Occurrence occurrence) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    NeedExtractor.listNeeds(occurrence).forEach(need -> kinds.add(need.kind()));
    return kinds;
  }
}

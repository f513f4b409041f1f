package isofarm.shrinker.cause;

import isofarm.history.run.ReplayMode;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.shrinker.feature.InterleavingEdits;
import isofarm.shrinker.feature.OperationEdits;
import isofarm.shrinker.feature.TriggerCondition;
import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.feature.WorkloadFeature.Rank;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.reduction.EditPass;
import isofarm.shrinker.reduction.Precision;
import isofarm.shrinker.reduction.Reducer;
import isofarm.shrinker.reduction.Reduction;
import isofarm.shrinker.reduction.ReductionPass;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.reduction.Simplifier;
import isofarm.shrinker.reduction.UnitRemoval;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Renaming;
import isofarm.shrinker.schedule.Reordering;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.ScheduleEditor;
import isofarm.shrinker.trial.Oracle;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Simplifies a schedule while its symptom occurs, and lists the features that remain. */
final class Analysis {
  /** The keys are irrelevant if they can have each of these prefixes instead of their own bytes. */
  private static final List<String> KEY_PREFIXES = List.of("q", "key-", "m");

  /** Brings a key close to the limit of the protocol, 256 bytes. */
  private static final String LONG_KEY_PADDING = "x".repeat(230);

  /** A plainer read can reach a bug of plain reads, so these features are removed last. */
  private static final Set<WorkloadFeature> READ_FEATURES =
      EnumSet.of(WorkloadFeature.SCAN, WorkloadFeature.LOCKING_READ);

  /** The features that go with the removal of a unit, and need no pass of their own. */
  private static final Set<WorkloadFeature> UNIT_FEATURES =
      EnumSet.of(
          WorkloadFeature.FAULT,
          WorkloadFeature.UNREACHABLE_NODE,
          WorkloadFeature.TASK,
          WorkloadFeature.SLEEP);

  private final SearchContext context;
  private final Symptom recorded;
  private final Oracle oracle;
  private final ReplayMode mode;
  private final SlipGuard guard = new SlipGuard();
  private Reduction reduction;
  private String keyPrefix = KEY_PREFIXES.get(0);
  private boolean areReadsMinimal;

  Analysis(SearchContext context, Symptom recorded, Oracle oracle, ReplayMode mode) {
    this.context = context;
    this.recorded = recorded;
    this.oracle = oracle;
    this.mode = mode;
    reduction = createReduction(recorded.recording(), mode);
  }

  private Reduction createReduction(Recording start, ReplayMode replayMode) {
    return new Reduction(context, start, replayMode, unused -> oracle, guard);
  }

  /** Returns nothing if the symptom reproduces too rarely for experiments. */
  Optional<Explanation> explainSymptom() throws InterruptedException {
    if (!minimizeSchedule()) {
      return Optional.empty();
    }
    Optional<String> missingPrefix = findMissingPrefix("");
    Explanation result = createExplanation(missingPrefix.isPresent());
    // If the recording does not need its keys, a simplification has reached a bug that does.
    Optional<Recording> renamed =
        missingPrefix.isEmpty()
            ? Optional.empty()
            : reduction.findHit(
                Renaming.replaceKeys(recorded.recording().schedule(), missingPrefix.get()));
    if (renamed.isPresent()) {
      keyPrefix = missingPrefix.orElseThrow();
      reduction = createReduction(renamed.get(), mode);
      if (minimizeSchedule()) {
        result = createExplanation(findMissingPrefix("").isPresent());
      }
    }
    return Optional.of(result);
  }

  private Reducer createReducer(boolean replacesReads) {
    List<ReductionPass> passes = new ArrayList<>();
    if (!reduction.getSchedule().isShort()) {
      // The exact size of a volume does not affect the cause.
      return new Reducer(List.of(UnitRemoval::removeHalves));
    }
    // With faults, each replay takes a restart. The reduction has then tested the units, and the
    // witnesses that it had to keep matter only if they look like a volume.
    if (!hasFault() || collectFeatures().stream().anyMatch(WorkloadFeature::isVolume)) {
      passes.add(UnitRemoval::removeUnits);
    }
    passes.add(Simplifier::removeYields);
    if (!reduction.getCurrent().isCostly()) {
      passes.add(this::normalizeNames);
    }
    Stream.of(WorkloadFeature.values())
        .filter(feature -> !UNIT_FEATURES.contains(feature))
        .filter(feature -> replacesReads || !READ_FEATURES.contains(feature))
        .forEach(feature -> passes.add(new EditPass(feature)));
    // These edits only refine the context, which the key of a fault's cause omits.
    if (!hasFault()) {
      passes.add(new EditPass(InterleavingEdits::shortenTransaction, false));
      passes.add(new EditPass(OperationEdits::detachWrite, false));
      if (replacesReads) {
        passes.add(0, new EditPass(OperationEdits::detachRead, false));
      }
    }
    return new Reducer(passes);
  }

  /** With equal names, the findings of one bug reach equal schedules, whose replays are cached. */
  private void normalizeNames(Reduction current) throws InterruptedException {
    Recording original = current.getCurrent();
    Schedule renamed =
        Renaming.replaceValues(
            Renaming.replaceKeys(Reordering.renumberSessions(original.schedule()), keyPrefix), "v");
    if (current.adoptVariant(renamed) && Complexity.isSimpler(original, current.getCurrent())) {
      current.setCurrent(original);
    }
  }

  private boolean minimizeSchedule() throws InterruptedException {
    boolean isRepeatable = reduction.isRepeatable(/* usesCache= */ true);
    if (isRepeatable && !reduction.getSchedule().isShort()) {
      createReducer(false).runPasses(reduction);
    }
    if (isRepeatable && reduction.getSchedule().isShort()) {
      if (!reduction.isCostly()) {
        guard.findNeededFeature(reduction);
      }
      isRepeatable =
          createReducer(hasFault())
              .reduceAtSameRate(reduction, Precision.CLASSIFICATION, unused -> List.of());
      if (isRepeatable && reduction.getRate() < 1 && guard.hasNeededFeature()) {
        // The guard chose its feature before the rate was known, perhaps for one chance miss.
        guard.findNeededFeature(reduction);
        createReducer(hasFault()).runPasses(reduction);
      }
    }
    if (hasFault()) {
      areReadsMinimal = true;
      return isRepeatable;
    } else if (!isRepeatable && !(mayNeedTimer() && insertTasks())) {
      return false;
    }
    replaceReads();
    replaceRollback();
    if (mayTriggerTask() && insertTasks()) {
      replaceReads();
    }
    return true;
  }

  /** A short replay rarely meets a timer, on any process. */
  private boolean mayNeedTimer() throws InterruptedException {
    return !context.target().tasks().isEmpty()
        && mode == ReplayMode.ACCELERATED
        && collectFeatures().stream().noneMatch(feature -> feature.rank == Rank.STATE)
        && !failsOnFreshProcess(recorded.recording());
  }

  private boolean failsOnFreshProcess(Recording recording) throws InterruptedException {
    return createReduction(recording, ReplayMode.FRESH).findHit(recording.schedule()).isPresent();
  }

  /** Time can trigger a task, and so can filler that mostly precedes the core transactions. */
  private boolean mayTriggerTask() throws InterruptedException {
    Set<WorkloadFeature> features = collectFeatures();
    return !context.target().tasks().isEmpty()
        && (features.contains(WorkloadFeature.SLEEP)
            || (features.contains(WorkloadFeature.MANY_OPERATIONS)
                && TaskInsertion.hasFiller(locateCore())
                && isHit(TaskInsertion.moveFillerToStart(locateCore()))));
  }

  private boolean insertTasks() throws InterruptedException {
    List<Schedule> schedules = TaskInsertion.listSchedules(locateCore(), context.target().tasks());
    boolean isAdopted =
        reduction.adoptReliableCandidate(
            schedules.stream().filter(Schedule::isShort).toList(), Precision.CLASSIFICATION);
    if (isAdopted) {
      createReducer(false).runPasses(reduction);
    }
    return isAdopted;
  }

  private void replaceReads() throws InterruptedException {
    Recording original = reduction.getCurrent();
    Set<WorkloadFeature> lostFeatures = collectFeatures();
    if (reduction.getSchedule().isShort()
        && !createReducer(true)
            .reduceAtSameRate(reduction, Precision.CLASSIFICATION, unused -> List.of())) {
      reduction.setCurrent(original);
    }
    lostFeatures.removeAll(collectFeatures());
    areReadsMinimal = lostFeatures.stream().noneMatch(WorkloadFeature::isSpecific);
    if (!areReadsMinimal) {
      reduction.setCurrent(original);
    }
  }

  /** A rolled back insert often leaves the same tombstone as a delete. */
  private void replaceRollback() throws InterruptedException {
    Optional<Schedule> schedule = ScheduleRewrites.replaceRollback(locateCore(), context.begin());
    if (schedule.isPresent()
        && context.target().features().contains(Feature.DELETE)
        && reduction.getSchedule().isShort()
        && reduction.adoptVariant(schedule.get())) {
      createReducer(areReadsMinimal).runPasses(reduction);
    }
  }

  private Explanation createExplanation(boolean dependsOnKeys) throws InterruptedException {
    List<TriggerCondition> conditions = new ArrayList<>(listTestedConditions());
    if (!areReadsMinimal) {
      conditions.removeIf(each -> READ_FEATURES.contains(each.feature()));
    }
    if (!hasFault() && reduction.getSchedule().isShort()) {
      if (conditions.removeIf(each -> each.feature() == WorkloadFeature.TASK)) {
        conditions.add(findTaskCondition());
      }
      Optional<Schedule> withWrites =
          ScheduleRewrites.addWritesToReaders(locateCore(), context.begin());
      if (conditions.isEmpty() && withWrites.isPresent() && !isHit(withWrites.get())) {
        conditions.add(new TriggerCondition(WorkloadFeature.READ_ONLY));
      }
      Optional<WorkloadFeature> hidden = findHiddenFeature(dependsOnKeys);
      if (hidden.equals(Optional.of(WorkloadFeature.EQUAL_VALUES))) {
        // As in a collision of checksums: the other steps only happen to produce those values.
        conditions.clear();
      }
      hidden.map(TriggerCondition::new).ifPresent(conditions::add);
    }
    return new Explanation(new Symptom(recorded.phenomenon(), reduction.getCurrent()), conditions);
  }

  /** Returns what the symptom needs that no step shows. */
  private Optional<WorkloadFeature> findHiddenFeature(boolean dependsOnKeys)
      throws InterruptedException {
    if (!recorded.recording().schedule().isShort()
        && !failsOnFreshProcess(reduction.getCurrent())) {
      return Optional.of(WorkloadFeature.USED_PROCESS);
    } else if (isIntermittent()) {
      return Optional.of(WorkloadFeature.CHANCE);
    } else if (!isHit(Renaming.replaceValues(reduction.getSchedule(), "w"))) {

      return Optional.of(WorkloadFeature.EQUAL_VALUES);
    } else if (!dependsOnKeys) {
      return Optional.empty();
    }
    return Optional.of(
        findMissingPrefix(LONG_KEY_PADDING).isEmpty()
            ? WorkloadFeature.LONG_KEYS
            : WorkloadFeature.PARTICULAR_KEYS);
  }

  /** Names every task that can replace the last MAINTAIN step, since one may include another. */
  private TriggerCondition findTaskCondition() throws InterruptedException {
    Schedule schedule = reduction.getSchedule();
    int index = schedule.countSteps() - 1;
    while (!schedule.getStep(index).hasVerb(Verb.MAINTAIN)) {
      index--;
    }
    SortedSet<String> names = new TreeSet<>(List.of(schedule.getStep(index).request().first()));
    for (String task : context.target().tasks()) {
      Schedule replaced =
          new ScheduleEditor(schedule)
              .setRequest(index, new Request(Verb.MAINTAIN, task, ""))
              .buildSchedule();
      if (!names.contains(task) && reduction.getRate() == 1 && isHit(replaced)) {
        names.add(task);
      }
    }
    return new TriggerCondition(
        WorkloadFeature.TASK,
        String.join(":", names),
        "the task "
            + String.join(" or ", names)
            + CauseFormatter.describePosition(locateCore(), index));
  }

  /** Returns a key prefix with which the symptom does not occur. */
  private Optional<String> findMissingPrefix(String padding) throws InterruptedException {
    if (hasFault() || !reduction.getSchedule().isShort() || isIntermittent()) {
      return Optional.empty();
    }
    for (String prefix : KEY_PREFIXES) {
      if (!isHit(Renaming.replaceKeys(reduction.getSchedule(), prefix + padding))) {
        return Optional.of(prefix);
      }
    }
    return Optional.empty();
  }

  private boolean isIntermittent() throws InterruptedException {
    return reduction.getRate() < 1 && !reduction.isReliable(Precision.CLASSIFICATION);
  }

  private boolean hasFault() {
    return reduction.getSchedule().hasFault();
  }

  private boolean isHit(Schedule schedule) throws InterruptedException {
    return schedule.hashActions() == reduction.getSchedule().hashActions()
        || reduction.findHit(schedule).isPresent();
  }

  private Occurrence locateCore() {
    return Occurrence.fromRecording(reduction.getCurrent());
  }

  /** Of a long schedule, only the volume and the faults were tested. */
  private List<TriggerCondition> listTestedConditions() {
    return TriggerCondition.listConditions(locateCore(), context.begin()).stream()
        .filter(
            each ->
                reduction.getSchedule().isShort()
                    || each.feature().isVolume()
                    || each.feature().rank == Rank.FAULT)
        .toList();
  }

  private Set<WorkloadFeature> collectFeatures() {
    Set<WorkloadFeature> features = EnumSet.noneOf(WorkloadFeature.class);
    listTestedConditions().forEach(each -> features.add(each.feature()));
    return features;
  }
}

package isofarm.shrinker.cause;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Transaction;
import isofarm.shrinker.cause.ScheduleRewrites.ScheduleRewrite;
import isofarm.shrinker.feature.FaultShape;
import isofarm.shrinker.feature.TriggerCondition;
import isofarm.shrinker.phenomenon.Access;
import isofarm.shrinker.phenomenon.Occurrence;
import isofarm.shrinker.phenomenon.Phenomenon;
import isofarm.shrinker.phenomenon.PhenomenonDetector;
import isofarm.shrinker.phenomenon.PhenomenonDetector.SnapshotTime;
import isofarm.shrinker.phenomenon.Trace;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.statistics.SequentialTest;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.shrinker.trial.Oracle;
import isofarm.shrinker.trial.Trial;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the point at which a trace leaves the rules that its build usually follows. */
record SymptomFinder(SearchContext context, BuildProbes probes) {
  /** Drift of 10% hides a rewrite's phenomenon in one of 1,000 classifications. */
  private static final SequentialTest REWRITE_TEST = SequentialTest.forAbsence(0.9, 0.001);

  /** Observing every prefix takes quadratic time. */
  private static final int MAX_OBSERVED_STEP_COUNT = 40;

  private static final List<Phenomenon> INCORRECT_READS =
      List.of(Phenomenon.DIRTY_READ, Phenomenon.CORRUPT_READ, Phenomenon.STALE_READ);

  private record Candidate(Phenomenon phenomenon, Occurrence occurrence) {
    Symptom toSymptom() {
      return new Symptom(phenomenon, occurrence.toRecording(phenomenon));
    }
  }

  /** The probes for the snapshot time take 24 replays, which many findings do not need. */
  private PhenomenonDetector createDetector(boolean needsSnapshotTime) throws InterruptedException {
    return new PhenomenonDetector(
        needsSnapshotTime ? probes.findSnapshotTime() : SnapshotTime.BEGIN);
  }

  private PhenomenonDetector createDetector(Phenomenon phenomenon) throws InterruptedException {
    return createDetector(PhenomenonDetector.dependsOnSnapshotTime(phenomenon));
  }

  Oracle createOracle(Symptom symptom) throws InterruptedException {
    return symptom.phenomenon() == null
        ? new FailureMatcher(context.model(), symptom.recording(), Criterion.SAME_KIND)
        : createDetector(symptom.phenomenon()).createOracle(symptom.phenomenon());
  }

  /** Returns the recording of one replay of {@code schedule}, if it shows {@code symptom}. */
  Optional<Recording> replayOnce(Symptom symptom, Schedule schedule) throws InterruptedException {
    ReplayMode mode = context.chooseMode(new Recording(schedule, symptom.recording().failure()));
    return createOracle(symptom)
        .matchReplay(schedule, context.evaluator().runReplay(schedule, mode));
  }

  /** Returns the sorted names of {@code symptom} and of the features of its steps. */
  List<String> listConditionNames(Symptom symptom) {
    Occurrence core = symptom.locateCore();
    return Stream.of(
            Stream.of(symptom.formatName()),
            TriggerCondition.listConditions(core, context.begin()).stream()
                .map(TriggerCondition::formatName),
            FaultShape.listNames(core).stream())
        .flatMap(names -> names)
        .sorted()
        .toList();
  }

  /**
   * Returns the earliest phenomenon that the model forbids or that the build usually prevents. If
   * {@code recording} has faults, one that needs them goes first, so that a bug of plain
   * transactions in the same steps cannot hide it.
   */
  Symptom findSymptom(Recording recording) throws InterruptedException {
    Symptom earliest = findSymptom(recording, access -> true, EnumSet.allOf(Phenomenon.class));
    Set<Phenomenon> remaining = EnumSet.allOf(Phenomenon.class);
    for (Symptom symptom = earliest;
        recording.schedule().hasFault() && symptom.phenomenon() != null;
        symptom = findSymptom(recording, access -> true, remaining)) {
      if (!occursWithoutFaults(symptom)) {
        return symptom;
      }
      remaining.remove(symptom.phenomenon());
    }
    return earliest;
  }

  private boolean occursWithoutFaults(Symptom symptom) throws InterruptedException {
    Schedule schedule = symptom.recording().schedule();
    List<Unit> outages = UnitTree.listOutages(schedule, UnitTree.listRoots(symptom.recording()));
    return findHit(List.of(schedule.removeUnits(outages)), createOracle(symptom)).isPresent();
  }

  /** Like {@link #findSymptom}, but ignores the unrelated keys that an unreduced slice has. */
  Symptom findCitedSymptom(Recording slice) throws InterruptedException {
    List<String> keys = slice.listCitedKeys();
    return findSymptom(
        slice, access -> keys.contains(access.key()), EnumSet.allOf(Phenomenon.class));
  }

  private Symptom findSymptom(
      Recording recording, Predicate<Access> isRelevant, Set<Phenomenon> phenomena)
      throws InterruptedException {
    if (!(recording.failure() instanceof Anomaly)) {
      return new Symptom(null, recording);
    }
    Trace trace = new Trace(recording.schedule());
    List<Candidate> candidates =
        streamCandidates(
                createDetector(PhenomenonDetector.dependsOnSnapshotTime(trace)),
                trace,
                isRelevant,
                phenomena.toArray(Phenomenon[]::new))
            .sorted(
                Comparator.comparingInt(
                    each ->
                        each.phenomenon.isValidatedAtCommit()
                            ? trace.countSteps()
                            : each.occurrence.findEndIndex()))
            .toList();
    for (Candidate candidate : candidates) {
      boolean isDeviant =
          isDeviant(candidate.phenomenon) && passesOnBaseline(candidate.toSymptom());
      // The rewrite of concurrent writes needs the reads that their minimization removes.
      Optional<Symptom> rewritten =
          candidate.phenomenon
                  == (isDeviant ? Phenomenon.CONCURRENT_WRITES : Phenomenon.SNAPSHOT_READ)
              ? testRewrite(candidate.toSymptom())
              : Optional.empty();
      if (isDeviant || rewritten.isPresent()) {
        return rewritten.orElseGet(candidate::toSymptom);
      }
    }
    return new Symptom(null, recording);
  }

  /** The schedule of a new bug can also contain the phenomenon of an old one. */
  private boolean passesOnBaseline(Symptom symptom) throws InterruptedException {
    return context.baseline() == null
        || context
            .baseline()
            .isPassing(
                symptom.recording(),
                createOracle(symptom),
                context.chooseMode(symptom.recording()));
  }

  /** Returns a more basic symptom that a minimal one implies, or else its own earliest. */
  Symptom generalizeSymptom(Symptom minimal) throws InterruptedException {
    Optional<Symptom> rewritten = testRewrite(minimal);
    return rewritten.isPresent() ? rewritten.get() : findSymptom(minimal.recording());
  }

  /**
   * Returns the incorrect read of a new transaction after the shortest prefix of {@code minimal}
   * that has one. Corrupted data shows in many ways later on, but in one way at first.
   */
  Optional<Symptom> findFirstIncorrectRead(Symptom minimal) throws InterruptedException {
    Schedule schedule = minimal.recording().schedule();
    if (schedule.countSteps() > MAX_OBSERVED_STEP_COUNT) {
      return Optional.empty();
    }
    PhenomenonDetector detector = createDetector(/* needsSnapshotTime= */ false);
    return findHit(
            schedule.hasFault()
                ? listFaultObservations(minimal)
                : ScheduleRewrites.listObservedPrefixes(minimal.locateCore(), context.begin()),
            (prefix, replay) ->
                findIncorrectRead(detector, prefix.mapReplay(replay)).map(Symptom::recording))
        .flatMap(hit -> findIncorrectRead(detector, hit.schedule()));
  }

  /** A lost commit also shows as a missed conflict, if its transaction is part of a cycle. */
  private List<Schedule> listFaultObservations(Symptom minimal) {
    Trace trace = minimal.locateCore().trace();
    List<Schedule> schedules = new ArrayList<>(ScheduleRewrites.listAppendsAsReads(trace));
    if (minimal.phenomenon() == null || !INCORRECT_READS.contains(minimal.phenomenon())) {
      schedules.add(ScheduleRewrites.addFinalReads(trace, context.begin()));
    }
    return schedules;
  }

  /** A read that waited for a lock may show a bug of its own. */
  private static Optional<Symptom> findIncorrectRead(
      PhenomenonDetector detector, Schedule recorded) {
    Trace trace = new Trace(recorded);
    List<Transaction> transactions = trace.listTransactions();
    Predicate<Access> isObserver =
        read ->
            read.transaction().id() == transactions.get(transactions.size() - 1).id()
                && !read.hasWaited();
    return streamCandidates(detector, trace, isObserver, INCORRECT_READS.toArray(Phenomenon[]::new))
        .findFirst()
        .map(Candidate::toSymptom);
  }

  private static Stream<Candidate> streamCandidates(
      PhenomenonDetector detector,
      Trace trace,
      Predicate<Access> isRelevant,
      Phenomenon... phenomena) {
    return Stream.of(phenomena)
        .flatMap(
            phenomenon ->
                detector
                    .findOccurrence(
                        phenomenon, trace, core -> isRelevant.test(core.get(core.size() - 1)))
                    .map(each -> new Candidate(phenomenon, each))
                    .stream());
  }

  private Optional<Symptom> testRewrite(Symptom symptom) throws InterruptedException {
    Recording recording = symptom.recording();
    if (symptom.phenomenon() == null || recording.isRepeated() || recording.schedule().hasFault()) {
      return Optional.empty();
    }
    Optional<ScheduleRewrite> rewrite =
        ScheduleRewrites.findRewrite(symptom.phenomenon(), symptom.locateCore());
    if (rewrite.isEmpty() || !isDeviant(rewrite.get().phenomenon())) {
      return Optional.empty();
    }
    Phenomenon basic = rewrite.get().phenomenon();
    return findHit(List.of(rewrite.get().schedule()), createDetector(basic).createOracle(basic))
        .map(hit -> new Symptom(basic, hit));
  }

  private Optional<Recording> findHit(List<Schedule> schedules, Oracle oracle)
      throws InterruptedException {
    Stream<Trial> trials =
        schedules.stream()
            .map(
                schedule ->
                    new Trial(schedule, oracle, REWRITE_TEST, SearchContext.UNCOUNTED_RUN_LIMIT)
                        .shareEvidence(new HashSet<>()));
    return context
        .searchTrials(trials.iterator(), ReplayMode.ACCELERATED)
        .flatMap(Trial::findAcceptedHit);
  }

  private boolean isDeviant(Phenomenon phenomenon) throws InterruptedException {
    boolean isSerializable = context.model().implies(ConsistencyModel.SERIALIZABLE);
    boolean hasSnapshots = context.model().implies(ConsistencyModel.SNAPSHOT_ISOLATION);
    return switch (phenomenon) {
      case DIRTY_READ, CORRUPT_READ, MISSED_OWN_WRITE, STALE_READ -> true;
      case SNAPSHOT_READ -> !isDeviant(Phenomenon.READ_AFTER_SNAPSHOT) && isPrevented(phenomenon);
      case CYCLE -> isSerializable;
      // A build whose reads wait for writers has write locks, even if a plain bug defeats them.
      case UNBLOCKED_OVERWRITE -> isPrevented(phenomenon) || isPrevented(Phenomenon.UNBLOCKED_READ);
      case FRACTURED_READ -> hasSnapshots;
      // Concurrent blind writes are a design, unless the reads before them are ignored too.
      case CONCURRENT_WRITES ->
          (hasSnapshots && !isSerializable)
              || isPrevented(phenomenon)
              || (isPrevented(Phenomenon.READ_AFTER_SNAPSHOT)
                  && probes.losesUpdates()
                  && !probes.ignoresAntiDependencies());
      // Only a build with snapshots has a reason to prevent concurrent blind writes.
      case READ_AFTER_SNAPSHOT ->
          isDeviant(Phenomenon.CONCURRENT_WRITES) || isPrevented(phenomenon);
      default -> isPrevented(phenomenon);
    };
  }

  private boolean isPrevented(Phenomenon phenomenon) throws InterruptedException {
    return !probes.isUsual(phenomenon);
  }
}

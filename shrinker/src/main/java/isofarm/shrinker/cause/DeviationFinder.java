package isofarm.shrinker.cause;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.shrinker.cause.edit.Grafts;
import isofarm.shrinker.cause.edit.Grafts.Graft;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Phenomenon;
import isofarm.shrinker.cause.phenomenon.PhenomenonDetector;
import isofarm.shrinker.cause.phenomenon.Trace;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the point at which a trace leaves the rules that its build usually follows. */
record DeviationFinder(ConsistencyModel model, Baseline baseline, Replayer replayer) {

  /** Drift of 10% hides a graft's phenomenon in one of 1,000 classifications. */
  private static final int GRAFT_ATTEMPT_COUNT = 3;

  /** Observing every prefix takes quadratic time. */
  private static final int MAX_OBSERVED_STEP_COUNT = 40;

  /** An occurrence of a phenomenon that the model forbids or that the build usually prevents. */
  record Deviation(Phenomenon phenomenon, Occurrence occurrence) {}

  PhenomenonDetector createDetector() throws InterruptedException {
    return new PhenomenonDetector(baseline.findSnapshotTime(replayer));
  }

  /** Returns the earliest deviation of a statement, or else the first in declaration order. */
  Optional<Deviation> findDeviation(Trace trace) throws InterruptedException {
    List<Deviation> candidates =
        streamOccurrences(createDetector(), trace, Phenomenon.values())
            .sorted(
                Comparator.comparingInt(
                    each ->
                        each.phenomenon().isValidatedAtCommit()
                            ? trace.countSteps()
                            : each.occurrence().findEndIndex()))
            .toList();
    for (Deviation candidate : candidates) {
      boolean isDeviant = isDeviant(candidate.phenomenon());
      // The graft of concurrent writes needs the reads that their minimization removes.
      Optional<Deviation> grafted =
          candidate.phenomenon()
                  == (isDeviant ? Phenomenon.CONCURRENT_WRITES : Phenomenon.SNAPSHOT_READ)
              ? testGraft(candidate)
              : Optional.empty();
      if (isDeviant || grafted.isPresent()) {
        return grafted.or(() -> Optional.of(candidate));
      }
    }
    return Optional.empty();
  }

  /** Returns a more basic deviation that a minimal one implies, or else its own phenomenon. */
  Optional<Deviation> generalizeDeviation(Deviation minimal) throws InterruptedException {
    Optional<Deviation> grafted = testGraft(minimal);
    return grafted.isPresent() ? grafted : findDeviation(minimal.occurrence().trace());
  }

  /**
   * Returns the wrong read of a new transaction after the shortest prefix of {@code occurrence}
   * that has one. Damaged data shows in many ways later on, but in one way at first.
   */
  Optional<Deviation> findEarlierDamage(Occurrence occurrence, Request begin)
      throws InterruptedException {
    if (occurrence.trace().countSteps() > MAX_OBSERVED_STEP_COUNT) {
      return Optional.empty();
    }
    PhenomenonDetector detector = createDetector();
    Experiments experiments =
        new Experiments(
            replayer,
            ReplayMode.ACCELERATED,
            replay ->
                findObservedDamage(detector, new Trace(replay.steps())).map(Deviation::occurrence));
    for (List<Step> schedule : Grafts.listObservedPrefixes(occurrence, begin)) {
      Optional<Occurrence> hit = experiments.findHit(schedule, GRAFT_ATTEMPT_COUNT);
      if (hit.isPresent()) {
        return findObservedDamage(detector, hit.get().trace());
      }
    }
    return Optional.empty();
  }

  /** A read that waited for a lock may show a bug of its own. */
  private static Optional<Deviation> findObservedDamage(PhenomenonDetector detector, Trace trace) {
    List<Transaction> transactions = trace.listTransactions();
    return streamOccurrences(
            detector, trace, Phenomenon.DIRTY_READ, Phenomenon.CORRUPT_READ, Phenomenon.STALE_READ)
        .filter(
            each ->
                each.occurrence().isCoreTransaction(transactions.get(transactions.size() - 1))
                    && each.occurrence().core().stream()
                        .noneMatch(access -> access.verb().isRead() && access.hasWaited()))
        .findFirst();
  }

  private static Stream<Deviation> streamOccurrences(
      PhenomenonDetector detector, Trace trace, Phenomenon... phenomena) {
    return Stream.of(phenomena)
        .flatMap(
            phenomenon ->
                detector
                    .findOccurrence(phenomenon, trace)
                    .map(each -> new Deviation(phenomenon, each))
                    .stream());
  }

  private Optional<Deviation> testGraft(Deviation deviation) throws InterruptedException {
    Optional<Graft> graft = Grafts.findGraft(deviation.phenomenon(), deviation.occurrence());
    if (graft.isEmpty() || !isDeviant(graft.get().phenomenon())) {
      return Optional.empty();
    }
    Phenomenon basic = graft.get().phenomenon();
    return new Experiments(replayer, ReplayMode.ACCELERATED, createDetector().createOracle(basic))
        .findHit(graft.get().schedule(), GRAFT_ATTEMPT_COUNT)
        .map(hit -> new Deviation(basic, hit));
  }

  private boolean isDeviant(Phenomenon phenomenon) throws InterruptedException {
    boolean isSerializable = model.implies(ConsistencyModel.SERIALIZABLE);
    boolean hasSnapshots = model.implies(ConsistencyModel.SNAPSHOT_ISOLATION);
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
                  && baseline.losesUpdates(replayer)
                  && !baseline.ignoresAntiDependencies(replayer));
      // Only a build with snapshots has a reason to prevent concurrent blind writes.
      case READ_AFTER_SNAPSHOT ->
          isDeviant(Phenomenon.CONCURRENT_WRITES) || isPrevented(phenomenon);
      default -> isPrevented(phenomenon);
    };
  }

  private boolean isPrevented(Phenomenon phenomenon) throws InterruptedException {
    return !baseline.isUsual(phenomenon, replayer);
  }
}

package isofarm.shrinker.cause;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Request;
import isofarm.shrinker.cause.Grafts.Graft;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the point at which a trace leaves the rules that its build usually follows.
 *
 * @param begin the BEGIN request for probes
 */
record DeviationFinder(
    ConsistencyModel model,
    Baseline baseline,
    PhenomenonDetector detector,
    Request begin,
    Replayer replayer) {
  /** Drift of 10% hides a graft's phenomenon in one of 1,000 classifications. */
  private static final int GRAFT_ATTEMPT_COUNT = 3;

  /** An occurrence of a phenomenon that the model forbids or that the build usually prevents. */
  record Deviation(Phenomenon phenomenon, Occurrence occurrence) {}

  /** Returns the earliest deviation of a statement, or else the first in declaration order. */
  Optional<Deviation> findDeviation(Trace trace) throws InterruptedException {
    List<Deviation> candidates =
        Stream.of(Phenomenon.values())
            .flatMap(
                phenomenon ->
                    detector
                        .findOccurrence(phenomenon, trace)
                        .map(each -> new Deviation(phenomenon, each))
                        .stream())
            .sorted(
                Comparator.comparingInt(
                    each ->
                        each.phenomenon().isValidatedAtCommit()
                            ? trace.countSteps()
                            : each.occurrence().findEndIndex()))
            .toList();
    for (Deviation candidate : candidates) {
      if (isDeviant(candidate.phenomenon())) {
        return Optional.of(candidate);
      }
      Optional<Deviation> staleRead =
          candidate.phenomenon() == Phenomenon.SNAPSHOT_READ
              ? testGraft(candidate)
              : Optional.empty();
      if (staleRead.isPresent()) {
        return staleRead;
      }
    }
    return Optional.empty();
  }

  /** Returns a more basic deviation that a minimal one implies, or else its own phenomenon. */
  Optional<Deviation> generalizeDeviation(Deviation minimal) throws InterruptedException {
    Optional<Deviation> grafted = testGraft(minimal);
    return grafted.isPresent() ? grafted : findDeviation(minimal.occurrence().trace());
  }

  private Optional<Deviation> testGraft(Deviation deviation) throws InterruptedException {
    Optional<Graft> graft = Grafts.findGraft(deviation.phenomenon(), deviation.occurrence());
    if (graft.isEmpty() || !isDeviant(graft.get().phenomenon())) {
      return Optional.empty();
    }
    Phenomenon basic = graft.get().phenomenon();
    return new Experiments(replayer, ReplayMode.ACCELERATED, detector.createOracle(basic))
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
      case FRACTURED_READ -> hasSnapshots;
      case CONCURRENT_WRITES -> (hasSnapshots && !isSerializable) || isPrevented(phenomenon);
      // Only a build with snapshots has a reason to prevent concurrent blind writes.
      case READ_AFTER_SNAPSHOT ->
          isDeviant(Phenomenon.CONCURRENT_WRITES) || isPrevented(phenomenon);
      default -> isPrevented(phenomenon);
    };
  }

  private boolean isPrevented(Phenomenon phenomenon) throws InterruptedException {
    return !baseline.isUsual(phenomenon, begin, replayer);
  }
}

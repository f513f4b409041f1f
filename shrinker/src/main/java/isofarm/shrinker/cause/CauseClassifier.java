package isofarm.shrinker.cause;

import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.RaceBlock;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.DeviationFinder.Deviation;
import isofarm.shrinker.cause.phenomenon.Occurrence;
import isofarm.shrinker.cause.phenomenon.Oracle;
import isofarm.shrinker.cause.phenomenon.Phenomenon;
import isofarm.shrinker.cause.phenomenon.Trace;
import isofarm.shrinker.schedule.Schedule;
import isofarm.target.TargetInfo;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Finds the {@link Cause} of counterexamples of one build. Thread-safe. */
public final class CauseClassifier {
  /** 40 statements: several times as many as a reduced crash has. */
  private static final int PLAIN_TRANSACTION_COUNT = 10;

  private static final int MAXIMUM_CACHE_SIZE = 2_000;

  private final ConsistencyModel model;
  private final TargetInfo target;
  private final Request begin;
  private final Baseline baseline;
  private final Map<Counterexample, CachedCause> cachedCauses = new ConcurrentHashMap<>();

  /** Noise can mislead one classification, so a cause is reused only after two in a row agree. */
  private record CachedCause(Cause cause, boolean isRepeated) {}

  /** Creates a classifier for a build whose plain transactions run at {@code isolation}. */
  public CauseClassifier(ConsistencyModel model, IsolationLevel isolation, TargetInfo target) {
    this.model = model;
    this.target = target;
    begin = new Request(Verb.BEGIN, isolation.toString(), "");
    baseline = new Baseline(begin);
  }

  /** Returns a provisional cause, without a replay, for a finding that does not reproduce. */
  public static Cause guessCause(Counterexample counterexample) {
    return CauseFormatter.formatProvisionalCause(counterexample.failure());
  }

  /** Returns what {@code reduced} needs, or its provisional cause if it does not reproduce. */
  public Cause classifyCounterexample(Counterexample reduced, Replayer replayer)
      throws InterruptedException {
    CachedCause cached = cachedCauses.get(reduced);
    if (cached != null && cached.isRepeated()) {
      return cached.cause();
    }
    Cause cause = runExperiments(reduced, replayer);
    if (!cause.equals(guessCause(reduced))
        && Schedule.fromSteps(reduced.steps()).isShort()
        && (cached != null || cachedCauses.size() < MAXIMUM_CACHE_SIZE)) {
      cachedCauses.put(
          reduced, new CachedCause(cause, cached != null && cached.cause().equals(cause)));
    }
    return cause;
  }

  private Cause runExperiments(Counterexample reduced, Replayer replayer)
      throws InterruptedException {
    if (Schedule.fromSteps(reduced.steps()).hasFault()) {
      return FaultCause.describeCause(reduced);
    }
    Failure failure = reduced.failure();
    Optional<RaceBlock> block = RaceBlock.fromSchedule(reduced.steps());
    if (block.isPresent()) {
      return RaceCause.formatCause(block.get(), failure);
    }
    Trace trace = recordWithoutRandomAborts(reduced, replayer);
    if (failure instanceof TargetFailure.Crash && failsUnderPlainLoad(failure, replayer)) {
      return CauseFormatter.formatCause(failure, List.of());
    }
    DeviationFinder finder = new DeviationFinder(model, baseline, replayer);
    Optional<Deviation> deviation =
        failure instanceof Anomaly ? finder.findDeviation(trace) : Optional.empty();
    return deviation.isPresent()
        ? explainDeviation(failure, deviation.get(), finder)
        : explainFailure(failure, trace, finder);
  }

  /**
   * If any statement can crash the target by chance, every removal lowers the rate, and so every
   * step would seem needed.
   */
  private boolean failsUnderPlainLoad(Failure failure, Replayer replayer)
      throws InterruptedException {
    List<Step> steps =
        IntStream.range(0, PLAIN_TRANSACTION_COUNT)
            .boxed()
            .flatMap(index -> baseline.buildSchedule("r1k w1k c1", index).stream())
            .toList();
    return new Experiments(replayer, ReplayMode.ACCELERATED, Oracle.forFailure(failure, model))
        .findHit(steps, 1)
        .isPresent();
  }

  /** A random abort can add a phenomenon that the failure does not need. */
  private Trace recordWithoutRandomAborts(Counterexample reduced, Replayer replayer)
      throws InterruptedException {
    Optional<Occurrence> hit = Optional.empty();
    if (reduced.failure() instanceof Anomaly
        && reduced.steps().stream().anyMatch(step -> step.reply() instanceof Reply.Failure)) {
      hit =
          new Experiments(
                  replayer, ReplayMode.ACCELERATED, Oracle.forFailure(reduced.failure(), model))
              .findHit(reduced.steps(), 1);
    }
    return hit.map(Occurrence::trace).orElseGet(() -> new Trace(reduced.steps()));
  }

  /** Minimizes a failure without a known deviation, which its minimal schedule may then show. */
  private Cause explainFailure(Failure failure, Trace trace, DeviationFinder finder)
      throws InterruptedException {
    Optional<Explanation> result =
        analyzeOccurrence(
            new Occurrence(trace, List.of()),
            Oracle.forFailure(failure, model),
            finder.replayer(),
            failure instanceof Anomaly ? Effort.REUSED_PROCESS : Effort.FAILING_PROCESSES);
    if (result.isEmpty()) {
      return CauseFormatter.formatProvisionalCause(failure);
    }
    Occurrence minimal = result.get().occurrence();
    Optional<Deviation> deviation =
        failure instanceof Anomaly ? finder.findDeviation(minimal.trace()) : Optional.empty();
    if (deviation.isEmpty() && !TargetFailure.FATAL_NAMES.contains(failure.anomaly())) {
      Optional<Deviation> damage = finder.findEarlierDamage(minimal, begin);
      if (damage.isPresent()
          && analyzeDeviation(damage.get(), finder).filter(result.get()::followsFrom).isPresent()) {
        deviation = damage;
      }
    }
    return deviation.isPresent()
        ? explainDeviation(failure, deviation.get(), finder)
        : CauseFormatter.formatCause(failure, result.get().needs());
  }

  private Cause explainDeviation(Failure failure, Deviation first, DeviationFinder finder)
      throws InterruptedException {
    Phenomenon phenomenon = first.phenomenon();
    String variant = CauseFormatter.formatVariant(failure, first);
    if (phenomenon == Phenomenon.CYCLE && baseline.ignoresAntiDependencies(finder.replayer())) {
      return CauseFormatter.formatUnprotectedReads(variant);
    }
    Optional<Explanation> analyzed = analyzeDeviation(first, finder);
    if (analyzed.isEmpty()) {
      return CauseFormatter.formatCause(
          phenomenon, Explanation.forRareOccurrence(first.occurrence()), variant);
    }
    Explanation result = analyzed.get();
    Optional<Deviation> damage = finder.findEarlierDamage(result.occurrence(), begin);
    analyzed =
        damage.isPresent()
            ? analyzeDeviation(damage.get(), finder).filter(result::followsFrom)
            : Optional.empty();
    if (analyzed.isPresent()) {
      phenomenon = damage.orElseThrow().phenomenon();
      result = analyzed.get();
    }
    Set<Phenomenon> visited = EnumSet.of(phenomenon);
    while (true) {
      Optional<Deviation> basic =
          finder.generalizeDeviation(new Deviation(phenomenon, result.occurrence()));
      analyzed =
          basic.isPresent() && visited.add(basic.get().phenomenon())
              ? analyzeDeviation(basic.get(), finder).filter(result::sharesTrigger)
              : Optional.empty();
      if (analyzed.isEmpty()) {
        break;
      }
      phenomenon = basic.orElseThrow().phenomenon();
      result = analyzed.get();
    }
    return CauseFormatter.formatCause(phenomenon, result, variant);
  }

  private Optional<Explanation> analyzeDeviation(Deviation deviation, DeviationFinder finder)
      throws InterruptedException {
    return analyzeOccurrence(
        deviation.occurrence(),
        finder.createDetector().createOracle(deviation.phenomenon()),
        finder.replayer(),
        Effort.REUSED_PROCESS);
  }

  private Optional<Explanation> analyzeOccurrence(
      Occurrence recorded, Oracle oracle, Replayer replayer, Effort firstEffort)
      throws InterruptedException {
    boolean sleeps = Schedule.fromSteps(recorded.trace().getSteps()).hasLongSleep();
    for (Effort effort : List.of(sleeps ? Effort.SLEEPING : firstEffort, Effort.FRESH_PROCESSES)) {
      Optional<Explanation> result =
          new Analysis(recorded, oracle, replayer, effort, target, begin).findNeeds();
      if (result.isPresent()) {
        return result;
      }
    }
    return Optional.empty();
  }
}

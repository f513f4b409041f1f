package isofarm.shrinker.reduction;

import isofarm.checker.Checker;
import isofarm.execution.replay.Replay;
import isofarm.history.finding.FaultContext;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.FaultCuts;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Renaming;
import isofarm.shrinker.schedule.Rewrites;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import isofarm.shrinker.trial.FailureMatcher;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reduces a finding whose history has faults. Each replay waits for restarts and for the target's
 * timeouts, so this search minimizes their number and not their length. It is probabilistic delta
 * debugging (Wang et al., FSE 2021): each unit has a probability of being needed, each replay
 * removes the set with the highest expected gain, and a miss raises that set's probabilities.
 */
public final class FaultReducer {
  /** Above this probability a unit is kept. A miss of a single removal gives 1. */
  private static final double SETTLED_PROBABILITY = 0.9;

  /** The replays of a reduction at effort 0. The check of 1-minimality continues from there. */
  private static final int FIRST_REPLAY_LIMIT = 100;

  /** From this size on, any anomaly is a hit, as it will be in the check of 1-minimality. */
  private static final int SMALL_OPERATION_COUNT = 10;

  /** A candidate without a sleep can hit by chance. */
  private static final int SLEEP_REMOVAL_HIT_COUNT = 2;

  /**
   * A class of units, with the expected number of them that a failure needs, and the highest
   * probability for one.
   */
  private enum Prior {
    FAULT(2.5, 0.6),
    SLEEP(1, 0.5),
    TASK(0.6, 0.3),
    WRITER(0.7, 0.15),
    READER(0.2, 0.05),
    WRITE(0.6, 0.15),
    READ(0.1, 0.03);

    private final double expectedCount;
    private final double highestProbability;

    Prior(double expectedCount, double highestProbability) {
      this.expectedCount = expectedCount;
      this.highestProbability = highestProbability;
    }
  }

  private final SearchContext context;
  private final Consumer<Recording> gainListener;
  private final LongSet triedHashes = new LongOpenHashSet();
  private ReplayMode mode;
  private boolean hasHit;
  private Recording current;

  /** {@code gainListener} gets only recordings of fresh instances. */
  public FaultReducer(SearchContext context, Recording start, Consumer<Recording> gainListener) {
    this.context = context;
    this.gainListener = gainListener;
    current = start;
    // With one node, reuse saves only every second start, and recovery reads the files of earlier
    // replays.
    mode =
        context.effort() == 0
                && start.failure() instanceof Anomaly
                && Transactions.splitSteps(start.schedule().getSteps())
                    .getFaults()
                    .hasSeveralNodes()
            ? ReplayMode.ACCELERATED
            : ReplayMode.FRESH;
  }

  /** Returns nothing if no cut reproduces. Stops early at a recording that has no fault. */
  public Optional<Recording> reduceFinding(ReductionCache cache) throws InterruptedException {
    if (adoptCutWithoutFaults()) {
      return Optional.of(current);
    } else if (!adoptFirstCut()) {
      return Optional.empty();
    }
    Recording cut = current;
    Optional<Recording> cached = cache.findReduction(cut);
    if (cached.isPresent()) {
      return cached;
    }
    removeUnits(
        roots -> {
          List<Unit> outages = FaultCuts.listOutages(current.schedule(), roots);
          return outages.size() > 1 ? outages.stream() : Stream.empty();
        });
    removeUncitedKeys();
    removeUnits(
        roots ->
            roots.stream()
                .flatMap(root -> root.isCited() ? root.children().stream() : Stream.of(root)));
    removeUnits(
        roots ->
            roots.stream()
                .filter(root -> !root.isCited() && root.children().size() > 1)
                .flatMap(root -> root.children().stream()));
    removeCitedUnits();
    replaceSpecialSteps();
    cache.putReduction(cut, current);
    return Optional.of(current);
  }

  /**
   * Returns a fresh recording with few nodes and short names, or nothing if no form of the start
   * fails on a fresh instance.
   */
  public Optional<Recording> simplifyRecording() throws InterruptedException {
    if (current.isHang()) {
      return Optional.of(current);
    }
    Recording start = current;
    while (adoptAnyCandidate(FaultEdits.listNodeMerges(current.schedule()))) {
      // Each merge leaves sessions on one node fewer.
    }
    Schedule renamed = FaultEdits.renameSessionsAndValues(current.schedule());
    mode = ReplayMode.FRESH;
    return adoptAnyCandidate(List.of(Renaming.renameKeys(renamed, key -> true), renamed))
        ? Optional.of(current)
        : context.verifyRecording(start);
  }

  /** A simplification must fail twice, since it is not worth a less reliable case. */
  private boolean adoptAnyCandidate(List<Schedule> candidates) throws InterruptedException {
    triedHashes.clear();
    for (Schedule candidate : candidates) {
      if (adoptCandidate(candidate, 2)) {
        return true;
      }
    }
    return false;
  }

  /** Uses plain steps where they suffice. The others are part of the cause. */
  private void replaceSpecialSteps() throws InterruptedException {
    triedHashes.add(current.schedule().hashActions());
    adoptCandidate(Rewrites.removeRaces(current.schedule()), 1);
    for (Step step : current.schedule().getSteps()) {
      if (step.hasVerb(Verb.YIELDS)) {
        adoptCandidate(
            Rewrites.removeYields(current.schedule(), session -> session == step.session()), 1);
      }
    }
    adoptCandidate(FaultEdits.replaceDeletes(current.schedule()), 1);
    adoptCandidate(FaultEdits.replaceScans(current.schedule(), listCitedKeys(current)), 1);
    if (current.schedule().getSteps().stream().anyMatch(FaultContext::hasLongValue)) {
      adoptCandidate(Renaming.renameValues(current.schedule(), write -> true), 1);
    }
  }

  /** A frequent bug that needs no fault has sightings next to every fault. */
  private boolean adoptCutWithoutFaults() throws InterruptedException {
    if (!(current.failure() instanceof Anomaly)) {
      return false;
    }
    Schedule cut = new FaultCuts(current).cutWithoutFaults();
    Optional<Recording> hit =
        matchReplay(cut, context.runner().runReplay(cut, ReplayMode.ACCELERATED));
    current = hit.orElse(current);
    return hit.isPresent();
  }

  /**
   * A cut that fails on a reused instance, but not twice in a row, depends on a role that its own
   * faults move, such as the leader's. The reduction then uses fresh instances.
   */
  private boolean adoptFirstCut() throws InterruptedException {
    boolean isReused = mode == ReplayMode.ACCELERATED;
    // On a cluster, the reduction of a dense cut costs as much as those of three other findings.
    List<Supplier<Schedule>> cuts =
        new FaultCuts(current)
            .listCuts(isReused ? -1 : (int) Math.pow(context.getEffortFactor(), 2));
    for (int attempt = 0; attempt <= context.effort(); attempt++) {
      triedHashes.clear();
      for (Supplier<Schedule> cut : cuts) {
        if (adoptCandidate(cut.get(), isReused ? 2 : 1)) {
          return true;
        }
      }
    }
    mode = ReplayMode.FRESH;
    return isReused && hasHit && adoptFirstCut();
  }

  private void removeUnits(Function<List<Unit>, Stream<Unit>> selector)
      throws InterruptedException {
    Map<Integer, Double> probabilitiesById = new HashMap<>();
    while (current.schedule().hasFault()) {
      Schedule schedule = current.schedule();
      List<Unit> units =
          selector.apply(UnitTree.listRoots(current)).filter(unit -> !unit.isCited()).toList();
      Map<Prior, Long> counts =
          units.stream().collect(Collectors.groupingBy(this::classifyUnit, Collectors.counting()));
      ToDoubleFunction<Unit> getProbability =
          unit -> {
            Prior prior = classifyUnit(unit);
            return probabilitiesById.computeIfAbsent(
                schedule.getId(unit.getFirstIndex()),
                id ->
                    Math.min(
                        prior.highestProbability,
                        prior.expectedCount / counts.getOrDefault(prior, 1L)));
          };
      List<Unit> removed = new ArrayList<>();
      double hitProbability = 1;
      for (Unit unit : units.stream().sorted(Comparator.comparingDouble(getProbability)).toList()) {
        double probability = getProbability.applyAsDouble(unit);
        if (probability < SETTLED_PROBABILITY
            && (removed.size() + 1) * (1 - probability) > removed.size()) {
          removed.add(unit);
          hitProbability *= 1 - probability;
        }
      }
      if (removed.isEmpty()) {
        return;
      }
      boolean removesSleep = removed.stream().anyMatch(unit -> classifyUnit(unit) == Prior.SLEEP);
      if (!adoptCandidate(
          schedule.removeUnits(removed), removesSleep ? SLEEP_REMOVAL_HIT_COUNT : 1)) {
        for (Unit unit : removed) {
          probabilitiesById.put(
              schedule.getId(unit.getFirstIndex()),
              getProbability.applyAsDouble(unit) / (1 - hitProbability));
        }
      }
    }
  }

  /** Most failures need no key outside their proof, which one replay shows. */
  private void removeUncitedKeys() throws InterruptedException {
    Schedule schedule = current.schedule();
    List<String> keys = listCitedKeys(current);
    Predicate<Unit> isUnrelated =
        operation ->
            keys.stream()
                .noneMatch(schedule.getStep(operation.getFirstIndex()).request()::coversKey);
    List<Unit> units =
        UnitTree.listUnits(current).stream()
            .filter(unit -> !unit.isCited())
            .filter(
                unit ->
                    unit.kind() == Unit.Kind.TRANSACTION
                        ? unit.children().stream().allMatch(isUnrelated)
                        : unit.kind() == Unit.Kind.OPERATION && isUnrelated.test(unit))
            .toList();
    if (schedule.hasFault()) {
      adoptCandidate(schedule.removeUnits(units), 1);
    }
  }

  private Prior classifyUnit(Unit unit) {
    Step first = current.schedule().getStep(unit.getFirstIndex());
    return switch (unit.kind()) {
      case FAULT -> first.action().startsFault() ? Prior.FAULT : Prior.READER;
      case BACKGROUND -> first.isRequest() ? Prior.TASK : Prior.SLEEP;
      case TRANSACTION ->
          unit.children().stream().anyMatch(Unit::changesState) ? Prior.WRITER : Prior.READER;
      case OPERATION -> unit.changesState() ? Prior.WRITE : Prior.READ;
    };
  }

  /** Replays only the removals after which the recorded replies still show an anomaly. */
  private void removeCitedUnits() throws InterruptedException {
    for (Unit unit : UnitTree.listUnits(current)) {
      Schedule candidate = current.schedule().removeUnits(List.of(unit));
      if (unit.isCited()
          && current.schedule().hasFault()
          && Checker.checkSteps(candidate.getSteps(), context.model()).anomalies().stream()
              .anyMatch(anomaly -> !anomaly.anomaly().equals("garbage-read"))
          && adoptCandidate(candidate, 1)) {
        removeUnits(
            roots ->
                roots.stream()
                    .flatMap(root -> root.isCited() ? root.children().stream() : Stream.of(root)));
        removeCitedUnits();
        return;
      }
    }
  }

  /** Adopts {@code edited} if it is new and fails {@code hitCount} times in a row. */
  private boolean adoptCandidate(Schedule edited, int hitCount) throws InterruptedException {
    Schedule candidate = FaultEdits.mergeSleeps(edited);
    if (triedHashes.size() > FIRST_REPLAY_LIMIT * context.getEffortFactor()
        || !triedHashes.add(candidate.hashActions())) {
      return false;
    }
    Optional<Recording> hit = Optional.of(current);
    for (int count = 0; count < hitCount && hit.isPresent(); count++) {
      hit = matchReplay(candidate, context.runner().runReplay(candidate, mode));
      hasHit |= hit.isPresent();
    }
    hit.ifPresent(
        recording -> {
          current = recording;
          triedHashes.add(recording.schedule().hashActions());
          if (mode == ReplayMode.FRESH) {
            gainListener.accept(recording);
          }
        });
    return hit.isPresent();
  }

  /**
   * Which transactions prove a lost write depends on the reads that remain, so its key identifies
   * it.
   */
  private Optional<Recording> matchReplay(Schedule candidate, Replay replay) {
    boolean isSmall = current.toCounterexample().countOperations() <= SMALL_OPERATION_COUNT;
    return new FailureMatcher(context.model(), current, FailureMatcher.Criterion.OWN_PROOF)
        .matchReplay(candidate, replay)
        .or(
            () ->
                new FailureMatcher(context.model(), current, FailureMatcher.Criterion.ANY)
                    .matchReplay(candidate, replay)
                    .filter(
                        other ->
                            other.failure() instanceof Anomaly
                                && (isSmall
                                    || !Collections.disjoint(
                                        listCitedKeys(other), listCitedKeys(current)))));
  }

  private static List<String> listCitedKeys(Recording recording) {
    return recording.failure().proof().listEvidence().stream().map(Observation::key).toList();
  }
}

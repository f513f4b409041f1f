package isofarm.shrinker.cause;

import isofarm.base.EnumNames;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Cause;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.PreemptionExperiment.Outcome;
import isofarm.shrinker.feature.TriggerCondition;
import isofarm.shrinker.feature.WorkloadFeature;
import isofarm.shrinker.feature.WorkloadFeature.Rank;
import isofarm.shrinker.phenomenon.Phenomenon;
import isofarm.shrinker.reduction.SearchContext;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.Neighborhood;
import isofarm.shrinker.trial.Oracle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The experiments that find the cause of one reduced finding.
 *
 * @param lossesByCause the results of the build's {@link LossExperiment}s, by key and variant
 */
record Classification(
    SearchContext context,
    SymptomFinder finder,
    Recording reduced,
    Map<String, Optional<ConsistencyModel>> lossesByCause) {
  /** 40 statements: several times as many as a reduced crash has. */
  private static final int PLAIN_TRANSACTION_COUNT = 10;

  private static final int LONG_SLEEP_MILLIS = 10_000;

  Cause findCause() throws InterruptedException {
    Symptom failure = new Symptom(null, reduced);
    if (failsUnderPlainLoad(failure)) {
      return formatCause(new Explanation(failure, List.of()));
    }
    if (reduced.schedule().hasPreemption()) {
      return explainPreemptions(failure);
    }
    Symptom first = findFirstSymptom(recordWithoutRandomAborts(failure));
    if (reduced.isRepeated()) {
      // Each experiment takes hundreds of repetitions, and the reduction has run those that matter.
      return CauseFormatter.formatCause(
          new Explanation(failure, listReducedConditions(failure)),
          reduced.failure(),
          first.formatName(),
          finder.listConditionNames(first));
    }
    return first.phenomenon() == null ? explainFailure(first) : explainPhenomenon(first);
  }

  /** The location names the bug, and an edit of the statements would move that location. */
  private Cause explainPreemptions(Symptom failure) throws InterruptedException {
    PreemptionExperiment.Result result = PreemptionExperiment.runExperiment(context, reduced);
    if (result.suspension() != null) {
      return testRaceForLoss(explainLocation(failure, result.suspension()));
    }
    TriggerCondition timing =
        switch (result.outcome()) {
          // In a schedule with any preemption, each step waits for the background work it starts.
          case NEEDLESS -> PreemptionConditions.BACKGROUND_WORK;
          case DELAY -> PreemptionConditions.DELAY;
          default -> new TriggerCondition(WorkloadFeature.CHANCE);
        };
    if (reduced.schedule().hasFault()) {
      // The faults name the group, as they do for the same failure without a preemption.
      Symptom symptom = finder.findSymptom(reduced);
      return result.outcome() == Outcome.RARE
          ? formatRareCause(symptom)
          : formatCause(new Explanation(symptom, listReducedConditions(symptom)));
    }
    // Without a location, the conditions alone would match the slices of every other bug.
    Explanation explanation = new Explanation(failure, List.of(timing));
    return CauseFormatter.formatCause(
        explanation,
        reduced.failure(),
        CauseFormatter.formatPreemptionVariant(explanation),
        finder.listConditionNames(failure));
  }

  /** Faults that have ended before {@code suspension} only prepare the data for its race. */
  private Cause explainLocation(Symptom failure, Suspension suspension) {
    List<TriggerCondition> own =
        PreemptionConditions.listConditions(reduced.schedule(), suspension);
    List<TriggerCondition> all =
        Stream.concat(listReducedConditions(failure).stream(), own.stream()).toList();
    boolean followsFaults =
        failure.locateCore().trace().getFaults().getEndIndexesByFault().values().stream()
            .allMatch(endIndex -> endIndex < suspension.originIndex());
    return CauseFormatter.formatCause(
        new Explanation(failure, followsFaults ? own : all),
        reduced.failure(),
        CauseFormatter.formatPreemptionVariant(new Explanation(failure, all)),
        all.stream().map(TriggerCondition::formatName).sorted().toList());
  }

  /**
   * A key that the proof does not cite can serve only to set up a wait or a deadlock, and show
   * another bug of the build earlier. Its phenomena count only if the cited keys have none.
   */
  private Symptom findFirstSymptom(Recording recording) throws InterruptedException {
    Symptom cited = recording.schedule().hasFault() ? null : finder.findCitedSymptom(recording);
    return cited != null && cited.phenomenon() != null ? cited : finder.findSymptom(recording);
  }

  /**
   * If any statement can crash the target by chance, every removal lowers the rate, and so every
   * step would seem needed.
   */
  private boolean failsUnderPlainLoad(Symptom failure) throws InterruptedException {
    List<Step> steps =
        IntStream.range(0, PLAIN_TRANSACTION_COUNT)
            .boxed()
            .flatMap(
                index -> BuildProbes.parseNotation("r1k w1k c1", context.begin(), index).stream())
            .toList();
    return reduced.failure() instanceof TargetFailure.Crash
        && finder.replayOnce(failure, Schedule.fromSteps(steps)).isPresent();
  }

  /** A random abort can add a phenomenon that the failure does not need. */
  private Recording recordWithoutRandomAborts(Symptom failure) throws InterruptedException {
    return reduced.failure() instanceof Anomaly
            && !reduced.isCostly()
            && reduced.schedule().getSteps().stream()
                .anyMatch(step -> step.reply() instanceof Reply.Failure)
        ? finder.replayOnce(failure, reduced.schedule()).orElse(reduced)
        : reduced;
  }

  /** Minimizes a failure without a known phenomenon, which its minimal schedule may then show. */
  private Cause explainFailure(Symptom failure) throws InterruptedException {
    Optional<Explanation> result = analyzeSymptom(failure);
    if (result.isEmpty()) {
      return reduced.schedule().hasFault()
          ? formatRareCause(failure)
          : CauseFormatter.formatProvisionalCause(reduced.failure());
    }
    Symptom minimal = finder.findSymptom(result.get().symptom().recording());
    if (minimal.phenomenon() != null) {
      return explainPhenomenon(minimal);
    }
    Explanation earliest =
        TargetFailure.FATAL_NAMES.contains(reduced.failure().anomaly())
            ? result.get()
            : findEarliestEffect(result.get());
    return formatCause(result.get(), generalizeExplanation(earliest), "");
  }

  private Cause explainPhenomenon(Symptom first) throws InterruptedException {
    if (first.phenomenon() == Phenomenon.CYCLE && finder.probes().ignoresAntiDependencies()) {
      // Every experiment would reach the plain cycle, so only untested features can show other
      // bugs.
      List<TriggerCondition> untested =
          TriggerCondition.listConditions(first.locateCore(), context.begin()).stream()
              .filter(
                  each ->
                      each.feature().rank == Rank.STATE
                          && each.feature() != WorkloadFeature.REUSED_SESSION)
              .toList();
      return CauseFormatter.formatUnprotectedReads(
          CauseFormatter.formatVariant(
              reduced,
              new Explanation(
                  first,
                  untested.stream().min(Comparator.comparing(TriggerCondition::feature)).stream()
                      .toList())),
          first);
    }
    Optional<Explanation> result = analyzeSymptom(first);
    return result.isEmpty()
        ? formatRareCause(first)
        : formatCause(
            result.get(),
            generalizeExplanation(findEarliestEffect(result.get())),
            nameReplacedRead(first, result.get().symptom()));
  }

  /**
   * Replacing the incorrect read by a {@code GET} can reach another bug; replacing a witness
   * cannot.
   */
  private static String nameReplacedRead(Symptom first, Symptom simplest) {
    return Stream.of(Verb.GETFORUPDATE, Verb.SCAN)
        .filter(verb -> first.hasCoreVerb(verb) && !simplest.hasCoreVerb(verb))
        .findFirst()
        .map(verb -> "/replaced-" + EnumNames.formatName(verb))
        .orElse("");
  }

  /** Returns the explanation of the first incorrect read from which {@code result} follows. */
  private Explanation findEarliestEffect(Explanation result) throws InterruptedException {
    Optional<Symptom> read = finder.findFirstIncorrectRead(result.symptom());
    return read.isEmpty()
        ? result
        : analyzeSymptom(read.get()).filter(result::followsFrom).orElse(result);
  }

  /** Follows the same trigger to ever more basic phenomena. */
  private Explanation generalizeExplanation(Explanation start) throws InterruptedException {
    Set<@Nullable Phenomenon> visited = new HashSet<>();
    Explanation result = start;
    while (result.symptom().phenomenon() != null && visited.add(result.symptom().phenomenon())) {
      Symptom basic = finder.generalizeSymptom(result.symptom());
      if (basic.phenomenon() != null && !visited.contains(basic.phenomenon())) {
        result = analyzeSymptom(basic).filter(result::sharesTrigger).orElse(result);
      }
    }
    return result;
  }

  private Optional<Explanation> analyzeSymptom(Symptom symptom) throws InterruptedException {
    Oracle oracle = finder.createOracle(symptom);
    ReplayMode mode =
        mayNeedProcessAge(symptom.recording().schedule())
            ? ReplayMode.FRESH
            : context.chooseMode(symptom.recording());
    Optional<Explanation> result = new Analysis(context, symptom, oracle, mode).explainSymptom();
    return result.isPresent() || mode == ReplayMode.FRESH
        ? result
        : new Analysis(context, symptom, oracle, ReplayMode.FRESH).explainSymptom();
  }

  /** On a reused instance a periodic timer has another phase in each replay, and hides any edit. */
  private static boolean mayNeedProcessAge(Schedule schedule) {
    return Neighborhood.hasMembers(schedule)
        && !schedule.hasFault()
        && schedule.hasAction(
            action -> action instanceof Action.Sleep sleep && sleep.millis() >= LONG_SLEEP_MILLIS);
  }

  /** Returns the conditions whose removal the reduction has rejected, and that set a bug apart. */
  private List<TriggerCondition> listReducedConditions(Symptom symptom) {
    return TriggerCondition.listConditions(symptom.locateCore(), context.begin()).stream()
        .filter(
            each ->
                switch (each.feature()) {
                  case FAULT, UNREACHABLE_NODE, DEADLOCK -> true;
                  case RACE ->
                      !reduced.schedule().hasFault() || !reduced.schedule().hasSeveralNodes();
                  default -> each.feature().isVolume() && !reduced.schedule().isShort();
                })
        .toList();
  }

  private Cause formatRareCause(Symptom symptom) throws InterruptedException {
    List<TriggerCondition> conditions = new ArrayList<>(listReducedConditions(symptom));
    conditions.add(new TriggerCondition(WorkloadFeature.CHANCE));
    return CauseFormatter.markFaultsUntested(
        formatCause(new Explanation(symptom, conditions)), conditions);
  }

  private Cause formatCause(Explanation result) throws InterruptedException {
    return formatCause(result, result, "");
  }

  /**
   * The key comes from the most {@code basic} explanation. The step to it can reach another bug, so
   * the finding's {@code own} explanation gives the variant, and is what later slices resemble.
   */
  private Cause formatCause(Explanation own, Explanation basic, String variantSuffix)
      throws InterruptedException {
    Cause cause =
        CauseFormatter.formatCause(
            basic,
            reduced.failure(),
            CauseFormatter.formatVariant(reduced, own) + variantSuffix,
            finder.listConditionNames(own.symptom()));
    return basic.symptom().phenomenon() == Phenomenon.STALE_READ
            && !reduced.failure().anomaly().equals("lost-commit")
        ? testForLoss(cause, basic.symptom())
        : cause;
  }

  /** One race can lose a write in one schedule and delay it in another, so no result is reused. */
  private Cause testRaceForLoss(Cause cause) throws InterruptedException {
    if (reduced.failure().anomaly().equals("lost-commit")) {
      return cause;
    }
    Symptom first = finder.findCitedSymptom(reduced);
    return first.phenomenon() != Phenomenon.STALE_READ
        ? cause
        : new LossExperiment(context, first, finder.createOracle(first))
            .proveLoss()
            .map(model -> CauseFormatter.markLoss(cause, model))
            .orElse(cause);
  }

  private Cause testForLoss(Cause cause, Symptom staleRead) throws InterruptedException {
    String key = cause.key() + " " + cause.variant();
    Optional<ConsistencyModel> violated = lossesByCause.getOrDefault(key, Optional.empty());
    if (!lossesByCause.containsKey(key)) {
      LossExperiment experiment =
          new LossExperiment(context, staleRead, finder.createOracle(staleRead));
      violated = experiment.proveLoss();
      if (experiment.isDecided()) {
        lossesByCause.put(key, violated);
      }
    }
    return violated.map(model -> CauseFormatter.markLoss(cause, model)).orElse(cause);
  }
}

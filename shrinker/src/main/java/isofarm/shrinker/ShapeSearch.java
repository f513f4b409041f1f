package isofarm.shrinker;

import isofarm.base.EnumNames;
import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Cuts;
import isofarm.shrinker.edit.IndexedHistory;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Units;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reduces one sighting with accelerated replays and names its shape. */
final class ShapeSearch {
  /** A shape, and the recording that it describes if the reduction finished. */
  record Shape(String group, String variant, @Nullable Recording reduced) {
    String getName() {
      return group + "|" + variant;
    }
  }

  /** Is asked after each replay. */
  interface Budget {
    boolean isExceeded(ReplayCost cost, boolean isReproduced);
  }

  private static final int CUT_ATTEMPTS = 3;

  /** A longer cut could not be reduced within the statements that a sighting gets. */
  private static final int MAXIMUM_CUT_STEPS = 2000;

  /** The shapes per family among which sightings without a normal form are spread. */
  private static final int NOVEL_BUCKET_COUNT = 2;

  /**
   * A variant is the first of these that the symptom, or else the proof, has; rarer verbs come
   * first.
   */
  private static final List<Verb> VARIANT_VERBS =
      List.of(Verb.DELETE, Verb.GETFORUPDATE, Verb.SCAN);

  /** The reproduction rate of a removal that the second reduction of a new shape assumes. */
  private static final double RECHECK_RATE = 0.9;

  private final TrialRunner runner;
  private final ConsistencyModel model;
  private final Predicate<String> isKnownShape;
  private @Nullable Reduction reduction;
  private @Nullable Shape latestShape;

  ShapeSearch(
      Replayer replayer, Budget budget, ConsistencyModel model, Predicate<String> isKnownShape) {
    this.isKnownShape = isKnownShape;
    runner =
        new TrialRunner(
            replayer,
            cost -> {
              if (budget.isExceeded(cost, reduction != null)) {
                throw new BudgetExceededException();
              }
            });
    this.model = model;
  }

  ReplayCost getCost() {
    return runner.getCost();
  }

  /** {@code featureHash} separates sightings about which the replays tell nothing. */
  Shape findShape(IndexedHistory history, Anomaly anomaly, int featureHash)
      throws InterruptedException {
    try {
      AnomalyMatcher matcher =
          new AnomalyMatcher(
              model, new Recording(history.getSchedule(), anomaly), Criterion.OWN_TYPE);
      Optional<CutSearch.Hit> hit =
          new CutSearch(runner, matcher, EnumSet.of(ReplayMode.ACCELERATED), CUT_ATTEMPTS)
              .searchCuts(new Cuts(history, anomaly.proof()), MAXIMUM_CUT_STEPS);
      if (hit.isPresent()) {
        reduction =
            new Reduction(
                runner, model, hit.get().recording(), ReplayMode.ACCELERATED, unused -> {});
        latestShape = reduceToShape(reduction);
        if (!isKnownShape.test(latestShape.getName())) {
          // One disturbed replay leaves a needless step, and a false shape costs a whole shrink.
          reduction.expectRate(RECHECK_RATE);
          if (reduction.calibrateAttempts()) {
            latestShape = reduceToShape(reduction);
          } else {
            // The cut reproduced by chance, so every step of it seemed to be needed.
            latestShape = null;
            reduction = null;
          }
        }
      }
    } catch (BudgetExceededException e) {
      // The sighting is novel, since nothing shows that it is a known bug.
    }
    if (latestShape != null) {
      return latestShape;
    }
    return new Shape(
        nameFamily(history.getSchedule().getSteps(), history.getTransactions(), anomaly)
            + (reduction == null ? "+unreproduced" : "+unreduced"),
        Integer.toString(Math.floorMod(featureHash, NOVEL_BUCKET_COUNT)),
        null);
  }

  /** Returns the first symptom of a sighting that is not reduced, or else its anomaly type. */
  static String nameFamily(List<Step> steps, Transactions transactions, Anomaly anomaly) {
    return SightingFeatures.listSymptoms(steps, transactions, anomaly).stream()
        .map(symptom -> EnumNames.formatName(symptom.kind()))
        .findFirst()
        .orElse(anomaly.anomaly());
  }

  private static Shape reduceToShape(Reduction reduction) throws InterruptedException {
    DeltaDebugger debugger = new DeltaDebugger(reduction, /* isExhaustive= */ false);
    do {
      debugger.removeUncitedUnits();
    } while (reduction.adoptCheckerType());
    if (!new Units(reduction.getCurrent()).listTriggerUnits().isEmpty()) {
      // The remaining units are a trigger only if a miss is not simply common for this schedule.
      reduction.calibrateAttempts();
      if (reduction.isIntermittent()) {
        debugger.removeUncitedUnits();
      }
    }
    Recording beforeSimplifying = reduction.getCurrent();
    new Simplifier(reduction).simplifyInterleaving();
    if (!reduction.getCurrent().equals(beforeSimplifying)) {
      debugger.removeUncitedUnits();
    }
    NormalForm form = NormalForm.normalizeCase(reduction);
    String group = Grouping.computeGroupKey(form);
    String details = Grouping.computeDetailedKey(form);
    return new Shape(
        group,
        details.equals(group) ? nameVariant(reduction.getCurrent(), form) : details,
        reduction.getCurrent());
  }

  /**
   * Names one property that normalization discarded. If a replacement reached a common bug, the
   * rare one still gets its own upload; one property, not the set of them, keeps the shapes few.
   */
  private static String nameVariant(Recording reduced, NormalForm form) {
    List<Observation> evidence = reduced.anomaly().proof().listEvidence();
    if (form.dependsOnKeys()) {
      return evidence.stream()
          .map(observation -> SightingFeatures.classifyText(observation.key()))
          .max(Comparator.naturalOrder())
          .orElse("");
    }
    if (NormalForm.countWaits(form.recording()) < NormalForm.countWaits(reduced)) {
      return "waits";
    }
    List<Verb> verbs =
        NormalForm.listSymptoms(reduced, form.doReadsWait()).stream()
            .findFirst()
            .filter(
                symptom -> form.doReadsWait() || symptom.kind() != Symptom.Kind.MISSED_LOCK_WAIT)
            .map(
                symptom ->
                    List.of(symptom.write().request().verb(), symptom.access().request().verb()))
            .orElse(evidence.stream().map(Observation::verb).toList());
    for (Verb verb : VARIANT_VERBS) {
      if (verbs.contains(verb)) {
        return verb.name();
      }
    }
    return reduced.anomaly().proof().cycle().size() > 2
        ? "long-cycle"
        : reduced.anomaly().anomaly();
  }
}

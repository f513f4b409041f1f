package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Observation;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.scheduler.replay.ReplayMode;
import isofarm.shrinker.AnomalyMatcher.Criterion;
import isofarm.shrinker.edit.Cuts;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Units;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reduces one sighting with accelerated replays and names its shape. */
final class ShapeSearch {
  /** A shape, and the recording that it describes if a cut reproduced. */
  record Shape(String name, @Nullable Recording reduced) {}

  /** Thrown by the runner's cost listener to end the search. */
  static final class BudgetExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private static final int CUT_ATTEMPTS = 3;

  /** The shapes per anomaly type among which sightings without a normal form are spread. */
  private static final int NOVEL_BUCKET_COUNT = 4;

  /** A variant is the first of these that the reduced schedule has; rarer verbs come first. */
  private static final List<Verb> VARIANT_VERBS =
      List.of(Verb.DELETE, Verb.GETFORUPDATE, Verb.SCAN, Verb.PUT);

  private final TrialRunner runner;
  private final ConsistencyModel model;
  private @Nullable Reduction reduction;

  ShapeSearch(TrialRunner runner, ConsistencyModel model) {
    this.runner = runner;
    this.model = model;
  }

  /** {@code featureHash} separates sightings about which the replays tell nothing. */
  Shape findShape(Recording sighting, Transactions transactions, int featureHash)
      throws InterruptedException {
    try {
      AnomalyMatcher matcher = new AnomalyMatcher(model, sighting, Criterion.OWN_TYPE);
      Optional<CutSearch.Hit> hit =
          new CutSearch(runner, matcher, EnumSet.of(ReplayMode.ACCELERATED), CUT_ATTEMPTS)
              .searchCuts(new Cuts(sighting, transactions));
      if (hit.isPresent()) {
        reduction =
            new Reduction(
                runner, model, hit.get().recording(), ReplayMode.ACCELERATED, unused -> {});
        return reduceToShape(reduction);
      }
    } catch (BudgetExceededException e) {
      // The sighting is novel, since nothing shows that it is a known bug.
    }
    return new Shape(
        sighting.anomaly().anomaly()
            + (reduction == null ? "+unreproduced|" : "+unreduced|")
            + Math.floorMod(featureHash, NOVEL_BUCKET_COUNT),
        reduction == null ? null : reduction.getCurrent());
  }

  private static Shape reduceToShape(Reduction reduction) throws InterruptedException {
    DeltaDebugger debugger = new DeltaDebugger(reduction, /* isExhaustive= */ false);
    debugger.removeUncitedUnits();
    if (!new Units(reduction.getCurrent()).listTriggerUnits().isEmpty()) {
      // The remaining units are a trigger only if a miss is not simply common for this schedule.
      reduction.calibrateAttempts();
      if (reduction.isIntermittent()) {
        debugger.removeUncitedUnits();
      }
    }
    new Simplifier(reduction).simplifyInterleaving();
    NormalForm form = NormalForm.normalizeCase(reduction);
    return new Shape(
        Grouping.computeGroupKey(form) + "|" + nameVariant(reduction.getCurrent(), form),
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
    return VARIANT_VERBS.stream()
        .filter(verb -> evidence.stream().anyMatch(observation -> observation.verb() == verb))
        .findFirst()
        .orElse(Verb.APPEND)
        .name();
  }
}

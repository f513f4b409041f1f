package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.scheduler.replay.Replayer;
import isofarm.shrinker.ShapeSearch.BudgetExceededException;
import isofarm.shrinker.ShapeSearch.Shape;
import isofarm.shrinker.TriageResult.Offer;
import isofarm.shrinker.edit.Recording;
import isofarm.shrinker.edit.Schedule;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedSet;
import java.util.function.LongSupplier;

/**
 * Reduces sightings to shapes, so that uploads grow with the number of bugs and not with the number
 * of sightings. One instance serves one slot and campaign; it is not thread-safe.
 */
public final class Triage {
  /**
   * A started sighting may use this many statements after the budget has elapsed. Ending the search
   * makes it novel, so a common bug must normally be reduced within this allowance.
   */
  private static final int STATEMENT_ALLOWANCE = 5000;

  /** Signatures of long cycles are the only features that are not few. */
  private static final int MAXIMUM_FEATURE_COUNT = 100_000;

  private record Sighting(Anomaly anomaly, SortedSet<String> features) {}

  private record RankedSighting(Sighting sighting, int index, double rarity) {}

  private final ConsistencyModel model;
  private final LongSupplier nanoClock;

  /** For each feature, the number of triaged sightings that had it. */
  private final Object2IntOpenHashMap<String> featureCounts = new Object2IntOpenHashMap<>();

  /** Creates a triage that reads the time in nanoseconds from {@code nanoClock}. */
  public Triage(ConsistencyModel model, LongSupplier nanoClock) {
    this.model = model;
    this.nanoClock = nanoClock;
  }

  /**
   * Triages at least one of {@code sightings}, and more until {@code budget} has elapsed, those
   * with the rarest features first. Their proofs refer to {@code steps}.
   */
  public TriageResult triageSightings(
      List<Step> steps, List<Anomaly> sightings, Replayer replayer, Duration budget)
      throws InterruptedException {
    if (sightings.isEmpty()) {
      return new TriageResult(List.of(), 0);
    }
    long deadline = nanoClock.getAsLong() + budget.toNanos();
    Transactions transactions = Transactions.splitSteps(steps);
    Schedule schedule = Schedule.fromSteps(steps);
    Queue<RankedSighting> queue = rankSightings(steps, transactions, sightings);
    Map<String, Offer> offers = new LinkedHashMap<>();
    do {
      Sighting sighting = removeRarest(queue);
      countFeatures(sighting);
      Shape shape =
          new ShapeSearch(new TrialRunner(replayer, cost -> enforceBudget(cost, deadline)), model)
              .findShape(
                  new Recording(schedule, sighting.anomaly()),
                  transactions,
                  sighting.features().hashCode());
      Offer known = offers.get(shape.name());
      offers.put(
          shape.name(),
          known == null
              ? createOffer(steps, transactions, sighting.anomaly(), shape)
              : new Offer(
                  known.prefix(), known.shape(), known.reduced(), known.sightingCount() + 1));
    } while (!queue.isEmpty() && !isElapsed(deadline));
    return new TriageResult(List.copyOf(offers.values()), queue.size());
  }

  private Queue<RankedSighting> rankSightings(
      List<Step> steps, Transactions transactions, List<Anomaly> anomalies) {
    Queue<RankedSighting> queue =
        new PriorityQueue<>(
            Comparator.comparingDouble(RankedSighting::rarity)
                .reversed()
                .thenComparingInt(RankedSighting::index));
    for (Anomaly anomaly : anomalies) {
      Sighting sighting =
          new Sighting(anomaly, SightingFeatures.listFeatures(steps, transactions, anomaly));
      queue.add(new RankedSighting(sighting, queue.size(), computeRarity(sighting)));
    }
    return queue;
  }

  /** Rarity only falls as sightings are triaged, so stale ranks are refreshed on removal. */
  private Sighting removeRarest(Queue<RankedSighting> queue) {
    while (true) {
      RankedSighting head = queue.remove();
      double rarity = computeRarity(head.sighting());
      if (rarity >= head.rarity()) {
        return head.sighting();
      }
      queue.add(new RankedSighting(head.sighting(), head.index(), rarity));
    }
  }

  /** The squares let one rare feature outweigh several moderately common ones. */
  private double computeRarity(Sighting sighting) {
    return sighting.features().stream()
        .mapToDouble(feature -> Math.pow(1 + featureCounts.getInt(feature), -2))
        .sum();
  }

  private void countFeatures(Sighting sighting) {
    if (featureCounts.size() > MAXIMUM_FEATURE_COUNT) {
      featureCounts.clear();
    }
    sighting.features().forEach(feature -> featureCounts.addTo(feature, 1));
  }

  private void enforceBudget(ReplayCost cost, long deadline) {
    if (cost.statementCount() > STATEMENT_ALLOWANCE && isElapsed(deadline)) {
      throw new BudgetExceededException();
    }
  }

  private boolean isElapsed(long deadline) {
    return nanoClock.getAsLong() - deadline >= 0;
  }

  private static Offer createOffer(
      List<Step> steps, Transactions transactions, Anomaly anomaly, Shape shape) {
    Recording reduced = shape.reduced();
    return new Offer(
        new Counterexample(
            List.copyOf(steps.subList(0, transactions.findLastProofStep(anomaly.proof()) + 1)),
            anomaly),
        shape.name(),
        reduced == null ? null : reduced.toCounterexample(),
        1);
  }
}

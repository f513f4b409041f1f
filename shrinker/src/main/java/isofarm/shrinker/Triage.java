package isofarm.shrinker;

import isofarm.config.ConsistencyModel;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.shrinker.Screening.Need;
import isofarm.shrinker.ShapeSearch.Shape;
import isofarm.shrinker.SightingQueue.Sighting;
import isofarm.shrinker.TriageResult.Offer;
import isofarm.shrinker.edit.IndexedHistory;
import isofarm.shrinker.edit.Recording;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Reduces sightings to shapes, so that uploads grow with the number of bugs and not with the number
 * of sightings. One instance serves one slot and campaign; it is not thread-safe.
 */
public final class Triage {
  /** The statements for the cuts of one sighting. */
  private static final int CUT_STATEMENT_LIMIT = 5000;

  /**
   * The statements for a sighting that reproduced, and half as many after the budget. Ending its
   * search makes it novel, and its shrink costs more than this.
   */
  private static final int STATEMENT_LIMIT = 20_000;

  /** No sighting gets more time than this, so that a slow target's findings are not held back. */
  private static final Duration SIGHTING_TIMEOUT = Duration.ofMinutes(2);

  /** After this time, offers go to the {@link OfferListener} instead of waiting for the budget. */
  private static final Duration OFFER_DELAY_LIMIT = Duration.ofSeconds(5);

  /** Receives offers during a long triage. They are not repeated in the result. */
  public interface OfferListener {
    void acceptOffers(List<Offer> offers) throws InterruptedException;
  }

  /** Sightings that a known shape explains get one part in this many of each budget. */
  private static final int BUDGET_PER_EXPLAINED_BUDGET = 5;

  /** The screening of sightings gets one part in this many of each budget. */
  private static final int BUDGET_PER_SCREENING_BUDGET = 6;

  /** A sighting with more steps is not screened, and one that takes longer gets no result. */
  private static final int MAXIMUM_SCREENED_STEPS = 500;

  private static final Duration SCREENING_TIMEOUT = Duration.ofSeconds(15);

  private final ConsistencyModel model;
  private final LongSupplier nanoClock;
  private final NoveltyModel novelty = new NoveltyModel();

  /** The time left for explained sightings. A debt is paid from later budgets. */
  private long explainedCreditNanos;

  private long screeningDebtNanos;

  /** Creates a triage that reads the time in nanoseconds from {@code nanoClock}. */
  public Triage(ConsistencyModel model, LongSupplier nanoClock) {
    this.model = model;
    this.nanoClock = nanoClock;
  }

  /**
   * Screens the most novel of {@code sightings}, and then triages them by descending novelty until
   * {@code budget} has elapsed, and at least one that no known shape explains. Their proofs refer
   * to {@code steps}.
   */
  public TriageResult triageSightings(
      List<Step> steps,
      List<Anomaly> sightings,
      Replayer replayer,
      Duration budget,
      OfferListener listener)
      throws InterruptedException {
    if (sightings.isEmpty()) {
      return new TriageResult(List.of(), 0);
    }
    IndexedHistory history = new IndexedHistory(steps);
    Transactions transactions = history.getTransactions();
    SightingQueue unscreened = rankSightings(steps, transactions, sightings);
    SightingQueue screened = new SightingQueue(novelty);
    long deadline = nanoClock.getAsLong() + budget.toNanos();
    long offerDeadline = nanoClock.getAsLong() + OFFER_DELAY_LIMIT.toNanos();
    explainedCreditNanos =
        Math.min(0, explainedCreditNanos) + budget.toNanos() / BUDGET_PER_EXPLAINED_BUDGET;
    long screeningDeadline =
        nanoClock.getAsLong() + budget.toNanos() / BUDGET_PER_SCREENING_BUDGET - screeningDebtNanos;
    while (!unscreened.isEmpty() && !isElapsed(screeningDeadline)) {
      screened.addSighting(screenSighting(unscreened.removeMostNovel(), history, replayer));
    }
    screeningDebtNanos = Math.max(0, nanoClock.getAsLong() - screeningDeadline);
    Map<String, Offer> offers = new LinkedHashMap<>();
    int triagedCount = 0;
    while (!(screened.isEmpty() && unscreened.isEmpty())
        && (triagedCount == 0 || !isElapsed(deadline))) {
      boolean isScreened = !screened.isEmpty();
      Sighting sighting = (isScreened ? screened : unscreened).removeMostNovel();
      boolean isExplained = novelty.isExplained(sighting.features(), sighting.need());
      if (isExplained && explainedCreditNanos <= 0) {
        continue;
      }
      long startNanos = nanoClock.getAsLong();
      if (!isScreened) {
        sighting = screenSighting(sighting, history, replayer);
      }
      ShapeSearch search =
          new ShapeSearch(
              replayer,
              (cost, isReproduced) ->
                  cost.statementCount() > getStatementLimit(isReproduced, deadline)
                      || isElapsed(startNanos + SIGHTING_TIMEOUT.toNanos()),
              model,
              novelty::hasShape);
      Shape shape = search.findShape(history, sighting.anomaly(), sighting.featureHash());
      if (isExplained && novelty.hasShape(shape.getName())) {
        explainedCreditNanos -= nanoClock.getAsLong() - startNanos;
      }
      novelty.addSighting(
          sighting.features(), sighting.need(), shape.getName(), search.getCost().statementCount());
      triagedCount++;
      offers.merge(
          shape.getName(),
          createOffer(steps, transactions, sighting.anomaly(), shape),
          Triage::mergeOffers);
      if (isElapsed(offerDeadline)) {
        listener.acceptOffers(List.copyOf(offers.values()));
        offers.clear();
        offerDeadline = nanoClock.getAsLong() + OFFER_DELAY_LIMIT.toNanos();
      }
    }
    return new TriageResult(List.copyOf(offers.values()), sightings.size() - triagedCount);
  }

  /**
   * Returns an offer of the most novel of {@code sightings}, unless a known shape explains it. This
   * needs no replay, and is for a long run during which no second instance can start.
   */
  public Optional<Offer> offerWithoutReplay(List<Step> steps, List<Anomaly> sightings) {
    Transactions transactions = Transactions.splitSteps(steps);
    return Optional.of(rankSightings(steps, transactions, sightings))
        .filter(queue -> !queue.isEmpty())
        .map(SightingQueue::removeMostNovel)
        .filter(sighting -> !novelty.isExplained(sighting.features(), sighting.need()))
        .map(
            sighting ->
                createOffer(
                    steps,
                    transactions,
                    sighting.anomaly(),
                    new Shape(
                        ShapeSearch.nameFamily(steps, transactions, sighting.anomaly())
                            + "+untriaged",
                        "",
                        null)));
  }

  private SightingQueue rankSightings(
      List<Step> steps, Transactions transactions, List<Anomaly> anomalies) {
    SightingQueue queue = new SightingQueue(novelty);
    for (Anomaly anomaly : anomalies) {
      Set<String> features = SightingFeatures.listFeatures(steps, transactions, anomaly);
      int stepCount =
          anomaly.proof().listTransactions().stream()
              .mapToInt(id -> transactions.getTransaction(id).stepIndexes().size())
              .sum();
      queue.addSighting(
          new Sighting(
              anomaly,
              novelty.encodeFeatures(features),
              features.hashCode(),
              stepCount,
              Need.UNKNOWN));
    }
    return queue;
  }

  private Sighting screenSighting(Sighting sighting, IndexedHistory history, Replayer replayer)
      throws InterruptedException {
    if (sighting.stepCount() > MAXIMUM_SCREENED_STEPS) {
      return sighting;
    }
    long deadline = nanoClock.getAsLong() + SCREENING_TIMEOUT.toNanos();
    TrialRunner runner =
        new TrialRunner(
            replayer,
            cost -> {
              if (isElapsed(deadline)) {
                throw new BudgetExceededException();
              }
            });
    try {
      return sighting.withNeed(
          Screening.screenSighting(runner, model, history, sighting.anomaly()));
    } catch (BudgetExceededException e) {
      return sighting;
    }
  }

  private int getStatementLimit(boolean isReproduced, long deadline) {
    if (!isReproduced) {
      return CUT_STATEMENT_LIMIT;
    }
    return isElapsed(deadline) ? STATEMENT_LIMIT / 2 : STATEMENT_LIMIT;
  }

  private boolean isElapsed(long deadline) {
    return nanoClock.getAsLong() - deadline >= 0;
  }

  private static Offer createOffer(
      List<Step> steps, Transactions transactions, Anomaly anomaly, Shape shape) {
    Recording reduced = shape.reduced();
    return new Offer(
        new Counterexample(
            steps.subList(0, transactions.findLastProofStep(anomaly.proof()) + 1), anomaly),
        shape.getName(),
        reduced == null ? null : reduced.toCounterexample(),
        1);
  }

  /**
   * Of two sightings of one shape, the one with the smaller reduction is offered, or else the one
   * with the shorter history, which takes less time to confirm.
   */
  private static Offer mergeOffers(Offer first, Offer second) {
    Offer best =
        Collections.min(
            List.of(first, second),
            Comparator.comparingInt(Offer::countReducedOperations)
                .thenComparingInt(offer -> offer.prefix().steps().size()));
    return new Offer(
        best.prefix(),
        best.shape(),
        best.reduced(),
        first.sightingCount() + second.sightingCount());
  }
}

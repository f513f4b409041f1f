package isofarm.shrinker.retest;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import isofarm.config.BuildUpLimits;
import isofarm.config.Campaign;
import isofarm.config.ExtraSessions;
import isofarm.config.Limit;
import isofarm.execution.replay.Replayer;
import isofarm.history.step.Request;
import isofarm.history.step.Statement;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import isofarm.shrinker.retest.VariantSearch.Variant;
import isofarm.shrinker.retest.VariantSearch.VariantCheck;
import isofarm.shrinker.schedule.FaultEdits;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.schedule.Unit;
import isofarm.shrinker.schedule.UnitTree;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Multiplies the counts of a case beyond {@link Amplification#FACTOR}, up to the sizes that the
 * search of {@code campaign} generates.
 *
 * @param clock measures the time of the replays
 * @param runOperationCount the planned length of the run that found the case
 */
record ThresholdSearch(
    Recording stored,
    Campaign campaign,
    VariantSearch search,
    Replayer clock,
    int runOperationCount,
    VariantCheck check) {
  /** Like the length of a run, this gives a slow target smaller sizes. */
  private static final Duration MAXIMUM_VARIANT_TIME = Duration.ofSeconds(30);

  private static final int CAMPAIGN_TO_VARIANT_RATIO = 4;

  /** One slow replay can be due to a stall of the machine. */
  private static final int SLOW_ATTEMPT_COUNT = 2;

  /** Bounds the memory of a variant's steps, as estimated by the length of their text. */
  private static final int MAXIMUM_CHARACTER_COUNT = 48 << 20;

  /** The reads of a list grow with the square of its length. */
  private static final int MAXIMUM_APPEND_COUNT = 2_500;

  /** Most cases need one uncited unit, such as an earlier write, which suggests no threshold. */
  private static final int MAXIMUM_FACTOR_OF_ONE_UNIT = 1_100;

  private static final int MAXIMUM_CITED_KEY_COUNT = 3;

  /** Room for what a copy adds to its key. */
  private static final int KEY_AFFIX_BYTES = 16;

  Optional<Variant> findFailingVariant() throws InterruptedException {
    Schedule schedule = stored.schedule();
    List<Unit> operations = listUncitedUnits(Amplification::isKeyOperation);
    int unlimitedFactor = computeMaximumFactor(operations, BuildUpLimits.MAXIMUM_SIZE);
    int keyFactor = (int) Math.min(unlimitedFactor, computeFactorWithinLimits());
    Optional<Variant> failing =
        searchFactors(
            operations,
            keyFactor,
            factor ->
                createVariant(factor, Amplification.multiplyKeys(schedule, operations, factor)));
    // A scan may need its threshold between two cited keys, which earlier rows move together.
    List<String> citedKeys =
        stored.listCitedKeys().stream().sorted().limit(MAXIMUM_CITED_KEY_COUNT).toList();
    boolean scans = schedule.getSteps().stream().anyMatch(step -> step.hasVerb(Verb.SCAN));
    for (int index = 0; scans && failing.isEmpty() && index + 1 < citedKeys.size(); index++) {
      String lowerKey = citedKeys.get(index);
      failing =
          searchFactors(
              operations,
              keyFactor,
              factor ->
                  createVariant(
                      factor,
                      Amplification.multiplyKeysAfter(schedule, operations, factor, lowerKey)));
    }
    if (failing.isEmpty() && keyFactor < unlimitedFactor) {
      failing =
          searchFactors(
              operations,
              unlimitedFactor,
              factor ->
                  createVariant(
                      factor, Amplification.multiplyKeysInNewTransactions(stored, factor)));
    }
    if (failing.isEmpty()) {
      List<Unit> transactions = listUncitedUnits(Amplification::isUninterrupted);
      boolean appends =
          transactions.stream()
              .flatMap(this::streamSteps)
              .anyMatch(step -> step.hasVerb(Verb.APPEND));
      failing =
          searchFactors(
              transactions,
              computeMaximumFactor(
                  transactions, appends ? MAXIMUM_APPEND_COUNT : BuildUpLimits.MAXIMUM_SIZE),
              factor ->
                  createVariant(
                      factor, Amplification.multiplyTransactions(schedule, transactions, factor)));
    }
    for (Variant variant :
        Stream.concat(multiplyOpenTransactions().stream(), multiplySleeps().stream()).toList()) {
      if (failing.isEmpty() && check.showsOwnBug(variant)) {
        failing = Optional.of(variant);
      }
    }
    return failing;
  }

  /**
   * The factor grows in steps, since a target may refuse the largest size or take too long. No time
   * bound applies to the sizes that the case's own run could generate.
   */
  private Optional<Variant> searchFactors(
      List<Unit> units, int maximumFactor, IntFunction<Variant> createVariant)
      throws InterruptedException {
    if (maximumFactor <= Amplification.FACTOR) {
      return Optional.empty();
    }
    long requiredFactor =
        BuildUpLimits.computeMaximumSize(runOperationCount) / countSimilarUnits(units) + 1;
    long budgetNanos =
        Collections.min(
                List.of(
                    MAXIMUM_VARIANT_TIME,
                    campaign
                        .duration()
                        .plus(campaign.drainTimeout())
                        .dividedBy(CAMPAIGN_TO_VARIANT_RATIO)))
            .toNanos();
    long shortestNanos = Long.MAX_VALUE;
    int limit = maximumFactor;
    int factor = Amplification.FACTOR;
    boolean hasMetRefusal = false;
    while (factor < limit) {
      int previousFactor = factor;
      factor = Math.min(limit, factor * Amplification.FACTOR);
      int nextFactor = Math.min(limit, factor * Amplification.FACTOR);
      Variant variant = createVariant.apply(factor);
      long reachableFactor = Math.max(factor, requiredFactor);
      int attemptCount = 0;
      do {
        long startNanos = clock.getNanos();
        if (check.showsOwnBug(variant)) {
          return Optional.of(variant);
        }
        long nanos = clock.getNanos() - startNanos;
        // The shortest replay stands for the start of an instance, which does not grow.
        shortestNanos = Math.min(shortestNanos, nanos);
        reachableFactor =
            Math.max(reachableFactor, budgetNanos * factor / Math.max(1, nanos - shortestNanos));
      } while (reachableFactor < nextFactor && ++attemptCount < SLOW_ATTEMPT_COUNT);
      if (!hasMetRefusal && search.wasRefused()) {
        hasMetRefusal = true;
        Optional<Variant> failing =
            bisectFactors(
                previousFactor == Amplification.FACTOR ? 1 : previousFactor, factor, createVariant);
        if (failing.isPresent()) {
          return failing;
        }
      }
      if (reachableFactor < nextFactor) {
        limit = (int) reachableFactor;
        search.recordTimeBound(limit);
      }
    }
    return Optional.empty();
  }

  /** A threshold can lie just below a limit on the rows of a scan or on the size of a value. */
  private Optional<Variant> bisectFactors(
      int acceptedFactor, int refusedFactor, IntFunction<Variant> createVariant)
      throws InterruptedException {
    int factor = (acceptedFactor + refusedFactor) / 2;
    if (factor == acceptedFactor) {
      return Optional.empty();
    }
    Variant variant = createVariant.apply(factor);
    if (check.showsOwnBug(variant)) {
      return Optional.of(variant);
    }
    return search.wasRefused()
        ? bisectFactors(acceptedFactor, factor, createVariant)
        : bisectFactors(factor, refusedFactor, createVariant);
  }

  private Optional<Variant> multiplyOpenTransactions() {
    List<Unit> open =
        listUncitedUnits(
            (schedule, unit) ->
                unit.kind() == Unit.Kind.TRANSACTION
                    && !Amplification.isUninterrupted(schedule, unit));
    long extraCount =
        Stream.of(Limit.CONNECTIONS, Limit.OPEN_TRANSACTIONS)
            .mapToLong(
                limit ->
                    campaign.target().limits().getOrDefault(limit, Long.MAX_VALUE)
                        - stored.schedule().findUnusedSession())
            .reduce(ExtraSessions.countSessions(campaign), Math::min);
    int factor = open.isEmpty() ? 0 : 1 + (int) extraCount / open.size();
    return factor < 2
        ? Optional.empty()
        : Optional.of(
            search.createVariantWithExtraSessions(
                "the schedule with " + factor + " times its open transactions",
                Amplification.multiplySessions(stored.schedule(), open, factor)));
  }

  /**
   * The search derives the length of a fault from the target's timeouts, and not from a build-up.
   */
  private Optional<Variant> multiplySleeps() {
    long sleepMillis = FaultEdits.countSleepMillis(stored.schedule());
    double factor =
        (double) BuildUpLimits.computeMaximumSleepMillis(campaign.duration()) / sleepMillis;
    return sleepMillis == 0 || factor <= Amplification.FACTOR || stored.schedule().hasFault()
        ? Optional.empty()
        : Optional.of(
            createVariant((int) factor, FaultEdits.scaleWaits(stored.schedule(), factor)));
  }

  private Variant createVariant(int factor, Schedule schedule) {
    return search.createVariant(Amplification.formatName(factor), schedule);
  }

  /** The most frequent sequence of verbs among {@code units} is taken for the counted one. */
  private long countSimilarUnits(List<Unit> units) {
    return Collections.max(
        units.stream()
            .collect(
                groupingBy(
                    unit ->
                        streamSteps(unit)
                            .filter(Step::isRequest)
                            .map(step -> step.request().verb())
                            .toList(),
                    counting()))
            .values());
  }

  private int computeMaximumFactor(List<Unit> units, int maximumCount) {
    if (units.isEmpty()) {
      return 0;
    }
    long count = countSimilarUnits(units);
    long characterCount =
        units.stream().flatMap(this::streamSteps).mapToLong(step -> step.toString().length()).sum();
    return (int)
        Math.min(
            count == 1 ? MAXIMUM_FACTOR_OF_ONE_UNIT : maximumCount / count + 1,
            MAXIMUM_CHARACTER_COUNT / characterCount);
  }

  /** Returns a factor by which every transaction can grow within {@code target.limits}. */
  private long computeFactorWithinLimits() {
    long factor = Long.MAX_VALUE;
    for (Transaction transaction :
        Transactions.splitSteps(stored.schedule().getSteps()).listTransactions()) {
      List<Request> writes =
          transaction.operations().stream()
              .map(Statement::request)
              .filter(request -> request.verb().isWrite())
              .toList();
      Map<Limit, Integer> sizes =
          Map.of(
              Limit.TRANSACTION_OPERATIONS, transaction.operations().size(),
              Limit.TRANSACTION_WRITES, writes.size(),
              Limit.TRANSACTION_BYTES,
                  writes.stream()
                      .mapToInt(
                          write ->
                              write.first().length() + write.second().length() + KEY_AFFIX_BYTES)
                      .sum());
      for (Map.Entry<Limit, Integer> size : sizes.entrySet()) {
        factor =
            Math.min(
                factor,
                campaign.target().limits().getOrDefault(size.getKey(), Long.MAX_VALUE)
                    / Math.max(1, size.getValue()));
      }
    }
    return factor;
  }

  private List<Unit> listUncitedUnits(BiPredicate<Schedule, Unit> isSelected) {
    return UnitTree.listUnits(stored).stream()
        .filter(unit -> !unit.isCited() && isSelected.test(stored.schedule(), unit))
        .toList();
  }

  private Stream<Step> streamSteps(Unit unit) {
    return unit.stepIndexes().intStream().mapToObj(stored.schedule()::getStep);
  }
}

package isofarm.checker;

import isofarm.checker.exact.ExactCheck;
import isofarm.checker.graph.CycleSearch;
import isofarm.checker.graph.ModelRules;
import isofarm.checker.inference.Inference;
import isofarm.checker.inference.MixingRule;
import isofarm.checker.recovery.LostWrites;
import isofarm.checker.recovery.RecoveryAnomalies;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.table.History;
import isofarm.history.table.MalformedScan;
import isofarm.history.table.StepTabulator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Checks a history against a consistency model. */
public final class Checker {
  /** Two bugs can share a signature, so a campaign needs many instances of each. */
  private static final int RUN_SIGNATURE_LIMIT = 1024;

  /** 8 MiB hold the whole transitive closure of 8,192 events. The rounds of a run need less. */
  private static final int FILE_CLOSURE_WORDS = 1 << 20;

  private final History history;
  private final ConsistencyModel model;
  private final AnomalyCollector collector;
  private final Inference inference;
  private final DerivedAnomalies derived;

  /** The transactions of the anomalies so far. */
  private final BitSet invalidTransactions;

  /** Collects the anomalies that need no derivation. */
  private Checker(
      History history,
      ConsistencyModel model,
      IntPredicate isSelectedKey,
      int signatureLimit,
      int closureWords,
      boolean exemptsWeaklyWrittenKeys) {
    this.history = history;
    this.model = model;
    collector = new AnomalyCollector(history, model, signatureLimit);
    ModelRules rules = ModelRules.forModel(model);
    MixingRule mixingRule = new MixingRule(history, rules, exemptsWeaklyWrittenKeys);
    inference = new Inference(history, rules, mixingRule, isSelectedKey, collector);
    derived = new DerivedAnomalies(history, inference, closureWords);
    CycleSimplifier simplifier = new CycleSimplifier(history, inference);
    invalidTransactions =
        CycleSearch.findCycles(
            inference.getGraph(),
            rules,
            walk -> collector.acceptCycle(simplifier.simplifyWalk(walk)));
    invalidTransactions.or(collector.getInvalidReaders());
  }

  /** Collects the anomalies that the dependency graph cannot show, and returns a sample of all. */
  private List<Anomaly> completeCheck(boolean keepsEveryClass) {
    AtomicVisibility.findAnomalies(
            history, inference, model, invalidTransactions, Integer.MAX_VALUE)
        .forEach(collector::acceptAnomaly);
    List<Anomaly> missingWrites =
        new ArrayList<>(
            RecoveryAnomalies.findAnomalies(history, inference.getKeyAccesses(), model));
    missingWrites.addAll(LostWrites.findAnomalies(history, inference.getKeyAccesses(), model));
    for (Anomaly anomaly : missingWrites) {
      collector.acceptAnomaly(anomaly);
      anomaly
          .proof()
          .listTransactions()
          .forEach(id -> invalidTransactions.set(history.findTransaction(id)));
    }
    for (MalformedScan scan : history.listMalformedScans()) {
      collector.acceptAnomaly(ScanAnomalies.describeScan(scan));
    }
    new HiddenReadAnomalies(history, inference.getKeyAccesses(), model)
        .findAnomalies()
        .forEach(collector::acceptAnomaly);
    if (model.implies(ConsistencyModel.SERIALIZABLE)) {
      collectMixedLevelAnomalies();
    }
    boolean isAcyclic = invalidTransactions.isEmpty();
    List<Anomaly> exactAnomalies =
        ExactCheck.findAnomalies(history, inference, model, invalidTransactions);
    exactAnomalies.forEach(collector::acceptAnomaly);
    if (isAcyclic && exactAnomalies.isEmpty()) {
      TimedCycles.findAnomalies(history, inference, model, invalidTransactions)
          .forEach(collector::acceptAnomaly);
    }
    List<Anomaly> anomalies = collector.buildAnomalies(inference, keepsEveryClass);
    if (!anomalies.isEmpty()) {
      return anomalies;
    }
    ExactCheck.checkWholeHistory(history, inference, model).forEach(collector::acceptAnomaly);
    return collector.buildAnomalies(inference, keepsEveryClass);
  }

  /** Checks for snapshot isolation where the {@link MixingRule} omits anti-dependencies. */
  private void collectMixedLevelAnomalies() {
    BitSet keys = inference.getMixingRule().findSurroundingKeys();
    if (keys.isEmpty()) {
      return;
    }
    Checker weaker =
        new Checker(
            history,
            model.findCommonModel(ConsistencyModel.STRONG_SNAPSHOT_ISOLATION),
            keys::get,
            RUN_SIGNATURE_LIMIT,
            derived.closureWords(),
            false);
    weaker.collectDerivedAnomaliesIfAny();
    for (Anomaly anomaly : weaker.collector.buildAnomalies(weaker.inference, false)) {
      if (anomaly.proof().listCoreTransactions().stream()
          .noneMatch(id -> invalidTransactions.get(history.findTransaction(id)))) {
        collector.acceptAnomaly(anomaly);
      }
    }
    invalidTransactions.or(weaker.invalidTransactions);
  }

  private void collectDerivedAnomaliesIfAny() {
    if (derived.hasAnomaly(model, invalidTransactions)) {
      collectDerivedAnomalies(Set.of());
    }
  }

  /**
   * Checks any prefix of a run that started from an empty database. It omits anomalies that a
   * simpler one in the same transactions explains, since each result is shrunk and reported.
   */
  public static CheckResult checkSteps(List<Step> steps, ConsistencyModel model) {
    return checkRun(StepTabulator.tabulateSteps(steps), model);
  }

  /** Equals {@link #checkSteps} of the steps that {@code history} tabulates. */
  public static CheckResult checkRun(History history, ConsistencyModel model) {
    return checkRun(history, model, RUN_SIGNATURE_LIMIT);
  }

  private static CheckResult checkRun(History history, ConsistencyModel model, int signatureLimit) {
    return Reinsertions.applyExcuses(
        history,
        model,
        () -> checkWithLevels(history, model, signatureLimit, 0, Checker::completeRunCheck));
  }

  /**
   * Returns the length of a prefix in which the checker finds {@code anomaly} again, or another in
   * its stead. The checker found it in the first {@code checkedStepCount} steps.
   *
   * <p>The searches for derivations and for a valid order are incomplete, and steps that the proof
   * does not cite can have started them. Such a proof therefore keeps all checked steps.
   */
  public static int countProvingSteps(
      Transactions transactions, Anomaly anomaly, int checkedStepCount) {
    return anomaly.proof().derivations().isEmpty() && !anomaly.anomaly().equals(ExactCheck.NAME)
        ? Math.min(transactions.findLastProofStep(anomaly.proof()) + 1, checkedStepCount)
        : checkedStepCount;
  }

  private CheckResult completeRunCheck() {
    collectDerivedAnomaliesIfAny();
    List<Anomaly> anomalies = RecoveryAnomalies.removeExplainedCycles(completeCheck(false));
    return buildResult(anomalies, anomalies.isEmpty() ? Set.of(model) : Set.of(), List.of());
  }

  /**
   * Runs {@code check}, and discards the cycles that {@link WeakerWriters} may explain. Those can
   * have displaced real ones, so the check is then repeated without the keys of such writers.
   */
  private static CheckResult checkWithLevels(
      History history,
      ConsistencyModel model,
      int signatureLimit,
      int closureWords,
      Function<Checker, CheckResult> check) {
    Checker checker = new Checker(history, model, key -> true, signatureLimit, closureWords, false);
    CheckResult result = check.apply(checker);
    List<Anomaly> certain = new ArrayList<>(result.anomalies());
    if (model.implies(ConsistencyModel.REPEATABLE_READ)
        && checker.inference.getMixingRule().hasMixedKey()
        && certain.removeIf(
            new WeakerWriters(
                    history,
                    checker.inference.getKeyAccesses(),
                    checker.inference.getRegisterVersions())
                ::mayExplain)) {
      return check
          .apply(new Checker(history, model, key -> true, signatureLimit, closureWords, true))
          .addAnomalies(certain, signatureLimit);
    }
    return result;
  }

  /**
   * Checks {@code history} and proves at most {@code signatureLimit} instances per signature. Every
   * class that the search finds has at least one.
   */
  public static CheckResult checkHistory(
      History history, ConsistencyModel model, int signatureLimit) {
    CheckResult result =
        checkWithLevels(
            history, model, signatureLimit, FILE_CLOSURE_WORDS, Checker::completeFileCheck);
    // A cycle that a weaker writer excuses can displace one that the check of a run reports.
    boolean mixesLevels =
        IntStream.range(0, history.getTransactionCount())
            .anyMatch(transaction -> history.getOwnModel(transaction) != null);
    return mixesLevels && result.anomalies().isEmpty()
        ? result.addAnomalies(checkRun(history, model).anomalies(), signatureLimit)
        : result;
  }

  private CheckResult completeFileCheck() {
    Set<ConsistencyModel> candidates = EnumSet.allOf(ConsistencyModel.class);
    candidates.removeIf(
        other ->
            lacksRealTimeOrder(other) || (other.implies(model) && !invalidTransactions.isEmpty()));
    UnknownOutcomes outcomes = new UnknownOutcomes(history, inference);
    ExecutionWitness witness =
        new ExecutionWitness(derived, model, outcomes.getObservedTransactions());
    Set<ConsistencyModel> satisfiedModels =
        ModelSurvey.findSatisfiedModels(derived, witness, candidates);
    if (derived.mayForceOrders(model)) {
      collectDerivedAnomalies(satisfiedModels);
    }
    List<Anomaly> anomalies = completeCheck(true);
    List<Anomaly> violations = new ArrayList<>(anomalies);
    if (ExactCheck.canCheckWholeHistory(history)) {
      satisfiedModels.forEach(other -> violations.addAll(findAnomalies(history, other)));
    }
    violations.forEach(
        anomaly ->
            satisfiedModels.removeIf(other -> other.implies(anomaly.weakestViolatedModel())));
    List<Anomaly> conditional =
        surveyObservedCommits(outcomes, witness, satisfiedModels, anomalies.isEmpty());
    List<String> omissions =
        listOmissions(anomalies.isEmpty() && conditional.isEmpty(), outcomes, witness);
    if (omissions.stream().anyMatch(omission -> omission.startsWith(Omissions.NO_VALID_ORDER))) {
      conditional = outcomes.splitOutcomes(model).stream().toList();
      omissions = conditional.isEmpty() ? omissions : listOmissions(false, outcomes, witness);
    }
    if (anomalies.isEmpty() && conditional.isEmpty() && mayNeedOmittedDelete(satisfiedModels)) {
      omissions.add(
          "the range deletes cover too many keys to check them against any order but that of real time");
    }
    return buildResult(anomalies, satisfiedModels, omissions)
        .addAnomalies(conditional, Integer.MAX_VALUE);
  }

  /** An omitted range delete contradicts no read only if the history has real-time order. */
  private boolean mayNeedOmittedDelete(Set<ConsistencyModel> satisfiedModels) {
    return history.hasOmittedDeletes()
        && ModelRules.forModel(model).rwMask() != 0
        && satisfiedModels.stream()
            .noneMatch(
                other ->
                    other.implies(model) && ModelRules.forModel(other).includesRealTimeOrder());
  }

  /**
   * Removes the members of {@code satisfiedModels} that are violated once the observed unknown
   * transactions count as committed. Returns such anomalies of the checked model if {@code
   * needsProof}.
   */
  private List<Anomaly> surveyObservedCommits(
      UnknownOutcomes outcomes,
      ExecutionWitness witness,
      Set<ConsistencyModel> satisfiedModels,
      boolean needsProof) {
    Set<ConsistencyModel> confirmed = EnumSet.noneOf(ConsistencyModel.class);
    satisfiedModels.stream().filter(witness::provesModel).forEach(confirmed::add);
    for (ConsistencyModel other : new TreeSet<>(satisfiedModels).descendingSet()) {
      if (satisfiedModels.contains(other) && !confirmed.contains(other)) {
        List<Anomaly> anomalies =
            outcomes.findAnomaliesOfObservedCommits(() -> findAnomalies(history, other));
        anomalies.forEach(
            anomaly ->
                satisfiedModels.removeIf(each -> each.implies(anomaly.weakestViolatedModel())));
        if (anomalies.isEmpty()) {
          satisfiedModels.stream().filter(other::implies).forEach(confirmed::add);
        }
      }
    }
    return needsProof && !confirmed.contains(model)
        ? outcomes.findAnomaliesOfObservedCommits(() -> findAnomalies(history, model))
        : List.of();
  }

  /** Returns the members of {@code candidates} under which {@code steps} have no anomaly. */
  public static Set<ConsistencyModel> findSatisfiedModels(
      List<Step> steps, Set<ConsistencyModel> candidates) {
    History history = StepTabulator.tabulateSteps(steps);
    Set<ConsistencyModel> satisfied = EnumSet.noneOf(ConsistencyModel.class);
    NavigableSet<ConsistencyModel> undecided = new TreeSet<>(candidates);
    while (!undecided.isEmpty()) {
      ConsistencyModel strongest = undecided.last();
      List<Anomaly> anomalies = findAnomalies(history, strongest);
      if (anomalies.isEmpty()) {
        undecided.stream().filter(strongest::implies).forEach(satisfied::add);
      }
      undecided.removeIf(
          other ->
              other == strongest
                  || satisfied.contains(other)
                  || anomalies.stream()
                      .map(Anomaly::weakestViolatedModel)
                      .anyMatch(other::implies));
    }
    return satisfied;
  }

  /** Returns one anomaly of each signature. */
  static List<Anomaly> findAnomalies(History history, ConsistencyModel model) {
    return checkRun(history, model, 1).anomalies();
  }

  private void collectDerivedAnomalies(Set<ConsistencyModel> satisfiedModels) {
    Set<ConsistencyModel> models = EnumSet.allOf(ConsistencyModel.class);
    models.removeIf(other -> !model.implies(other) || satisfiedModels.contains(other));
    derived.findAnomalies(models, invalidTransactions).forEach(collector::acceptAnomaly);
  }

  private boolean lacksRealTimeOrder(ConsistencyModel checkedModel) {
    return ModelRules.forModel(checkedModel).includesRealTimeOrder() && !history.hasRealTimeOrder();
  }

  private List<String> listOmissions(
      boolean isAcyclic, UnknownOutcomes outcomes, ExecutionWitness witness) {
    List<String> omissions = new ArrayList<>(history.listOmissions());
    if (lacksRealTimeOrder(model)) {
      omissions.add("the history does not record the real-time order that " + model + " promises");
    }
    boolean hasExecution = invalidTransactions.isEmpty() && witness.provesModel(model);
    if (isAcyclic && !hasExecution) {
      omissions.addAll(
          new Omissions(history, inference, derived, model)
              .listOmissions(invalidTransactions, outcomes.getObservedTransactions()));
    }
    return omissions;
  }

  private CheckResult buildResult(
      List<Anomaly> anomalies, Set<ConsistencyModel> satisfiedModels, List<String> omissions) {
    return new CheckResult(
        anomalies,
        collector.getSignatureCounts(),
        history.getTransactionCount(),
        history.getCommittedCount(),
        history.getOperationCount(),
        inference.hasCheckedRead(),
        satisfiedModels,
        omissions);
  }
}

package isofarm.checker.verifier;

import static isofarm.checker.verifier.Rejection.require;

import isofarm.config.ConsistencyModel;
import isofarm.history.proof.AbortCase;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.step.Outcome;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import java.util.List;
import java.util.Optional;

/** Decides whether a history proves an anomaly. An instance serves one history in one thread. */
public final class ProofVerifier {
  private final KeyIndex defaultKeys;
  private final KeyIndex serializableKeys;

  private ProofVerifier(RecordedHistory history) {
    defaultKeys = new KeyIndex(history);
    serializableKeys = new KeyIndex(AssumedHistory.underSerializable(history));
  }

  public static ProofVerifier forSteps(List<Step> steps) {
    return new ProofVerifier(new RecordedSteps(steps));
  }

  public static ProofVerifier forHistory(History history) {
    return new ProofVerifier(new RecordedTable(history));
  }

  /** Returns why the proof is rejected, or empty if it shows a violation of {@code model}. */
  public static Optional<String> verifyProof(
      List<Step> steps, ConsistencyModel model, Anomaly anomaly) {
    return forSteps(steps).verifyProof(model, anomaly);
  }

  /** Returns why the proof is rejected, or empty if it shows a violation of {@code model}. */
  public Optional<String> verifyProof(ConsistencyModel model, Anomaly anomaly) {
    KeyIndex keys = model.implies(ConsistencyModel.SERIALIZABLE) ? serializableKeys : defaultKeys;
    try {
      if (!anomaly.proof().abortCases().isEmpty()) {
        return verifyCases(model, anomaly);
      }
      DerivationVerifier.verifyDerivations(
          keys, anomaly.proof().derivations(), List.of(model, anomaly.weakestViolatedModel()));
      if (!anomaly.proof().cycle().isEmpty()) {
        new CycleVerifier(anomaly).verifyCycle(keys, model, anomaly);
        for (ConsistencyModel each : List.of(model, anomaly.weakestViolatedModel())) {
          DerivationVerifier.verifyEdgesFromDeletes(keys.getHistory(), anomaly.proof(), each);
        }
      } else if (anomaly.adyaClass().equals("malformed-scan")) {
        ScanVerifier.verifyScan(keys.getHistory(), anomaly);
      } else if (LostWriteVerifier.isApplicable(anomaly)) {
        new LostWriteVerifier(keys, anomaly).verifyAnomaly(model);
      } else if (anomaly.adyaClass().equals("recovery")) {
        new RecoveryVerifier(keys, anomaly).verifyAnomaly(model);
      } else if (anomaly.anomaly().equals(OrderVerifier.NAME)) {
        OrderVerifier.verifyOrders(keys.getHistory(), model, anomaly);
      } else if (HiddenReadVerifier.isApplicable(keys.getHistory(), anomaly)) {
        new HiddenReadVerifier(keys.getHistory(), anomaly).verifyAnomaly(model);
      } else {
        new WitnessVerifier(keys, anomaly).verifyWitness(model);
      }
      verifyEffects(keys.getHistory(), model, anomaly);
      return Optional.empty();
    } catch (Rejection rejection) {
      return Optional.ofNullable(rejection.getMessage());
    }
  }

  /** Verifies a proof for each outcome of the transaction of the first abort case. */
  private Optional<String> verifyCases(ConsistencyModel model, Anomaly anomaly) {
    List<AbortCase> cases = anomaly.proof().abortCases();
    long id = cases.get(0).transaction();
    Anomaly aborted = cases.get(0).anomaly();
    RecordedHistory.Summary transaction = defaultKeys.getHistory().getTransaction(id);
    require(
        transaction.outcome() == Outcome.UNKNOWN && !transaction.hasFailedWrite(),
        "transaction " + id + " does not have the two outcomes of a case analysis");
    require(
        anomaly.weakestViolatedModel().implies(aborted.weakestViolatedModel()),
        anomaly.weakestViolatedModel() + " allows the abort of transaction " + id);
    Anomaly committed =
        anomaly.withProof(anomaly.proof().withAbortCases(cases.subList(1, cases.size())));
    return assumeOutcome(id, Outcome.ABORTED)
        .verifyProof(model, aborted)
        .or(() -> assumeOutcome(id, Outcome.COMMITTED).verifyProof(model, committed));
  }

  private ProofVerifier assumeOutcome(long id, Outcome outcome) {
    return new ProofVerifier(AssumedHistory.withOutcome(defaultKeys.getHistory(), id, outcome));
  }

  /** Verifies that no edge or derived order of a verified proof rests on a write without effect. */
  private static void verifyEffects(
      RecordedHistory history, ConsistencyModel model, Anomaly anomaly) {
    if (anomaly.proof().cycle().isEmpty()) {
      return;
    }
    for (Observation cited : anomaly.proof().listEvidence()) {
      require(
          cited.verb() != Verb.DELETE || !LevelVerifier.mayMissDeletedRow(history, cited, model),
          "a delete of transaction " + cited.transaction() + " may have found no row");
    }
  }
}

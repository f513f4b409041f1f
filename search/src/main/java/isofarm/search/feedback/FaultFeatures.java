package isofarm.search.feedback;

import isofarm.history.finding.FaultContext;
import isofarm.history.finding.FaultContext.Fault;
import isofarm.history.finding.FaultContext.Position;
import isofarm.history.proof.Failure;
import isofarm.history.proof.Observation;
import isofarm.history.step.Action;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The features that make up the fingerprint key in a run with faults. Few of its sightings can be
 * reduced, and the first of each key goes first, so the key separates fault positions and not
 * anomaly names.
 */
final class FaultFeatures {
  /** A longer proof mostly combines failures that also have short ones. */
  private static final int TRANSACTION_LIMIT = 4;

  private FaultFeatures() {}

  static List<String> listFeatures(List<Step> steps, Transactions transactions, Failure anomaly) {
    if (anomaly.proof().listTransactions().size() > TRANSACTION_LIMIT) {
      return List.of("long proof");
    }
    String symptom = FaultContext.nameSymptom(anomaly);
    List<Fault> faults = FaultContext.listFaults(steps, transactions, anomaly);
    List<Observation> evidence = anomaly.proof().listEvidence();
    Optional<String> staleRead = FaultContext.describeStaleRead(transactions, anomaly, faults);
    if (staleRead.equals(Optional.of(FaultContext.INCOMPLETE_SCAN))) {
      return List.of(FaultContext.INCOMPLETE_SCAN);
    }
    List<String> features = new ArrayList<>(List.of(symptom));
    faults.stream()
        .filter(fault -> fault.position() != Position.BEFORE_TRANSACTIONS)
        .min(Comparator.comparing(Fault::position))
        .ifPresent(fault -> features.add("fault " + fault.describePosition()));
    if (faults.stream()
        .anyMatch(
            fault ->
                fault.action() instanceof Action.Kill
                    && fault.position() != Position.BEFORE_TRANSACTIONS)) {
      features.add(
          evidence.stream().anyMatch(cited -> cited.verb() == Verb.DELETE)
              ? "kill and delete"
              : "kill");
    }
    if (faults.stream().anyMatch(fault -> FaultContext.overlapsEarlierKill(fault, faults))) {
      features.add("overlapping kills");
    }
    if (FaultContext.missesWriteAcrossKeys(anomaly)) {
      features.add("several keys");
    }
    staleRead.ifPresent(features::add);
    return features;
  }
}

package isofarm.search.feedback;

import isofarm.history.finding.FaultContext;
import isofarm.history.finding.FaultContext.Fault;
import isofarm.history.finding.FaultContext.Position;
import isofarm.history.proof.Failure;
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
  private FaultFeatures() {}

  static List<String> listFeatures(List<Step> steps, Transactions transactions, Failure anomaly) {
    List<String> features = new ArrayList<>(List.of(FaultContext.nameSymptom(anomaly)));
    List<Fault> faults = FaultContext.listFaults(steps, transactions, anomaly);
    Optional<Fault> closest =
        faults.stream()
            .filter(fault -> fault.position() != Position.BEFORE_TRANSACTIONS)
            .min(Comparator.comparing(Fault::position));
    closest.ifPresent(
        fault ->
            features.add(
                (fault.action() instanceof Action.Kill ? "kill " : "outage ")
                    + fault.describePosition()));
    if (faults.stream().anyMatch(Fault::overlapsRead)) {
      features.add("read during the fault");
    }
    for (Verb verb : List.of(Verb.DELETE, Verb.SCAN)) {
      if (anomaly.proof().listEvidence().stream().anyMatch(cited -> cited.verb() == verb)) {
        features.add(verb.name());
      }
    }
    return features;
  }
}

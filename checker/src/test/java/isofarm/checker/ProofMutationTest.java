package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.SimulatedRun.Workload;
import isofarm.checker.exact.ExactCheck;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Derivation;
import isofarm.history.proof.Edge;
import isofarm.history.proof.EdgeType;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Transaction;
import isofarm.history.step.Transactions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProofMutationTest {
  private static final ConsistencyModel MODEL = ConsistencyModel.STRICT_SERIALIZABLE;

  @ParameterizedTest
  @EnumSource(Workload.class)
  void rejectsEveryMutation(Workload workload) {
    int mutationCount = 0;
    for (int seed = 0; seed < 5000; seed++) {
      List<Step> steps = new SimulatedRun(seed, workload).steps;
      for (Anomaly anomaly : Checker.checkSteps(steps, MODEL).anomalies()) {
        for (Anomaly mutant : listMutants(anomaly)) {
          assertThat(ProofVerifier.verifyProof(steps, MODEL, mutant))
              .as("seed %d: %s", seed, mutant)
              .isPresent();
          mutationCount++;
        }
        for (Edge edge : anomaly.proof().cycle()) {
          assertThat(ProofVerifier.verifyProof(markUnknown(steps, edge.from()), MODEL, anomaly))
              .as("seed %d with transaction %d unknown", seed, edge.from())
              .isPresent();
          mutationCount++;
        }
      }
    }
    System.out.println(workload + ": " + mutationCount + " mutations rejected");
    assertThat(mutationCount).isGreaterThan(5000);
  }

  @ParameterizedTest
  @EnumSource(Workload.class)
  void rejectsEachProofUnderTheModelsThatItsHistorySatisfies(Workload workload) {
    for (int seed = 0; seed < 2000; seed++) {
      SimulatedRun run = new SimulatedRun(seed, workload);
      for (Anomaly anomaly : Checker.checkSteps(run.steps, MODEL).anomalies()) {
        for (ConsistencyModel model : ConsistencyModel.values()) {
          assertThat(
                  ProofVerifier.verifyProof(run.steps, model, anomaly).isEmpty()
                      && Oracle.isValid(run, model))
              .as("seed %d under %s: %s", seed, model, anomaly)
              .isFalse();
        }
      }
    }
  }

  @Test
  void rejectsADerivationThatCitesItself() {
    List<Step> steps = Notation.parseSteps("1:w:x:1 1:c 1:w:x:2 1:c 1:r:x:1 1:c");
    Anomaly anomaly = Checker.checkSteps(steps, MODEL).anomalies().get(0);
    Derivation valid = anomaly.proof().derivations().get(0);
    Edge edge = new Edge(0, 3, EdgeType.WW, "x", valid.listEvidence(), 0);
    Proof circular =
        new Proof(
            anomaly.proof().cycle(),
            List.of(),
            List.of(new Derivation(valid.earlier(), valid.later(), null, List.of(edge))));
    assertThat(
            ProofVerifier.verifyProof(
                steps,
                MODEL,
                new Anomaly(
                    anomaly.anomaly(), anomaly.adyaClass(), anomaly.signature(), MODEL, circular)))
        .contains("an edge cites no preceding derivation");
  }

  @Test
  void rejectsWriteSkewUnderSnapshotIsolation() {
    List<Step> steps = Notation.parseSteps("1:r:x 2:r:y 1:w:y:1 2:w:x:2 1:c 2:c");
    Anomaly writeSkew = Checker.checkSteps(steps, MODEL).anomalies().get(0);

    assertThat(ProofVerifier.verifyProof(steps, ConsistencyModel.SNAPSHOT_ISOLATION, writeSkew))
        .contains("snapshot-isolation allows the cycle");
  }

  @Test
  void rejectsNilReadThatAnUncitedDeleteExplains() {
    String history = "1:r:x 2:r:y 1:w:y:1 2:w:x:2 1:c 2:c";
    Anomaly writeSkew = Checker.checkSteps(Notation.parseSteps(history), MODEL).anomalies().get(0);

    assertThat(
            ProofVerifier.verifyProof(
                Notation.parseSteps(history + " 3:d:x 3:u"), MODEL, writeSkew))
        .contains("a delete may explain the nil read of an rw edge");
  }

  @Test
  void keepsTheOutcomeOfAnUncitedDeleteInTheProofPrefix() {
    List<Step> steps = Notation.parseSteps("3:d:x 3:c 1:r:x 2:r:y 1:w:y:1 2:w:x:2 1:c 2:c 4:x");
    int deleteCommitIndex = 2;
    int delay = steps.size() - 1 - deleteCommitIndex;
    steps.set(
        deleteCommitIndex,
        new Step(3, Request.COMMIT, new Reply.Failure("ABORTED conflict"), delay));
    Anomaly writeSkew = Checker.checkSteps(steps, MODEL).anomalies().get(0);
    int lastIndex = Transactions.splitSteps(steps).findLastProofStep(writeSkew.proof());

    assertThat(ProofVerifier.verifyProof(steps.subList(0, lastIndex + 1), MODEL, writeSkew))
        .isEmpty();
  }

  @Test
  void keepsALateReplyToAnEarlierStatementInTheProofPrefix() {
    List<Step> steps = Notation.parseSteps("3:d:x 3:w:x:3 3:c 3:r:x 3:c 4:x");
    steps.set(1, new Step(3, steps.get(1).action(), Reply.OK, steps.size() - 2));
    Anomaly staleRead = Checker.checkSteps(steps, MODEL).anomalies().get(0);

    int lastIndex = Transactions.splitSteps(steps).findLastProofStep(staleRead.proof());

    assertThat(ProofVerifier.verifyProof(steps.subList(0, lastIndex + 1), MODEL, staleRead))
        .isEmpty();
  }

  private static List<Step> markUnknown(List<Step> steps, long id) {
    Transaction transaction = Transactions.splitSteps(steps).getTransaction(id);
    int index = transaction.stepIndexes().getInt(transaction.stepIndexes().size() - 1);
    List<Step> result = new ArrayList<>(steps);
    result.set(index, new Step(transaction.session(), steps.get(index).request(), Reply.CLOSED, 0));
    return result;
  }

  private static List<Anomaly> listMutants(Anomaly source) {
    List<Proof> proofs = new ArrayList<>();
    for (List<Edge> cycle : mutateList(source.proof().cycle(), ProofMutationTest::mutateEdge)) {
      proofs.add(new Proof(cycle, List.of(), source.proof().derivations()));
    }
    for (List<Observation> observations :
        mutateList(source.proof().observations(), ProofMutationTest::mutateObservation)) {
      proofs.add(new Proof(List.of(), observations));
    }
    for (List<Derivation> derivations :
        mutateList(source.proof().derivations(), ProofMutationTest::mutateDerivation)) {
      proofs.add(new Proof(source.proof().cycle(), List.of(), derivations));
    }
    // Two transactions of a session are also ordered in real time, so a proof with several order
    // edges can stay true, and keep its name, when one of them changes to the other order.
    if (!source.proof().derivations().isEmpty()) {
      proofs.removeIf(
          proof ->
              proof
                  .toString()
                  .replace("PROCESS", "REALTIME")
                  .equals(source.proof().toString().replace("PROCESS", "REALTIME")));
    }
    String name = source.anomaly();
    String adyaClass = source.adyaClass();
    List<Anomaly> mutants = new ArrayList<>();
    // An exact proof is minimal under its own model. A part of it can still violate a stronger one.
    ConsistencyModel claimed = name.equals(ExactCheck.NAME) ? source.weakestViolatedModel() : MODEL;
    proofs.forEach(
        proof -> mutants.add(new Anomaly(name, adyaClass, source.signature(), claimed, proof)));
    mutants.add(new Anomaly("other", adyaClass, source.signature(), MODEL, source.proof()));
    mutants.add(new Anomaly(name, "other", source.signature(), MODEL, source.proof()));
    mutants.add(new Anomaly(name, adyaClass, "other", MODEL, source.proof()));
    return mutants;
  }

  /** Returns each list with one element dropped or replaced by one of its mutants. */
  private static <T> List<List<T>> mutateList(List<T> source, Function<T, List<T>> mutator) {
    List<List<T>> mutants = new ArrayList<>();
    for (int index = 0; index < source.size(); index++) {
      List<T> shorter = new ArrayList<>(source);
      for (T replacement : mutator.apply(shorter.remove(index))) {
        List<T> changed = new ArrayList<>(source);
        changed.set(index, replacement);
        mutants.add(changed);
      }
      mutants.add(shorter);
    }
    return mutants;
  }

  private static List<Derivation> mutateDerivation(Derivation source) {
    Observation earlier = source.earlier();
    Observation later = source.later();
    List<Derivation> mutants = new ArrayList<>();
    mutants.add(new Derivation(later, earlier, source.read(), source.path()));
    for (List<Observation> cited :
        mutateList(source.listEvidence(), ProofMutationTest::mutateObservation)) {
      if (cited.size() > 1) {
        mutants.add(
            new Derivation(
                cited.get(0), cited.get(1), cited.size() > 2 ? cited.get(2) : null, source.path()));
      }
    }
    for (List<Edge> path : mutateList(source.path(), ProofMutationTest::mutateEdge)) {
      mutants.add(new Derivation(earlier, later, source.read(), path));
    }
    return mutants;
  }

  private static List<Edge> mutateEdge(Edge edge) {
    List<Edge> mutants = new ArrayList<>();
    mutants.add(
        new Edge(
            edge.to(), edge.from(), edge.type(), edge.key(), edge.evidence(), edge.derivation()));
    mutants.add(
        new Edge(edge.from(), edge.to(), edge.type(), "other", edge.evidence(), edge.derivation()));
    mutants.add(
        new Edge(
            edge.from(),
            edge.to(),
            edge.type(),
            edge.key(),
            edge.evidence(),
            edge.derivation() == null ? 99 : null));
    for (EdgeType type : EdgeType.values()) {
      if (type != edge.type()) {
        mutants.add(
            new Edge(edge.from(), edge.to(), type, edge.key(), edge.evidence(), edge.derivation()));
      }
    }
    for (List<Observation> evidence :
        mutateList(edge.evidence(), ProofMutationTest::mutateObservation)) {
      mutants.add(
          new Edge(edge.from(), edge.to(), edge.type(), edge.key(), evidence, edge.derivation()));
    }
    return mutants;
  }

  private static List<Observation> mutateObservation(Observation cited) {
    long id = cited.transaction();
    return List.of(
        new Observation(id, cited.operation(), cited.verb(), cited.key(), cited.value() + "0"),
        new Observation(id, cited.operation(), cited.verb(), "other", cited.value()),
        new Observation(id, cited.operation() + 9, cited.verb(), cited.key(), cited.value()),
        new Observation(-1, cited.operation(), cited.verb(), cited.key(), cited.value()));
  }
}

package isofarm.checker;

import static isofarm.config.ConsistencyModel.READ_COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.recovery.LostWrites;
import isofarm.checker.recovery.MissingWrite;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.step.Step;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class LostWriteTest {
  private static final List<String> NAMES = List.of("lost-commit", "partial-commit");

  /** {@code AUDIT} stands for a later write, a quiet period, and session 9's read of that write. */
  private static List<Step> parseSteps(String history) {
    return Notation.parseSteps(history.replace("AUDIT", "8:w:m:1 8:c 0:q:2000 9:r:m:1"));
  }

  @ParameterizedTest(name = "{0}")
  @CsvFileSource(resources = "lost-writes.txt", delimiter = '|')
  void checkerAndVerifierEachAcceptExactlyTheLostWrites(String title, String text, String name) {
    List<Step> steps = parseSteps(text);
    List<String> expected = Stream.ofNullable(name).toList();
    ProofVerifier verifier = ProofVerifier.forSteps(steps);
    for (ConsistencyModel model : ConsistencyModel.values()) {
      List<Anomaly> anomalies = Checker.checkSteps(steps, model).anomalies();
      anomalies.forEach(each -> assertThat(verifier.verifyProof(model, each)).isEmpty());
      assertThat(
              anomalies.stream()
                  .filter(each -> each.weakestViolatedModel() == READ_COMMITTED)
                  .map(Anomaly::anomaly)
                  .distinct())
          .as("%s under %s", title, model)
          .isEqualTo(expected);
    }
    History history = StepTabulator.tabulateSteps(steps);
    List<Observation> operations =
        IntStream.range(0, history.getAccessCount()).mapToObj(history::describeAccess).toList();
    assertThat(NAMES.stream().filter(each -> hasProof(verifier, each, operations, List.of())))
        .as("the names with a proof that the verifier accepts")
        .isEqualTo(expected);
  }

  /** Tries every extension of {@code cited} to at most three pairs of a write and a read. */
  private static boolean hasProof(
      ProofVerifier verifier, String name, List<Observation> operations, List<Observation> cited) {
    for (Observation next : operations) {
      if (cited.size() < 6 && next.verb().isWrite() == (cited.size() % 2 == 0)) {
        List<Observation> extended = new ArrayList<>(cited);
        extended.add(next);
        if (hasProof(verifier, name, operations, extended)) {
          return true;
        }
      }
    }
    Proof proof = new Proof(List.of(), cited);
    return verifier
        .verifyProof(READ_COMMITTED, new Anomaly(name, "recovery", name, READ_COMMITTED, proof))
        .isEmpty();
  }

  @Test
  void writeIsMissingOnlyWhileTheLastReadOfANodeLacksIt() {
    History history =
        StepTabulator.tabulateSteps(
            parseSteps(
                "1:w:x:1 1:c 1:w:y:1 1:c 1:w:z:1 1:c 2:n:2 2:r:z 2:c"
                    + " 1:r:x 1:r:y 1:c 1:r:x:1 1:r:z:1 1:c"));
    assertThat(LostWrites.findMissingWrites(history, key -> true))
        .extracting(MissingWrite::getKey)
        .containsExactly("y", "z");
  }

  @Test
  void realTimeOrderNeedsNoQuietPeriodEvenForABlindDelete() {
    List<Step> steps = parseSteps("1:w:x:1 1:c 2:d:x 2:c 0:kill:1 0:start:1 3:r:x:1 3:c");
    assertThat(Checker.checkSteps(steps, ConsistencyModel.STRICT_SERIALIZABLE).anomalies())
        .extracting(Anomaly::anomaly)
        .containsExactly("stale-read-realtime");
  }

  @Test
  void halfOfAnUnknownCommitOfBlindOverwritesIsProved() {
    String suffix = " 1:w:y:1 1:c 2:w:x:2 2:w:y:2 2:u 3:r:x:2 3:r:y:1 3:c";
    List<Step> steps = Notation.parseSteps("1:w:x:1" + suffix);
    ConsistencyModel model = ConsistencyModel.SERIALIZABLE;

    assertThat(Checker.checkSteps(steps, model).anomalies())
        .singleElement()
        .satisfies(
            anomaly -> {
              assertThat(anomaly.anomaly()).isEqualTo("partial-commit");
              assertThat(ProofVerifier.verifyProof(steps, model, anomaly)).isEmpty();
            });
    assertThat(Checker.checkSteps(Notation.parseSteps("1:w:x:1 1:c" + suffix), model).anomalies())
        .isEmpty();
  }
}

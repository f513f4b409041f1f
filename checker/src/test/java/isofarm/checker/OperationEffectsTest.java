package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.table.StepTabulator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What scan options, range deletes, savepoints and conditional puts prove, and what they do not.
 */
class OperationEffectsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      unordered-scan     | 1:w:x:1 1:w:y:2 1:rs:a:z:x:1:y:2 1:c
      row-beyond-limit   | 1:w:x:1 1:w:y:2 1:ls:a:z:x:1:y:2 1:c
      phantom-write-skew | 9:w:m:1 9:c 1:ls:a:z:m:1 2:r:k 1:w:k:2 2:w:c:3 1:c 2:c
      internal           | 1:w:x:1 1:w:y:2 1:rls:a:z:x:1 1:c
      internal           | 1:w:x:1 1:dr:a:z 1:r:x:1 1:c
      lost-update        | 9:w:x:1 9:c 1:r:x:1 2:r:x:1 1:w:x:2 2:dr:a:z 1:c 2:c
      lost-update        | 9:w:x:1 9:c 1:if1:x:1:2 2:if1:x:1:3 1:c 2:c
      garbage-read       | 1:if1:x:7:2 1:c
      garbage-read       | 1:if0:x:1:2 1:c 2:r:x:2 2:c
      garbage-read       | 1:sp:s 1:w:x:1 2:r:x:1 2:c 1:to:s 1:c
      internal           | 1:w:x:1 1:sp:s 1:to:s 1:r:x 1:c
      internal           | 1:w:x:1 1:if0:x:1:2 1:c
      internal           | 1:w:x:1 1:sp:s 1:w:x:2 1:to:s 1:if0:x:1:3 1:c
      internal           | 1:w:x:1 1:sp:s 1:r:x 1:to:s 1:c
      internal           | 1:sp:s 1:a:x:1 1:r:x:2, 1:to:s 1:c
      internal           | 1:sp:s 1:w:x:1 1:s:a:z 1:to:s 1:c
      internal           | 1:sp:s 1:w:x:1 1:dr:a:z 1:r:x:1 1:to:s 1:c
      internal           | 9:w:x:1 9:c 1:d1:x 1:d1:x 1:c
      internal           | 1:w:x:1 1:dr:a:z 1:d1:x 1:c
      changed-reread     | 9:w:x:1 9:c 1:r:x:1 1:if0:x:1:2 1:c 2:w:x:3 2:c
      changed-reread     | 9:w:x:1 9:c 1:r:x:1 1:sp:s 1:r:x 1:to:s 1:c
      no-valid-order     | 2:dr:a:z 2:c 1:d1:x 1:c
      read-skew          | 1:r:y 2:w:x:1 2:w:y:1 2:c 3:dr:x:y 3:c 1:r:z 4:r:y:1 4:w:v:1 4:c 1:r:v:1 1:w:x:2 1:c
      """)
  void provesTheAnomalyInThePrefixThatAFindingKeeps(String name, String history) {
    List<Step> steps = Notation.parseSteps(history);
    List<Anomaly> anomalies = Checker.checkSteps(steps, ConsistencyModel.SERIALIZABLE).anomalies();
    assertThat(anomalies).extracting(Anomaly::anomaly).contains(name);
    for (Anomaly anomaly : anomalies) {
      int lastIndex = Transactions.splitSteps(steps).findLastProofStep(anomaly.proof());
      assertThat(
              ProofVerifier.verifyProof(
                  steps.subList(0, lastIndex + 1), ConsistencyModel.SERIALIZABLE, anomaly))
          .isEmpty();
      assertThat(
              ProofVerifier.forHistory(StepTabulator.tabulateSteps(steps))
                  .verifyProof(anomaly.weakestViolatedModel(), anomaly))
          .isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      an insert after the last row         | SERIALIZABLE       | 9:w:m:1 9:c 1:ls:a:z:m:1 2:r:k2 1:w:k2:2 2:w:x:3 1:c 2:c
      the same for a reverse scan          | SERIALIZABLE       | 9:w:m:1 9:c 1:rls:a:z:m:1 2:r:z2 1:w:z2:2 2:w:c:3 1:c 2:c
      a read whose lock was released       | SERIALIZABLE       | 1:sp:s 1:r:x 1:to:s 2:w:x:1 2:c 1:r:x:1 1:c
      a write that was rolled back         | SERIALIZABLE       | 1:w:x:1 1:sp:s 1:w:x:2 1:to:s 1:c 2:r:x:1 2:c
      a rollback to an unknown savepoint   | SERIALIZABLE       | 1:w:x:1 1:w:x:2 1:to:s 1:c 2:r:x:1 2:c
      a mismatch that protects nothing     | SERIALIZABLE       | 1:if0:x:1:2 2:w:x:1 2:c 1:r:x:1 1:c
      a mismatch with an undone put        | SERIALIZABLE       | 1:sp:s 1:w:x:1 1:to:s 1:if0:x:1:2 1:c
      an update that changes no row        | SERIALIZABLE       | 1:w:x:1 1:if0:x:1:1 1:c
      a mismatch with a later version      | SERIALIZABLE       | 9:w:x:1 9:c 1:r:x:1 2:w:x:2 2:c 1:if0:x:1:3 1:c
      a stale mismatch at read committed   | READ_COMMITTED     | 9:w:x:1 9:c 1:r:x:1 1:if0:x:1:2 1:c
      an undone read beyond its limit      | SERIALIZABLE       | 1:sp:s 1:w:x:1 1:w:y:2 1:ls:a:z:x:1 1:to:s 1:c
      an undone read of a missed row       | READ_COMMITTED     | 1:sp:s 1:d:x 2:w:x:1 2:c 1:r:x:1 1:to:s 1:c
      a delete of a missed row             | READ_COMMITTED     | 1:d:x 2:w:x:1 2:c 1:d1:x 1:c
      a delete after an undone one         | SERIALIZABLE       | 9:w:x:1 9:c 1:sp:s 1:d1:x 1:to:s 1:d1:x 1:c
      an insert over an unseen row         | STRONG_SNAPSHOT_ISOLATION | 1:r:y 2:w:x:1 2:c 3:r:x:1 3:d1:x 3:w:y:2 3:c 1:w:x:3 1:c 4:r:x:3 4:r:y:2 4:c
      a delete before a reinsertion        | SNAPSHOT_ISOLATION | 1:r:y 1:dr:x:y 2:w:x:1 2:w:y:1 2:c 3:r:x:1 3:dr:x:y 3:c 1:w:x:2 1:c
      a reinsertion after a weaker delete  | SERIALIZABLE       | 1:r:x 1:r:y 2:w:x:1 2:w:y:1 2:c 3:b:read-committed 3:d1:x 3:c 1:w:x:2 1:c
      a range delete beside an insert      | SNAPSHOT_ISOLATION | 1:dr:a:z 2:w:x:1 2:c 1:c 3:r:x:1 3:c
      an insert after a range delete's row | SNAPSHOT_ISOLATION | 1:r:x 2:r:x 2:w:x:1 2:c 3:r:x:1 3:dr:a:z 3:c 1:w:x:2 1:c
      a row that a range delete missed     | READ_COMMITTED     | 1:dr:a:z 2:w:x:1 2:c 1:r:x:1 1:c
      """)
  void reportsNothingThatACorrectEngineMayDo(
      String description, ConsistencyModel model, String history) {
    assertThat(Checker.checkSteps(Notation.parseSteps(history), model).anomalies())
        .as(description)
        .isEmpty();
  }
}

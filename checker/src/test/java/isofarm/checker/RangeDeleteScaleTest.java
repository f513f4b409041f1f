package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log of which every tenth entry is followed by a range delete from its first key. */
class RangeDeleteScaleTest {
  private static final int ENTRY_COUNT = 5_000;

  private static String formatKey(int index) {
    return "log%05d".formatted(index);
  }

  private static List<Step> createLog(String lastTransactions) {
    StringBuilder text = new StringBuilder("1:w:" + formatKey(0) + ":0 1:c ");
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      text.append(
          "1:r:%s:%d 1:w:%s:%d 1:c "
              .formatted(formatKey(index - 1), index - 1, formatKey(index), index));
      if (index % 10 == 0) {
        text.append(
            "2:r:%s:%d 2:dr:log:%1$s 2:w:head:%2$d 2:c ".formatted(formatKey(index), index));
      }
    }
    return Notation.parseSteps(text + lastTransactions);
  }

  @Test
  void readSkewThroughAnOmittedDeleteDoesNotPass() {
    String deletes = " 2:dr:a:b 2:c".repeat(2);
    List<Step> steps =
        createLog(
            "1:w:a1:1 1:w:p:1 1:c%s 3:r:p:1 3:dr:a:b 3:w:q:1 3:c%1$s 4:r:q:1 4:r:a1:1 4:c"
                .formatted(deletes));
    CheckResult result =
        Checker.checkHistory(StepTabulator.tabulateSteps(steps), ConsistencyModel.SERIALIZABLE, 1);

    assertThat(result.anomalies().isEmpty() && result.isConclusive()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"STRICT_SERIALIZABLE", "SERIALIZABLE", "SNAPSHOT_ISOLATION"})
  void validLogPassesWithFewAccessesForEachEntry(ConsistencyModel model) {
    History history = StepTabulator.tabulateSteps(createLog("3:r:log00007 3:c"));
    CheckResult result = Checker.checkHistory(history, model, 1);

    assertThat(history.getAccessCount()).isLessThan(5 * ENTRY_COUNT);
    assertThat(result.anomalies()).isEmpty();
    assertThat(result.omissions()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "STRICT_SERIALIZABLE, 3:r:log00007:7 3:c",
    "SERIALIZABLE, 3:r:head:5000 3:r:log00007:7 3:c"
  })
  void readOfALongDeletedEntryDoesNotPass(ConsistencyModel model, String reads) {
    List<Step> steps = createLog(reads);
    CheckResult result = Checker.checkHistory(StepTabulator.tabulateSteps(steps), model, 1);

    assertThat(result.anomalies()).isNotEmpty();
    for (Anomaly anomaly : result.anomalies()) {
      assertThat(ProofVerifier.verifyProof(steps, model, anomaly)).isEmpty();
    }
  }
}

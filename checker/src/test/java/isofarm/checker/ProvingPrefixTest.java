package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.SimulatedRun.Workload;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.Transactions;
import isofarm.history.table.StepTabulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Both {@code check} and a replay's check must reject the prefix that is stored for an anomaly. */
class ProvingPrefixTest {
  private static final int HISTORY_COUNT = Integer.getInteger("isofarm.oracle.histories", 4000);

  @ParameterizedTest
  @EnumSource(Workload.class)
  void rejectsThePrefixesOfSmallHistories(Workload workload) {
    assertPrefixesAreRejected(5 * HISTORY_COUNT, seed -> new SimulatedRun(seed, workload).steps);
  }

  @Test
  void rejectsThePrefixesOfMutatedHistories() {
    assertPrefixesAreRejected(HISTORY_COUNT / 8, VerifierAgreementTest::mutateSteps);
  }

  @Test
  void excusedCycleDoesNotDisplaceAnotherOfItsSignature() {
    List<Step> steps = VerifierAgreementTest.mutateSteps(5195);

    assertThat(
            Checker.checkHistory(
                    StepTabulator.tabulateSteps(steps), ConsistencyModel.SERIALIZABLE, 1)
                .anomalies())
        .isNotEmpty();
  }

  private static void assertPrefixesAreRejected(int count, IntFunction<List<Step>> createSteps) {
    List<String> misses = new ArrayList<>();
    int cutCount = 0;
    for (int seed = 0; seed < count; seed++) {
      List<Step> steps = createSteps.apply(seed);
      ConsistencyModel model = ConsistencyModel.values()[seed % ConsistencyModel.values().length];
      Transactions transactions = Transactions.splitSteps(steps);
      for (Anomaly anomaly : Checker.checkSteps(steps, model).anomalies()) {
        List<Step> prefix =
            steps.subList(0, Checker.countProvingSteps(transactions, anomaly, steps.size()));
        cutCount += prefix.size() < steps.size() ? 1 : 0;
        if (Checker.checkSteps(prefix, model).anomalies().isEmpty()
            || Checker.checkHistory(StepTabulator.tabulateSteps(prefix), model, 1)
                .anomalies()
                .isEmpty()) {
          misses.add("seed " + seed + " under " + model + ": " + anomaly);
        }
      }
    }
    assertThat(misses).isEmpty();
    assertThat(cutCount).isPositive();
  }
}

package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.ConsistencyModel;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ModelImplicationTest {
  private static final int HISTORY_COUNT = Integer.getInteger("isofarm.oracle.histories", 4000);

  @ParameterizedTest
  @EnumSource(SimulatedRun.Workload.class)
  void validHistoryIsValidUnderEachImpliedModel(SimulatedRun.Workload workload) {
    List<String> contradictions = new ArrayList<>();
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      History history = StepTabulator.tabulateSteps(new SimulatedRun(seed, workload).steps);
      Map<ConsistencyModel, Boolean> validities = new EnumMap<>(ConsistencyModel.class);
      for (ConsistencyModel model : ConsistencyModel.values()) {
        CheckResult result = Checker.checkHistory(history, model, 1);
        validities.put(model, result.anomalies().isEmpty() && result.omissions().isEmpty());
      }
      for (ConsistencyModel model : ConsistencyModel.values()) {
        for (ConsistencyModel other : ConsistencyModel.values()) {
          if (model.implies(other)
              && validities.getOrDefault(model, false)
              && !validities.getOrDefault(other, false)) {
            contradictions.add(
                workload + " seed " + seed + " satisfies " + model + " but not " + other);
          }
        }
      }
    }
    assertThat(contradictions).isEmpty();
  }
}

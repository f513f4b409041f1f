package isofarm.checker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.SimulatedRun.Workload;
import isofarm.config.ConsistencyModel;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares {@code check} with the oracle on short histories that follow a long valid one. */
class EmbeddedHistoryTest {
  private static final int HISTORY_COUNT = Integer.getInteger("isofarm.oracle.histories", 4000) / 8;

  @ParameterizedTest
  @EnumSource(Workload.class)
  void transactionsOnOtherKeysChangeNoVerdict(Workload workload) {
    compareWithOracle("9:w:~:# 9:c", workload, ConsistencyModel.values());
  }

  /** No read of this workload returns nil, so no earlier write can explain one. */
  @Test
  void earlierOverwritesChangeNoVerdict() {
    compareWithOracle(
        "9:w:a:# 9:w:b:# 9:w:c:# 9:c 9:r:a:# 9:r:b:# 9:r:c:# 9:c",
        Workload.LOADED_REGISTER,
        ConsistencyModel.values());
  }

  @ParameterizedTest
  @EnumSource(names = {"REGISTER", "REGISTER_WITH_DELETES_AND_SCANS", "REPEATED_VALUES"})
  void earlierDeletesChangeNoVerdictUnderRealTimeOrder(Workload workload) {
    compareWithOracle(
        "9:w:a:# 9:w:b:# 9:w:c:# 9:c 9:d:a 9:d:b 9:d:c 9:c",
        workload,
        ConsistencyModel.STRONG_SNAPSHOT_ISOLATION,
        ConsistencyModel.STRICT_SERIALIZABLE);
  }

  private static void compareWithOracle(
      String template, Workload workload, ConsistencyModel... models) {
    List<Step> prefix =
        IntStream.range(100, 135)
            .mapToObj(number -> Notation.parseSteps(template.replace("#", "v" + number)))
            .flatMap(List::stream)
            .toList();
    List<String> errors = new ArrayList<>();
    for (int seed = 0; seed < HISTORY_COUNT; seed++) {
      SimulatedRun run = new SimulatedRun(seed, workload, seed % 4 > 0);
      List<Step> steps = new ArrayList<>(prefix);
      steps.addAll(run.steps);
      History history = StepTabulator.tabulateSteps(steps);
      for (ConsistencyModel model : models) {
        CheckResult result = Checker.checkHistory(history, model, 1);
        boolean isRejected =
            !result.anomalies().isEmpty()
                || result.omissions().stream().anyMatch(text -> text.startsWith("no valid order"));
        boolean isValid = Oracle.isValid(run, model);
        if (isValid ? isRejected : isPassed(result) && !isExcused(run, model)) {
          errors.add("seed %d under %s: valid=%b".formatted(seed, model, isValid));
        }
      }
    }
    assertThat(errors).isEmpty();
  }

  /**
   * The oracle lacks two freedoms: a delete may find no row, and a weaker writer may hide a cycle.
   */
  private static boolean isExcused(SimulatedRun run, ConsistencyModel model) {
    return run.transactions.stream()
            .anyMatch(
                each ->
                    each.ownModel != null
                        || each.operations.stream()
                            .anyMatch(
                                step ->
                                    (step.hasVerb(Verb.DELETE) || step.hasVerb(Verb.DELETERANGE))
                                        && !model.implies(ConsistencyModel.SERIALIZABLE)))
        && isPassed(Checker.checkHistory(StepTabulator.tabulateSteps(run.steps), model, 1));
  }

  private static boolean isPassed(CheckResult result) {
    return result.anomalies().isEmpty() && result.isConclusive();
  }
}

package isofarm.checker.engine;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.checker.engine.EngineRun.Configuration;
import isofarm.checker.verifier.ProofVerifier;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.history.table.History;
import isofarm.history.table.StepTabulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Neither the checker nor the verifier may accuse a history that a correct engine executed. */
class EngineOracleTest {
  private static final int FIRST_SEED = Integer.getInteger("isofarm.oracle.firstSeed", 0);
  private static final int HISTORY_COUNT = Integer.getInteger("isofarm.oracle.histories", 1000);

  @ParameterizedTest
  @EnumSource(Configuration.class)
  void reportsNoAnomalyAndAcceptsNoProof(Configuration configuration) {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + HISTORY_COUNT; seed++) {
      assertThat(listErrors(new EngineRun(seed, configuration), seed))
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(Configuration.class)
  void omittedRangeDeletesGiveNoFalseProof(Configuration configuration) {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + HISTORY_COUNT / 25; seed++) {
      assertThat(listErrors(new EngineRun(seed, configuration, 12).exceedRangeDeleteBudget(), seed))
          .as("seed %d", seed)
          .isEmpty();
    }
  }

  static List<String> listErrors(EngineRun run, int seed) {
    ConsistencyModel model = run.getModel();
    List<ConsistencyModel> impliedModels =
        Stream.of(ConsistencyModel.values()).filter(model::implies).toList();
    History history = StepTabulator.tabulateSteps(run.steps);
    List<String> errors = new ArrayList<>();
    Stream.of(
            Checker.checkRun(history, model),
            // The check of a file takes ten times as long.
            seed % 5 == 0
                ? Checker.checkHistory(history, model, 1)
                : Checker.checkRun(history, impliedModels.get(seed / 5 % impliedModels.size())))
        .flatMap(result -> result.anomalies().stream())
        .forEach(anomaly -> errors.add("false alarm: " + anomaly));

    // These proofs ask for more than the engine promises, so each of them is false.
    ProofVerifier verifier = ProofVerifier.forSteps(run.steps);
    List<Step> uniformSteps = run.steps.stream().map(EngineOracleTest::removeOwnModel).toList();
    ProofVerifier uniformVerifier = ProofVerifier.forSteps(uniformSteps);
    ConsistencyModel stricter = ConsistencyModel.STRICT_SERIALIZABLE;
    for (Anomaly anomaly : Checker.checkSteps(uniformSteps, stricter).anomalies()) {
      uniformVerifier
          .verifyProof(stricter, anomaly)
          .ifPresent(reason -> errors.add("rejected proof: " + reason + ": " + anomaly));
      if (verifier.verifyProof(model, anomaly).isEmpty()) {
        errors.add("accepted proof: " + anomaly);
      }
    }
    return errors;
  }

  private static Step removeOwnModel(Step step) {
    return step.hasVerb(Verb.BEGIN)
        ? new Step(
            step.session(),
            new TransactionMode(step.request().first(), false, null).toRequest(),
            step.reply(),
            step.delay())
        : step;
  }
}

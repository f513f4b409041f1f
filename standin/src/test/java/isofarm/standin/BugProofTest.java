package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Step;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks that each bug's script is provable from its replies alone, with the product's checker. */
class BugProofTest {
  /** Enough seeds for both outcomes of the coin-toss bugs. */
  private static final int SEED_COUNT = 8;

  private static final Map<Bug, String> CLASSES_WITHOUT_CYCLE =
      Map.of(
          Bug.UNLOCK_BEFORE_UNDO,
          "G1a",
          Bug.REVERSE_SCAN_INCLUDES_END,
          "malformed-scan",
          Bug.LIMIT_COUNTS_TOMBSTONES,
          "internal",
          Bug.RANGE_DELETE_SKIPS_OWN_INSERTS,
          "internal",
          Bug.SAVEPOINT_KEEPS_OVERWRITES,
          "internal");

  @ParameterizedTest
  @MethodSource("isofarm.standin.BugScriptTest#listBugs")
  void checkerProvesAnomalyOnlyWithBugOn(Bug bug) throws IOException {
    List<Anomaly> anomalies = new ArrayList<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      anomalies.addAll(findAnomalies(bug, Set.of(bug), seed));
    }
    if (CLASSES_WITHOUT_CYCLE.containsKey(bug)) {
      assertThat(anomalies).extracting(Anomaly::adyaClass).contains(CLASSES_WITHOUT_CYCLE.get(bug));
    } else {
      assertThat(anomalies).anyMatch(Anomaly::isConfirmable);
    }
    assertThat(findAnomalies(bug, Set.of(), 0)).isEmpty();
  }

  private static List<Anomaly> findAnomalies(Bug scriptBug, Set<Bug> enabledBugs, long seed)
      throws IOException {
    EngineKind engine = scriptBug.getEngine();
    ScriptRun run =
        new ScriptRun(
            TestDatabases.createDatabase(engine, enabledBugs, seed),
            engine.getStrongestLevel(),
            Script.loadForBug(scriptBug));
    List<Step> steps = run.exchanges.stream().map(HistorySteps::convertExchange).toList();
    return Checker.checkSteps(steps, ConsistencyModel.valueOf(engine.getStrongestLevel().name()))
        .anomalies();
  }
}

package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks that each bug's script is provable from its replies alone, with the product's checker. */
class BugProofTest {
  /** Enough seeds for both outcomes of the coin-toss bugs. */
  private static final int SEED_COUNT = 8;

  @ParameterizedTest
  @EnumSource
  void checkerProvesAnomalyOnlyWithBugOn(Bug bug) throws IOException {
    List<Anomaly> anomalies = new ArrayList<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      anomalies.addAll(findAnomalies(bug, Set.of(bug), seed));
    }
    if (bug == Bug.UNLOCK_BEFORE_UNDO) {
      assertThat(anomalies).extracting(Anomaly::adyaClass).contains("G1a");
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
    List<Step> steps = run.exchanges.stream().map(BugProofTest::convertExchange).toList();
    return Checker.checkSteps(steps, ConsistencyModel.valueOf(engine.getStrongestLevel().name()))
        .anomalies();
  }

  private static Step convertExchange(ScriptRun.Exchange exchange) {
    Request request = Request.parseWords(exchange.step.request(), 0);
    return new Step(
        exchange.step.session(),
        request,
        parseReply(TestDatabases.formatReply(exchange.reply)),
        exchange.delay);
  }

  private static Reply parseReply(String text) {
    return switch (text.charAt(0)) {
      case '+' -> new Reply.Status(text.substring(1));
      case '-' -> new Reply.Failure(text.substring(1));
      case '[' ->
          new Reply.Rows(
              text.equals("[]")
                  ? List.of()
                  : List.of(text.substring(1, text.length() - 1).split(" ")));
      default -> text.equals("nil") ? Reply.NIL : new Reply.Value(text);
    };
  }
}

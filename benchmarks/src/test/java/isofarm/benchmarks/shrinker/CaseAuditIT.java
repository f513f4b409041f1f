package isofarm.benchmarks.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import isofarm.base.Json;
import isofarm.checker.Checker;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.proof.Anomaly;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The replay rules of the fault check pass a true case, and can fail. */
class CaseAuditIT {
  private static final StandinBuild FAULTY =
      StandinBuild.forBugs(StandinBuild.parseBug("lost-update"));
  private static final StandinBuild CORRECT =
      new StandinBuild(FAULTY.engine(), List.of(), List.of());
  private static final String LOST_UPDATE =
      "1 BEGIN snapshot-isolation;1 GET x;1 PUT x 1;"
          + "2 BEGIN snapshot-isolation;2 GET x;2 PUT x 2;2 COMMIT;1 COMMIT";

  @Test
  void acceptsCaseAndCheckpointOnlyOnTheFaultyBuild() throws IOException {
    Case recorded = recordCase(LOST_UPDATE);
    CaseAudit audit = new CaseAudit(recorded);

    assertThat(audit.failsOn(FAULTY.buildCommand())).isTrue();
    assertThat(audit.provesOn(FAULTY.buildCommand(), (Anomaly) recorded.counterexample().failure()))
        .isTrue();
    assertThat(audit.isMinimalOn(FAULTY.buildCommand())).isTrue();
    assertThat(audit.failsOn(CORRECT.buildCommand())).isFalse();
    assertThat(
            audit.provesOn(CORRECT.buildCommand(), (Anomaly) recorded.counterexample().failure()))
        .isFalse();
  }

  @Test
  void rejectsPaddedCaseAndProofOfAnotherSchedule() throws IOException {
    CaseAudit audit = new CaseAudit(recordCase(LOST_UPDATE.replace("1 GET x", "1 GET y;1 GET x")));

    assertThat(audit.isMinimalOn(FAULTY.buildCommand())).isFalse();
    assertThat(
            audit.provesOn(
                FAULTY.buildCommand(),
                (Anomaly) recordCase(LOST_UPDATE).counterexample().failure()))
        .isFalse();
  }

  /** {@code script} has steps of a session and a request, separated by semicolons. */
  private static Case recordCase(String script) throws IOException {
    List<JsonNode> schedule = new ArrayList<>();
    for (String step : script.split(";", -1)) {
      List<String> words = List.of(step.split(" ", -1));
      schedule.add(
          Json.MAPPER.valueToTree(
              Map.of("session", words.get(0), "request", words.subList(1, words.size()))));
    }
    var steps = CaseAudit.replaySchedule(FAULTY.buildCommand(), schedule);
    Counterexample counterexample =
        new Counterexample(
            steps, Checker.checkSteps(steps, FAULTY.createCampaign().model()).anomalies().get(0));
    return new Case(
        "c1-1",
        "g1",
        FAULTY.createFinding(1, counterexample).origin(),
        counterexample,
        Label.CONFIRMED,
        new ReplayCounts(20, 20),
        null,
        0,
        "");
  }
}

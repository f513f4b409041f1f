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

  @Test
  void rejectsCaseWithUnnecessaryKill() throws IOException {
    StandinBuild durable = StandinBuild.forBugs(StandinBuild.parseBug("rollback-replayed"));
    String script =
        "1 BEGIN serializable;1 PUT x 1;1 ROLLBACK;1 BEGIN serializable;1 PUT y 2;1 COMMIT;"
            + "kill;start;2 BEGIN serializable;2 GET x;2 COMMIT";
    CaseAudit minimal = new CaseAudit(recordCase(durable, script));
    CaseAudit padded = new CaseAudit(recordCase(durable, script + ";kill;start"));

    assertThat(minimal.isMinimalOn(durable.buildCommand())).isTrue();
    assertThat(padded.isMinimalOn(durable.buildCommand())).isFalse();
  }

  @Test
  void samplesRatesOfCaseAndRemovals() throws IOException {
    Case padded = recordCase(LOST_UPDATE.replace("1 GET x", "1 GET y;1 GET x"));
    try (SampledAudit faulty = new SampledAudit(padded, FAULTY.buildCommand());
        SampledAudit correct = new SampledAudit(padded, CORRECT.buildCommand())) {
      assertThat(faulty.countRemovalHits()).isEqualTo(SampledAudit.RUN_COUNT);
      assertThat(faulty.failsWithin(1, faulty::hasSignature)).isTrue();
      assertThat(correct.failsWithin(1, correct::hasSignature)).isFalse();
    }
  }

  private static Case recordCase(String script) throws IOException {
    return recordCase(FAULTY, script);
  }

  /** {@code script} has steps separated by semicolons: a session and a request, or an action. */
  private static Case recordCase(StandinBuild build, String script) throws IOException {
    List<JsonNode> schedule = new ArrayList<>();
    for (String step : script.split(";", -1)) {
      List<String> words = List.of(step.split(" ", -1));
      schedule.add(
          Json.MAPPER.valueToTree(
              words.size() == 1
                  ? Map.of("action", step, "node", 1)
                  : Map.of("session", words.get(0), "request", words.subList(1, words.size()))));
    }
    var steps = CaseAudit.replaySchedule(build.buildCommand(), schedule);
    Counterexample counterexample =
        new Counterexample(
            steps, Checker.checkSteps(steps, build.createCampaign().model()).anomalies().get(0));
    return new Case(
        "c1-1",
        "g1",
        build.createFinding(1, counterexample).origin(),
        counterexample,
        Label.CONFIRMED,
        new ReplayCounts(20, 20),
        null,
        0,
        "");
  }
}

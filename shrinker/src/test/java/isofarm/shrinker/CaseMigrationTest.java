package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.finding.Case;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Finding;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.Observation;
import isofarm.history.proof.Proof;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.retest.CaseMigration;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CaseMigrationTest {
  private final InMemoryBuild build = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final Finding lostUpdate = build.recordFinding(Scripts.LOST_UPDATE);

  @Test
  void findingGetsTheRaisedLevelAndModel() {
    CaseMigration migration = createMigration(lostUpdate, "serializable");
    Case migrated = migration.migrateCase();

    assertThat(migration.findAllowedReason()).isEmpty();
    assertThat(migrated.origin().isolation()).isEqualTo(IsolationLevel.SERIALIZABLE);
    assertThat(migrated.origin().model()).isEqualTo(ConsistencyModel.SERIALIZABLE);
    assertThat(migrated.counterexample().steps())
        .filteredOn(step -> step.hasVerb(Verb.BEGIN))
        .extracting(step -> step.request().first())
        .containsOnly("serializable");
  }

  @Test
  void weakerModelAllowsAnAnomalyButNoCrash() {
    Finding crash =
        build.createFinding(
            new Counterexample(
                lostUpdate.counterexample().steps(), new TargetFailure.Crash("exited")));

    assertThat(createMigration(lostUpdate, "read-committed").findAllowedReason())
        .hasValue("the model read-committed allows the recorded lost-update");
    assertThat(createMigration(crash, "read-committed").findAllowedReason()).isEmpty();
  }

  @Test
  void proofThatTheVerifierRejectsIsAllowed() {
    Finding staleRead = createStaleRead("internal");

    assertThat(createMigration(staleRead, "snapshot-isolation").findAllowedReason().orElseThrow())
        .startsWith("a corrected rule of the checker rejects the stored proof of internal");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossWithoutAQuietPeriodIsReplayedWithOne(boolean losesAppend) {
    List<Step> steps =
        new ArrayList<>(
            createMigration(createStaleRead("lost-append"), "read-committed")
                .migrateCase()
                .counterexample()
                .steps());

    steps.replaceAll(
        step ->
            (step.reply().equals(Reply.NIL) && !losesAppend)
                ? new Step(step.session(), step.action(), new Reply.Value("1,"), 0)
                : step);

    assertThat(Checker.checkSteps(steps, ConsistencyModel.READ_COMMITTED).anomalies())
        .hasSize(losesAppend ? 1 : 0);
  }

  /** Returns a stale read after an append, which an earlier rule took for {@code anomaly}. */
  private Finding createStaleRead(String anomaly) {
    List<Step> steps =
        Scripts.parseScript("1 APPEND x 1,; 1 COMMIT; 1 GET x; 1 COMMIT", build.getIsolation());
    steps.replaceAll(
        step ->
            step.hasVerb(Verb.GET) ? new Step(step.session(), step.action(), Reply.NIL, 0) : step);
    int readerIndex =
        steps.stream().map(step -> step.hasVerb(Verb.BEGIN)).toList().lastIndexOf(true);
    Proof proof =
        new Proof(
            List.of(),
            List.of(
                new Observation(0, 0, Verb.APPEND, "x", "1,"),
                new Observation(readerIndex, 0, Verb.GET, "x", null)));
    return build.createFinding(
        new Counterexample(
            steps, new Anomaly(anomaly, anomaly, anomaly, ConsistencyModel.READ_COMMITTED, proof)));
  }

  private static CaseMigration createMigration(Finding finding, String level) {
    return new CaseMigration(
        Case.forPendingFinding("c1", "g1", finding, ""),
        IsolationLevel.parseName(level),
        ConsistencyModel.parseName(level));
  }
}

package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.List;
import org.junit.jupiter.api.Test;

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

  /** An earlier rule took a stale read after an own append for a loss. */
  @Test
  void proofThatTheVerifierRejectsIsAllowed() {
    List<Step> steps =
        Scripts.parseScript("1 APPEND x 1,; 1 COMMIT; 1 GET x; 1 COMMIT", build.getIsolation());
    steps.set(4, new Step(1, steps.get(4).action(), Reply.NIL, 0));
    Proof proof =
        new Proof(
            List.of(),
            List.of(
                new Observation(0, 0, Verb.APPEND, "x", "1,"),
                new Observation(3, 0, Verb.GET, "x", null)));
    Anomaly stored =
        new Anomaly(
            "lost-append", "lost-append", "lost-append", ConsistencyModel.READ_COMMITTED, proof);

    assertThat(
            createMigration(
                    build.createFinding(new Counterexample(steps, stored)), "snapshot-isolation")
                .findAllowedReason()
                .orElseThrow())
        .startsWith("a corrected rule of the checker rejects the stored proof of lost-append");
  }

  private static CaseMigration createMigration(Finding finding, String level) {
    return new CaseMigration(
        Case.forPendingFinding("c1", "g1", finding, ""),
        IsolationLevel.parseName(level),
        ConsistencyModel.parseName(level));
  }
}

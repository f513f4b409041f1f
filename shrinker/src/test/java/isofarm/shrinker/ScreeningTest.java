package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.finding.Counterexample;
import isofarm.shrinker.Screening.Need;
import isofarm.shrinker.edit.IndexedHistory;
import isofarm.standin.engine.Bug;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScreeningTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LOST_UPDATE | NOTHING | 1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 1 PUT y 2; 1 PUT x 3; 1 COMMIT
          PAIR_COMMON | OWN_STEPS | 1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 1 PUT y 2; 1 PUT x 3; 1 COMMIT
          GC_IGNORES_READERS | EARLIER_STEPS | 1 GET x; 2 PUT x 1; 2 COMMIT; 3 MAINTAIN gc; 1 GET x; 1 COMMIT
          LAST_SHARD_UNCHECKED | KEYS | 1 GET k47; 2 GET k47; 2 PUT k47 a; 2 COMMIT; 1 PUT k47 b; 1 COMMIT
          PAIR_RARE | VALUES | 1 GET x; 2 GET x; 2 PUT x 774; 2 COMMIT; 1 PUT x 2; 1 COMMIT
          LAST_COMMIT_ONLY | OTHER_TRANSACTIONS | 1 GET x; 2 GET x; 2 PUT x 1; 2 COMMIT; 3 PUT y 2; 3 COMMIT; 1 PUT x 3; 1 COMMIT
          """)
  void needIsFoundWithAtMostSixReplays(Bug bug, Need expected, String script) throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(bug);
    Counterexample sighting = build.recordFinding(script).counterexample();
    TrialRunner runner = new TrialRunner(build);

    Need need =
        Screening.screenSighting(
            runner, build.getModel(), new IndexedHistory(sighting.steps()), sighting.anomaly());

    assertThat(need).isEqualTo(expected);
    assertThat(runner.getCost().replayCount()).isLessThanOrEqualTo(6);
  }
}

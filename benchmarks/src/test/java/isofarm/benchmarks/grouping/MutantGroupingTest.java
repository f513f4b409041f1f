package isofarm.benchmarks.grouping;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.benchmarks.search.MutantSubjects;
import isofarm.benchmarks.search.Subject;
import isofarm.benchmarks.search.mutant.Trigger;
import isofarm.cli.replay.LocalTarget;
import isofarm.history.finding.Counterexample;
import isofarm.shrinker.ShrinkListener;
import isofarm.shrinker.Shrinker;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.target.TargetInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers the concurrency control protocols that the stand-in lacks. */
class MutantGroupingTest {
  private static final int CASE_COUNT = 5;

  @ParameterizedTest
  @CsvSource({
    "update-misses-write/own-waited, missed-conflict+lock-wait",
    "reads-uncommitted/own-SCAN, dirty-read+scan",
    "validation-misses-read/other-DELETE, missed-conflict+delete",
    "commit-drops-write/always, stale-read"
  })
  void fuzzedCasesOfOneMutantShareKey(String name, String expectedKey) throws Exception {
    Subject mutant =
        MutantSubjects.listMutants(Trigger.listTriggers()).stream()
            .filter(each -> each.name().equals(name))
            .findFirst()
            .orElseThrow();
    Build build = new Build(name, mutant.campaign(), mutant.factory(), List.of());
    List<String> keys = new ArrayList<>();
    try (LocalTarget target = build.openTarget()) {
      TargetInfo info = target.getPool().acquireFreshInstance().getInfo();
      CauseClassifier classifier =
          new CauseClassifier(build.campaign().model(), build.campaign().isolation(), info);
      Shrinker shrinker =
          new Shrinker(
              build.campaign().model(),
              info,
              classifier,
              target.getReplayer(),
              ShrinkListener.NONE);
      for (Counterexample sighting :
          Corpus.collectSightings(build, target, 1, CASE_COUNT, Duration.ofMinutes(1))) {
        keys.add(shrinker.reduceFinding(sighting, 0).orElseThrow().cause().key());
      }
    }
    assertThat(keys).hasSize(CASE_COUNT).containsOnly(expectedKey);
  }
}

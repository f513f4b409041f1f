package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Finding;
import isofarm.history.finding.ReplayCounts;
import isofarm.shrinker.retest.Retest;
import isofarm.shrinker.retest.RetestResult;
import isofarm.standin.engine.Bug;
import org.junit.jupiter.api.Test;

/** The tested build has a second bug, which the case itself does not meet. */
class SecondBugRetestTest {
  private final InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

  private RetestResult retestCase(Replayer build, Replayer control) throws InterruptedException {
    Finding finding = buggy.recordFinding(Scripts.LOST_UPDATE);
    return new Retest(Case.forPendingFinding("c1", "g1", finding, ""), build)
        .withMeasuredCounts(new ReplayCounts(20, 20))
        .withControl(control)
        .decideVerdict();
  }

  @Test
  void fixIsShownAndTheSecondBugReportedIfTheControlHasItToo() throws Exception {
    RetestResult result =
        retestCase(buggy.withoutBugs().withCorruptReads(), buggy.withCorruptReads());

    assertThat(result.verdict()).isEqualTo(CaseVerdict.FIXED);
    assertThat(result.reproduction().failure().anomaly()).isEqualTo("garbage-read");
  }

  @Test
  void secondBugThatTheControlLacksShowsNoFix() throws Exception {
    assertThat(retestCase(buggy.withoutBugs().withCorruptReads(), buggy).verdict())
        .isEqualTo(CaseVerdict.INCONCLUSIVE);
  }

  @Test
  void unfixedBuildStillFails() throws Exception {
    assertThat(retestCase(buggy.withCorruptReads(), buggy.withCorruptReads()).verdict())
        .isEqualTo(CaseVerdict.STILL_FAILING);
  }
}

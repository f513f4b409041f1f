package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Finding;
import isofarm.history.finding.ReplayCounts;
import isofarm.shrinker.retest.Retest;
import isofarm.standin.engine.Bug;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The tested build and its control share a second bug, which the case itself does not meet. */
class SecondBugRetestTest {
  @Test
  @ExpectedToFail(value = "returned-bug-beside-muted-bug", withExceptions = AssertionError.class)
  void fixIsShownAlthoughTheSerialRunHasCorruptReadsOnBothBuilds() throws Exception {
    InMemoryBuild control = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    Finding finding = control.recordFinding(Scripts.LOST_UPDATE);

    Retest retest =
        new Retest(
                Case.forPendingFinding("c1", "g1", finding, ""),
                control.withoutBugs().withCorruptReads())
            .withMeasuredCounts(new ReplayCounts(20, 20))
            .withControl(control.withCorruptReads());

    assertThat(retest.decideVerdict().verdict()).isEqualTo(CaseVerdict.FIXED);
  }
}

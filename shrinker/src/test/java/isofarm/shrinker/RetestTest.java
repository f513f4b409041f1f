package isofarm.shrinker;

import static isofarm.shrinker.Scripts.LOST_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.shrinker.RetestResult.Verdict;
import isofarm.standin.engine.Bug;
import org.junit.jupiter.api.Test;

class RetestTest {
  private final InMemoryBuild oldBuild = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final Finding finding = oldBuild.recordFinding(LOST_UPDATE);
  private final Case storedCase =
      new Case(
          "c1",
          "g1",
          finding.origin(),
          finding.counterexample(),
          Label.CONFIRMED,
          new ReplayCounts(20, 20),
          null,
          0,
          "");

  @Test
  void unchangedBuildStillFails() throws Exception {
    RetestResult result = Retest.retestCase(storedCase, oldBuild, oldBuild);

    assertThat(result.verdict()).isEqualTo(Verdict.STILL_FAILING);
    assertThat(result.stored()).isEqualTo(new ReplayCounts(1, 1));
  }

  @Test
  void fixedNeedsAControlThatReproduces() throws Exception {
    Replayer fixed = oldBuild.withoutBugs();

    RetestResult result = Retest.retestCase(storedCase, fixed, oldBuild);

    assertThat(result.verdict()).isEqualTo(Verdict.FIXED);
    assertThat(result.stored()).isEqualTo(new ReplayCounts(20, 0));
    assertThat(result.neighbors().runs()).isPositive();
    assertThat(Retest.retestCase(storedCase, fixed, null).verdict()).isEqualTo(Verdict.ABSENT);
    assertThat(Retest.retestCase(storedCase, fixed, fixed).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void bugThatBecameIntermittentStillFails() throws Exception {
    for (int seed = 0; seed < 20; seed++) {
      Replayer intermittent = InMemoryBuild.withBugs(Bug.PROCESS_COIN_TOSS).setSeed(seed);

      assertThat(Retest.retestCase(storedCase, intermittent, oldBuild).verdict())
          .isEqualTo(Verdict.STILL_FAILING);
    }
  }

  @Test
  void fixOfOnlyTheStoredOrderStillFails() throws Exception {
    InMemoryBuild fixed = oldBuild.withoutBugs();
    Replayer partialFix =
        new SynchronousReplayer(
            (schedule, mode) ->
                (schedule.equals(finding.counterexample().steps()) ? fixed : oldBuild)
                    .replaySchedule(schedule, mode)
                    .join());

    RetestResult result = Retest.retestCase(storedCase, partialFix, oldBuild);

    assertThat(result.verdict()).isEqualTo(Verdict.STILL_FAILING);
    assertThat(result.stored().hits()).isZero();
    assertThat(result.neighbors().hits()).isEqualTo(1);
  }

  @Test
  void divergingBuildIsInconclusive() throws Exception {
    assertThat(
            Retest.retestCase(storedCase, SynchronousReplayer.createDiverging(), oldBuild)
                .verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void crashingBuildIsInconclusive() throws Exception {
    assertThat(
            Retest.retestCase(storedCase, SynchronousReplayer.createCrashing(), oldBuild).verdict())
        .isEqualTo(Verdict.INCONCLUSIVE);
  }
}

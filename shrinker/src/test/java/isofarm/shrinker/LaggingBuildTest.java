package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Case;
import isofarm.history.finding.CaseVerdict;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Label;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.retest.BuildComparator;
import isofarm.shrinker.retest.ReplayReport.Outcome;
import isofarm.shrinker.retest.Retest;
import isofarm.standin.engine.Bug;
import isofarm.verdict.ReplayOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Builds whose writes become visible late, in virtual time. The statement timeout is 10 s. */
class LaggingBuildTest {
  private final Replayer losingBuild = createBuild(key -> key.equals("x") ? 1_000_000 : 0);
  private final Replayer lateKeyBuild = createBuild(key -> key.equals("x") ? 7_000 : 0);
  private final Case lostCommit = recordLostCommit();

  private record Write(Request request, long visibleMillis) {}

  @Test
  void writeThatAppearsWithinTheTimeoutIsNotLost() throws Exception {
    assertThat(
            new Retest(lostCommit, lateKeyBuild).withControl(losingBuild).decideVerdict().verdict())
        .isEqualTo(CaseVerdict.FIXED);
    assertThat(new Retest(lostCommit, lateKeyBuild).replayCase(3).outcome())
        .isEqualTo(Outcome.ABSENT);
    assertThat(new Retest(lostCommit, losingBuild).replayCase(3).countRuns(Outcome.REPRODUCED))
        .isEqualTo(3);
  }

  @Test
  void lossIsAbsentOnABaselineThatOnlyLags() throws Exception {
    assertThat(BuildComparator.compareBuilds(lostCommit, losingBuild, lateKeyBuild).outcome())
        .isEqualTo(ReplayOutcome.ABSENT);
    assertThat(BuildComparator.compareBuilds(lostCommit, losingBuild, losingBuild).outcome())
        .isEqualTo(ReplayOutcome.REPRODUCED);
  }

  @Test
  void buildWhoseReadsAlwaysLagCanPass() throws Exception {
    assertThat(new Retest(lostCommit, createBuild(key -> 300)).decideVerdict().verdict())
        .isEqualTo(CaseVerdict.ABSENT);
  }

  @Test
  void lagDoesNotExcuseTheLossOfAnotherKey() throws Exception {
    Replayer build = createBuild(key -> key.equals("marker") ? 1_000_000 : 300);

    assertThat(new Retest(lostCommit, build).decideVerdict().verdict())
        .isEqualTo(CaseVerdict.INCONCLUSIVE);
  }

  private Case recordLostCommit() {
    InMemoryBuild engine = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
    List<Step> schedule =
        Scripts.parseScript(
            "1 PUT x 1; 1 COMMIT; 1 PUT y 1; 1 COMMIT; 2 GET y; 2 GET x; 2 COMMIT",
            engine.getIsolation());
    schedule.add(6, new Step(0, new Action.Quiesce(2000), Reply.OK, 0));
    List<Step> steps = losingBuild.replaySchedule(schedule, ReplayMode.FRESH).join().steps();
    Counterexample failure = new Counterexample(steps, engine.findAnomalies(steps).get(0));
    return new Case(
        "c1",
        "g1",
        engine.createFinding(failure).origin(),
        failure,
        Label.WITNESSED,
        new ReplayCounts(20, 20),
        null,
        0,
        "");
  }

  private static Replayer createBuild(ToLongFunction<String> lagMillisByKey) {
    return new SynchronousReplayer(
        (schedule, mode) -> {
          List<Write> writes = new ArrayList<>();
          List<Step> steps = new ArrayList<>();
          long nowMillis = 0;
          for (Step step : schedule) {
            Reply reply = step.hasVerb(Verb.GET) ? Reply.NIL : Reply.OK;
            if (step.action() instanceof Action.Delay delay) {
              nowMillis += delay.millis();
            } else if (step.hasVerb(Verb.PUT)) {
              writes.add(
                  new Write(
                      step.request(),
                      nowMillis + lagMillisByKey.applyAsLong(step.request().first())));
            }
            for (Write write : writes) {
              if (step.hasVerb(Verb.GET)
                  && write.visibleMillis() <= nowMillis
                  && write.request().first().equals(step.request().first())) {
                reply = new Reply.Value(write.request().second());
              }
            }
            steps.add(new Step(step.session(), step.action(), reply, 0));
          }
          return new Replay(
              steps, IntStream.range(0, steps.size()).toArray(), -1, List.of(), true, "");
        });
  }
}

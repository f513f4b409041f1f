package isofarm.shrinker;

import static isofarm.config.ConsistencyModel.SERIALIZABLE;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import isofarm.shrinker.schedule.Schedule;
import isofarm.shrinker.trial.FailureMatcher;
import isofarm.shrinker.trial.FailureMatcher.Criterion;
import isofarm.standin.engine.Bug;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A replay is a hit if the finding's proof holds in it, even if the checker's search misses it. */
class ProofReuseTest {
  @ParameterizedTest
  @EnumSource(Criterion.class)
  void verifiedProofMatchesBeyondABoundOfTheChecker(Criterion criterion) {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.PHANTOM).withoutBugs();
    // A scan gets edges for only 64 of the absent keys of its range.
    String inserts =
        IntStream.range(100, 170)
            .mapToObj(number -> "; 3 PUT k" + number + " 1; 3 COMMIT")
            .collect(Collectors.joining());
    String script = "1 SCAN k l; 1 PUT x 1; 1 COMMIT" + inserts + "; 2 GET x; 2 PUT kz 1; 2 COMMIT";
    Replay passing =
        build
            .replaySchedule(Scripts.parseScript(script, build.getIsolation()), ReplayMode.FRESH)
            .join();
    Replay failing =
        passing.withSteps(
            passing.steps().stream()
                .map(
                    step ->
                        step.hasVerb(Verb.GET)
                            ? new Step(step.session(), step.request(), new Reply.Nil(), 0)
                            : step)
                .toList());
    Schedule whole = Schedule.fromSteps(failing.steps());
    Schedule cited =
        whole.selectSteps(
            IntStream.range(0, whole.countSteps())
                .filter(index -> whole.getStep(index).session() != 3)
                .toArray());
    Recording reference =
        new Recording(cited, Checker.checkSteps(cited.getSteps(), SERIALIZABLE).anomalies().get(0));
    FailureMatcher matcher = new FailureMatcher(SERIALIZABLE, reference, criterion);
    assertThat(build.findAnomalies(failing.steps())).isEmpty();

    assertThat(matcher.matchReplay(whole, failing)).isPresent();
    assertThat(matcher.matchReplay(whole, passing)).isEmpty();
  }
}

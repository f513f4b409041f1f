package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Sandboxed cases of a cluster, whose nodes commit probes unless the seed step says otherwise. */
class ProbeCommitTest {
  private final InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

  private MinimalCase shrinkFinding(Predicate<List<Step>> isBugOn) throws Exception {
    List<Step> schedule = new ArrayList<>();
    Stream.of(new Action.Seed(1), new Action.Kill(2), new Action.Start(2))
        .forEach(action -> schedule.add(new Step(0, action, Reply.OK, 0)));
    schedule.addAll(Scripts.parseScript(Scripts.LOST_UPDATE, buggy.getIsolation()));
    List<Step> steps = buggy.recordSteps(schedule);
    SeededBuild build =
        new SeededBuild(buggy, 1, each -> hasKill(each) && isBugOn.test(each) ? 1 : 0);
    return buggy
        .createShrinker(buggy.createClassifier(), build, ShrinkListener.NONE)
        .shrinkFinding(new Counterexample(steps, buggy.findAnomalies(steps).get(0)), null)
        .orElseThrow();
  }

  private static boolean hasKill(List<Step> steps) {
    return steps.stream().anyMatch(step -> step.action() instanceof Action.Kill);
  }

  private static boolean writesBeforeKill(List<Step> steps) {
    return steps.stream()
        .takeWhile(step -> !(step.action() instanceof Action.Kill))
        .anyMatch(
            step ->
                step.hasVerb(Verb.PUT)
                    && !step.request().first().equals("account")
                    && step.request().first().length() > 1);
  }

  @Test
  void commitThatOnlyAProbeMadeBecomesAStep() throws Exception {
    MinimalCase result =
        shrinkFinding(steps -> !SandboxSteps.skipsProbes(steps) || writesBeforeKill(steps));

    Counterexample published = result.schedule().counterexample();
    assertThat(SandboxSteps.skipsProbes(published.steps())).isTrue();
    assertThat(writesBeforeKill(published.steps())).isTrue();
    assertThat(published.countOperations()).isEqualTo(5);
    assertThat(result.cause().key()).isEqualTo(shrinkFinding(steps -> true).cause().key());
  }

  @Test
  void caseThatNeedsNoProbeIsUnchanged() throws Exception {
    Counterexample published = shrinkFinding(steps -> true).schedule().counterexample();

    assertThat(SandboxSteps.skipsProbes(published.steps())).isFalse();
    assertThat(published.countOperations()).isEqualTo(4);
  }
}

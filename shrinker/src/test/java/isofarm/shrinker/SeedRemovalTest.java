package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.shrinker.reduction.SeedRemoval;
import isofarm.shrinker.schedule.Recording;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeedRemovalTest {
  private static final Action SEED = new Action.Seed(1);

  private final InMemoryBuild reliable = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

  private Counterexample recordAfter(Action... actions) {
    List<Step> steps = new ArrayList<>();
    for (Action action : actions) {
      steps.add(new Step(0, action, Reply.OK, 0));
    }
    steps.addAll(reliable.recordFinding(Scripts.LOST_UPDATE).counterexample().steps());
    return new Counterexample(steps, reliable.findAnomalies(steps).get(0));
  }

  @Test
  void scheduleThatAlwaysFailsNativelyLosesItsSeed() throws Exception {
    assertThat(reliable.createShrinker().findNativeForm(recordAfter(SEED)).orElseThrow().steps())
        .hasSize(8)
        .allMatch(Step::isRequest);
  }

  @Test
  void scheduleThatFailsNativelyOnlyAtTimesKeepsItsSeed() throws Exception {
    Shrinker shrinker = InMemoryBuild.withBugs(Bug.COIN_TOSS).createShrinker();

    assertThat(shrinker.findNativeForm(recordAfter(SEED))).isEmpty();
  }

  @Test
  void scheduleWithASleepOrWithoutASeedIsNotPlain() {
    assertThat(
            List.of(recordAfter(SEED), recordAfter(), recordAfter(SEED, new Action.Sleep(60_000))))
        .extracting(each -> SeedRemoval.isPlain(Recording.fromCounterexample(each)))
        .containsExactly(true, false, false);
  }
}

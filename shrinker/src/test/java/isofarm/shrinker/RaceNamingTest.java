package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Two commits race at the location "window". A reader that is suspended at "holder" has a lock for
 * which both wait, at the location "acquire" before that window. With a maintenance task, the
 * window includes the location "wide".
 */
class RaceNamingTest {
  private static final int WINDOW_RANK = 3;

  private final InMemoryBuild buggy = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private final Replayer replayer = new SynchronousReplayer(this::replaySchedule);

  @Test
  void raceIsNamedAfterTheWaiterAndNotAfterTheHolderOfALock() throws Exception {
    assertNamedAfterWindow("3 GET z; 1 COMMIT; 2 COMMIT", 8, "holder");
  }

  @Test
  void backgroundWorkThatOnlyWidensTheWindowIsRemoved() throws Exception {
    assertNamedAfterWindow("1 COMMIT; 3 MAINTAIN gc; 2 COMMIT", 7, "wide");
  }

  private void assertNamedAfterWindow(String scriptEnd, int preemptionIndex, String location)
      throws InterruptedException {
    List<Step> schedule =
        new ArrayList<>(
            Scripts.parseScript(
                "1 GET x; 2 GET x; 1 PUT x 1; 2 PUT x 2; " + scriptEnd, buggy.getIsolation()));
    schedule.add(preemptionIndex, new Step(0, createPreemption(1, location), Reply.OK, 0));
    schedule.add(new Step(0, new Action.ResumeThread(1), Reply.OK, 0));
    schedule.add(0, new Step(0, new Action.Seed(1), Reply.OK, 0));
    List<Step> history = replaySchedule(schedule, ReplayMode.FRESH).steps();

    ReducedFinding reduced =
        buggy
            .createShrinker(buggy.createClassifier(), replayer, ShrinkListener.NONE)
            .reduceFinding(new Counterexample(history, buggy.findAnomalies(history).get(0)), 0)
            .orElseThrow();

    assertThat(reduced.cause().title())
        .isEqualTo("lost update; needs a thread suspended in window");
    assertThat(reduced.counterexample().countOperations()).isEqualTo(4);
  }

  private static Preempt createPreemption(int id, String location) {
    return new Preempt(id, location, 1, false, List.of());
  }

  private static Preempt resolveMove(Preempt preempt) {
    return switch (preempt.move()) {
      case NONE -> preempt.withMove(Preempt.Move.NONE, 0);
      case BLOCKING -> createPreemption(preempt.id(), "acquire");
      case SIMILAR ->
          createPreemption(preempt.id(), preempt.rank() == WINDOW_RANK ? "window" : "acquire");
      default -> preempt.asMissed();
    };
  }

  private Replay replaySchedule(List<Step> schedule, ReplayMode mode) {
    List<Step> resolved = PreemptionSteps.mapPreemptions(schedule, RaceNamingTest::resolveMove);
    boolean isBugOn =
        listCommits(resolved, "holder", Verb.GET).size() == 2
            || !listCommits(resolved, "window", Verb.COMMIT).isEmpty()
            || (!listCommits(resolved, "wide", Verb.COMMIT).isEmpty()
                && resolved.stream().anyMatch(step -> step.hasVerb(Verb.MAINTAIN)));
    Replay replay = (isBugOn ? buggy : buggy.withoutBugs()).replaySchedule(resolved, mode).join();
    List<Step> steps = new ArrayList<>(replay.steps());
    for (int index : listCommits(steps, "holder", Verb.GET)) {
      Step step = steps.get(index);
      steps.set(
          index, new Step(step.session(), step.action(), step.reply(), steps.size() - 1 - index));
    }
    return replay.withSteps(steps);
  }

  /** Returns the commits during which a statement with {@code verb} is at {@code location}. */
  private static List<Integer> listCommits(List<Step> steps, String location, Verb verb) {
    return Suspension.listSuspensions(steps).stream()
        .filter(each -> each.preempt().location().equals(location) && !each.preempt().isMissed())
        .filter(each -> each.anchorIndex() >= 0 && steps.get(each.anchorIndex()).hasVerb(verb))
        .flatMap(each -> IntStream.range(each.index(), each.endIndex()).boxed())
        .filter(index -> steps.get(index).hasVerb(Verb.COMMIT))
        .toList();
  }
}

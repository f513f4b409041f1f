package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.execution.replay.Replayer;
import isofarm.history.finding.Cause;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.Reply;
import isofarm.history.step.SandboxSteps;
import isofarm.history.step.Step;
import isofarm.history.step.Suspension;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Findings with a preemption that is not their cause. */
class NeedlessPreemptionTest {
  private static final int STORED_SEED = 5;

  /** Fails only if the commit of session 2 precedes the second read of session 1. */
  private static final String READ_SKEW =
      "1 GET y; 2 PUT x 1; 2 PUT y 1; 3 GET z; 1 GET x; 2 COMMIT; 1 COMMIT; 3 COMMIT";

  private final InMemoryBuild lostUpdate = InMemoryBuild.withBugs(Bug.LOST_UPDATE);

  @Test
  void preemptionThatOnlyReordersQueuedStatementsIsRemoved() throws Exception {
    InMemoryBuild build = InMemoryBuild.withBugs(Bug.READ_SKEW);
    Replayer replayer = new SynchronousReplayer((steps, mode) -> reverseQueues(build, steps, mode));
    List<Step> schedule = insertSuspension(build, READ_SKEW, 7, 9);
    List<Step> history = replayer.replaySchedule(schedule, ReplayMode.FRESH).join().steps();

    ReducedFinding reduced =
        build
            .createShrinker(build.createClassifier(), replayer, ShrinkListener.NONE)
            .reduceFinding(new Counterexample(history, build.findAnomalies(history).get(0)), 0)
            .orElseThrow();

    assertThat(PreemptionSteps.hasPreemption(reduced.counterexample().steps())).isFalse();
    assertThat(reduced.cause().key()).isEqualTo("read-skew");
  }

  @Test
  void suspensionThatCausesTheFailureNamesIt() throws Exception {
    assertThat(classifyLostUpdate(NeedlessPreemptionTest::suspendsThread).title())
        .isEqualTo("lost update; needs a thread suspended in atomic:1");
  }

  @Test
  void failureOfASingleSeedIsNotNamedAfterItsPreemption() throws Exception {
    Cause cause =
        classifyLostUpdate(
            steps ->
                suspendsThread(steps) && SandboxSteps.findSeed(steps).orElse(0) == STORED_SEED);

    assertThat(cause.key()).isEqualTo("intermediate-state+chance");
  }

  @Test
  void preemptionThatNeedNotSuspendAThreadNamesNoLocation() throws Exception {
    assertThat(classifyLostUpdate(PreemptionSteps::hasPreemption).title())
        .isEqualTo("lost update; needs background work");
  }

  private static boolean suspendsThread(List<Step> steps) {
    return Suspension.listSuspensions(steps).stream().anyMatch(each -> !each.preempt().isMissed());
  }

  private Cause classifyLostUpdate(Predicate<List<Step>> isBugOn) throws InterruptedException {
    List<Step> history =
        lostUpdate.recordSteps(insertSuspension(lostUpdate, Scripts.LOST_UPDATE, 2, 6));
    return lostUpdate
        .createClassifier()
        .classifyCounterexample(
            new Counterexample(history, lostUpdate.findAnomalies(history).get(0)),
            lostUpdate.failWhen((steps, mode) -> isBugOn.test(steps)));
  }

  /** The suspension spans the steps from {@code startIndex} to before {@code endIndex}. */
  private static List<Step> insertSuspension(
      InMemoryBuild build, String script, int startIndex, int endIndex) {
    List<Step> steps = new ArrayList<>(Scripts.parseScript(script, build.getIsolation()));
    steps.add(endIndex, new Step(0, new Action.ResumeThread(1), Reply.OK, 0));
    steps.add(
        startIndex,
        new Step(0, new Action.Preempt(1, "atomic:1", 1, false, List.of()), Reply.OK, 0));
    steps.add(0, new Step(0, new Action.Seed(STORED_SEED), Reply.OK, 0));
    return steps;
  }

  /** Executes the statements that queue during a suspension at its end, the latest first. */
  private static Replay reverseQueues(InMemoryBuild build, List<Step> schedule, ReplayMode mode) {
    List<Integer> order =
        IntStream.range(0, schedule.size())
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    int[] delays = new int[schedule.size()];
    for (Suspension each : Suspension.listSuspensions(schedule)) {
      Collections.reverse(order.subList(each.index() + 1, each.endIndex()));
      IntStream.range(each.index() + 1, each.endIndex())
          .forEach(index -> delays[index] = each.endIndex() - index);
    }
    Replay replay = build.replaySchedule(order.stream().map(schedule::get).toList(), mode).join();
    Map<Integer, Step> stepsByIndex = new TreeMap<>();
    for (int position = 0; position < replay.steps().size(); position++) {
      Step step = replay.steps().get(position);
      if (replay.sourceIndexes()[position] >= 0) {
        int index = order.get(replay.sourceIndexes()[position]);
        stepsByIndex.put(
            index, new Step(step.session(), step.action(), step.reply(), delays[index]));
      }
    }
    int[] sourceIndexes = stepsByIndex.keySet().stream().mapToInt(index -> index).toArray();
    return new Replay(
        List.copyOf(stepsByIndex.values()), sourceIndexes, -1, List.of(), true, "", null);
  }
}

package isofarm.shrinker.retest;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.schedule.Recording;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SerialRunTest {
  private static final Request BEGIN = new Request(Verb.BEGIN, "serializable", "");

  /** Returns the steps of session 0 in the serial run of a stale read after {@code actions}. */
  private static List<Action> listSerialFaultActions(List<Action> actions) {
    List<Step> steps = new ArrayList<>();
    Stream.of(BEGIN, new Request(Verb.PUT, "x", "1"), Request.COMMIT)
        .forEach(request -> steps.add(new Step(1, request, Reply.OK, 0)));
    actions.forEach(action -> steps.add(new Step(0, action, Reply.OK, 0)));
    steps.add(new Step(2, BEGIN, Reply.OK, 0));
    steps.add(new Step(2, new Request(Verb.GET, "x", ""), Reply.NIL, 0));
    steps.add(new Step(2, Request.COMMIT, Reply.OK, 0));
    Counterexample stored =
        new Counterexample(
            steps,
            Checker.checkSteps(steps, ConsistencyModel.STRICT_SERIALIZABLE).anomalies().get(0));
    return new SerialRun(Recording.fromCounterexample(stored), 0)
        .getSchedule().getSteps().stream()
            .filter(step -> step.session() == 0)
            .map(Step::action)
            .toList();
  }

  private static List<Action> createOutage(Integer... nodes) {
    return Stream.<Stream<? extends Action>>of(
            Stream.of(nodes).map(Action.Kill::new),
            Stream.of(nodes).map(Action.Start::new),
            Stream.of(1, 2).map(node -> new Action.AwaitRecovery(node, 0)))
        .<Action>flatMap(actions -> actions)
        .toList();
  }

  @Test
  void faultsOfTwoOutagesDoNotOverlap() {
    List<Action> expected = new ArrayList<>(createOutage(2));
    expected.addAll(createOutage(1));
    List<Action> withRepetition = new ArrayList<>(expected);
    withRepetition.addAll(createOutage(2));

    assertThat(listSerialFaultActions(withRepetition)).isEqualTo(expected);
  }

  @Test
  void faultsOfOneOutageOverlapAlsoWithoutAWait() {
    assertThat(listSerialFaultActions(createOutage(2, 1).subList(0, 4)))
        .isEqualTo(createOutage(2, 1));
  }
}

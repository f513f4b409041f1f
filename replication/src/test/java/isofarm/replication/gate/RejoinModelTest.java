package isofarm.replication.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.replication.gate.GateSimulation.Violation;
import isofarm.replication.gate.RejoinModel.Defect;
import isofarm.replication.gate.RejoinModel.Transition;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches every reachable state of {@link RejoinModel}, breadth first. */
class RejoinModelTest {
  private record Trace(@Nullable Trace previous, Transition transition) {
    @Override
    public String toString() {
      return (previous == null ? "" : previous + "; ") + transition;
    }
  }

  /** Each triple bounds the faults, the term and the log length. */
  static Stream<RejoinModel> listModels() {
    return Stream.of(System.getProperty("isofarm.modelBounds", "2:2:3,3:1:2").split(",", -1))
        .map(triple -> Stream.of(triple.split(":", -1)).mapToInt(Integer::parseInt).toArray())
        .map(bounds -> new RejoinModel(Defect.NONE, bounds[0], bounds[1], bounds[2]));
  }

  @ParameterizedTest
  @MethodSource("listModels")
  void rejoinIsSafeInEveryReachableState(RejoinModel model) {
    Set<RejoinState> states = searchStates(model);

    System.out.printf("%s: %d states%n", model, states.size());
    assertThat(states.stream().anyMatch(RejoinModelTest::hasRejoinedWithoutReplica1)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "RECORDS_WHILE_RUNNING, 1, updates its record.*is restored",
    "IGNORES_OTHER_STARTS, 2, 0 stops.*is restored",
    "ACCEPTS_EITHER_WITNESS, 2, 0 stops.*is restored",
    "IGNORES_WITNESS_RESTART, 3, 0 stops.*is restored.*[12] crashes"
  })
  void searchDetectsDefect(Defect defect, int faultCount, String expectedTrace) {
    assertThatThrownBy(() -> searchStates(new RejoinModel(defect, faultCount, 1, 2)))
        .isInstanceOf(Violation.class)
        .hasMessageFindingMatch(expectedTrace + ".*outdated disk or record");
  }

  private static boolean hasRejoinedWithoutReplica1(RejoinState state) {
    RejoinState initial = RejoinModel.createInitialState(0);
    return state.getNode(0).isOpen()
        && state.getNode(0).nonce() != initial.getNode(0).nonce()
        && state.faultCount() == 1
        && state.getNode(1).machine().equals(initial.getNode(1).machine());
  }

  static Set<RejoinState> searchStates(RejoinModel model) {
    Map<RejoinState, Trace> traces = new HashMap<>();
    Deque<RejoinState> queue = new ArrayDeque<>();
    for (int leaderIndex = 0; leaderIndex < 3; leaderIndex++) {
      queue.add(RejoinModel.createInitialState(leaderIndex));
      traces.put(queue.getLast(), new Trace(null, new Transition("%d leads", leaderIndex, 0)));
    }
    while (!queue.isEmpty()) {
      RejoinState state = queue.remove();
      Trace trace = traces.get(state);
      try {
        model.visitSuccessors(
            state,
            (transition, next) -> {
              if (!next.equals(state)
                  && traces.putIfAbsent(next, new Trace(trace, transition)) == null) {
                queue.add(next);
              }
            });
      } catch (Violation e) {
        throw new Violation(trace + "; " + e.getMessage());
      }
    }
    return traces.keySet();
  }
}

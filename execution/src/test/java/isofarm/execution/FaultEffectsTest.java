package isofarm.execution;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action.Kill;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultEffectsTest {
  @ParameterizedTest
  @CsvSource({
    "ANY, occurred after the node's output 3",
    "SYNC, occurred during the node's sync 3",
    "RENAME, occurred after the node's rename 3",
    "DELETION, occurred after the node's deletion 3"
  })
  void reachedKillNamesTheKindOfCallThatItCounts(Kill.Output output, String expected) {
    FaultEffects effects = new FaultEffects();

    effects.recordReachedKill(0, new Kill(1).withOutputCount(output, 3));

    assertThat(effects.getStepsByIndex(() -> false).values())
        .singleElement()
        .satisfies(step -> assertThat(step.effects()).containsExactly(expected));
  }
}

package isofarm.search;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An audit must not take the keys that a scenario's clearing has erased for lost writes. */
class ResetKeysTest {
  private static final Step CLEAR = new Step(0, new Action.Clear(), Reply.OK, 0);

  private static Step createWrite(String key) {
    return new Step(1, new Request(Verb.PUT, key, "1"), Reply.OK, 0);
  }

  @Test
  void onlyTheKeysBeforeTheLastClearingAreErased() {
    List<Step> steps = List.of(createWrite("a"), CLEAR, createWrite("b"), CLEAR, createWrite("c"));

    assertThat(ClearedSegments.listResetKeys(steps)).containsExactly("a", "b");
  }

  @Test
  void runWithoutAClearingHasNoErasedKey() {
    assertThat(ClearedSegments.listResetKeys(List.of(createWrite("a"), createWrite("b"))))
        .isEmpty();
    assertThat(ClearedSegments.listResetKeys(List.of())).isEmpty();
  }
}

package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action.Preempt;
import isofarm.history.step.PreemptionSteps;
import isofarm.history.step.SourceFrame;
import isofarm.sandbox.preempt.Hit;
import isofarm.sandbox.preempt.SiteKind;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SurveyTest {
  /** Each of {@code frames} is FUNCTION:LINE. The stack keeps the innermost {@code maxDepth}. */
  private static Survey.Point createPoint(int maxDepth, String frames) {
    List<SourceFrame> stack =
        Stream.of(frames.split(" "))
            .limit(maxDepth)
            .map(frame -> frame.split(":"))
            .map(parts -> new SourceFrame(parts[0], "", Integer.parseInt(parts[1]), false))
            .toList();
    return new Survey.Point(new Hit(1, frames, SiteKind.ATOMIC, 1, 1, true, 0), stack);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 16})
  void windowIsNamedByItsInnermostCallAlsoIfStacksAreCut(int maxDepth) {
    Survey.Point first = createPoint(maxDepth, "read:1 validate:2 commit:3 execute:4 serve:5 main:6");
    Survey.Point second = createPoint(maxDepth, "install:7 commit:8 execute:4 serve:5 main:6");
    Survey survey = new Survey(List.of(first, second));

    Preempt after = survey.choosePoint(first.toPreempt(1, 0).withMove(Preempt.Move.AFTER_CALL, 0));
    Preempt before = survey.choosePoint(second.toPreempt(1, 0).withMove(Preempt.Move.BEFORE_CALL, 0));

    assertThat(Stream.of(after, before).map(PreemptionSteps::nameFunction)).containsExactly("commit", "commit");
  }
}

package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** "Aa" and "BB" have the same {@link String#hashCode}, and the generator uses such keys. */
class TracesTest {
  private static final List<List<Step>> TRACES =
      Stream.of(
              new Reply.Rows(List.of("Aa", "1")),
              new Reply.Rows(List.of("BB", "1")),
              new Reply.Rows(List.of("a", "20")),
              new Reply.Rows(List.of("b", "10")),
              new Reply.Value("Aa"),
              new Reply.Value("BB"),
              new Reply.Value(""),
              new Reply.Nil())
          .map(reply -> List.of(new Step(1, new Request(Verb.SCAN, "A", "z"), reply, 0)))
          .toList();

  @Test
  void tracesWithDifferentRepliesHaveDifferentHashes() {
    assertThat(TRACES).map(Traces::hashTrace).doesNotHaveDuplicates();
    assertThat(TRACES)
        .map(steps -> Traces.hashReplies(new Replay(steps, new int[] {0}, -1, List.of(), true, "")))
        .doesNotHaveDuplicates();
  }
}

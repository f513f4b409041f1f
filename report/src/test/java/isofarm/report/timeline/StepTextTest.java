package isofarm.report.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Reply;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StepTextTest {
  @Test
  void scanShowsTheRowThatTheProofCites() {
    Reply rows = new Reply.Rows(List.of("a 1 b 2 c 3 d 4 e 5 f 6 g 7".split(" ", -1)));

    assertThat(StepText.formatReply(rows, Set.of("f")))
        .isEqualTo("{a=1 b=2 c=3 ... f=6 ... 7 rows}");
  }
}

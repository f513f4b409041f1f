package isofarm.history.jepsen;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class JepsenWriterTest {
  @Test
  void writesAHistoryWithASleepAndADisconnect() throws IOException {
    List<Step> steps =
        List.of(
            createStep(1, new Request(Verb.BEGIN, "serializable", "")),
            createStep(1, new Request(Verb.APPEND, "7", "1,")),
            createStep(0, new Action.Sleep(5)),
            createStep(1, new Action.Disconnect()));
    StringBuilder output = new StringBuilder();

    JepsenWriter.writeEdn(steps, output);

    assertThat(output.toString())
        .hasLineCount(2)
        .endsWith(":type :fail, :process 0, :f :txn, :value [[:append 7 1]]}\n");
  }

  /** Without the quiet period, the last transaction can precede the first. */
  @Test
  void omittedEvidenceOfALostCommitIsReported() throws IOException {
    Request begin = new Request(Verb.BEGIN, "serializable", "");
    List<Step> steps =
        List.of(
            createStep(1, begin),
            createStep(1, new Request(Verb.PUT, "x", "1")),
            createStep(1, Request.COMMIT),
            createStep(0, new Action.Kill(1)),
            createStep(0, new Action.Start(1)),
            createStep(2, begin),
            createStep(2, new Request(Verb.PUT, "y", "2")),
            createStep(2, Request.COMMIT),
            createStep(0, new Action.Quiesce(2000)),
            createStep(2, begin),
            new Step(2, new Request(Verb.GET, "y", ""), new Reply.Value("2"), 0),
            new Step(2, new Request(Verb.GET, "x", ""), Reply.NIL, 0),
            createStep(2, Request.COMMIT));

    assertThat(JepsenWriter.writeEdn(steps, new StringBuilder())).isNotEmpty();
  }

  private static Step createStep(int session, Action action) {
    return new Step(session, action, Reply.OK, 0, false, null);
  }
}

package isofarm.target.resp;

import static isofarm.history.step.Reply.OK;
import static isofarm.target.BatchStep.PENDING;
import static isofarm.target.BatchStep.SKIPPED;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.BatchStep;
import isofarm.target.TargetFailureException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchRulesTest {
  private static final Reply ABORTED = new Reply.Failure("ABORTED conflict");
  private static final List<BatchStep> STEPS =
      List.of(
          new BatchStep(1, new Request(Verb.PUT, "x", "1")),
          new BatchStep(1, Request.COMMIT),
          new BatchStep(1, new Request(Verb.BEGIN, "serializable", "")));

  @Test
  void acceptsSkipOfAbortedTransaction() {
    assertThatCode(() -> BatchRules.checkReplies(STEPS, List.of(ABORTED, SKIPPED, PENDING)))
        .doesNotThrowAnyException();
  }

  @Test
  void rejectsWrongSkipsAndContinuations() {
    for (List<Reply> replies :
        List.of(
            List.of(ABORTED, OK),
            List.of(OK, SKIPPED),
            List.of(ABORTED, SKIPPED, SKIPPED),
            List.of(PENDING, OK),
            List.of(new Reply.Status("YIELD point"), OK),
            List.of(OK, OK, OK, OK))) {
      assertThatThrownBy(() -> BatchRules.checkReplies(STEPS, replies), "%s", replies)
          .isInstanceOf(TargetFailureException.class)
          .hasMessageContaining("reply to BATCH");
    }
  }
}

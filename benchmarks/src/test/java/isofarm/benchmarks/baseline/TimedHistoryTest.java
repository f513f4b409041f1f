package isofarm.benchmarks.baseline;

import static isofarm.config.ConsistencyModel.STRICT_SERIALIZABLE;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimedHistoryTest {
  private final TimedHistory history = new TimedHistory();

  @Test
  void detectionEndsAtCommitOfFirstStaleRead() {
    history.completeStep(startCommit(Reply.OK, "PUT", "x", "1"), Reply.OK);
    history.completeStep(startCommit(Reply.NIL, "GET", "x"), Reply.OK);
    history.completeStep(startCommit(Reply.NIL, "GET", "x"), Reply.OK);
    assertThat(history.findFirstAnomaly(STRICT_SERIALIZABLE).orElseThrow().stepCount())
        .isEqualTo(8);
  }

  @Test
  void readBeforeAcknowledgementIsNotStale() {
    int writerCommitIndex = startCommit(Reply.OK, "PUT", "x", "1");
    history.completeStep(startCommit(Reply.NIL, "GET", "x"), Reply.OK);
    history.completeStep(writerCommitIndex, Reply.OK);
    assertThat(history.findFirstAnomaly(STRICT_SERIALIZABLE)).isEmpty();
  }

  /** Records a transaction of one operation, and returns the index of its unanswered commit. */
  private int startCommit(Reply reply, String... operation) {
    int session = history.openSession(1);
    history.addStep(session, Request.parseWords(List.of("BEGIN", "serializable"), 0), Reply.OK);
    history.addStep(session, Request.parseWords(List.of(operation), 0), reply);
    return history.addStep(session, Request.COMMIT, Reply.CLOSED);
  }
}

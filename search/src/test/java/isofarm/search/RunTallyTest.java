package isofarm.search;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.run.EvidenceRules;
import isofarm.history.run.RunEvidence;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.feedback.PatternCoverage;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RunTallyTest {
  private static final class ManualSource implements StatementSource, FaultState {
    @Nullable Release nextRelease;

    @Override
    public @Nullable Release chooseRelease() {
      return nextRelease;
    }

    @Override
    public void acceptReply(int session, Reply reply) {}

    @Override
    public int getNodeCount() {
      return 1;
    }

    @Override
    public long getMessageCount(int from, int to) {
      return 0;
    }
  }

  private final ManualSource source = new ManualSource();
  private final RunTally tally = new RunTally(source, new PatternCoverage());

  private void releaseStep(Release release) {
    source.nextRelease = release;
    assertThat(tally.chooseRelease()).isEqualTo(release);
  }

  private void executeTransaction(Request request, Reply reply) {
    releaseStep(new Release(1, new Request(Verb.BEGIN, "serializable", "")));
    tally.acceptReply(1, Reply.OK);
    releaseStep(new Release(1, request));
    tally.acceptReply(1, reply);
    if (!Reply.isAborted(reply)) {
      releaseStep(new Release(1, Request.COMMIT));
      tally.acceptReply(1, Reply.OK);
    }
  }

  private Optional<String> findDeficit(Reply replyAfterKill) {
    tally.acceptFaultState(source);
    for (int index = 0; index < 100; index++) {
      Request read = new Request(Verb.GET, "k" + index, "");
      executeTransaction(new Request(Verb.PUT, read.first(), "1"), Reply.OK);
      executeTransaction(read, new Reply.Value("1"));
      releaseStep(new Release(0, new Action.Kill(1)));
      releaseStep(new Release(0, new Action.Start(1)));
      executeTransaction(read, replyAfterKill);
    }
    return EvidenceRules.findCampaignDeficit(tally.summarizeCounts(RunEvidence.NONE));
  }

  @Test
  void keysThatAreReadAfterAKillAreEvidence() {
    assertThat(findDeficit(new Reply.Value("1"))).isEmpty();
  }

  @Test
  void keysThatAreUnreadableAfterAKillAreInconclusive() {
    assertThat(findDeficit(new Reply.Failure("ABORTED locked")).orElseThrow())
        .startsWith("0 of 200 GET statements read a key that was committed before a kill");
  }
}

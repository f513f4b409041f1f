package isofarm.worker.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.finding.Fingerprint;
import isofarm.history.proof.Failure;
import isofarm.history.proof.TargetFailure;
import isofarm.search.Sighting;
import java.util.List;
import org.junit.jupiter.api.Test;

class SightingSampleTest {
  private final SightingSample sample = new SightingSample();

  private static final Failure ERROR_REPLY = new TargetFailure.ErrorReply("ERR");

  private boolean addSighting(Failure failure, String key, int stepCount) {
    return sample.addCandidate(
        Candidate.forUnexamined(
            null, new Sighting(failure, new Fingerprint(key, List.of()), stepCount)));
  }

  private List<Integer> takeStepCounts() {
    return sample.takeCandidates().stream().map(each -> each.sighting().stepCount()).toList();
  }

  @Test
  void keepsSmallestSightingsOfEachKeyInFlood() {
    for (int stepCount = 1000; stepCount > 0; stepCount--) {
      boolean isFirst = addSighting(ERROR_REPLY, stepCount == 700 ? "b" : "a", stepCount);
      assertThat(isFirst).isEqualTo(stepCount == 1000 || stepCount == 700);
    }

    assertThat(takeStepCounts()).containsExactly(1, 2, 3, 700);
  }

  @Test
  void fullKeyIsOfferedAgainOnlyForACrash() {
    sample.recordFullKey("a");

    addSighting(ERROR_REPLY, "a", 1);
    addSighting(new TargetFailure.Crash("exit 1"), "a", 2);
    addSighting(ERROR_REPLY, "b", 3);

    assertThat(takeStepCounts()).containsExactly(2, 3);
  }
}

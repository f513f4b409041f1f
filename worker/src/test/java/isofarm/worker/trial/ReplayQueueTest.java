package isofarm.worker.trial;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ReplayQueueTest {
  private final ReplayQueue queue = new ReplayQueue("owner");

  private String postOneJob() throws InterruptedException {
    return queue.takeChanges(1).postedJobs().keySet().iterator().next();
  }

  @Test
  void ignoresRemoteResultOfJobThatWasTakenBack() throws InterruptedException {
    CompletableFuture<Replay> result = queue.addJob(List.of(), ReplayMode.FRESH);
    String trialId = postOneJob();
    assertThat(queue.takeLocalJob(0).result).isSameAs(result);
    assertThat(queue.takePostedJob(trialId)).isEmpty();
    assertThat(queue.takeChanges(1).cancelledIds()).containsExactly(trialId);
  }

  @Test
  void postsLostJobAgainUnderNewId() throws InterruptedException {
    CompletableFuture<Replay> result = queue.addJob(List.of(), ReplayMode.FRESH);
    String lostId = postOneJob();
    queue.returnJob(lostId, false);
    assertThat(queue.takeChanges(0).cancelledIds()).containsExactly(lostId);
    String newId = postOneJob();
    assertThat(newId).isNotEqualTo(lostId);
    assertThat(queue.takePostedJob(newId).orElseThrow().result).isSameAs(result);
  }

  @Test
  void ownerOfManyTrialsLeavesWaitingJobsToHelpers() throws InterruptedException {
    List<CompletableFuture<Replay>> results =
        Stream.generate(() -> queue.addJob(List.of(), ReplayMode.FRESH)).limit(10).toList();
    while (queue.listPostedIds().size() < 10) {
      queue.takeChanges(10);
    }
    List<String> trialIds = queue.listPostedIds();
    queue.returnJob(trialIds.get(0), false);
    queue.returnJob(trialIds.get(1), true);

    assertThat(queue.takeLocalJob(Long.MAX_VALUE).result).isSameAs(results.get(1));
  }

  @Test
  void skipsCancelledAndPostedJobsLocally() throws InterruptedException {
    var unused = queue.addJob(List.of(), ReplayMode.FRESH);
    postOneJob();
    queue.addJob(List.of(), ReplayMode.FRESH).cancel(false);
    CompletableFuture<Replay> expected = queue.addJob(List.of(), ReplayMode.ACCELERATED);
    assertThat(queue.takeLocalJob(Long.MAX_VALUE).result).isSameAs(expected);
  }
}

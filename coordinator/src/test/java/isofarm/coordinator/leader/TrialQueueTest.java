package isofarm.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.trial.Trial;
import isofarm.api.trial.TrialBatch;
import isofarm.api.trial.TrialBatchReply;
import isofarm.api.trial.TrialClaim;
import isofarm.api.trial.TrialClaimReply;
import isofarm.api.trial.TrialPoll;
import isofarm.api.trial.TrialPollReply;
import isofarm.api.trial.TrialResult;
import isofarm.history.run.ReplayMode;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrialQueueTest {
  private static final Duration LONG_WAIT = Duration.ofSeconds(30);

  private final AtomicLong nanos = new AtomicLong();
  private final TrialQueue queue = new TrialQueue(nanos::get, () -> 3);

  @Test
  void waitingHelperAndWaitingOwnerAreWoken() {
    CompletableFuture<TrialClaimReply> claim =
        queue.claimNextTrial(new TrialClaim("w", null, LONG_WAIT));
    postTrials("owner", 1, "t1");
    assertThat(claim.getNow(null).trial().id()).isEqualTo("t1");

    CompletableFuture<TrialPollReply> poll =
        queue.pollResults(new TrialPoll("owner", List.of("t1"), LONG_WAIT));
    assertThat(poll).isNotDone();
    queue
        .claimNextTrial(new TrialClaim("w", new TrialResult("t1", new byte[] {7}), Duration.ZERO))
        .join();
    assertThat(poll.getNow(null).results().get(0).content()).containsExactly(7);
    assertThat(listLostIds("t1")).containsExactly("t1");
  }

  @Test
  void servesShortSchedulesOfOldestOwnerFirstUpToTheHelperLimit() {
    assertThat(postTrials("long", 100_000, "long1").helperCount()).isEqualTo(3);
    assertThat(postTrials("a", 1, "a1", "a2", "a3").helperCount()).isEqualTo(3);
    queue.postTrials(new TrialBatch("a", List.of(), List.of("a2")));
    assertThat(postTrials("b", 1, "b1", "b2").helperCount()).isEqualTo(1);

    assertThat(Stream.generate(queue::claimTrial).limit(5).flatMap(Optional::stream).map(Trial::id))
        .containsExactly("a1", "a3", "b1");
  }

  @Test
  void trialOfSilentHelperIsReportedLost() {
    postTrials("owner", 1, "kept", "lost");
    queue.claimTrial();
    queue.claimTrial();
    nanos.addAndGet(TrialQueue.CLAIM_TIMEOUT.toNanos());
    queue.renewClaims(List.of("kept"));
    queue.expireTrials();

    assertThat(listLostIds("kept", "lost")).containsExactly("lost");
  }

  @Test
  void memoryIsBoundedAndFreedWhenTheOwnerIsSilent() {
    int halfLimit = (int) TrialQueue.MAX_BYTES / 2;
    assertThat(postTrials("dead", halfLimit, "t1", "t2").refusedIds()).containsExactly("t2");
    nanos.addAndGet(TrialQueue.OWNER_TIMEOUT.toNanos());
    queue.expireTrials();

    assertThat(postTrials("owner", halfLimit, "t2").refusedIds()).isEmpty();
  }

  private TrialBatchReply postTrials(String ownerId, int byteCount, String... ids) {
    byte[] schedule = new byte[byteCount];
    List<Trial> trials =
        Stream.of(ids).map(id -> new Trial(id, "c1", schedule, ReplayMode.FRESH)).toList();
    return queue.postTrials(new TrialBatch(ownerId, trials, List.of()));
  }

  private List<String> listLostIds(String... awaitedIds) {
    return queue
        .pollResults(new TrialPoll("owner", List.of(awaitedIds), Duration.ZERO))
        .join()
        .lostIds();
  }
}

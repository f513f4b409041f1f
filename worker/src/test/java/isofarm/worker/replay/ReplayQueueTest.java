package isofarm.worker.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.base.TimeSource;
import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReplayQueueTest implements TimeSource {
  private static final Duration SLOW = Duration.ofSeconds(1);

  private final ReplayQueue queue = new ReplayQueue(this, new AtomicLong());
  private long nanos;

  @Override
  public long getNanos() {
    return nanos;
  }

  @Override
  public Instant getWallTime() {
    return Instant.EPOCH;
  }

  private List<CompletableFuture<Replay>> addReplays(int count, ReplayMode mode) {
    return Stream.generate(() -> queue.addReplay(List.of(), mode)).limit(count).toList();
  }

  private List<Long> postReplays(int helperCount) {
    queue.applyReply(List.of(), helperCount, helperCount);
    return queue.pollChanges().map(ReplayQueue.Changes::awaitedIds).orElse(List.of());
  }

  @Test
  void postsTwoReplaysPerHelperAndLeavesFirstToIdleLocalSlot() {
    addReplays(5, ReplayMode.FRESH);

    assertThat(postReplays(1)).containsExactly(2L, 3L);
    assertThat(queue.getParallelism()).isEqualTo(2);
    assertThat(queue.pollLocalEntry().orElseThrow().id()).isOne();
  }

  @Test
  void spreadsAcceleratedReplaysOnlyIfMostAreSlow() {
    addReplays(3, ReplayMode.ACCELERATED);
    queue.recordLocalDuration(ReplayMode.ACCELERATED, SLOW);
    assertThat(postReplays(2)).isEmpty();
    assertThat(queue.getParallelism()).isOne();

    queue.recordLocalDuration(ReplayMode.ACCELERATED, SLOW);
    assertThat(postReplays(2)).hasSize(2);
  }

  @Test
  void spreadsFastReplaysOverIdleSlotsOnlyIfManyWait() {
    queue.recordLocalDuration(ReplayMode.ACCELERATED, SLOW);
    queue.recordLocalDuration(ReplayMode.ACCELERATED, Duration.ofMillis(10));
    addReplays(9, ReplayMode.ACCELERATED);
    assertThat(postReplays(20)).isEmpty();

    addReplays(1, ReplayMode.ACCELERATED);

    assertThat(postReplays(20)).hasSize(9);
  }

  @Test
  void spreadsSandboxedReplaysInAnyMode() {
    List<Step> schedule = List.of(new Step(0, new Action.Seed(1), Reply.OK, 0));
    var unusedFirst = queue.addReplay(schedule, ReplayMode.ACCELERATED);
    var unusedSecond = queue.addReplay(schedule, ReplayMode.ACCELERATED);

    assertThat(postReplays(3)).containsExactly(2L);
    assertThat(queue.countIdleSlots()).isEqualTo(3);
  }

  @Test
  void asksForIdleSlotsDuringALongLocalReplay() {
    addReplays(1, ReplayMode.FRESH);
    assertThat(queue.pollLocalEntry()).isPresent();
    assertThat(queue.pollChanges()).isPresent();
    assertThat(queue.pollChanges()).isEmpty();

    nanos += SLOW.toNanos();

    assertThat(queue.pollChanges()).isPresent();
  }

  @Test
  void localSlotTakesBackASpeculativeReplayOnlyOnceItIsRequired() {
    queue.recordLocalDuration(ReplayMode.FRESH, SLOW);
    List<CompletableFuture<Replay>> results =
        Stream.generate(() -> queue.addSpeculativeReplay(List.of(), ReplayMode.FRESH))
            .limit(4)
            .toList();
    assertThat(postReplays(3)).containsExactly(1L, 2L, 3L);
    nanos += 2 * SLOW.toNanos();
    assertThat(queue.pollLocalEntry()).isEmpty();

    queue.requireReplay(results.get(1));

    assertThat(queue.pollLocalEntry().orElseThrow().id()).isEqualTo(2);
  }

  @Test
  void ignoresRemoteResultOfOverdueReplay() {
    addReplays(2, ReplayMode.FRESH);
    assertThat(queue.pollLocalEntry()).isPresent();
    assertThat(postReplays(1)).containsExactly(2L);
    queue.recordLocalDuration(ReplayMode.FRESH, SLOW);
    assertThat(queue.pollLocalEntry()).isEmpty();

    nanos += 2 * SLOW.toNanos();
    assertThat(queue.pollLocalEntry().orElseThrow().id()).isEqualTo(2);
    assertThat(queue.takePostedEntry(2)).isEmpty();
    assertThat(queue.pollChanges().orElseThrow().cancelledIds()).containsExactly(2L);
  }

  @Test
  void runsLostReplayLocallyAndWithdrawsCancelledOne() {
    List<CompletableFuture<Replay>> results = addReplays(3, ReplayMode.FRESH);
    assertThat(queue.pollLocalEntry()).isPresent();
    assertThat(postReplays(2)).containsExactly(2L, 3L);

    queue.applyReply(List.of(3L), 2, 2);
    results.get(1).cancel(false);

    assertThat(queue.pollChanges())
        .contains(new ReplayQueue.Changes(List.of(), List.of(2L), List.of()));
    assertThat(queue.pollLocalEntry().orElseThrow().id()).isEqualTo(3);
  }
}

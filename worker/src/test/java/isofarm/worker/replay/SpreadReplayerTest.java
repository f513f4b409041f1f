package isofarm.worker.replay;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.TrafficLog;
import isofarm.api.WorkerApi;
import isofarm.api.work.ReplayBatch;
import isofarm.api.work.ReplayBatchReply;
import isofarm.base.TimeSource;
import isofarm.execution.replay.Replay;
import isofarm.history.run.ReplayMode;
import isofarm.worker.outbox.CoordinatorLink;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SpreadReplayerTest {
  private static final int REPLAY_COUNT = 5;

  /** Keeps the local slot in its first replay. */
  private final CountDownLatch localLatch = new CountDownLatch(1);

  private final AtomicInteger progress = new AtomicInteger();
  private final SpreadReplayer replayer =
      new SpreadReplayer(
          (schedule, mode) -> {
            localLatch.await();
            return createReplay("local");
          },
          TimeSource.SYSTEM,
          () -> 0.25,
          progress::incrementAndGet);

  @AfterEach
  void closeReplayer() {
    replayer.close();
  }

  @Test
  void helpersRunReplaysThatQueueBehindLocalOne() {
    List<CompletableFuture<Replay>> replays =
        startReplays(
            batch ->
                new ReplayBatchReply(
                    batch.awaitedIds().stream()
                        .map(
                            id ->
                                new ReplayBatch.Entry(
                                    id, ReplayCodec.encodeReplay(createReplay("helper"))))
                        .toList(),
                    List.of(),
                    8,
                    8));

    assertThat(replays.subList(1, REPLAY_COUNT))
        .extracting(replay -> replay.join().targetLog())
        .containsOnly("helper");
    assertThat(replayer.countIdleSlots()).isEqualTo(2);
    replayer.close();
    assertThat(replays.get(0)).isCancelled();
    assertThat(progress).hasValue(REPLAY_COUNT - 1);
  }

  @Test
  void postedReplaysRunLocallyAfterOutage() {
    List<CompletableFuture<Replay>> replays =
        startReplays(
            batch -> {
              if (batch.added().isEmpty()) {
                return new ReplayBatchReply(List.of(), List.of(), 1, 0);
              }
              localLatch.countDown();
              throw new CoordinatorUnavailableException("no leader");
            });

    assertThat(replays).extracting(replay -> replay.join().targetLog()).containsOnly("local");
  }

  @Test
  void cancellationInterruptsALongLocalReplay() throws InterruptedException {
    CountDownLatch startLatch = new CountDownLatch(1);
    SpreadReplayer.LocalSlot slot =
        (schedule, mode) -> {
          if (mode == ReplayMode.FRESH) {
            startLatch.countDown();
            localLatch.await();
          }
          return createReplay("local");
        };
    try (SpreadReplayer own = new SpreadReplayer(slot, TimeSource.SYSTEM, () -> 1, () -> {})) {
      CompletableFuture<Replay> endless = own.replaySchedule(List.of(), ReplayMode.FRESH);
      startLatch.await();

      endless.cancel(false);

      assertThat(own.replaySchedule(List.of(), ReplayMode.ACCELERATED).join().targetLog())
          .isEqualTo("local");
    }
  }

  private List<CompletableFuture<Replay>> startReplays(
      Function<ReplayBatch, ReplayBatchReply> coordinator) {
    WorkerApi api =
        (WorkerApi)
            Proxy.newProxyInstance(
                WorkerApi.class.getClassLoader(),
                new Class<?>[] {WorkerApi.class},
                (proxy, method, arguments) -> coordinator.apply((ReplayBatch) arguments[0]));
    replayer.startExchange(
        new CoordinatorLink(api, TrafficLog.DISABLED), "worker", 1, () -> null, null);
    return Stream.generate(() -> replayer.replaySchedule(List.of(), ReplayMode.FRESH))
        .limit(REPLAY_COUNT)
        .toList();
  }

  private static Replay createReplay(String targetLog) {
    return new Replay(List.of(), new int[0], -1, List.of(), true, targetLog);
  }
}

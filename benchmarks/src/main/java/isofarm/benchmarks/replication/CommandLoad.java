package isofarm.benchmarks.replication;

import isofarm.replication.Replica;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Callers that each submit their next command as soon as the previous one is acknowledged. */
final class CommandLoad {
  private static final byte[] COMMAND = new byte[200];
  private static final int LATENCY_SAMPLING_INTERVAL = 16;
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run);

  private final Replica replica;
  private LongStream.Builder latencies = LongStream.builder();
  private long acknowledgedCount;
  private long intervalStartNanos = System.nanoTime();

  CommandLoad(Replica replica) {
    this.replica = replica;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both result and failure.
  void startCaller() {
    long startNanos = System.nanoTime();
    replica
        .submitCommand(COMMAND)
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                recordAcknowledgement(System.nanoTime() - startNanos);
                startCaller();
              } else {
                RETRY_EXECUTOR.execute(this::startCaller);
              }
            });
  }

  private synchronized void recordAcknowledgement(long latencyNanos) {
    if (acknowledgedCount++ % LATENCY_SAMPLING_INTERVAL == 0) {
      latencies.add(latencyNanos);
    }
  }

  /** Returns the number of acknowledgements in the current interval. */
  synchronized long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Describes the current interval and starts the next one. */
  synchronized String finishInterval() {
    long[] sorted = latencies.build().toArray();
    Arrays.sort(sorted);
    String summary =
        sorted.length == 0
            ? "no acknowledgements"
            : "%,.0f commands/s, p50 %.1f ms, p99 %.1f ms"
                .formatted(
                    acknowledgedCount * 1e9 / (System.nanoTime() - intervalStartNanos),
                    sorted[sorted.length / 2] / 1e6,
                    sorted[sorted.length * 99 / 100] / 1e6);
    latencies = LongStream.builder();
    acknowledgedCount = 0;
    intervalStartNanos = System.nanoTime();
    return summary;
  }
}

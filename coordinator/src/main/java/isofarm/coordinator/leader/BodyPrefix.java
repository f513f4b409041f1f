package isofarm.coordinator.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;

/** Yields the start of a reply's body within a bounded time, however long or slow the body is. */
final class BodyPrefix implements HttpResponse.BodySubscriber<String> {
  private static final int MAX_BYTE_COUNT = 8 << 10;
  private static final long TIMEOUT_SECONDS = 5;

  private final ByteBuffer prefix = ByteBuffer.allocate(MAX_BYTE_COUNT);
  private final CompletableFuture<String> body = new CompletableFuture<>();
  private volatile boolean hasEnded;

  @Override
  public CompletableFuture<String> getBody() {
    return body;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(
            () -> {
              if (!hasEnded) {
                completeBody();
                subscription.cancel();
              }
            });
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public synchronized void onNext(List<ByteBuffer> chunks) {
    for (ByteBuffer chunk : chunks) {
      prefix.put(chunk.slice().limit(Math.min(chunk.remaining(), prefix.remaining())));
    }
  }

  @Override
  public void onError(Throwable failure) {
    hasEnded = true;
    body.completeExceptionally(failure);
  }

  @Override
  public void onComplete() {
    hasEnded = true;
    completeBody();
  }

  private void completeBody() {
    body.complete(decodePrefix());
  }

  private synchronized String decodePrefix() {
    return UTF_8.decode(prefix.duplicate().flip()).toString();
  }
}

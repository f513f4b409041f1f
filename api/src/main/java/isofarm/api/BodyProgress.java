package isofarm.api;

import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/**
 * Observes the arrival of one reply's body, which {@code HttpRequest.timeout} does not bound.
 * Thread-safe.
 */
final class BodyProgress implements HttpResponse.BodyHandler<byte[]> {
  private final HttpResponse.BodyHandler<byte[]> handler;
  private volatile long lastProgressNanos;
  private volatile boolean hasHeaders;

  BodyProgress(HttpResponse.BodyHandler<byte[]> handler) {
    this.handler = handler;
  }

  /** Returns whether the headers have arrived, and then no byte for {@code timeout}. */
  boolean hasStalled(Duration timeout) {
    return hasHeaders && System.nanoTime() - lastProgressNanos > timeout.toNanos();
  }

  @Override
  public HttpResponse.BodySubscriber<byte[]> apply(HttpResponse.ResponseInfo response) {
    lastProgressNanos = System.nanoTime();
    hasHeaders = true;
    HttpResponse.BodySubscriber<byte[]> subscriber = handler.apply(response);
    return new HttpResponse.BodySubscriber<>() {
      @Override
      public CompletionStage<byte[]> getBody() {
        return subscriber.getBody();
      }

      @Override
      public void onSubscribe(Flow.Subscription subscription) {
        subscriber.onSubscribe(subscription);
      }

      @Override
      public void onNext(List<ByteBuffer> buffers) {
        subscriber.onNext(buffers);
        lastProgressNanos = System.nanoTime();
      }

      @Override
      public void onError(Throwable failure) {
        subscriber.onError(failure);
      }

      @Override
      public void onComplete() {
        subscriber.onComplete();
      }
    };
  }
}

package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorClient;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.ErrorCode;
import isofarm.api.TrafficLog;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's client, and its shared knowledge of an outage, which spares each slot from waiting
 * for its own timeout.
 */
public final class CoordinatorLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorLink.class);

  /** Longer than a leader change, so that only a real outage starts offline fuzzing. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(5);

  /** One request. */
  public interface CoordinatorCall<T> {
    T sendRequest(CoordinatorClient client) throws InterruptedException;
  }

  private final CoordinatorClient client;
  private final AtomicBoolean isOffline = new AtomicBoolean();

  public CoordinatorLink(CoordinatorClient client) {
    this.client = client.withRetryTimeout(OUTAGE_TIMEOUT);
  }

  public static boolean isAccessDenied(ApiException refusal) {
    return refusal.getCode() == ErrorCode.UNAUTHENTICATED
        || refusal.getCode() == ErrorCode.FORBIDDEN;
  }

  TrafficLog getTrafficLog() {
    return client.getTrafficLog();
  }

  public boolean isOffline() {
    return isOffline.get();
  }

  /** Returns the reply, or nothing during an outage. */
  public <T> Optional<T> tryCall(CoordinatorCall<T> call) throws InterruptedException {
    return isOffline() ? Optional.empty() : probeWithCall(call);
  }

  /** Sends the request even during an outage, which a reply ends. */
  public <T> Optional<T> probeWithCall(CoordinatorCall<T> call) throws InterruptedException {
    try {
      T reply = call.sendRequest(client);
      if (isOffline.getAndSet(false)) {
        LOGGER.info("the coordinator is available");
      }
      return Optional.of(reply);
    } catch (CoordinatorUnavailableException e) {
      if (!isOffline.getAndSet(true)) {
        LOGGER.warn("{}", e.getMessage());
      }
      return Optional.empty();
    }
  }

  /** Returns the reply, however long an outage lasts. */
  public <T> T awaitCall(CoordinatorCall<T> call) throws InterruptedException {
    while (true) {
      Optional<T> reply = tryCall(call);
      if (reply.isPresent()) {
        return reply.get();
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(100, 500));
    }
  }
}

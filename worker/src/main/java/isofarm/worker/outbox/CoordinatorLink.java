package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.ErrorCode;
import isofarm.api.TrafficLog;
import isofarm.api.WorkerApi;
import isofarm.base.TimeSource;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The worker's client, and its shared knowledge of an outage, which spares each slot from waiting
 * for its own timeout.
 */
public final class CoordinatorLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorLink.class);

  /** Longer than a failover, and than a flood's refusals for overload. */
  private static final Duration INPUT_TIMEOUT = Duration.ofSeconds(30);

  /** A request with a reply. */
  public interface Query<T> {
    T sendRequest(WorkerApi api) throws InterruptedException;
  }

  /** A request whose reply is only an acknowledgement. */
  public interface Command {
    void sendRequest(WorkerApi api) throws InterruptedException;
  }

  private final WorkerApi client;
  private final TrafficLog trafficLog;
  private final AtomicBoolean isOffline = new AtomicBoolean();

  public CoordinatorLink(WorkerApi client, TrafficLog trafficLog) {
    this.client = client;
    this.trafficLog = trafficLog;
  }

  /** A refused token is no verdict on the request, and ends the worker. */
  public static void rethrowIfAccessDenied(ApiException refusal) {
    if (refusal.getCode() == ErrorCode.UNAUTHENTICATED
        || refusal.getCode() == ErrorCode.FORBIDDEN) {
      throw refusal;
    }
  }

  TrafficLog getTrafficLog() {
    return trafficLog;
  }

  /** Returns whether the latest request met an outage. */
  public boolean isOffline() {
    return isOffline.get();
  }

  /** Returns false during an outage. */
  public boolean tryCommand(Command command) throws InterruptedException {
    return tryCall(
            api -> {
              command.sendRequest(api);
              return true;
            })
        .isPresent();
  }

  /** Returns the reply, or nothing during an outage. */
  public <T> Optional<T> tryCall(Query<T> call) throws InterruptedException {
    return isOffline.get() ? Optional.empty() : probeWithCall(call);
  }

  /** Sends the request even during an outage, which a reply ends. */
  public <T> Optional<T> probeWithCall(Query<T> call) throws InterruptedException {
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

  /**
   * Returns the input of a task that has not started. After a long outage it throws {@link
   * CoordinatorUnavailableException}, so that the slot can fuzz instead.
   */
  public <T> T awaitInput(Query<T> call, TimeSource clock) throws InterruptedException {
    long startNanos = clock.getNanos();
    do {
      Optional<T> reply = probeWithCall(call);
      if (reply.isPresent()) {
        return reply.get();
      }
    } while (!clock.hasElapsed(startNanos, INPUT_TIMEOUT));
    throw new CoordinatorUnavailableException(
        "no leader sent the task's input within " + INPUT_TIMEOUT.toSeconds() + " s");
  }

  /** Returns the reply, however long an outage lasts. */
  public <T> T awaitCall(Query<T> call) throws InterruptedException {
    while (true) {
      Optional<T> reply = probeWithCall(call);
      if (reply.isPresent()) {
        return reply.get();
      }
    }
  }
}

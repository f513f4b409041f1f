package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.ErrorCode;
import isofarm.api.TrafficLog;
import isofarm.api.WorkerApi;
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

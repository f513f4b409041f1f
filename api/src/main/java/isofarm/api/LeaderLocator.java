package isofarm.api;

import isofarm.api.status.ReplicaSummary;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the calls of one client know about the leader. Thread-safe.
 *
 * <p>A failure or a hint only redirects later attempts. A call in progress is abandoned only once
 * another replica has itself answered as the leader, so that one failing request cannot abort the
 * uploads and downloads next to it.
 */
final class LeaderLocator {
  static final Duration PROBE_INTERVAL = Duration.ofMillis(400);

  private final List<URI> endpoints;
  private final Function<URI, CompletableFuture<ReplicaSummary>> prober;
  private final LongSupplier nanoClock;

  /** The endpoints with an unanswered probe. A second probe would open another connection. */
  private final Set<URI> probedEndpoints = new HashSet<>();

  private URI preferred;
  private @Nullable URI confirmedLeader;
  private long confirmedNanos;
  private long lastProbeNanos;
  private int probeIndex;

  LeaderLocator(
      List<URI> endpoints,
      Function<URI, CompletableFuture<ReplicaSummary>> prober,
      LongSupplier nanoClock) {
    this.endpoints = new ArrayList<>(endpoints);
    this.prober = prober;
    this.nanoClock = nanoClock;
    preferred = endpoints.get(0);
    lastProbeNanos = nanoClock.getAsLong();
  }

  synchronized List<URI> listEndpoints() {
    return List.copyOf(endpoints);
  }

  /** Returns the endpoint for the next attempt. */
  synchronized URI getPreferredEndpoint() {
    return preferred;
  }

  /** Records that {@code endpoint} answered as the leader. */
  synchronized void recordLeader(URI endpoint) {
    preferred = endpoint;
    confirmedLeader = endpoint;
    confirmedNanos = nanoClock.getAsLong();
  }

  /** Moves on to {@code leaderHint}, or without one to the next endpoint. */
  synchronized void recordFailure(URI endpoint, @Nullable URI leaderHint) {
    addEndpoint(leaderHint);
    if (endpoint.equals(preferred)) {
      preferred =
          leaderHint != null
              ? leaderHint
              : endpoints.get((endpoints.indexOf(endpoint) + 1) % endpoints.size());
    }
  }

  /** Returns whether another replica has answered as the leader since {@code startNanos}. */
  synchronized boolean isSuperseded(URI endpoint, long startNanos) {
    return confirmedLeader != null
        && !confirmedLeader.equals(endpoint)
        && confirmedNanos - startNanos > 0;
  }

  /** Asks one other replica for the leader, at most once per interval however many calls wait. */
  synchronized void probeForLeader(URI silentEndpoint) {
    if (nanoClock.getAsLong() - lastProbeNanos < PROBE_INTERVAL.toNanos()) {
      return;
    }
    lastProbeNanos = nanoClock.getAsLong();
    for (int remaining = endpoints.size(); remaining > 0; remaining--) {
      probeIndex = (probeIndex + 1) % endpoints.size();
      if (startProbe(endpoints.get(probeIndex), silentEndpoint)) {
        return;
      }
    }
  }

  private boolean startProbe(URI endpoint, URI silentEndpoint) {
    if (endpoint.equals(silentEndpoint) || !probedEndpoints.add(endpoint)) {
      return false;
    }
    CompletableFuture<?> unused =
        prober
            .apply(endpoint)
            .whenComplete((replica, failure) -> finishProbe(endpoint, silentEndpoint, replica));
    return true;
  }

  private synchronized void finishProbe(
      URI endpoint, URI silentEndpoint, @Nullable ReplicaSummary replica) {
    if (replica != null && replica.state() == ReplicaSummary.State.LEADER) {
      recordLeader(endpoint);
    } else if (replica != null && replica.leader() != null) {
      addEndpoint(replica.leader());
      startProbe(replica.leader(), silentEndpoint);
    }
    probedEndpoints.remove(endpoint);
  }

  private void addEndpoint(@Nullable URI endpoint) {
    if (endpoint != null && !endpoints.contains(endpoint)) {
      endpoints.add(endpoint);
    }
  }
}

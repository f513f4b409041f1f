package isofarm.api;

import isofarm.api.status.ReplicaSummary;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the calls of one client know about the leader. Thread-safe.
 *
 * <p>A failure or a hint only redirects later attempts. A call in progress is abandoned only once
 * another replica has itself answered as the leader or the term has changed, so that one failing
 * request cannot abort the uploads and downloads next to it.
 */
final class LeaderLocator {
  static final Duration PROBE_INTERVAL = Duration.ofMillis(400);

  /** Below the idle timeouts of the server, 90 s, and of the client of JDK 21 and later, 30 s. */
  private static final Duration MAX_STANDBY_INTERVAL = Duration.ofSeconds(25);

  private static final Duration MIN_STANDBY_INTERVAL = Duration.ofSeconds(5);

  private final List<URI> endpoints;
  private final Function<URI, CompletableFuture<ReplicaSummary>> prober;
  private final LongSupplier nanoClock;

  /** The endpoints with an unanswered probe. A second probe would open another connection. */
  private final Set<URI> probedEndpoints = new HashSet<>();

  private URI preferred;
  private @Nullable URI confirmedLeader;
  private long confirmedNanos;
  private long knownTerm;

  /** When a probe last showed a leader in a higher term than the one known. */
  private long termChangeNanos;

  /** The replica that was assumed to lead when that probe was sent. */
  private @Nullable URI formerLeader;

  private long lastProbeNanos;
  private long standbyDueNanos;
  private int probeIndex;

  LeaderLocator(
      List<URI> endpoints,
      Function<URI, CompletableFuture<ReplicaSummary>> prober,
      LongSupplier nanoClock) {
    this.endpoints = new ArrayList<>(endpoints);
    this.prober = prober;
    this.nanoClock = nanoClock;
    preferred = endpoints.get(0);
    termChangeNanos = nanoClock.getAsLong();
    scheduleStandbyProbes();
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

  /**
   * Probes the followers now and then, which keeps a connection to each of them open. Otherwise a
   * new leader spends its first second on the TLS handshakes of every worker.
   */
  synchronized void maintainStandbyConnections(URI leader) {
    if (nanoClock.getAsLong() - standbyDueNanos >= 0) {
      scheduleStandbyProbes();
      listEndpoints().forEach(endpoint -> startProbe(endpoint, leader));
    }
  }

  /**
   * Adds the {@code members} that {@code leader} has named. A client that reaches the leader at
   * another address, as through a load balancer, may have no route to theirs.
   */
  synchronized void recordMembers(URI leader, List<URI> members) {
    if (members.contains(leader)) {
      members.forEach(this::addEndpoint);
    }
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

  /**
   * Returns whether, since {@code startNanos}, another replica has answered as the leader or the
   * term of {@code endpoint} has ended. A replica that lost power can lead again, and has then
   * forgotten its requests.
   */
  synchronized boolean isSuperseded(URI endpoint, long startNanos) {
    return (endpoint.equals(formerLeader) && termChangeNanos - startNanos > 0)
        || (confirmedLeader != null
            && !confirmedLeader.equals(endpoint)
            && confirmedNanos - startNanos > 0);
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

  private void scheduleStandbyProbes() {
    standbyDueNanos =
        nanoClock.getAsLong()
            + ThreadLocalRandom.current()
                .nextLong(MIN_STANDBY_INTERVAL.toNanos(), MAX_STANDBY_INTERVAL.toNanos());
  }

  private boolean startProbe(URI endpoint, URI assumedLeader) {
    if (endpoint.equals(assumedLeader) || !probedEndpoints.add(endpoint)) {
      return false;
    }
    CompletableFuture<?> unused =
        prober
            .apply(endpoint)
            .whenComplete((replica, failure) -> finishProbe(endpoint, assumedLeader, replica));
    return true;
  }

  private synchronized void finishProbe(
      URI endpoint, URI assumedLeader, @Nullable ReplicaSummary replica) {
    URI leader = replica == null ? null : replica.leader();
    if (replica != null && leader != null) {
      boolean isNewTerm = knownTerm > 0 && replica.term() > knownTerm;
      knownTerm = Math.max(knownTerm, replica.term());
      if (isNewTerm) {
        termChangeNanos = nanoClock.getAsLong();
        formerLeader = assumedLeader;
      }
      if (replica.state() == ReplicaSummary.State.LEADER) {
        recordLeader(endpoint);
      } else if (isNewTerm) {
        // A probe of the new leader would take the standby connection from the abandoned call.
        recordFailure(assumedLeader, leader);
      } else {
        addEndpoint(leader);
        startProbe(leader, assumedLeader);
      }
    }
    probedEndpoints.remove(endpoint);
  }

  private void addEndpoint(@Nullable URI endpoint) {
    if (endpoint != null && !endpoints.contains(endpoint)) {
      endpoints.add(endpoint);
    }
  }
}

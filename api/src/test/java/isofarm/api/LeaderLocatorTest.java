package isofarm.api;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.status.ReplicaSummary;
import isofarm.api.status.ReplicaSummary.State;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LeaderLocatorTest {
  private static final URI FIRST = URI.create("http://127.0.0.1:1");
  private static final URI SECOND = URI.create("http://127.0.0.1:2");
  private static final URI THIRD = URI.create("http://127.0.0.1:3");

  private final List<URI> probedEndpoints = new ArrayList<>();
  private final Map<URI, CompletableFuture<ReplicaSummary>> replies = new HashMap<>();
  private long nanos;
  private long term = 1;
  private final LeaderLocator locator =
      new LeaderLocator(List.of(FIRST, SECOND, THIRD), this::recordProbe, () -> nanos);

  @Test
  void failureRedirectsLaterAttemptsButAbandonsNoCall() {
    nanos++;
    locator.recordFailure(FIRST, null);
    assertThat(locator.getPreferredEndpoint()).isEqualTo(SECOND);
    assertThat(locator.isSuperseded(FIRST, 0)).isFalse();

    locator.recordLeader(THIRD);
    assertThat(locator.isSuperseded(FIRST, 0)).isTrue();
    assertThat(locator.isSuperseded(FIRST, nanos + 1)).isFalse();
  }

  @Test
  void replicaHasAtMostOneUnansweredProbe() {
    for (int round = 0; round < 10; round++) {
      probeAfterInterval();
    }
    assertThat(probedEndpoints).containsExactly(SECOND, THIRD);
  }

  @Test
  void hintCountsOnlyOnceTheLeaderConfirmsIt() {
    probeAfterInterval();
    answerProbe(SECOND, State.FOLLOWER, THIRD);
    assertThat(locator.isSuperseded(FIRST, 0)).isFalse();

    answerProbe(THIRD, State.LEADER, THIRD);
    assertThat(locator.isSuperseded(FIRST, 0)).isTrue();
    assertThat(locator.getPreferredEndpoint()).isEqualTo(THIRD);
  }

  @Test
  void followersAreProbedOnlyAfterTheStandbyInterval() {
    locator.maintainStandbyConnections(SECOND);
    assertThat(probedEndpoints).isEmpty();

    nanos += Duration.ofSeconds(25).toNanos();
    locator.maintainStandbyConnections(SECOND);
    answerProbe(FIRST, State.FOLLOWER, SECOND);
    locator.maintainStandbyConnections(SECOND);
    assertThat(probedEndpoints).containsExactly(FIRST, THIRD);
  }

  @Test
  void callIsAbandonedWhenTheSameReplicaLeadsInNewTerm() {
    probeAfterInterval();
    answerProbe(SECOND, State.FOLLOWER, FIRST);
    assertThat(locator.isSuperseded(FIRST, 0)).isFalse();

    term++;
    probeAfterInterval();
    answerProbe(THIRD, State.FOLLOWER, FIRST);
    assertThat(locator.isSuperseded(FIRST, 0)).isTrue();
    assertThat(locator.isSuperseded(FIRST, nanos + 1)).isFalse();
  }

  @Test
  void newTermRedirectsWithoutAProbeAndKeepsCallsToItsLeader() {
    probeAfterInterval();
    answerProbe(SECOND, State.FOLLOWER, FIRST);
    term++;
    probeAfterInterval();
    answerProbe(THIRD, State.FOLLOWER, SECOND);

    assertThat(locator.getPreferredEndpoint()).isEqualTo(SECOND);
    assertThat(locator.isSuperseded(FIRST, 0)).isTrue();
    assertThat(locator.isSuperseded(SECOND, 0)).isFalse();
    assertThat(probedEndpoints).containsExactly(SECOND, THIRD);
  }

  private void probeAfterInterval() {
    nanos += LeaderLocator.PROBE_INTERVAL.toNanos();
    locator.probeForLeader(FIRST);
  }

  private CompletableFuture<ReplicaSummary> recordProbe(URI endpoint) {
    probedEndpoints.add(endpoint);
    return replies.computeIfAbsent(endpoint, unused -> new CompletableFuture<>());
  }

  private void answerProbe(URI endpoint, State state, URI leader) {
    replies
        .get(endpoint)
        .complete(new ReplicaSummary("id", endpoint, state, term, leader, null, 0, 0, 0, 0, 0));
  }
}

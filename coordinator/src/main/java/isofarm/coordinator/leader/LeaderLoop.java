package isofarm.coordinator.leader;

import isofarm.api.work.Heartbeat;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.state.StateView;
import isofarm.coordinator.state.TimeoutPolicy;
import isofarm.replication.ReplicaStatus;
import isofarm.replication.ReplicationException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's periodic work: ticks and their decisions, dispatching jobs, and webhooks. */
public final class LeaderLoop {
  /** The time between two calls of {@link #runIteration}. */
  public static final Duration PERIOD = Duration.ofMillis(20);

  private static final Logger LOG = LoggerFactory.getLogger(LeaderLoop.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final Duration IDLE_TICK_INTERVAL = Duration.ofSeconds(2);

  private final Services services;
  private final ReplicatedState state;
  private final WebhookSender webhooks;
  private TimeoutPolicy timeoutPolicy;
  private CompletableFuture<?> lastTick = CompletableFuture.completedFuture(null);
  private long lastTickNanos;

  /** The term in which this replica leads, or -1. */
  private long leaderTerm = -1;

  public LeaderLoop(Services services) {
    this.services = services;
    this.state = services.state();
    this.webhooks = new WebhookSender(state);
    this.timeoutPolicy = new TimeoutPolicy(state.getTimeouts());
  }

  /** Does the work that is due. Only the scheduler thread may call it. */
  public void runIteration() {
    ReplicaStatus status = state.getReplica().getStatus();
    long term = status.isOpenLeader() ? status.term() : -1;
    boolean hasChanged = term != leaderTerm;
    if (hasChanged) {
      changeTerm(term);
    }
    if (term < 0) {
      answerAllPolls();
      return;
    }
    if (hasChanged || isTickDue()) {
      submitTick();
    }
    services.dispatcher().dispatchJobs();
  }

  private void changeTerm(long term) {
    leaderTerm = term;
    timeoutPolicy = new TimeoutPolicy(state.getTimeouts());
    services.heartbeats().startTerm();
    // The time before this term is not cluster time.
    long unused = state.takeElapsedMillis();
    services.clocks().startTerm(state.readLocal(StateView::getLoggedTime));
    answerAllPolls();
    if (term >= 0) {
      LOG.info("leading in term {}", term);
    } else {
      LOG.info("no longer leading");
    }
  }

  private void answerAllPolls() {
    services.dispatcher().answerAllPolls();
    services.heartbeats().answerAllPolls();
  }

  private boolean isTickDue() {
    boolean isIdle = state.readLocal(StateView::isIdle) && services.heartbeats().isEmpty();
    Duration interval = isIdle ? IDLE_TICK_INTERVAL : TICK_INTERVAL;
    return lastTick.isDone() && state.getClock().getNanos() - lastTickNanos >= interval.toNanos();
  }

  private CompletableFuture<Void> submitDecisions(
      TimeoutPolicy policy, List<Heartbeat> heartbeats) {
    Instant agreedTime = services.clocks().computeTime().orElse(null);
    List<Command> decisions = new ArrayList<>(services.heartbeats().observeHeartbeats(heartbeats));
    decisions.addAll(state.readLocal(view -> policy.listDecisions(view, agreedTime)));
    return services.heartbeats().commitAndDeliver(decisions);
  }

  private void submitTick() {
    long term = leaderTerm;
    long nanos = state.getClock().getNanos();
    TimeoutPolicy policy = timeoutPolicy;
    lastTickNanos = nanos;
    state.updateMembersHeader();
    List<Heartbeat> heartbeats = services.heartbeats().drainHeartbeats();
    Command.Tick tick =
        new Command.Tick(
            heartbeats.stream().map(Heartbeat::withoutTasks).toList(),
            services.offers().drainOfferedKeys(),
            services.steering().countPatterns(),
            services.clocks().computeTime().orElse(null));
    lastTick =
        state
            .submitCommand(tick, Boolean.class)
            .thenRun(services.heartbeats()::deliverInstructions)
            .thenRun(() -> state.confirmLeadership(term, nanos))
            .thenCompose(unused -> submitDecisions(policy, heartbeats))
            .whenComplete(
                (unused, failure) -> {
                  if (failure != null && !(failure.getCause() instanceof ReplicationException)) {
                    LOG.error("a tick failed", failure);
                  }
                });
    webhooks.sendDueNotifications();
  }
}

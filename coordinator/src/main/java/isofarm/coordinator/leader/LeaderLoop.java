package isofarm.coordinator.leader;

import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Timeouts;
import isofarm.coordinator.state.StateView;
import isofarm.replication.ReplicaStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's periodic work: ticks, waking idle slots, and webhooks. */
public final class LeaderLoop implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderLoop.class);
  private static final long POLL_MILLIS = 20;
  private static final Duration TICK_INTERVAL = Duration.ofMillis(200);
  private static final Duration IDLE_TICK_INTERVAL = Duration.ofSeconds(2);

  private final Services services;
  private final Timeouts timeouts;
  private final WebhookSender webhooks;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "leader-loop"));
  private CompletableFuture<?> lastTick = CompletableFuture.completedFuture(null);
  private long lastTickNanos;

  /** The term in which this replica leads, or -1. */
  private long leaderTerm = -1;

  private LeaderLoop(Services services, Timeouts timeouts) {
    this.services = services;
    this.timeouts = timeouts;
    this.webhooks = new WebhookSender(services.state());
  }

  public static LeaderLoop startLoop(Services services, Timeouts timeouts) {
    LeaderLoop loop = new LeaderLoop(services, timeouts);
    Future<?> unused =
        loop.executor.scheduleWithFixedDelay(
            loop::runIteration, 0, POLL_MILLIS, TimeUnit.MILLISECONDS);
    return loop;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void runIteration() {
    try {
      ReplicaStatus status = services.state().getReplica().getStatus();
      long term = status.isOpenLeader() ? status.term() : -1;
      boolean hasChanged = term != leaderTerm;
      if (hasChanged) {
        changeTerm(term);
      }
      if (term >= 0) {
        if (hasChanged || isTickDue()) {
          submitTick();
        }
        services.dispatcher().wakeIdleSlots();
      }
    } catch (RuntimeException e) {
      LOG.error("the leader loop failed, and continues", e);
    }
  }

  private void changeTerm(long term) {
    leaderTerm = term;
    services.dispatcher().wakeAllSlots();
    services.trials().removeAllTrials();
    if (term >= 0) {
      LOG.info("leading in term {}", term);
    } else {
      LOG.info("no longer leading");
    }
  }

  private boolean isTickDue() {
    boolean isIdle =
        services.state().readLocal(StateView::isIdle) && services.heartbeats().isEmpty();
    Duration interval = isIdle ? IDLE_TICK_INTERVAL : TICK_INTERVAL;
    return lastTick.isDone() && System.nanoTime() - lastTickNanos >= interval.toNanos();
  }

  private void submitTick() {
    long term = leaderTerm;
    long nanos = System.nanoTime();
    lastTickNanos = nanos;
    Command.Tick tick =
        new Command.Tick(
            timeouts,
            services.heartbeats().drainHeartbeats(),
            services.offers().drainCounts(),
            services.steering().countPatterns());
    lastTick =
        services
            .state()
            .submitCommand(tick, Boolean.class)
            .thenRun(() -> services.state().confirmLeadership(term, nanos));
    services.trials().expireTrials();
    webhooks.sendDueNotifications();
  }
}

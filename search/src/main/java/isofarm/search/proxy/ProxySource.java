package isofarm.search.proxy;

import static java.util.Objects.requireNonNull;

import isofarm.config.Campaign;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.search.strategy.StrategyName;
import isofarm.target.Instance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The statements of external clients, which connect to a loopback port. */
public final class ProxySource implements StatementSource, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProxySource.class);

  /** The executor regains control this often, to see interrupts, time limits and lock timeouts. */
  private static final long POLL_MILLIS = 5;

  private final Instance instance;
  private final ProxySettings settings;
  private final ClientListener listener;
  private final RequestRouter router;
  private final ArrivalBarrier barrier;
  private final ClientScheduler scheduler;
  private final List<Client> clients = new ArrayList<>();
  private final Map<Integer, Release> outstandingReleases = new HashMap<>();
  private BooleanSupplier expectsMoreClients = this::isWithinIdleTimeout;
  private boolean isStopping;

  /** Closed sessions without a recorded disconnect step. */
  private final Queue<Integer> closedSessions = new PriorityQueue<>();

  /** The value of {@code sessionCount} at the latest released request. */
  private int recordedSessionCount;

  private int arrivalCount;
  private int sessionCount;
  private int operationCount;
  private long lastDepartureNanos;
  private boolean hasReportedIdleClient;

  public ProxySource(Instance instance, Campaign campaign, long seed, ProxySettings settings)
      throws IOException {
    this.instance = instance;
    this.settings = settings;
    router = new RequestRouter(instance.getInfo(), campaign);
    barrier = new ArrivalBarrier(settings);
    scheduler = new ClientScheduler(StrategyName.parseName(campaign.search().strategy()), seed);
    listener = new ClientListener(settings.port());
  }

  public int getPort() {
    return listener.getPort();
  }

  /**
   * Sets what decides whether the run goes on while no client is connected. By default it ends once
   * a statement has run and no client has connected for the idle timeout.
   */
  public void setClientExpectation(BooleanSupplier expectation) {
    expectsMoreClients = expectation;
  }

  /**
   * Starts to end the run: no further request is read, open transactions are rolled back, and
   * outstanding statements are awaited, so that a hang is still detected.
   */
  public void stopClients() {
    isStopping = true;
    clients.forEach(client -> client.socket.detachClient());
  }

  boolean hasReleasedStatement() {
    return sessionCount > 0;
  }

  private boolean isWithinIdleTimeout() {
    return !hasReleasedStatement()
        || System.nanoTime() - lastDepartureNanos < settings.idleTimeout().toNanos();
  }

  @Override
  public @Nullable Release chooseRelease() {
    pollClients(0);
    Client holder = findIdleHolder();
    if (holder != null) {
      router.abortTransaction(holder);
      return releaseRequest(holder);
    }
    List<Client> runnableClients = listRunnableClients();
    if (runnableClients.isEmpty()) {
      pollClients(POLL_MILLIS);
      return null;
    }
    // With these steps before a new session, a replay needs no more connections than this run.
    if (recordedSessionCount < sessionCount && !closedSessions.isEmpty()) {
      return new Release(closedSessions.remove(), new Action.Disconnect());
    }
    recordedSessionCount = sessionCount;
    Client client = scheduler.chooseClient(runnableClients);
    if (client.hasExceededResumeLimit()) {
      client.heldRequests.clear();
      client.state.acceptReply(Reply.CLOSED);
      return new Release(client.session, new Action.Disconnect());
    }
    return releaseRequest(client);
  }

  private Release releaseRequest(Client client) {
    Release release = new Release(client.session, client.heldRequests.removeFirst());
    client.isOutstanding = true;
    client.progressNanos = System.nanoTime();
    outstandingReleases.put(client.session, release);
    operationCount += release.request().verb().isOperation() ? 1 : 0;
    barrier.recordRelease();
    return release;
  }

  /**
   * Returns the client whose transaction has been idle longest, and for {@code statement_timeout},
   * if it may keep a connected client from the locks of a disconnected one: the statement of the
   * latter and another have waited as long, and a connected client waits now. To cancel the
   * disconnected client's statement instead would hide its hang.
   */
  private @Nullable Client findIdleHolder() {
    long limitNanos = System.nanoTime() - instance.getDriver().getStatementTimeout().toNanos();
    Client holder = null;
    int longWaitCount = 0;
    boolean hasAbandonedWaiter = false;
    boolean hasConnectedWaiter = false;
    for (Client client : clients) {
      boolean isConnected = !client.socket.isDisconnected();
      hasConnectedWaiter |= isConnected && client.isOutstanding;
      if (client.progressNanos - limitNanos > 0) {
        continue;
      }
      longWaitCount += client.isOutstanding ? 1 : 0;
      hasAbandonedWaiter |= !isConnected && client.isOutstanding;
      boolean isIdleHolder =
          isConnected
              && client.session != Client.UNNUMBERED
              && !client.isWaiting()
              && !client.isAborted
              && client.state.isInTransaction();
      if (isIdleHolder && (holder == null || client.progressNanos - holder.progressNanos < 0)) {
        holder = client;
      }
    }
    return hasAbandonedWaiter && hasConnectedWaiter && longWaitCount > 1 ? holder : null;
  }

  private void pollClients(long timeoutMillis) {
    if (isStopping) {
      clients.forEach(router::routeRequests);
      return;
    }
    listener.pollInput(timeoutMillis, this::addClient);
    for (Iterator<Client> iterator = clients.iterator(); iterator.hasNext(); ) {
      Client client = iterator.next();
      router.routeRequests(client);
      if (!client.isWaiting() && !client.isOutstanding && client.socket.isDisconnected()) {
        iterator.remove();
        removeClient(client);
      }
    }
  }

  private void addClient(ClientSocket socket) {
    clients.add(new Client(socket, arrivalCount++, settings.idleTimeout()));
    barrier.recordArrival();
  }

  private void removeClient(Client client) {
    client.socket.closeChannel();
    barrier.recordDeparture();
    lastDepartureNanos = System.nanoTime();
    if (client.session != Client.UNNUMBERED) {
      scheduler.removeClient(client);
      if (!client.state.isClosed()) {
        closedSessions.add(client.session);
      }
      try {
        instance.getDriver().closeSession(client.session);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Returns the clients with a held statement, or none while another may still send one. */
  private List<Client> listRunnableClients() {
    if (hasReachedOperationLimit()
        || clients.stream().noneMatch(Client::isRunnable)
        || (!isStopping && isExpectingStatement())) {
      return List.of();
    }
    if (!hasReportedIdleClient
        && !isStopping
        && clients.stream()
            .anyMatch(client -> !client.isWaiting() && client.session != Client.UNNUMBERED)) {
      hasReportedIdleClient = true;
      LOGGER.warn(
          "a client sent no statement within the idle timeout; the seed may no longer fix the interleaving, but the recording still replays");
    }
    clients.stream()
        .filter(client -> client.isRunnable() && client.session == Client.UNNUMBERED)
        .sorted(
            Comparator.comparing(Client::describeIdentity)
                .thenComparingInt(client -> client.arrivalNumber))
        .forEachOrdered(client -> client.session = ++sessionCount);
    return clients.stream()
        .filter(Client::isRunnable)
        .sorted(Comparator.comparingInt(client -> client.session))
        .toList();
  }

  private boolean isExpectingStatement() {
    return !barrier.isOpen()
        || !clients.stream()
            .allMatch(client -> client.isWaiting() || client.hasIdleTimeoutExpired());
  }

  private boolean hasReachedOperationLimit() {
    return operationCount >= settings.operationLimit() && outstandingReleases.isEmpty();
  }

  @Override
  public void acceptReply(int session, Reply reply) {
    Request request = requireNonNull(outstandingReleases.remove(session)).request();
    Client client =
        clients.stream().filter(each -> each.session == session).findAny().orElseThrow();
    client.progressNanos = System.nanoTime();
    router.forwardReply(client, request, reply);
  }

  @Override
  public boolean isAwaitingInput() {
    if (isStopping || hasReachedOperationLimit()) {
      return false;
    } else if (!clients.isEmpty()) {
      return !clients.stream().allMatch(client -> client.isOutstanding);
    }
    // A client that has just exited may have left a connection in the accept queue.
    boolean isExpectingClient = expectsMoreClients.getAsBoolean();
    pollClients(0);
    return isExpectingClient || !clients.isEmpty();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}

package isofarm.target.routing;

import static java.util.Objects.requireNonNull;

import isofarm.base.Durations;
import isofarm.base.InconclusiveException;
import isofarm.config.Limit;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.Excuse;
import isofarm.history.step.KeyPrefix;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Deployment;
import isofarm.target.Driver;
import isofarm.target.NodeState;
import isofarm.target.RawCommandSupport;
import isofarm.target.ReplyConsumer;
import isofarm.target.ServerConnector;
import isofarm.target.SessionState;
import isofarm.target.TargetClock;
import isofarm.target.TargetFailureException;
import isofarm.target.TargetInfo;
import isofarm.target.WaitGraph;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Routes each session to the driver of its node. A session whose node is killed, or was not ready
 * when the session connected, answers {@link Reply#CLOSED}.
 *
 * <p>A session follows each {@linkplain Redirects refusal} to another node, and stays there. A
 * refused request that was sent outside a transaction has had no effect, so it is repeated there.
 */
public final class RoutingDriver implements Driver {

  /** A poll waits this long for a repeated request, so that its session does not seem blocked. */
  private static final long REPETITION_TIMEOUT_NANOS = Duration.ofMillis(50).toNanos();

  private final Deployment deployment;
  private final TargetClock clock;
  private final ServerConnector<Driver> connector;
  private final List<NodeClient> clients = new ArrayList<>();
  private final Driver firstDriver;
  private final Duration firstStartTime;
  private final RecoveryProbe probe = new RecoveryProbe();

  /** The sessions of {@link #probe} have negative numbers. */
  private final Map<Integer, Route> routes = new HashMap<>();

  private final Map<Integer, Reply> undeliveredReplies = new LinkedHashMap<>();
  private final Redirects redirects;

  /** The sessions whose request has yet to be repeated. */
  private final Deque<Integer> redirectedSessions = new ArrayDeque<>();

  private final Set<NodeClient> busyClients = new LinkedHashSet<>();

  /** The nodes that have refused a session outside a disruption, and accepted none since. */
  private final BitSet refusingNodes = new BitSet();

  private BooleanSupplier disruptionCheck;
  private Runnable refusalListener = () -> {};
  private Duration recoveryTimeout = Duration.ZERO;
  private boolean hasHadFault;

  /**
   * Unlike {@link #hasHadFault}, this outlasts a reset, as the target's reaction to a fault can.
   */
  private boolean hasEverHadFault;

  /** The first commit of a probe after the latest fault had ended. */
  private long recoveryNanos;

  private boolean awaitsRecovery;

  private boolean hasLackedLeader;
  private boolean hasFoundLeader;

  /** Stands in for RESET on a target that lacks it. A node's driver would lose it at a restart. */
  private KeyPrefix keyPrefix = KeyPrefix.NONE;

  private int resetCount;

  private RoutingDriver(
      Deployment deployment, ServerConnector<Driver> connector, List<Driver> drivers) {
    this.deployment = deployment;
    clock = deployment.getClock();
    this.connector = connector;
    redirects = new Redirects(drivers.size());
    for (Driver driver : drivers) {
      NodeClient client = createClient(clients.size() + 1);
      client.setDriver(driver);
      clients.add(client);
    }
    disruptionCheck = deployment::hasActiveFault;
    firstDriver = drivers.get(0);
    firstStartTime = deployment.getUptime(1);
  }

  /** Returns once every node is ready and, if there are several, commits transactions. */
  public static RoutingDriver connectNodes(Deployment deployment, ServerConnector<Driver> connector)
      throws InterruptedException {
    List<Driver> drivers = new ArrayList<>();
    try {
      for (int node = 1; node <= deployment.getNodeCount(); node++) {
        drivers.add(deployment.connectNode(node, connector));
      }
      RoutingDriver driver = new RoutingDriver(deployment, connector, drivers);
      Duration timeout = deployment.getSpec().startTimeout();
      boolean commitsProbes = drivers.size() > 1 && deployment.needsProbes();
      for (int node = 1; commitsProbes && node <= drivers.size(); node++) {
        if (!driver.awaitService(node, timeout)) {
          throw new InconclusiveException(
              "the target did not start: node %d committed no transaction within %s (start_timeout): %s%s"
                  .formatted(
                      node,
                      Durations.formatDuration(timeout),
                      driver.probe.getLatestError(),
                      deployment.describeCommandsAndLogs()));
        }
      }
      deployment.listProcessIds();
      deployment.finishStart();
      return driver;
    } catch (InterruptedException | RuntimeException e) {
      drivers.forEach(Driver::close);
      throw e;
    }
  }

  private NodeClient createClient(int node) {
    return new NodeClient(node, (session, failure) -> handleSessionFailure(node, session, failure));
  }

  /** A live node may refuse clients, or leave them unanswered, until it has recovered. */
  private void handleSessionFailure(int node, int session, TargetFailureException failure)
      throws InterruptedException {
    deployment.checkProcesses();
    if (session > 0 && !disruptionCheck.getAsBoolean()) {
      requireLateRefusal(failure);
      refusingNodes.set(node);
    }
  }

  /**
   * A node can notice a fault after its end, for example at its next heartbeat, and refuse clients
   * until it has rejoined. Throws {@code failure} unless it can be such a refusal.
   */
  private void requireLateRefusal(TargetFailureException failure) throws InterruptedException {
    if (!mayRefuseClients() || !(failure.getFailure() instanceof TargetFailure.Crash)) {
      throw failure;
    }
    deployment.checkProcesses();
    deployment.getExcuses().countExcuse(Excuse.REFUSAL_AFTER_FAULT);
    refusalListener.run();
  }

  private boolean mayRefuseClients() {
    return hasEverHadFault
        && (awaitsRecovery || clock.getNanos() - recoveryNanos <= recoveryTimeout.toNanos());
  }

  /**
   * Within {@code timeout} of a recovery, a node may begin to refuse clients for {@code timeout},
   * and {@code listener} then runs.
   */
  public void tolerateLateRefusals(Duration timeout, Runnable listener) {
    recoveryTimeout = timeout;
    refusalListener = listener;
  }

  /** {@code check} returns whether a fault is active, or a node has yet to recover from one. */
  public void setDisruptionCheck(BooleanSupplier check) {
    disruptionCheck = check;
  }

  /** See {@link LeaderProbe#findLeader}. */
  public int findLeader(Duration timeout) throws InterruptedException {
    int leader = new LeaderProbe(this).findLeader(timeout);
    hasFoundLeader = leader != LeaderProbe.NO_LEADER;
    hasLackedLeader |= leader == LeaderProbe.NO_LEADER && !deployment.hasActiveFault();
    return leader;
  }

  /** Returns whether {@link #findLeader} has ever found none although no fault was active. */
  public boolean hasLackedLeader() {
    return hasLackedLeader;
  }

  /** Returns whether the latest {@link #findLeader} found one. */
  public boolean hasFoundLeader() {
    return hasFoundLeader;
  }

  @Override
  public TargetClock getClock() {
    return clock;
  }

  public Deployment getDeployment() {
    return deployment;
  }

  /** Applies {@link Deployment#changeNodeState} to the process and to its sessions. */
  public void changeNodeState(int node, NodeState state) throws InterruptedException {
    NodeClient client = clients.get(node - 1);
    boolean isRestart = deployment.getNodeState(node) == NodeState.KILLED;
    if (state == NodeState.KILLED) {
      // A reply that has arrived is an acknowledgement, and a crash before the kill is a failure.
      client.pollReplies(0, this::storeReply);
      deployment.checkProcesses();
    }
    deployment.changeNodeState(node, state);
    if (state == NodeState.KILLED) {
      closeRefusedSessions(node);
    }
    if (state == NodeState.PAUSED) {
      client.pollReplies(0, this::storeReply);
    }
    if (isRestart) {
      clients.set(node - 1, createClient(node));
    } else {
      client.changeState(state);
    }
  }

  /** Closes the sessions that have left the killed {@code node}, or are about to. */
  private void closeRefusedSessions(int node) throws InterruptedException {
    for (Map.Entry<Integer, Route> entry : new TreeMap<>(routes).entrySet()) {
      int session = entry.getKey();
      Route route = entry.getValue();
      if (route.firstNode == node
          && (route.client.getNode() != node || route.nextNode != Redirects.NO_NODE)) {
        boolean isOutstanding =
            redirectedSessions.remove(session) || route.client.isOutstanding(session);
        route.nextNode = Redirects.NO_NODE;
        route.client.closeSession(session);
        if (isOutstanding) {
          storeReply(session, Reply.CLOSED);
        }
      }
    }
  }

  /** Makes the next {@link #resetData} recover the nodes first. */
  public void recordFault() {
    redirects.forgetReadRefusals();
    hasHadFault = true;
    hasEverHadFault = true;
    awaitsRecovery = true;
  }

  /** Returns whether {@code node} runs and answers requests within {@code timeout}. */
  public boolean awaitReadiness(int node, Duration timeout) throws InterruptedException {
    NodeClient client = clients.get(node - 1);
    if (client.isStarting()) {
      client.setDriver(deployment.reconnectNode(node, connector, timeout));
    }
    return client.findReadyDriver() != null;
  }

  /**
   * Waits for a restarted {@code node}, which fails the target after {@code start_timeout}.
   * Requires that no fault is active.
   */
  public void requireReadiness(int node) throws InterruptedException {
    Duration timeout = deployment.getSpec().startTimeout();
    if (!awaitReadiness(node, timeout)) {
      throw new TargetFailureException(
          new TargetFailure.Hang(
              "the target was not ready within %s (start_timeout) after a restart"
                  .formatted(Durations.formatDuration(timeout))));
    }
  }

  /**
   * Returns whether a transaction on {@code node}, which must be ready, commits within {@code
   * timeout}.
   */
  public boolean awaitService(int node, Duration timeout) throws InterruptedException {
    return awaitService(node, List.of(), timeout);
  }

  /** Probes with {@code operations}, unless that is empty. Their writes are rolled back. */
  public boolean awaitService(int node, List<Request> operations, Duration timeout)
      throws InterruptedException {
    Request end =
        operations.stream()
                .anyMatch(
                    each ->
                        each.verb().isWrite() && !each.first().startsWith(RecoveryProbe.KEY_PREFIX))
            ? Request.ROLLBACK
            : Request.COMMIT;
    boolean isServing =
        probe.awaitCommit(this, node, operations, end, clock.getNanos() + timeout.toNanos());
    if (isServing && awaitsRecovery && !deployment.hasActiveFault()) {
      awaitsRecovery = false;
      recoveryNanos = clock.getNanos();
    }
    return isServing;
  }

  /** Returns whether {@code write}, which no step records, commits within {@code timeout}. */
  public boolean awaitOverwrite(int node, Request write, Duration timeout)
      throws InterruptedException {
    // Some targets resolve an interrupted commit only when its key is read.
    List<Request> operations = List.of(new Request(Verb.GET, write.first(), ""), write);
    boolean allowsRead =
        deployment.getSpec().limits().getOrDefault(Limit.TRANSACTION_OPERATIONS, Long.MAX_VALUE)
            > 1;
    return probe.awaitCommit(
        this,
        node,
        operations.subList(allowsRead ? 0 : 1, 2),
        Request.COMMIT,
        clock.getNanos() + timeout.toNanos());
  }

  public String getLatestProbeError() {
    return probe.getLatestError();
  }

  /** Returns the node of {@code session}, which must be connected. */
  public int getNode(int session) {
    return requireNonNull(routes.get(session)).client.getNode();
  }

  /** Returns whether {@code session} has left the node to which it connected, or is about to. */
  public boolean isRedirected(int session) {
    Route route = routes.get(session);
    return route != null
        && (route.client.getNode() != route.firstNode || route.nextNode != Redirects.NO_NODE);
  }

  /** Returns the node that {@code session} would move to, or {@link Redirects#NO_NODE}. */
  int getNextNode(int session) {
    return requireNonNull(routes.get(session)).nextNode;
  }

  /**
   * See {@link Redirects#findServingNode}. During a disruption this is {@code node}, because the
   * roles can change, and two nodes may then accept writes.
   */
  public int findServingNode(int node, boolean isReadOnly) {
    return !redirects.hasRefusal() || disruptionCheck.getAsBoolean()
        ? node
        : redirects.findServingNode(node, isReadOnly);
  }

  Redirects getRedirects() {
    return redirects;
  }

  /** Returns the node on which the latest successful probe ran. */
  int getLatestProbeNode() {
    return probe.getLatestNode();
  }

  /** Returns whether {@code session} was connected, and neither closed nor killed since. */
  public boolean isConnected(int session) {
    Route route = routes.get(session);
    return route != null && route.client.isConnected(session);
  }

  /** Connects {@code session} to {@code node}, unless it is connected already. */
  public void connectSession(int session, int node) throws InterruptedException {
    if (routes.containsKey(session)) {
      return;
    }
    NodeClient client = awaitClient(node);
    routes.put(session, new Route(client));
    client.openSession(session);
  }

  private NodeClient awaitClient(int node) throws InterruptedException {
    NodeClient client = clients.get(node - 1);
    if (client.isStarting() && deployment.hasActiveFault()) {
      // Without a quorum the node may never become ready.
      awaitReadiness(node, firstStartTime.multipliedBy(2).minus(deployment.getUptime(node)));
    } else if (client.isStarting()) {
      requireReadiness(node);
    }
    return client;
  }

  @Override
  public void openSession(int session) throws InterruptedException {
    connectSession(session, 1);
  }

  @Override
  public void sendRequest(int session, Request request) throws InterruptedException {
    openSession(session);
    Route route = requireNonNull(routes.get(session));
    route.acceptRequest(keyPrefix.addToRequest(request));
    if (redirects.hasRefusal()
        && request.verb() == Verb.BEGIN
        && session > 0
        && !route.state.isInTransaction()
        && route.client.isConnected(session)) {
      // A node that refuses only the first write would otherwise abort a transaction of each
      // session.
      int servingNode = findServingNode(route.client.getNode(), route.isReadOnly);
      route.nextNode =
          servingNode == route.client.getNode() ? route.nextNode : restrictMove(route, servingNode);
    }
    forwardRequest(session, route);
  }

  /**
   * Returns where {@code route} may move instead of to {@code node}. After a commit that is only
   * the known primary, because a lagging replica would violate session order through no fault of
   * its own.
   */
  private int restrictMove(Route route, int node) {
    if (!route.hasCommitted) {
      return node;
    }
    int primary = redirects.getPrimary();
    return primary == route.client.getNode() || disruptionCheck.getAsBoolean()
        ? Redirects.NO_NODE
        : primary;
  }

  private void forwardRequest(int session, Route route) throws InterruptedException {
    int nextNode = route.nextNode;
    route.nextNode = Redirects.NO_NODE;
    if (nextNode != Redirects.NO_NODE) {
      route.client.forgetSession(session);
      route.client = awaitClient(nextNode);
      route.client.openSession(session);
      route.isRestoringYields = route.state.hasYieldsOn();
      route.moveCount++;
    }
    busyClients.add(route.client);
    route.client.sendRequest(session, route.isRestoringYields ? Request.YIELDS_ON : route.request);
  }

  @Override
  public boolean pollReplies(long timeoutNanos, ReplyConsumer consumer)
      throws InterruptedException {
    receiveReplies(undeliveredReplies.isEmpty() ? timeoutNanos : 0);
    deployment.checkInterception();
    boolean hasReply = !undeliveredReplies.isEmpty();
    undeliveredReplies.forEach(consumer::acceptReply);
    undeliveredReplies.clear();
    return hasReply;
  }

  /**
   * Returns the reply to {@code request}, or null after {@code timeoutNanos}. Other replies are
   * kept.
   */
  @Nullable Reply callStatement(int session, Request request, long timeoutNanos)
      throws InterruptedException {
    sendRequest(session, request);
    long deadlineNanos = clock.getNanos() + timeoutNanos;
    do {
      receiveReplies(Math.max(0, deadlineNanos - clock.getNanos()));
    } while (!undeliveredReplies.containsKey(session) && clock.getNanos() - deadlineNanos < 0);
    return undeliveredReplies.remove(session);
  }

  private void receiveReplies(long timeoutNanos) throws InterruptedException {
    long startNanos = timeoutNanos == 0 ? 0 : clock.getNanos();
    pollClients(redirectedSessions.isEmpty() ? timeoutNanos : 0);
    while (!redirectedSessions.isEmpty()) {
      repeatRequest(redirectedSessions.remove());
      // Callers take a poll without a reply for the expiry of its timeout.
      long remainingNanos = timeoutNanos == 0 ? 0 : timeoutNanos - (clock.getNanos() - startNanos);
      if (redirectedSessions.isEmpty() && undeliveredReplies.isEmpty() && remainingNanos > 0) {
        pollClients(remainingNanos);
      }
    }
  }

  private void repeatRequest(int session) throws InterruptedException {
    Route route = requireNonNull(routes.get(session));
    forwardRequest(session, route);
    long deadlineNanos = clock.getNanos() + REPETITION_TIMEOUT_NANOS;
    while (route.client.isOutstanding(session) && clock.getNanos() - deadlineNanos < 0) {
      pollClients(Math.max(0, deadlineNanos - clock.getNanos()));
    }
  }

  private void pollClients(long timeoutNanos) throws InterruptedException {
    busyClients.removeIf(client -> !client.hasOutstandingRequest());
    List<NodeClient> polled = busyClients.stream().filter(NodeClient::expectsReply).toList();
    if (polled.size() == 1) {
      polled.get(0).pollReplies(timeoutNanos, this::storeReply);
      return;
    }
    long startNanos = clock.getNanos();
    while (true) {
      boolean hasReply = false;
      for (NodeClient client : polled) {
        hasReply |= client.pollReplies(0, this::storeReply);
      }
      long elapsedNanos = clock.getNanos() - startNanos;
      if (Thread.interrupted()) {
        throw new InterruptedException();
      } else if (hasReply || elapsedNanos >= timeoutNanos) {
        return;
      }
      deployment.awaitClientInput(elapsedNanos, timeoutNanos - elapsedNanos);
    }
  }

  private void storeReply(int session, Reply reply) {
    Route route = requireNonNull(routes.get(session));
    boolean isRepeated = route.isRestoringYields && reply.equals(Reply.OK);
    route.isRestoringYields = false;
    if (Redirects.isRefusal(reply)) {
      int successor =
          redirects.recordRefusal(
              route.client.getNode(),
              route.isReadOnly,
              reply,
              node -> deployment.getNodeState(node) == NodeState.RUNNING);
      route.nextNode = restrictMove(route, successor);
      isRepeated =
          route.nextNode != Redirects.NO_NODE
              && !route.state.isInTransaction()
              && route.moveCount < clients.size();
    }
    Reply visibleReply = RecoveryProbe.removeProbeRows(keyPrefix.removeFromReply(reply));
    LimitedScan scan = route.limitedScan;
    Request repetition = scan == null ? null : scan.createRepetition(reply, visibleReply);
    if (repetition != null) {
      route.request = repetition;
      isRepeated = true;
    }
    if (isRepeated) {
      redirectedSessions.add(session);
    } else {
      if (route.acceptReply(reply)) {
        redirects.recordCommittedWrite(route.client.getNode());
      }
      undeliveredReplies.put(
          session, scan == null ? visibleReply : scan.truncateRows(visibleReply));
    }
  }

  @Override
  public WaitGraph probeWaits() throws InterruptedException {
    IntStream pairs = IntStream.empty();
    for (NodeClient client : clients) {
      pairs = IntStream.concat(pairs, client.probeWaits());
    }
    return new WaitGraph(pairs.toArray());
  }

  @Override
  public boolean resolveDeadlock(int victim) throws InterruptedException {
    return requireNonNull(routes.get(victim)).client.resolveDeadlock(victim);
  }

  @Override
  public void closeSession(int session) throws InterruptedException {
    Route route = session < 0 ? routes.remove(session) : routes.get(session);
    undeliveredReplies.remove(session);
    redirectedSessions.remove(session);
    if (route != null) {
      route.nextNode = Redirects.NO_NODE;
      route.state.acceptReply(Reply.CLOSED);
      route.client.closeSession(session);
    }
  }

  @Override
  public @Nullable RawCommandSupport findRawCommandSupport() {
    Driver driver = clients.get(0).findReadyDriver();
    return driver == null ? null : driver.findRawCommandSupport();
  }

  @Override
  public void checkHealth() throws InterruptedException {
    deployment.checkProcesses();
    for (NodeClient client : clients) {
      Driver driver = client.findReadyDriver();
      if (driver != null) {
        checkNodeHealth(client, driver);
      }
    }
  }

  /** Each refused attempt takes the time for which a dying node's exit is awaited. */
  private void checkNodeHealth(NodeClient client, Driver driver) throws InterruptedException {
    long startNanos = clock.getNanos();
    boolean isRefusing = false;
    while (true) {
      try {
        driver.checkHealth();
        // The connection of that check can outlive the node's listener.
        if (refusingNodes.get(client.getNode())) {
          client.checkNewConnection(driver);
          refusingNodes.clear(client.getNode());
        }
        return;
      } catch (TargetFailureException e) {
        // A member of a cluster may report that it is not ready during any election.
        if (clients.size() > 1 && e.getFailure() instanceof TargetFailure.ErrorReply) {
          return;
        } else if (clock.getNanos() - startNanos >= recoveryTimeout.toNanos()) {
          throw e;
        }
        if (!isRefusing || !(e.getFailure() instanceof TargetFailure.Crash)) {
          requireLateRefusal(e);
        }
        deployment.checkProcesses();
        isRefusing = true;
      }
    }
  }

  @Override
  public boolean resetData() throws InterruptedException {
    // A replica that refuses writes cannot reset itself, and may lag behind the primary's RESET.
    boolean hasReset = getInfo().features().contains(Feature.RESET) && !redirects.hasRefusal();
    if ((!hasReset && resetCount == KeyPrefix.MAX_RESET_COUNT)
        || !((hasHadFault || !hasReset) ? recoverNodes() : rollBackTransactions())) {
      return false;
    }
    forgetRoutes();
    if (!hasReset) {
      keyPrefix = KeyPrefix.forReset(++resetCount);
      return true;
    }
    for (NodeClient client : clients) {
      if (!requireNonNull(client.findReadyDriver()).resetData()) {
        return false;
      }
      // A run continues after a refused reset, and its sessions must keep their connections.
      client.forgetSessions();
    }
    // RESET need not be durable, so a power loss could otherwise bring its keys back.
    deployment.markDisksDurable();
    return true;
  }

  /**
   * Makes every session number unused and ends every fault, but keeps the keys.
   *
   * @return false if a node did not recover; the instance must then be closed
   */
  public boolean closeSessionsAndEndFaults() throws InterruptedException {
    try {
      if (hasHadFault && !recoverNodes()) {
        return false;
      }
    } catch (TargetFailureException e) {
      // No step of a schedule caused this failure, so no case could reproduce it.
      return false;
    }
    for (NodeClient client : clients) {
      client.closeSessions();
    }
    forgetRoutes();
    return true;
  }

  private void forgetRoutes() {
    routes.clear();
    undeliveredReplies.clear();
    redirectedSessions.clear();
  }

  /** No node may get RESET while another has an open transaction. */
  private boolean rollBackTransactions() throws InterruptedException {
    if (clients.stream().anyMatch(NodeClient::hasOutstandingRequest)) {
      return false;
    }
    for (Map.Entry<Integer, Route> entry : routes.entrySet()) {
      SessionState state = entry.getValue().state;
      if (state.isPaused()
          || (state.isInTransaction()
              && callStatement(entry.getKey(), Request.ROLLBACK, getStatementTimeout().toNanos())
                  == null)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Ends every fault and connection, and returns whether each node then commits a transaction. A
   * stalled link is reset, so that no message that it holds arrives after RESET.
   */
  private boolean recoverNodes() throws InterruptedException {
    if (hasHadFault && deployment.getSpec().faultTolerance().restartsSplitNodes()) {
      return false; // The nodes may commit although they are still split.
    }
    clients.forEach(NodeClient::closeDriver);
    clients.replaceAll(client -> createClient(client.getNode()));
    busyClients.clear();
    redirectedSessions.clear();
    deployment.endFaults();
    for (int node = 1; node <= clients.size(); node++) {
      if (!awaitReadiness(node, deployment.getSpec().startTimeout())
          || !awaitService(node, getStatementTimeout())) {
        return false;
      }
    }
    hasHadFault = false;
    return true;
  }

  @Override
  public TargetInfo getInfo() {
    // A batch would hide the moments between its steps, at which faults are injected.
    return firstDriver.getInfo().withoutFeature(Feature.BATCH);
  }

  @Override
  public Duration getStatementTimeout() {
    return firstDriver.getStatementTimeout();
  }

  @Override
  public Duration getPollResolution() {
    return firstDriver.getPollResolution();
  }

  @Override
  public @Nullable String formatSql(Step step) {
    return firstDriver.formatSql(step);
  }

  @Override
  public void close() {
    clients.forEach(NodeClient::closeDriver);
  }
}

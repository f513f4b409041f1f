package isofarm.execution.doctor;

import static isofarm.execution.doctor.ScriptClient.createGet;
import static isofarm.execution.doctor.ScriptClient.createPut;
import static java.util.Objects.requireNonNull;

import isofarm.config.FaultType;
import isofarm.config.TargetSpec;
import isofarm.execution.ActionSupport;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.proof.TargetFailure;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.target.Links;
import isofarm.target.TargetFailureException;
import isofarm.target.Targets;
import isofarm.target.routing.RoutingDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules for {@code target.nodes} and {@code faults}. */
record FaultRules(TargetSpec spec) {
  private static final long READ_INTERVAL_MILLIS = 50;
  private static final int CLOCK_OFFSET_MILLIS = 1000;

  List<Rule> listRules() {
    List<Rule> rules = new ArrayList<>();
    if (spec.nodes() > 1) {
      rules.add(new Rule("every node reads the commits of every other", this::checkReplication));
    }
    for (FaultType fault : spec.faults()) {
      rules.add(
          switch (fault) {
            case KILL ->
                new Rule(
                    "an acknowledged commit survives SIGKILL and a restart of every node",
                    this::checkRestart);
            case PAUSE ->
                new Rule("the target recovers after SIGSTOP and SIGCONT", this::checkPause);
            case POWER_LOSS ->
                new Rule(
                    "an acknowledged commit survives a power loss of every node",
                    client ->
                        checkSurvival(
                            client, node -> new Action.Kill(node, /* losesPower= */ true)));
            case SLOW_DISK ->
                new Rule(
                    "the target recovers after its writes were held",
                    client ->
                        checkSurvival(
                            client,
                            node -> new Action.HoldWrite(node, 0, Action.DiskHold.ALL_CALLS)));
            case DISK_ERROR ->
                new Rule("an acknowledged commit survives a failed write", this::checkWriteError);
            case CLOCK ->
                new Rule(
                    "the target recovers after a step of its clock",
                    client ->
                        checkSurvival(
                            client, node -> new Action.ShiftClock(node, CLOCK_OFFSET_MILLIS)));
            case PARTITION ->
                new Rule(
                    "all traffic between nodes passes through the link proxies",
                    this::checkProxies);
          });
    }
    return rules;
  }

  private void checkReplication(ScriptClient client) throws RuleViolation, InterruptedException {
    for (int node = 1; node <= spec.nodes(); node++) {
      String key = client.createKey("k" + node);
      client.selectNode(node);
      client.commitWrites(createPut(key, "1"));
      expectValueOnAllNodes(client, key);
    }
  }

  private void checkRestart(ScriptClient client) throws RuleViolation, InterruptedException {
    checkSurvival(client, Action.Kill::new);
  }

  private void checkPause(ScriptClient client) throws RuleViolation, InterruptedException {
    checkSurvival(client, Action.Pause::new);
  }

  private void checkWriteError(ScriptClient client) throws RuleViolation, InterruptedException {
    String key = client.createKey("k");
    client.commitWrites(createPut(key, "1"));
    Action.DiskError error =
        new Action.DiskError(1, Action.DiskError.Kind.FAIL_WRITE, 0, Action.DiskHold.ALL_CALLS);
    executeActions(client, Stream.of(error));
    attemptTransaction(client, 1, createPut(client.createKey("failing"), "1"));
    executeAndRecover(client, Stream.of(error.createEnd()));
    expectValueOnAllNodes(client, key);
  }

  /** Applies {@code fault} to every node, at most {@code max_faulty_nodes} at a time. */
  private void checkSurvival(ScriptClient client, IntFunction<Action.FaultStart> fault)
      throws RuleViolation, InterruptedException {
    String key = client.createKey("k");
    client.commitWrites(createPut(key, "1"));
    for (int index = 0; index < spec.nodes(); index += spec.getMaxFaultyNodeCount()) {
      List<Action.FaultStart> starts =
          listNodes().skip(index).limit(spec.getMaxFaultyNodeCount()).mapToObj(fault).toList();
      executeAndRecover(
          client,
          Stream.concat(starts.stream(), starts.stream().map(Action.FaultStart::createEnd)));
    }
    expectValueOnAllNodes(client, key);
  }

  private void checkProxies(ScriptClient client) throws RuleViolation, InterruptedException {
    RoutingDriver driver = (RoutingDriver) client.getInstance().getDriver();
    Links network = requireNonNull(driver.getDeployment().getNetwork());
    for (int node : listNodes().toArray()) {
      if (listNodes()
          .noneMatch(
              peer ->
                  peer != node
                      && network.getMessageCount(peer, node) + network.getMessageCount(node, peer)
                          > 0)) {
        throw new RuleViolation(
            "no message of node "
                + node
                + " passed through a proxy; nodes must reach each other only at {proxy:NAME} or {proxies:NAME}",
            false);
      }
    }
    executeActions(client, listLinkActions((from, to) -> new Action.Stall(from, to, 0)));
    String key = client.createKey("k");
    attemptTransaction(client, 1, createPut(key, "1"));
    for (int node = 2; node <= spec.nodes(); node++) {
      if (attemptTransaction(client, node, createGet(key)) instanceof Reply.Value) {
        throw new RuleViolation(
            "node " + node + " read a write of node 1 while its links were stalled", false);
      }
    }
    executeAndRecover(client, listLinkActions(Action.Reset::new));
  }

  /**
   * Makes a node catch up, since state transfers often have a channel of their own, and looks at
   * every connection since the start. The instance must come from {@link
   * Targets#openRedirectedTarget}.
   */
  void checkBypasses(ScriptClient client) throws RuleViolation, InterruptedException {
    checkReplication(client);
    List<List<Action>> outages = new ArrayList<>();
    outages.add(listLinkActions((from, to) -> new Action.Stall(from, to, 0)).toList());
    Stream.of(new Action.Kill(1), new Action.Kill(1, /* losesPower= */ true))
        .filter(kill -> ActionSupport.findProblem(spec, kill).isEmpty())
        .findFirst()
        .ifPresent(kill -> outages.add(List.of(kill)));
    for (List<Action> starts : outages) {
      // Two nodes have no majority without node 1.
      int timeoutMillis = spec.nodes() > 2 ? (int) spec.statementTimeout().toMillis() : 0;
      executeActions(
          client,
          Stream.concat(starts.stream(), Stream.of(new Action.AwaitRecovery(2, timeoutMillis))));
      executeAndRecover(
          client, starts.stream().map(start -> ((Action.FaultStart) start).createEnd()));
    }
    List<String> bypasses =
        ((RoutingDriver) client.getInstance().getDriver()).getDeployment().listBypasses();
    if (!bypasses.isEmpty()) {
      throw new RuleViolation(
          "a partition would not hold " + String.join(", nor ", bypasses), false);
    }
  }

  /**
   * Runs {@code operation} in a transaction that may block or fail, and returns its reply, if any.
   */
  private @Nullable Reply attemptTransaction(ScriptClient client, int node, Request operation)
      throws InterruptedException {
    RoutingDriver driver = (RoutingDriver) client.getInstance().getDriver();
    int session = client.openSession();
    driver.connectSession(session, node);
    List<Reply> replies = new ArrayList<>();
    for (Request request : List.of(client.createBegin(), operation, Request.COMMIT)) {
      driver.sendRequest(session, request);
      Reply reply = client.pollReply(session, spec.statementTimeout().dividedBy(40));
      if (reply == null || reply instanceof Reply.Failure) {
        break;
      }
      replies.add(reply);
    }
    client.closeSession(session);
    return replies.size() > 1 ? replies.get(1) : null;
  }

  /** Only some models forbid a stale read, so a node has {@code statement_timeout} to catch up. */
  private void expectValueOnAllNodes(ScriptClient client, String key)
      throws RuleViolation, InterruptedException {
    long deadlineNanos =
        client.getInstance().getClock().getNanos() + spec.statementTimeout().toNanos();
    int node = 1;
    while (node <= spec.nodes()) {
      try {
        client.selectNode(node);
        client.expectRead(createGet(key), new Reply.Value("1"));
        node++;
      } catch (RuleViolation e) {
        if (spec.nodes() == 1 || client.getInstance().getClock().getNanos() - deadlineNanos >= 0) {
          throw new RuleViolation("on node " + node + ", " + e.getMessage(), e.isTransient());
        }
        client.finishCheck();
        client.getInstance().getClock().sleepMillis(READ_INTERVAL_MILLIS);
      }
    }
  }

  private IntStream listNodes() {
    return IntStream.rangeClosed(1, spec.nodes());
  }

  /** Returns an action for each link of node 1. */
  private Stream<Action> listLinkActions(BiFunction<Integer, Integer, Action> factory) {
    return listNodes()
        .boxed()
        .flatMap(
            from ->
                listNodes()
                    .filter(to -> (from == 1) != (to == 1))
                    .mapToObj(to -> factory.apply(from, to)));
  }

  private void executeAndRecover(ScriptClient client, Stream<Action> actions)
      throws InterruptedException {
    executeActions(
        client,
        Stream.concat(actions, listNodes().mapToObj(node -> new Action.AwaitRecovery(node, 0))));
  }

  private static void executeActions(ScriptClient client, Stream<Action> actions)
      throws InterruptedException {
    List<Step> steps = actions.map(action -> new Step(0, action, Reply.OK, 0)).toList();
    TargetFailure failure =
        ScheduleReplay.replaySchedule(client.getInstance(), steps, ReplayObserver.NONE).failure();
    if (failure != null) {
      throw new TargetFailureException(failure);
    }
  }
}

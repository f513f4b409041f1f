package isofarm.search.fault;

import isofarm.config.FaultType;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One set of overlapping faults: their position relative to a statement, the traffic during them,
 * and their end.
 */
final class Outage {
  /** Where the first fault lies. */
  private enum Position {
    AFTER_ACKNOWLEDGEMENT,
    /** Directly after the request of a commit or maintenance task. */
    DURING_STATEMENT,
    AT_PAUSE_POINT,
    /** A node is cut off before the commits are sent. */
    BEFORE_COMMITS,
    /** Links stall between the messages of a commit. */
    BETWEEN_MESSAGES
  }

  private static final int WRITER_COUNT = 10;
  private static final int BRIEF_PERCENT = 35;
  private static final int WORKLOAD_STEP_COUNT = 60;

  private final FaultRound round;
  private final FaultTarget target;
  private final FaultScript script;
  private final RoundTransactions transactions;
  private final SeededRandom random;
  private final List<Integer> nodes;

  /** The node and the keys of the transaction that the fault interrupts. */
  private final int node;

  private final List<String> keys;

  /** For each stalled writer, a transaction that reads what it writes and writes what it read. */
  private final List<List<Request>> rivals = new ArrayList<>();

  /** Whether the faults end without a wait, and so only reorder or drop messages. */
  private final boolean isBrief;

  private List<Action.Stall> stalls = List.of();
  private List<Integer> stoppedNodes = List.of();

  Outage(FaultRound round) {
    this.round = round;
    target = round.target;
    script = round.script;
    transactions = round.transactions;
    random = round.random;
    nodes = target.listNodes();
    node = random.drawElement(nodes);
    keys = transactions.drawSharedKeys(1, 3);
    isBrief = nodes.size() > 1 && random.drawChance(BRIEF_PERCENT);
  }

  /**
   * Adds the faults and their ends. With {@code followsDirectly}, no statement precedes a process
   * fault.
   */
  void addInstructions(boolean followsDirectly) {
    if (!followsDirectly || !allowsProcessFault()) {
      switch (drawPosition()) {
        case AFTER_ACKNOWLEDGEMENT -> addAcknowledgedCommit();
        case DURING_STATEMENT -> addRacedStatement();
        case AT_PAUSE_POINT -> addPausedStatement();
        case BEFORE_COMMITS -> addPartition();
        case BETWEEN_MESSAGES -> addStalledCommit();
      }
    }
    script.addInstruction(this::addProcessFaultAndRecovery);
  }

  private boolean allowsProcessFault() {
    return target.allowsFault(FaultType.KILL) || target.allowsFault(FaultType.PAUSE);
  }

  private Position drawPosition() {
    int process = allowsProcessFault() ? 1 : 0;
    int link = target.allowsFault(FaultType.PARTITION) && nodes.size() > 1 ? 1 : 0;
    int pausePoint = process * Math.min(3, script.listPausePoints().size());
    return Position.values()[
        random.drawWeightedIndex(
            new int[] {
              20 * process,
              (nodes.size() > 1 ? 10 : 3) * process,
              8 * pausePoint,
              27 * link,
              50 * link
            })];
  }

  private List<Request> createWriter() {
    return RoundTransactions.appendRequest(transactions.openWriter(keys), Request.COMMIT);
  }

  private void addAcknowledgedCommit() {
    ScriptClient client = script.addClient(node, transactions.openWriter(keys));
    round.addBystanders(0);
    round.addTask(node, 20);
    script.addRequests(client, List.of(Request.COMMIT));
    round.addTask(node, 20);
  }

  private void addRacedStatement() {
    for (ScriptClient writer : nodes.size() > 1 ? openWriters(nodes) : List.<ScriptClient>of()) {
      script.addInstruction(() -> writer.racesLastRequest = true);
      script.addRequests(writer, List.of(Request.COMMIT));
    }
    if (!rivals.isEmpty()) {
      return;
    }
    ScriptClient client = new ScriptClient(node, false);
    client.racesLastRequest = true;
    script.addRequests(client, round.drawTask(30).map(List::of).orElseGet(this::createWriter));
    script.addSleep(random.drawChance(50) ? 0 : random.drawLogUniform(1, 16));
  }

  /**
   * The statement may also complete before the fault, since the traffic during its pause can be
   * lost.
   */
  private void addPausedStatement() {
    Map.Entry<Reply, Request> point = random.drawElement(script.listPausePoints());
    ScriptClient client = new ScriptClient(node, true);
    client.holdingReply = point.getKey();
    boolean isTask = point.getValue().verb() == Verb.MAINTAIN;
    script.addRequests(client, isTask ? List.of(point.getValue()) : createWriter());
    if (random.drawChance(40)) {
      script.addClient(random.drawElement(nodes), transactions.createReader(keys));
    }
    if (random.drawChance(isTask ? 70 : 40)) {
      script.addClient(node, isTask ? createWriter() : transactions.createInserter());
    }
    round.addTask(node, isTask ? 10 : 35);
    if (random.drawChance(35)) {
      script.addInstruction(client::releaseHold);
    }
    round.addCleanUp(client::releaseHold);
  }

  private void addPartition() {
    stallLinksAtEnd(
        LinkSelection.drawPartition(nodes, node, random),
        random.drawChance(50) ? Request.COMMIT : Request.ROLLBACK);
  }

  /** A first commit of the same keys shows which links the second will use, and how often. */
  private void addStalledCommit() {
    ScriptClient measured = script.addClient(node, transactions.openWriter(keys));
    script.addInstruction(
        () -> {
          List<Action.Stall> before = LinkSelection.countMessages(target);
          script.addRequests(measured, List.of(Request.COMMIT));
          // Messages can follow the acknowledgement.
          script.addSleep(2);
          script.addInstruction(
              () -> {
                List<Action.Stall> used =
                    LinkSelection.drawUsedLinks(
                        before, LinkSelection.countMessages(target), random);
                stallLinksAtEnd(
                    used.isEmpty() ? LinkSelection.drawPartition(nodes, node, random) : used,
                    Request.COMMIT);
              });
        });
  }

  /**
   * Stalls {@code links} and ends a transaction on {@link #keys} with {@code last}. Further commits
   * then stop at other phases of the protocol, so that one outage tests many.
   */
  private void stallLinksAtEnd(List<Action.Stall> links, Request last) {
    stalls = links;
    List<ScriptClient> writers =
        openWriters(stalls.stream().flatMap(link -> link.listNodes().stream()).toList());
    ScriptClient client = script.addClient(node, transactions.openWriter(keys));
    stalls.forEach(script::addAction);
    script.addRequests(client, List.of(last));
    writers.forEach(writer -> script.addRequests(writer, List.of(Request.COMMIT)));
  }

  /** Mostly opens short writers of new keys on {@code writerNodes}, each with a rival. */
  private List<ScriptClient> openWriters(List<Integer> writerNodes) {
    List<ScriptClient> writers = new ArrayList<>();
    for (int count = random.drawChance(80) ? WRITER_COUNT : 0; count > 0; count--) {
      List<String> readKeys = createKeys(random.drawIndex(3) / 2);
      List<String> writtenKeys = createKeys(readKeys.isEmpty() ? random.drawInteger(1, 2) : 1);
      // Without real-time order, only a write that follows a read of its key forms a cycle when it
      // is lost.
      List<String> firstKeys =
          readKeys.isEmpty() && target.allowsStaleReads() ? writtenKeys : readKeys;
      writers.add(
          script.addClient(
              random.drawElement(writerNodes),
              transactions.openTransaction(firstKeys, writtenKeys)));
      rivals.add(
          RoundTransactions.appendRequest(
              transactions.openTransaction(writtenKeys, readKeys), Request.COMMIT));
    }
    return writers;
  }

  private void addProcessFaultAndRecovery() {
    boolean kills =
        target.allowsFault(FaultType.KILL)
            && (!target.allowsFault(FaultType.PAUSE) || random.drawChance(80));

    if (allowsProcessFault() && (stalls.isEmpty() || random.drawChance(35))) {
      if (!stalls.isEmpty() && !isBrief && random.drawChance(35)) {
        addReaders();
      }
      stoppedNodes = drawStoppedNodes(kills);
      if (!stalls.isEmpty()) {
        stoppedNodes.forEach(each -> round.addTask(each, 40));
      }
    }
    stoppedNodes.forEach(
        each -> script.addAction(kills ? new Action.Kill(each) : new Action.Pause(each)));
    if (kills && !stoppedNodes.isEmpty() && isBrief) {
      // The stalled commits are still undecided when the nodes return.
      startNodes(stoppedNodes.size());
    } else if (kills && nodes.size() > 2 && 2 * stoppedNodes.size() > nodes.size()) {
      // A bare majority must serve from its own files.
      startNodes(stoppedNodes.size() - (nodes.size() - 1) / 2);
      script.addAction(
          new Action.AwaitRecovery(
              random.drawElement(listConnectedNodes()), 2 * round.timeouts.getLongestMillis()));
      addKeyReaders(listConnectedNodes().subList(0, 1), transactions.getSharedKeys());
    } else if (!kills || 2 * stoppedNodes.size() <= nodes.size()) {
      addWait();
      addTraffic();
    }
    script.addInstruction(() -> addRecovery(kills));
  }

  private void startNodes(int nodeCount) {
    int remainingCount = stoppedNodes.size() - nodeCount;
    stoppedNodes.stream()
        .skip(remainingCount)
        .forEach(each -> script.addAction(new Action.Start(each)));
    stoppedNodes = stoppedNodes.subList(0, remainingCount);
  }

  private void addRivals(List<Integer> rivalNodes) {
    rivals.forEach(rival -> script.addClient(random.drawElement(rivalNodes), rival));
    rivals.clear();
  }

  private List<String> createKeys(int count) {
    return Stream.generate(transactions::createKey).limit(count).toList();
  }

  private List<Integer> drawStoppedNodes(boolean kills) {
    List<Integer> shuffled = new ArrayList<>(nodes);
    random.shuffleElements(shuffled);
    Integer preferred = stalls.isEmpty() || random.drawChance(50) ? node : stalls.get(0).from();
    if (random.drawChance(60)) {
      Collections.swap(shuffled, 0, shuffled.indexOf(preferred));
    }
    int count =
        !kills || random.drawChance(stalls.isEmpty() ? 60 : 90)
            ? 1
            : random.drawInteger(nodes.size() / 2 + 1, nodes.size());
    return shuffled.subList(0, count);
  }

  private List<Integer> listRunningNodes() {
    return nodes.stream().filter(each -> !stoppedNodes.contains(each)).toList();
  }

  /** Returns the running nodes with the fewest stalled links, which most likely have a quorum. */
  private List<Integer> listConnectedNodes() {
    NavigableMap<Long, List<Integer>> nodesByStallCount =
        listRunningNodes().stream()
            .collect(
                Collectors.groupingBy(
                    each ->
                        stalls.stream()
                            .filter(link -> link.from() == each || link.to() == each)
                            .count(),
                    TreeMap::new,
                    Collectors.toList()));
    return nodesByStallCount.isEmpty() ? List.of() : nodesByStallCount.firstEntry().getValue();
  }

  private void addWait() {
    if (isBrief || random.drawChance(65)) {
      addReaders();
    }
    if (isBrief) {
      return;
    }
    int limitMillis = listRunningNodes().isEmpty() ? 0 : round.timeouts.startOutage();
    if (limitMillis > 0) {
      List<ScriptClient> probes = addUpdaters(createKeys(nodes.size()));
      script.addInstruction(() -> measureTimeouts(probes, 0, limitMillis));
      return;
    }
    int millis = round.timeouts.drawOutageMillis(random);
    if (millis > 0
        && !listRunningNodes().isEmpty()
        && random.drawChance(stoppedNodes.isEmpty() && stalls.size() < 2 ? 0 : 50)) {
      // A failover is awaited as a condition, which also holds in a replay on a slower machine.
      script.addAction(
          new Action.AwaitRecovery(random.drawElement(listConnectedNodes()), 2 * millis));
    } else {
      script.addSleep(millis);
    }
  }

  /** Sleeps for growing durations while a client is blocked or one of {@code probes} is refused. */
  private void measureTimeouts(List<ScriptClient> probes, int elapsedMillis, int limitMillis) {
    long refusedCount = probes.stream().filter(ScriptClient::hasFailed).count();
    long pendingCount = script.countBlockedClients() + refusedCount;
    if (pendingCount == 0 || elapsedMillis >= limitMillis) {
      return;
    }
    int totalMillis =
        elapsedMillis + Math.max(2 * TargetTimeouts.RESOLUTION_MILLIS, elapsedMillis / 300 * 100);
    script.addSleep(totalMillis - elapsedMillis);
    List<ScriptClient> retries = addUpdaters(createKeys(refusedCount == 0 ? 0 : nodes.size()));
    script.addInstruction(
        () -> {
          if (script.countBlockedClients()
                  + retries.stream().filter(ScriptClient::hasFailed).count()
              < pendingCount) {
            round.timeouts.recordTimeout(totalMillis);
          }
          measureTimeouts(retries, totalMillis, limitMillis);
        });
  }

  private List<ScriptClient> addUpdaters(List<String> updatedKeys) {
    List<Integer> candidates = random.drawChance(85) ? listConnectedNodes() : listRunningNodes();
    return updatedKeys.stream()
        .map(
            key ->
                script.addClient(random.drawElement(candidates), transactions.createUpdater(key)))
        .toList();
  }

  private void addReaders() {
    listRunningNodes().forEach(each -> round.addReaders(each, keys));
  }

  /** Each transaction has one key, so that an unavailable shard blocks no other. */
  private void addTraffic() {
    if (listRunningNodes().isEmpty() || random.drawChance(10)) {
      return;
    }
    List<String> updatedKeys =
        transactions.getSharedKeys().stream()
            .filter(key -> !keys.contains(key) || random.drawChance(25))
            .toList();
    // Each of these readers spans the updates, on a node that may miss some of them.
    List<ScriptClient> readers = new ArrayList<>();
    for (String key : updatedKeys) {
      readers.add(
          script.addClient(
              drawLaggingNode(), transactions.openTransaction(List.of(key), List.of())));
    }
    addUpdaters(updatedKeys);
    for (ScriptClient reader : readers) {
      script.addRequests(
          reader,
          transactions.finishBystander(List.of(random.drawElement(updatedKeys)), List.of()));
    }
    addKeyReaders(
        listRunningNodes().stream().filter(each -> !listConnectedNodes().contains(each)).toList(),
        updatedKeys);
    round.addTask(random.drawElement(listRunningNodes()), 25);
    if (random.drawChance(isBrief ? 85 : 50)) {
      round.finishBystanders();
      addRivals(isBrief ? listRunningNodes() : listConnectedNodes());
    }
    addWorkloadSteps();
    script.addInstruction(
        () -> {
          if (!isBrief && random.drawChance(stoppedNodes.isEmpty() ? 70 : 15)) {
            script.addSleep(round.timeouts.getLongestMillis());
          }
          addReaders();
        });
  }

  private int drawLaggingNode() {
    int receiver = stalls.isEmpty() ? node : random.drawElement(stalls).to();
    return stoppedNodes.contains(receiver) ? random.drawElement(listRunningNodes()) : receiver;
  }

  private void addWorkloadSteps() {
    if (nodes.size() > 1 && random.drawChance(25)) {
      script.addWorkloadSteps(WORKLOAD_STEP_COUNT);
    }
  }

  private void addKeyReaders(List<Integer> readerNodes, List<String> readKeys) {
    for (int readerNode : readerNodes) {
      readKeys.forEach(
          key -> script.addClient(readerNode, transactions.createReader(List.of(key))));
    }
  }

  /**
   * A node may return while its links are still stalled, and so serve requests with its old state.
   */
  private void addRecovery(boolean kills) {
    List<Action> linkEnds = new ArrayList<>();
    boolean resets = random.drawChance(stoppedNodes.isEmpty() ? 50 : 75);
    stalls.forEach(
        link ->
            linkEnds.add(
                resets
                    ? new Action.Reset(link.from(), link.to())
                    : new Action.Heal(link.from(), link.to())));
    boolean returnsFirst = !stalls.isEmpty() && (isBrief || random.drawChance(kills ? 40 : 70));
    if (!returnsFirst) {
      linkEnds.forEach(script::addAction);
    }
    stoppedNodes.forEach(
        each -> script.addAction(kills ? new Action.Start(each) : new Action.Resume(each)));
    if (!kills || returnsFirst) {
      addKeyReaders(stoppedNodes, transactions.drawSharedKeys(6, 6));
    }
    if (returnsFirst) {
      addRivals(nodes);
      linkEnds.forEach(script::addAction);
    }
    // The wait for recovery would hide what the nodes answer while they catch up.
    if (nodes.size() > 1 && random.drawChance(50)) {
      nodes.forEach(each -> round.addReaders(each, keys));
      addRivals(nodes);
    }
    addWorkloadSteps();
  }
}

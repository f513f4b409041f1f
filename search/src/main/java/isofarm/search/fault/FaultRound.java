package isofarm.search.fault;

import isofarm.config.FaultType;
import isofarm.history.step.Action;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.search.swarm.SeededRandom;
import isofarm.shim.Feature;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One fault round: transactions that prepare new keys, bystanders that stay open, one or more
 * {@link Outage}s, and after each the reads that prove a lost, partial or resurrected write.
 */
final class FaultRound {
  private static final int REPEAT_PERCENT = 40;
  private static final int DIRECT_REPEAT_PERCENT = 25;
  private static final int DURING_RECOVERY_PERCENT = 25;
  private static final int AUDIT_UPDATE_LIMIT = 48;
  private static final int AUDIT_WRITE_PERCENT = 25;
  private static final int AUDIT_RETRY_COUNT = 2;

  final FaultTarget target;
  final FaultScript script;
  final TargetTimeouts timeouts;
  final RoundTransactions transactions;
  final SeededRandom random;

  private final Map<ScriptClient, List<String>> readKeysByBystander = new LinkedHashMap<>();
  private final List<Runnable> cleanUps = new ArrayList<>();
  private final int taskPercent;

  /** Creates a round that depends only on {@code seed}, and on the target's replies and traffic. */
  FaultRound(
      FaultTarget target, FaultScript script, TargetTimeouts timeouts, int number, long seed) {
    this.target = target;
    this.script = script;
    this.timeouts = timeouts;
    random = new SeededRandom(seed);
    taskPercent = random.drawElement(List.of(0, 0, 25, 70));
    transactions =
        new RoundTransactions(
            target.info().features(), target.campaign().isolation(), number, random);
  }

  /**
   * Runs a transaction and each task with pause points on, so that the script learns their names.
   */
  void addPausePointDiscovery() {
    if (target.info().features().contains(Feature.YIELD)) {
      script.addRequests(
          new ScriptClient(1, true),
          RoundTransactions.appendRequest(
              transactions.openWriter(transactions.drawSharedKeys(4, 4)), Request.COMMIT));
      for (String task : target.info().tasks()) {
        script.addRequests(
            new ScriptClient(1, true), List.of(new Request(Verb.MAINTAIN, task, "")));
      }
      script.addReplyWait();
    }
  }

  /** Adds the round. Its last reads cover {@code earlierKeys} too. */
  void addInstructions(List<String> earlierKeys) {
    script.addInstruction(
        () -> {
          int timeoutMillis = (int) target.campaign().target().statementTimeout().toMillis();
          int leader = target.state().findLeader(timeoutMillis);
          if (leader != 0) {
            script.addAction(new Action.AwaitLeader(leader, timeoutMillis));
          }
        });
    if (target.listNodes().size() > 1 && (!target.allowsAnyFault() || random.drawChance(50))) {
      addCrossNodeConflicts();
    }
    if (!target.allowsAnyFault()) {
      return;
    }
    if (random.drawChance(50)) {
      script.addClient(drawNode(), transactions.createLoader());
      addTask(drawNode(), taskPercent);
    }
    addOutage(false);
    script.addInstruction(() -> addAudit(earlierKeys, List.of()));
  }

  /**
   * Each node has a finished reader and an open one when a commit through one node changes their
   * keys.
   */
  private void addCrossNodeConflicts() {
    List<String> keys = transactions.drawSharedKeys(2, 2);
    List<ScriptClient> readers = new ArrayList<>();
    for (int node : target.listNodes()) {
      addReaders(node, keys.subList(1, 2));
      readers.add(
          script.addClient(node, transactions.openTransaction(keys.subList(0, 1), List.of())));
    }
    for (List<String> written : drawGrouping(keys)) {
      script.addClient(
          drawNode(),
          RoundTransactions.appendRequest(
              transactions.openTransaction(List.of(), written), Request.COMMIT));
    }
    readers.forEach(
        reader ->
            script.addRequests(
                reader,
                transactions.finishBystander(
                    keys.subList(1, 2), keys.subList(0, random.drawIndex(3) / 2))));
    target.listNodes().forEach(node -> addReaders(node, keys));
    script.addReplyWait();
  }

  /** Reads {@code keys} together, or each alone, for which targets often have a fast path. */
  void addReaders(int node, List<String> keys) {
    for (List<String> readKeys : drawGrouping(keys)) {
      script.addClient(node, transactions.createReader(readKeys));
    }
  }

  private void addOutage(boolean followsDirectly) {
    if (!followsDirectly) {
      addPreparation();
    }
    script.addInstruction(() -> new Outage(this).addInstructions(followsDirectly));
    script.addInstruction(
        () -> {
          cleanUps.forEach(script::addInstruction);
          cleanUps.clear();

          boolean repeats = random.drawChance(REPEAT_PERCENT);
          boolean repeatsDirectly = repeats && random.drawChance(DIRECT_REPEAT_PERCENT);
          if (repeatsDirectly
              && target.allowsFault(FaultType.KILL)
              && random.drawChance(DURING_RECOVERY_PERCENT)) {
            script.addSleep(random.drawLogUniform(20, 500));
          } else {
            int timeoutMillis = (int) target.campaign().target().startTimeout().toMillis();
            target
                .listNodes()
                .forEach(node -> script.addAction(new Action.AwaitRecovery(node, timeoutMillis)));
          }
          if (!repeatsDirectly) {
            finishBystanders();
            script.addReplyWait();
            addAudit(List.copyOf(transactions.getKeys()), transactions.getSharedKeys());
          }
          if (repeats) {
            script.addInstruction(() -> addOutage(repeatsDirectly));
          }
        });
  }

  private void addPreparation() {
    for (int count = random.drawInteger(0, 4); count > 0; count--) {
      int node = drawNode();
      script.addClient(
          node,
          RoundTransactions.appendRequest(
              transactions.openWriter(transactions.drawSharedKeys(1, 6)),
              random.drawChance(15) ? Request.ROLLBACK : Request.COMMIT));
      addTask(node, taskPercent);
    }
    addBystanders(2);
    if (!readKeysByBystander.isEmpty() && random.drawChance(25)) {
      // The target aborts some bystanders, whose writes a restart must not resurrect.
      transactions
          .drawSharedKeys(3, 6)
          .forEach(key -> script.addClient(drawNode(), transactions.createUpdater(key)));
      finishBystanders();
    }
    addTask(drawNode(), taskPercent);
  }

  /** At times opens transactions, each of which reads up to {@code readLimit} shared keys. */
  void addBystanders(int readLimit) {
    for (int count = random.drawChance(50) ? random.drawInteger(1, 3) : 0; count > 0; count--) {
      List<String> readKeys = transactions.drawSharedKeys(0, readLimit);
      readKeysByBystander.put(
          script.addClient(drawNode(), transactions.openBystander(readKeys)), readKeys);
    }
  }

  /**
   * A bystander writes what it read before the fault, which completes a lost update or a write
   * skew.
   */
  void finishBystanders() {
    readKeysByBystander.forEach(
        (bystander, readKeys) ->
            script.addRequests(
                bystander,
                transactions.finishBystander(
                    transactions.drawSharedKeys(0, 2),
                    random.drawChance(60) ? readKeys : transactions.drawSharedKeys(0, 1))));
    readKeysByBystander.clear();
  }

  /** Runs {@code cleanUp} once the current outage's faults have ended. */
  void addCleanUp(Runnable cleanUp) {
    cleanUps.add(cleanUp);
  }

  /**
   * Reads {@code keys} on one node, and {@code sharedKeys} on the others. Where a replica may lag,
   * only a later update of a key proves a loss, so the round's own keys are updated first.
   */
  private void addAudit(List<String> keys, List<String> sharedKeys) {
    if (target.allowsStaleReads() && !sharedKeys.isEmpty()) {
      keys.stream()
          .limit(AUDIT_UPDATE_LIMIT)
          .forEach(key -> script.addClient(drawNode(), transactions.createUpdater(key)));
      script.addReplyWait();
    }
    int firstNode = drawNode();
    for (int node : target.listNodes()) {
      transactions
          .createAudit(node == firstNode ? keys : sharedKeys)
          .forEach(reader -> addRetriedClient(node, reader, AUDIT_RETRY_COUNT));
    }
    if (!sharedKeys.isEmpty() && random.drawChance(AUDIT_WRITE_PERCENT)) {
      // A lock that outlived its holder may refuse only writers.
      List<Request> writes = transactions.openTransaction(List.of(), sharedKeys);
      addRetriedClient(
          firstNode, RoundTransactions.appendRequest(writes, Request.ROLLBACK), AUDIT_RETRY_COUNT);
    }
  }

  /**
   * The target may abort transactions until it has resolved an interrupted commit. A wait for
   * recovery ends when it serves their keys again, and fails the target if it never does.
   */
  private void addRetriedClient(int node, List<Request> requests, int retryCount) {
    ScriptClient client = script.addClient(node, requests);
    script.addReplyWait();
    script.addInstruction(
        () -> {
          if (client.hasFailed() && retryCount > 0) {
            script.addAction(new Action.AwaitRecovery(node, 0));
            addRetriedClient(node, requests, retryCount - 1);
          }
        });
  }

  /**
   * Returns a maintenance request with a probability of {@code percent} in 100, if the target has a
   * task.
   */
  Optional<Request> drawTask(int percent) {
    return target.info().features().contains(Feature.MAINTAIN) && random.drawChance(percent)
        ? Optional.of(new Request(Verb.MAINTAIN, random.drawElement(target.info().tasks()), ""))
        : Optional.empty();
  }

  /** Adds a task, and after each task another, with a probability of {@code percent} in 100. */
  void addTask(int node, int percent) {
    drawTask(percent)
        .ifPresent(
            task -> {
              script.addClient(node, List.of(task));
              addTask(node, percent);
            });
  }

  private List<List<String>> drawGrouping(List<String> keys) {
    return random.drawChance(50) ? List.of(keys) : keys.stream().map(List::of).toList();
  }

  private int drawNode() {
    return random.drawElement(target.listNodes());
  }
}

package isofarm.benchmarks.search.mutant;

import isofarm.base.EnumNames;
import isofarm.benchmarks.search.mutant.Transaction.Outcome;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import isofarm.shim.Feature;
import isofarm.target.Driver;
import isofarm.target.ReplyConsumer;
import isofarm.target.TargetInfo;
import isofarm.target.WaitGraph;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** One mutant. It executes each request as it is sent, and has no pause points. */
public final class MutantDriver implements Driver {
  private static final TargetInfo INFO =
      new TargetInfo(
          "mutant",
          EnumSet.of(
              Feature.APPEND,
              Feature.DELETE,
              Feature.SCAN,
              Feature.LOCK,
              Feature.WAITS,
              Feature.RESET,
              Feature.MAINTAIN,
              Feature.READ_ONLY),
          List.of("gc"));

  private final Fault fault;
  private final Trigger trigger;
  private Store store = new Store();
  private Engine engine;
  private long lastRequestNanos = System.nanoTime();
  private final Map<Integer, Transaction> latestTransactions = new HashMap<>();
  private final List<Transaction> waiters = new ArrayList<>();
  private final Map<Integer, Reply> replies = new LinkedHashMap<>();

  public MutantDriver(Fault fault, Trigger trigger) {
    this.fault = fault;
    this.trigger = trigger;
    engine = new Engine(store, fault, trigger);
  }

  /** Returns the mutant whose {@code name} is its fault, a slash and its trigger. */
  static MutantDriver forName(String name) {
    return new MutantDriver(
        parseFault(name),
        Trigger.listTriggers().stream()
            .filter(trigger -> name.endsWith("/" + trigger.getName()))
            .findFirst()
            .orElseThrow());
  }

  public static Fault parseFault(String mutantName) {
    return EnumNames.parseName(Fault.class, "fault", mutantName.replaceFirst("/.*", ""));
  }

  @Override
  public void sendRequest(int session, Request request) {
    recordIdleTime();
    Transaction latest = latestTransactions.get(session);
    if (request.verb() == Verb.BEGIN && latest != null && latest.outcome == Outcome.OPEN) {
      replies.put(session, new Reply.Failure("ERR BEGIN inside a transaction"));
    } else if (request.verb() == Verb.BEGIN) {
      Transaction transaction =
          new Transaction(
              session, TransactionMode.fromRequest(request), store.getTimestamp(), latest);
      latestTransactions.put(session, transaction);
      store.open.add(transaction);
      replies.put(session, Reply.OK);
    } else if (request.verb() == Verb.MAINTAIN) {
      store.maintenanceTimestamp = store.getTimestamp();
      replies.put(session, Reply.OK);
    } else if (latest == null || latest.outcome != Outcome.OPEN) {
      if (request.verb() != Verb.ROLLBACK) {
        throw new IllegalStateException(request + " outside a transaction on session " + session);
      }
      replies.put(session, Reply.OK);
    } else if (!tryRequest(latest, request)) {
      waiters.add(latest);
    } else if (latest.outcome != Outcome.OPEN) {
      retryWaiters();
    }
  }

  private void recordIdleTime() {
    long nanos = System.nanoTime();
    long idleMillis = (nanos - lastRequestNanos) / 1_000_000;
    lastRequestNanos = nanos;
    if (idleMillis > 0) {
      store.open.forEach(open -> open.idleMillis = Math.max(open.idleMillis, idleMillis));
    }
  }

  private boolean tryRequest(Transaction transaction, Request request) {
    transaction.blockedRequest = null;
    Reply reply = engine.executeRequest(transaction, request);
    if (reply == null) {
      transaction.blockedRequest = request;
    } else {
      replies.put(transaction.session, reply);
    }
    return reply != null;
  }

  private void retryWaiters() {
    for (int index = 0; index < waiters.size(); index++) {
      Transaction waiter = waiters.get(index);
      if (tryRequest(waiter, Objects.requireNonNull(waiter.blockedRequest))) {
        waiters.remove(index);
        index = -1;
      }
    }
  }

  @Override
  public boolean pollReplies(long timeoutNanos, ReplyConsumer consumer) {
    boolean hasReply = !replies.isEmpty();
    replies.forEach(consumer::acceptReply);
    replies.clear();
    return hasReply;
  }

  @Override
  public WaitGraph probeWaits() {
    return new WaitGraph(
        waiters.stream()
            .flatMapToInt(waiter -> IntStream.of(waiter.session, WaitGraph.UNKNOWN_SESSION))
            .toArray());
  }

  @Override
  public void closeSession(int session) {
    Transaction latest = latestTransactions.remove(session);
    if (latest == null) {
      return;
    }
    if (latest.blockedRequest != null) {
      store.cancelTimestamps.put(latest.blockedRequest.first(), store.getTimestamp());
      latest.blockedRequest = null;
      waiters.remove(latest);
    }
    if (latest.outcome == Outcome.OPEN) {
      latest
          .writes
          .keySet()
          .forEach(key -> store.disconnectTimestamps.put(key, store.getTimestamp()));
      engine.executeRequest(latest, Request.ROLLBACK);
      retryWaiters();
    }
  }

  @Override
  public TargetInfo getInfo() {
    return INFO;
  }

  @Override
  public Duration getStatementTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  public void checkHealth() {}

  @Override
  public boolean resetData() {
    if (!store.open.isEmpty()) {
      return false;
    }
    store = new Store();
    engine = new Engine(store, fault, trigger);
    latestTransactions.clear();
    return true;
  }

  @Override
  public void close() {}
}

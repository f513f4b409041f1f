package isofarm.standin.server;

import isofarm.shim.Feature;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.Engine;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.engine.Reply;
import isofarm.standin.engine.Transaction;
import isofarm.standin.locking.LockingEngine;
import isofarm.standin.mvcc.MvccEngine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** An engine with its sessions. Its replies are a function of the order of requests. */
public final class Database {
  final EngineKind engineKind;
  final Engine engine;
  final Set<Feature> features;
  final String buildIdentifier;

  private final Map<Integer, Session> sessions = new LinkedHashMap<>();
  private final AtomicLong requestCount = new AtomicLong();
  private int lastSessionId;

  /** Creates an in-memory engine. {@code random} is used only by the coin-toss bugs. */
  public Database(
      EngineKind engineKind,
      Set<Bug> bugs,
      Set<Feature> features,
      String buildIdentifier,
      SplittableRandom random) {
    this(
        engineKind,
        switch (engineKind) {
          case SNAPSHOT, SERIALIZABLE -> new MvccEngine(bugs, random);
          case LOCKING -> new LockingEngine(bugs);
          case DURABLE, REPLICATED ->
              throw new IllegalArgumentException(engineKind + " needs a disk");
        },
        features,
        buildIdentifier);
  }

  public Database(
      EngineKind engineKind, Engine engine, Set<Feature> features, String buildIdentifier) {
    this.engineKind = engineKind;
    this.engine = engine;
    this.features = features;
    this.buildIdentifier = buildIdentifier;
  }

  public Session openSession(ReplySink replySink) {
    Session session = new Session(this, ++lastSessionId, replySink);
    sessions.put(lastSessionId, session);
    return session;
  }

  void countRequest() {
    requestCount.incrementAndGet();
  }

  /** Returns the number of requests handled; any thread may call this. */
  long getRequestCount() {
    return requestCount.get();
  }

  void removeSession(int sessionId) {
    sessions.remove(sessionId);
  }

  /** Continues each statement whose lock wait has ended, until none is runnable. */
  public void continueRunnableStatements() {
    Transaction transaction;
    while ((transaction = engine.getLockTable().pollRunnable()) != null) {
      Session session = sessions.get(transaction.getSessionId());
      if (session != null) {
        session.continueStatement();
      }
    }
  }

  Reply listFeatures() {
    List<String> names = new ArrayList<>();
    for (Feature feature : features) {
      names.add(feature.getProtocolName());
    }
    return Reply.Array.ofStrings(names);
  }

  List<Integer> listWaits() {
    List<Integer> pairs = new ArrayList<>();
    for (Session session : sessions.values()) {
      Transaction waiter = session.getTransaction();
      if (waiter != null && waiter.isWaitingForLock()) {
        for (Transaction blocker : engine.getLockTable().findBlockers(waiter)) {
          pairs.add(waiter.getSessionId());
          pairs.add(blocker.getSessionId());
        }
      }
    }
    return pairs;
  }

  /** Returns the error reply if a transaction is open, and null otherwise. */
  @Nullable Reply removeAllKeys() {
    for (Session session : sessions.values()) {
      Transaction transaction = session.getTransaction();
      if (transaction != null && !transaction.isFinished()) {
        return Reply.Line.ofError(
            "RESET while session " + transaction.getSessionId() + " has an open transaction");
      }
    }
    engine.removeAllKeys();
    return null;
  }

  Reply runTask(String taskName) {
    if (!engine.getTaskNames().contains(taskName)) {
      return Reply.Line.ofError(
          "unknown task '" + taskName + "'; expected one of " + engine.getTaskNames());
    }
    engine.runTask(taskName);
    return Reply.Line.OK;
  }
}

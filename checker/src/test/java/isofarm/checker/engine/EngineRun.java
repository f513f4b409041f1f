package isofarm.checker.engine;

import isofarm.checker.engine.Engine.Transaction;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.TransactionMode;
import isofarm.history.step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A history that is valid because a correct {@link Engine} executed it. This package uses the
 * records of steps, and none of the code that interprets them for the checker or the verifier.
 */
final class EngineRun {
  enum Configuration {
    LOCKING_READ_COMMITTED(IsolationLevel.READ_COMMITTED),
    LOCKING_REPEATABLE_READ(IsolationLevel.REPEATABLE_READ),
    LOCKING_SERIALIZABLE(IsolationLevel.SERIALIZABLE),
    OPTIMISTIC_READ_COMMITTED(IsolationLevel.READ_COMMITTED),
    OPTIMISTIC_SNAPSHOT_ISOLATION(IsolationLevel.SNAPSHOT_ISOLATION),
    OPTIMISTIC_SERIALIZABLE(IsolationLevel.SERIALIZABLE),
    MULTI_VERSION_READ_COMMITTED(IsolationLevel.READ_COMMITTED),
    MULTI_VERSION_SNAPSHOT_ISOLATION(IsolationLevel.SNAPSHOT_ISOLATION),
    MULTI_VERSION_SERIALIZABLE(IsolationLevel.SERIALIZABLE);

    private final IsolationLevel level;

    Configuration(IsolationLevel level) {
      this.level = level;
    }

    Engine createEngine(SplittableRandom random, List<String> keys) {
      return switch (this) {
        case LOCKING_READ_COMMITTED, LOCKING_REPEATABLE_READ, LOCKING_SERIALIZABLE ->
            new LockingEngine(random, level, keys);
        case OPTIMISTIC_READ_COMMITTED, OPTIMISTIC_SNAPSHOT_ISOLATION, OPTIMISTIC_SERIALIZABLE ->
            new OptimisticEngine(random, level, keys);
        default -> new MultiVersionEngine(random, level, keys);
      };
    }
  }

  private static final Reply ABORTED = new Reply.Failure("ABORTED conflict");
  private static final Reply UNKNOWN = new Reply.Failure("UNKNOWN timeout");
  private static final int NO_STEP = -1;

  private static final class Session {
    int number;
    Transaction transaction;
    int remainingOperationCount;
    int blockedStepIndex = NO_STEP;

    /** The result of that step, if it has been executed and its reply is in transit. */
    Reply pendingReply;
  }

  final List<Step> steps = new ArrayList<>();

  private final SplittableRandom random;
  private final RandomWorkload workload;
  private final Engine engine;
  private final List<Session> sessions = new ArrayList<>();
  private final List<Transaction> lateCommits = new ArrayList<>();
  private final int weakerPercentage;
  private final int unknownPercentage;
  private final int quietPercentage;
  private final int delayPercentage;
  private final int maxOperationCount;
  private int lastSessionNumber;

  EngineRun(long seed, Configuration configuration) {
    this(seed, configuration, 0);
  }

  EngineRun(long seed, Configuration configuration, int extraRangeDeleteWeight) {
    random = new SplittableRandom(seed * Configuration.values().length + configuration.ordinal());
    workload = new RandomWorkload(random, extraRangeDeleteWeight);
    engine = configuration.createEngine(random, workload.keys);
    weakerPercentage = engine.listWeakerLevels().isEmpty() ? 0 : chooseNumber(0, 15, 40);
    unknownPercentage = chooseNumber(0, 0, 5, 30);
    quietPercentage = chooseNumber(0, 0, 4);
    delayPercentage = chooseNumber(0, 0, 20, 60);
    maxOperationCount = chooseNumber(2, 3, 5, 9);
    for (int count = chooseNumber(2, 3, 4, 6); count > 0; count--) {
      Session session = new Session();
      session.number = ++lastSessionNumber;
      sessions.add(session);
    }
    // A few runs are longer than the window of the transitive closure.
    int stepCount = seed % 1000 == 999 ? 4096 : chooseNumber(20, 30, 40, 50, 70, 100, 200);
    while (steps.size() < stepCount) {
      releaseStep();
      sessions.forEach(this::resumeStatement);
    }
    for (Session session : sessions) {
      if (session.blockedStepIndex != NO_STEP) {
        finishStatement(session, Reply.CLOSED);
      }
    }
  }

  /** Appends so many wide range deletes on other keys that the checker omits those of all keys. */
  EngineRun exceedRangeDeleteBudget() {
    int session = ++lastSessionNumber;
    steps.add(new Step(session, new Request(Verb.BEGIN, "serializable", ""), Reply.OK, 0));
    for (int index = 0; index < 1025; index++) {
      steps.add(new Step(session, new Request(Verb.PUT, "~" + index, "1"), Reply.OK, 0));
    }
    steps.add(new Step(session, Request.ROLLBACK, Reply.OK, 0));
    for (int index = 0; index < 1025; index++) {
      steps.add(new Step(session, new Request(Verb.BEGIN, "serializable", ""), Reply.OK, 0));
      steps.add(new Step(session, new Request(Verb.DELETERANGE, "~", "~~"), Reply.OK, 0));
      steps.add(new Step(session, Request.ROLLBACK, Reply.OK, 0));
    }
    return this;
  }

  ConsistencyModel getModel() {
    return engine.getModel();
  }

  private int chooseNumber(int... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private boolean drawChance(int percentage) {
    return random.nextInt(100) < percentage;
  }

  private void releaseStep() {
    int index = random.nextInt(sessions.size());
    // The first session is slow, so that whole transactions fit into one of its own.
    Session session = sessions.get(index == 0 ? random.nextInt(sessions.size()) : index);
    if (!lateCommits.isEmpty() && drawChance(10)) {
      engine.commitTransaction(lateCommits.remove(0), false);
    } else if (drawChance(quietPercentage)) {
      engine.passQuietPeriod();
      steps.add(new Step(0, new Action.Quiesce(chooseNumber(2_000, 10_000)), Reply.OK, 0));
    } else if (session.blockedStepIndex != NO_STEP) {
      if (drawChance(15)) {
        boolean mayAbort = session.pendingReply == null && drawChance(80);
        finishStatement(session, mayAbort ? ABORTED : Reply.CLOSED);
      }
    } else if (session.transaction == null) {
      beginTransaction(session);
    } else {
      Request request = drawChance(5) ? Request.ROLLBACK : Request.COMMIT;
      if (session.remainingOperationCount-- > 0) {
        request = workload.chooseOperation(session.transaction, steps.size());
      }
      session.blockedStepIndex = steps.size();
      steps.add(new Step(session.number, request, Reply.CLOSED, 0));
    }
  }

  private void beginTransaction(Session session) {
    List<IsolationLevel> weakerLevels = engine.listWeakerLevels();
    boolean isWeaker = drawChance(weakerPercentage);
    IsolationLevel level =
        isWeaker ? weakerLevels.get(random.nextInt(weakerLevels.size())) : engine.level;
    session.transaction = engine.beginTransaction(level);
    session.remainingOperationCount = 1 + random.nextInt(maxOperationCount);
    ConsistencyModel ownModel = isWeaker ? ConsistencyModel.parseName(level.toString()) : null;
    Request begin = new TransactionMode(level.toString(), false, ownModel).toRequest();
    steps.add(new Step(session.number, begin, Reply.OK, 0));
  }

  /** A request and its reply may each be delayed by any number of steps. */
  private void resumeStatement(Session session) {
    if (session.blockedStepIndex == NO_STEP || drawChance(delayPercentage)) {
      return;
    } else if (session.pendingReply == null) {
      session.pendingReply =
          executeRequest(session.transaction, steps.get(session.blockedStepIndex).request());
    }
    if (session.pendingReply != null && !drawChance(delayPercentage)) {
      finishStatement(session, session.pendingReply);
    }
  }

  /** Returns null if {@code request} waits for a lock. */
  private Reply executeRequest(Transaction transaction, Request request) {
    try {
      return switch (request.verb()) {
        case COMMIT -> commitTransaction(transaction);
        case ROLLBACK -> Reply.OK;
        default -> engine.executeStatement(transaction, request);
      };
    } catch (Engine.ConflictException e) {
      return ABORTED;
    } catch (Engine.LockWaitException e) {
      return null;
    }
  }

  private Reply commitTransaction(Transaction transaction) {
    if (!drawChance(unknownPercentage)) {
      return engine.commitTransaction(transaction, true) ? Reply.OK : ABORTED;
    }
    switch (random.nextInt(4)) {
      case 0 -> engine.abortTransaction(transaction);
      case 1 -> lateCommits.add(transaction);
      default -> engine.commitTransaction(transaction, false);
    }
    return UNKNOWN;
  }

  private void finishStatement(Session session, Reply reply) {
    int index = session.blockedStepIndex;
    Request request = steps.get(index).request();
    steps.set(index, new Step(session.number, request, reply, steps.size() - 1 - index));
    session.blockedStepIndex = NO_STEP;
    session.pendingReply = null;
    if (reply instanceof Reply.Failure || !request.verb().isOperation()) {
      if (!lateCommits.contains(session.transaction)) {
        engine.abortTransaction(session.transaction);
      }
      session.transaction = null;
      session.number = reply.equals(Reply.CLOSED) ? ++lastSessionNumber : session.number;
    }
  }
}

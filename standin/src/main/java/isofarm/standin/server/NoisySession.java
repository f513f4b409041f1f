package isofarm.standin.server;

import isofarm.shim.Command;
import isofarm.shim.server.Connection;
import isofarm.shim.server.RequestHandler;
import isofarm.standin.engine.Reply;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Applies {@link Noise} to the statements of one session: {@code BEGIN}, data statements, {@code
 * COMMIT} and {@code ROLLBACK}. Probes such as {@code PING} and {@code WAITS} pass through.
 */
final class NoisySession implements RequestHandler, ReplySink {
  private static final int CRASH_EXIT_CODE = 134;

  private final Session session;
  private final Connection connection;
  private final Noise noise;
  private final Timers timers;
  private final SplittableRandom random;
  private boolean isClosed;
  private boolean hidesCommitOutcome;
  private boolean isLifetimeTimerArmed;
  private long transactionStartNanos;

  NoisySession(
      Database database,
      Connection connection,
      Noise noise,
      Timers timers,
      SplittableRandom random) {
    this.connection = connection;
    this.noise = noise;
    this.timers = timers;
    this.random = random;
    this.session = database.openSession(this);
  }

  @Override
  public int getSessionId() {
    return session.getSessionId();
  }

  @Override
  public void handleRequest(List<String> request) {
    Command command = Command.findByName(request.get(0));
    if (command == null
        || (command != Command.BEGIN && Session.findStatementKind(command) == null)) {
      session.handleRequest(request);
      return;
    }
    injectProcessFailure();
    long delayNanos = drawDelayNanos();
    if (delayNanos == 0) {
      executeStatement(command, request);
    } else {
      timers.scheduleTask(delayNanos, new DelayedStatement(command, request));
    }
  }

  private boolean drawEvent(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private void injectProcessFailure() {
    if (drawEvent(noise.crashProbability)) {
      System.err.println("standin: fatal: injected crash");
      Runtime.getRuntime().halt(CRASH_EXIT_CODE);
    }
    if (drawEvent(noise.hangProbability)) {
      System.err.println("standin: injected hang");
      while (true) {
        LockSupport.park();
      }
    }
  }

  private long drawDelayNanos() {
    return noise.statementDelayNanos
        + (drawEvent(noise.jitterProbability) ? random.nextLong(noise.maxJitterNanos + 1) : 0)
        + (drawEvent(noise.slowStatementProbability) ? noise.slowDelayNanos : 0);
  }

  private void executeStatement(Command command, List<String> request) {
    if (drawEvent(noise.droppedConnectionProbability)) {
      dropConnection(request);
      return;
    }
    boolean hadTransaction = session.getTransaction() != null;
    if (drawEvent(noise.timerAbortProbability)) {
      session.abortTransaction("timer expired");
    }
    if (command == Command.COMMIT && hadTransaction && drawEvent(noise.unknownCommitProbability)) {
      hidesCommitOutcome = true;
      if (random.nextBoolean()) {
        session.abortTransaction("commit lost");
      }
    }
    session.handleRequest(request);
    if (!hadTransaction && noise.transactionLifetimeNanos > 0) {
      transactionStartNanos = System.nanoTime();
      enforceLifetime();
    }
  }

  /** Closes the socket either before {@code request} executes or before its reply is sent. */
  private void dropConnection(List<String> request) {
    isClosed = true;
    if (random.nextBoolean()) {
      session.handleRequest(request);
    }
    connection.closeConnection();
  }

  /** Keeps at most one timer per session; an early expiry arms it again for the remaining time. */
  private void enforceLifetime() {
    if (isLifetimeTimerArmed || isClosed || session.getTransaction() == null) {
      return;
    }
    long remainingNanos =
        noise.transactionLifetimeNanos - (System.nanoTime() - transactionStartNanos);
    if (remainingNanos <= 0) {
      session.abortTransaction("transaction lifetime exceeded");
      return;
    }
    isLifetimeTimerArmed = true;
    timers.scheduleTask(
        remainingNanos,
        () -> {
          isLifetimeTimerArmed = false;
          enforceLifetime();
        });
  }

  @Override
  public void sendReply(Reply reply) {
    if (isClosed) {
      return;
    }
    boolean isHidden = hidesCommitOutcome && session.getTransaction() == null;
    if (isHidden) {
      hidesCommitOutcome = false;
    }
    connection.sendReply(isHidden ? new Reply.Line("-UNKNOWN commit acknowledgement lost") : reply);
  }

  @Override
  public void closeSession() {
    isClosed = true;
    session.closeSession();
  }

  private final class DelayedStatement implements Runnable {
    private final Command command;
    private final List<String> request;

    DelayedStatement(Command command, List<String> request) {
      this.command = command;
      this.request = request;
    }

    @Override
    public void run() {
      if (!isClosed) {
        executeStatement(command, request);
      }
    }
  }
}

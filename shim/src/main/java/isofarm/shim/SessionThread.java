package isofarm.shim;

import isofarm.shim.server.Connection;
import isofarm.shim.server.Encodable;
import isofarm.shim.server.Line;
import isofarm.shim.server.RequestHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One session and the thread that executes its statements, which starts with the first of them. */
final class SessionThread extends Thread implements RequestHandler {
  /** How long a disconnect delays other requests, so that its rollback precedes them. */
  private static final long CLOSE_TIMEOUT_MILLIS = 50;

  private record Statement(Command command, List<String> request) {}

  private final StoreService service;
  private final int sessionId;
  private final Connection replySink;
  private final StatementExecutor executor;

  /** Keeps {@link #callee} open while another thread inspects or cancels it. */
  private final Object callLock = new Object();

  private volatile @Nullable LockWaiter callee;
  private volatile @Nullable Statement nextStatement;
  private volatile long statementNumber;
  private volatile boolean isStarted;
  private volatile boolean yieldsEnabled;
  private volatile boolean isPaused;
  private volatile boolean isClosed;
  private @Nullable KernelThreadState kernelState;

  SessionThread(StoreService service, int sessionId, Connection replySink) {
    super("session-" + sessionId);
    setDaemon(true);
    this.service = service;
    this.sessionId = sessionId;
    this.replySink = replySink;
    executor = new StatementExecutor(service.store, sessionId, this::setCallee);
  }

  @Override
  public int getSessionId() {
    return sessionId;
  }

  @Override
  public void handleRequest(List<String> request) {
    Encodable reply;
    try {
      reply = startRequest(Command.parseRequest(request, service.features, isPaused), request);
    } catch (IllegalArgumentException e) {
      reply = new Line("-ERR " + e.getMessage());
    }
    if (reply != null) {
      replySink.sendReply(reply);
    }
  }

  /** Returns the reply, or null if this session's thread will send it. */
  private @Nullable Encodable startRequest(Command command, List<String> request) {
    Encodable reply = service.answerQuery(command, sessionId);
    if (reply != null) {
      return reply;
    } else if (command == Command.YIELDS) {
      yieldsEnabled = true;
      return Line.OK;
    }
    boolean wasStarted = isStarted;
    isStarted = true;
    if (command == Command.RESUME) {
      isPaused = false;
    } else {
      statementNumber = service.statementCount.incrementAndGet();
      nextStatement = new Statement(command, request);
    }
    if (!wasStarted) {
      start();
    } else if (currentThread() != this) {
      LockSupport.unpark(this);
    }
    return null;
  }

  @Override
  public void run() {
    try (KernelThreadState state = new KernelThreadState()) {
      kernelState = state;
      service.sessions.add(this);
      while (!isClosed) {
        Statement statement = nextStatement;
        if (statement == null) {
          LockSupport.park();
        } else {
          nextStatement = null;
          Encodable reply = executor.executeStatement(statement.command(), statement.request());
          if (reply == null) {
            replySink.scheduleClose();
          } else {
            replySink.sendReply(reply);
          }
        }
      }
      executor.executeStatement(Command.ROLLBACK, List.of());
      service.store.closeSession(sessionId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      service.sessions.remove(this);
    }
  }

  private void setCallee(@Nullable LockWaiter waiter) {
    callee = waiter;
    if (waiter == null) {
      synchronized (callLock) {
        // A cancellation must not hit the rollback that follows it.
        interrupted();
      }
    }
  }

  /** Replies {@code +YIELD pointName} and waits for {@code RESUME} or a disconnect. */
  void pauseStatement(String pointName) {
    LockWaiter waiter = callee;
    if (!yieldsEnabled || isClosed) {
      return;
    }
    setCallee(null);
    isPaused = true;
    replySink.sendReply(new Line("+YIELD " + pointName));
    while (isPaused && !isClosed) {
      LockSupport.park();
    }
    setCallee(waiter);
  }

  boolean isInTransaction() {
    return executor.isInTransaction();
  }

  long getStatementNumber() {
    return statementNumber;
  }

  void resolveDeadlock() {
    callExecutingTransaction(Transaction::resolveDeadlock);
  }

  boolean hasStatement() {
    return nextStatement != null || callee != null;
  }

  boolean isPaused() {
    return isPaused;
  }

  @Override
  public boolean isBlocked() {
    if (callee == null || !service.features.contains(Feature.WAITS)) {
      return false;
    }
    synchronized (callLock) {
      LockWaiter waiter = callee;
      // The last test excludes a thread that has meanwhile finished and sleeps on callLock.
      return waiter != null
          && kernelState != null
          && (waiter.isWaitingForLock(this)
              || (getState() == State.BLOCKED && service.hasPausedStatement()))
          && kernelState.isSleeping()
          && callee != null;
    }
  }

  /** Returns the holders for the {@code WAITS} reply; none if the statement has ended. */
  List<Integer> listLockHolders() {
    synchronized (callLock) {
      LockWaiter waiter = callee;
      if (waiter == null) {
        return List.of();
      }
      List<Integer> holderIds = waiter.listLockHolders();
      return holderIds.isEmpty() ? List.of(StoreService.UNKNOWN_HOLDER) : holderIds;
    }
  }

  /** Cancels a lock wait at once, and any other statement only if it does not finish in time. */
  @Override
  public void closeSession() {
    boolean wasBlocked = isBlocked();
    isClosed = true;
    LockSupport.unpark(this);
    if (wasBlocked) {
      cancelStatement();
    }
    try {
      join(CLOSE_TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      currentThread().interrupt();
    }
    cancelStatement();
  }

  /** A store can ignore a cancellation in one wait, and then wait for a lock. */
  void repeatCancellation() {
    if (isClosed && isBlocked()) {
      cancelStatement();
    }
  }

  private void cancelStatement() {
    callExecutingTransaction(Transaction::cancelStatement);
    synchronized (callLock) {
      if (callee instanceof StatementExecutor.TaskWaiter) {
        service.store.cancelTask(this);
      }
    }
  }

  private void callExecutingTransaction(BiConsumer<Transaction, Thread> method) {
    synchronized (callLock) {
      if (callee instanceof Transaction transaction) {
        method.accept(transaction, this);
      }
    }
  }
}

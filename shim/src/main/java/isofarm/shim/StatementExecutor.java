package isofarm.shim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import isofarm.shim.server.Encodable;
import isofarm.shim.server.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Turns one session's statements into calls on the store, and their results into replies. */
final class StatementExecutor {
  private static final int COMMIT_ATTEMPT_COUNT = 8;

  /** The delays double, and so add up to 1.3 s, which spans a usual failover. */
  private static final long FIRST_RETRY_DELAY_MILLIS = 10;

  /**
   * A task may wait for open transactions. A shorter wait is usually for a background thread, and
   * listing that as a lock wait would make schedules depend on timing.
   */
  private static final long TASK_WAIT_DELAY_NANOS = 100_000_000;

  /** A task of {@code store} that has run since {@code startNanos}. */
  record TaskWaiter(Store store, long startNanos) implements LockWaiter {
    @Override
    public boolean isWaitingForLock(Thread thread) {
      return System.nanoTime() - startNanos > TASK_WAIT_DELAY_NANOS
          && store.isWaitingForLock(thread);
    }
  }

  private final Store store;
  private final int sessionId;

  /**
   * Receives the store or transaction before each call on it that may block, and null after the
   * call.
   */
  private final Consumer<@Nullable LockWaiter> callListener;

  private volatile @Nullable Transaction transaction;
  private boolean isReadOnly;

  StatementExecutor(Store store, int sessionId, Consumer<@Nullable LockWaiter> callListener) {
    this.store = store;
    this.sessionId = sessionId;
    this.callListener = callListener;
  }

  boolean isInTransaction() {
    return transaction != null;
  }

  /** Returns the reply, or null after a {@link ConnectionLostException}. */
  @Nullable Encodable executeStatement(Command command, List<String> request) {
    try {
      return dispatchStatement(command, request);
    } catch (ConnectionLostException e) {
      return null;
    } catch (Exception | Error failure) { // The client needs a reply to a failed assertion too.
      return new Line("-ERR " + failure);
    }
  }

  private Encodable dispatchStatement(Command command, List<String> request) throws Exception {
    String violation = findViolation(command, request);
    if (violation != null) {
      return new Line("-ERR " + violation);
    }
    try {
      if (command == Command.ROLLBACK) {
        rollBackTransaction();
      } else if (transaction != null) {
        return callTransaction(transaction, command, request);
      } else if (command == Command.BEGIN) {
        isReadOnly = Command.declaresReadOnly(request);
        beginTransaction(new TransactionOptions(sessionId, request.get(1), isReadOnly));
      } else if (command == Command.MAINTAIN) {
        runTask(request.get(1));
      } else {
        store.removeAllKeys();
      }
      return Line.OK;
    } catch (Exception exception) {
      return handleException(command, exception);
    }
  }

  private void beginTransaction(TransactionOptions options) throws Exception {
    callListener.accept(store);
    try {
      transaction = store.beginTransaction(options);
    } finally {
      callListener.accept(null);
    }
  }

  private void runTask(String taskName) throws Exception {
    callListener.accept(new TaskWaiter(store, System.nanoTime()));
    try {
      store.runTask(taskName);
    } finally {
      callListener.accept(null);
    }
  }

  /** Returns why {@code request} is invalid in the session's state, or null if it is valid. */
  private @Nullable String findViolation(Command command, List<String> request) {
    boolean needsTransaction =
        command != Command.BEGIN && command != Command.MAINTAIN && command != Command.RESET;
    if (command != Command.ROLLBACK && needsTransaction != (transaction != null)) {
      return command + (needsTransaction ? " outside" : " inside") + " a transaction";
    } else if (isReadOnly && command.isWriteOrLock()) {
      return command + " in a read-only transaction";
    } else if (command == Command.BEGIN && !store.listLevels().contains(request.get(1))) {
      return "level must be one of " + new TreeSet<>(store.listLevels()) + ": " + request.get(1);
    } else if (command == Command.MAINTAIN && !store.listTasks().contains(request.get(1))) {
      return "task must be one of " + store.listTasks() + ": " + request.get(1);
    }
    return null;
  }

  private Line handleException(Command command, Exception exception) throws Exception {
    if (exception instanceof AbortedException || store.isAbort(exception)) {
      rollBackTransaction();
      // A store's own message tends to have addresses and ids, which differ between replays.
      return new Line(
          "-ABORTED "
              + (exception instanceof AbortedException
                  ? exception.getMessage()
                  : exception.getClass().getSimpleName()));
    } else if (command != Command.COMMIT || exception instanceof ConnectionLostException) {
      throw exception;
    }
    // The rollback only frees resources, so its result does not matter.
    executeStatement(Command.ROLLBACK, List.of());
    return new Line("-UNKNOWN " + exception);
  }

  private Encodable callTransaction(Transaction open, Command command, List<String> request)
      throws Exception {
    callListener.accept(open);
    try {
      return switch (command) {
        case GET -> encodeValue(open.getValue(getBytes(request, 1)));
        case GETFORUPDATE -> encodeValue(open.getValueForUpdate(getBytes(request, 1)));
        case SCAN -> scanRange(open, request);
        case PUTIF ->
            new Line(
                open.putIfEqual(getBytes(request, 1), getBytes(request, 2), getBytes(request, 3))
                    ? ":1"
                    : ":0");
        case DELETE ->
            open.deleteKey(getBytes(request, 1))
                ? (store.hasRows() ? new Line("+OK 1 row") : Line.OK)
                : new Line("+OK 0 rows");
        default -> {
          executeUpdate(open, command, request);
          yield Line.OK;
        }
      };
    } finally {
      callListener.accept(null);
      if (transaction == null) {
        open.closeTransaction();
      }
    }
  }

  private void executeUpdate(Transaction open, Command command, List<String> request)
      throws Exception {
    switch (command) {
      case PUT -> open.putValue(getBytes(request, 1), getBytes(request, 2));
      case APPEND -> open.appendValue(getBytes(request, 1), getBytes(request, 2));

      case DELETERANGE -> {
        if (request.get(1).compareTo(request.get(2)) < 0) {
          open.deleteRange(getBytes(request, 1), getBytes(request, 2));
        }
      }
      case SAVEPOINT -> open.setSavepoint(request.get(1));
      case ROLLBACKTO -> open.rollBackToSavepoint(request.get(1));
      case COMMIT -> {
        commitWithRetries(open);
        transaction = null;
      }
      default -> throw new IllegalArgumentException("command is not an update: " + command);
    }
  }

  private void commitWithRetries(Transaction open) throws Exception {
    for (int attempt = 1; ; attempt++) {
      try {
        open.commitTransaction();
        return;
      } catch (Exception e) {
        if (attempt == COMMIT_ATTEMPT_COUNT || !store.allowsCommitRetry(e)) {
          throw e;
        }
        Thread.sleep(FIRST_RETRY_DELAY_MILLIS << (attempt - 1));
      }
    }
  }

  private static Encodable scanRange(Transaction open, List<String> request) throws Exception {
    List<String> keysAndValues = new ArrayList<>();
    BiConsumer<byte[], byte[]> rows =
        (key, value) -> {
          keysAndValues.add(new String(key, ISO_8859_1));
          keysAndValues.add(new String(value, ISO_8859_1));
        };
    boolean isEmpty = request.get(1).compareTo(request.get(2)) >= 0;
    if (!isEmpty && request.size() == 3) {
      open.scanRange(getBytes(request, 1), getBytes(request, 2), rows);
    } else if (!isEmpty) {
      open.scanRange(
          getBytes(request, 1),
          getBytes(request, 2),
          Command.isReverseScan(request),
          Command.parseScanLimit(request),
          rows);
    }
    return new BulkArray(keysAndValues);
  }

  private void rollBackTransaction() throws Exception {
    Transaction open = transaction;
    transaction = null;
    if (open != null) {
      open.rollBackTransaction();
      open.closeTransaction();
    }
  }

  private static Bulk encodeValue(byte @Nullable [] value) {
    return new Bulk(value == null ? null : new String(value, ISO_8859_1));
  }

  private static byte[] getBytes(List<String> request, int index) {
    return request.get(index).getBytes(ISO_8859_1);
  }
}

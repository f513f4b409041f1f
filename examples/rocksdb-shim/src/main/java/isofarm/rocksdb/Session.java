package isofarm.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.Transaction;

/** One connection and its transaction. */
final class Session implements Runnable {
  private final long sessionId;
  private final RespSocket socket;
  private final Store store;
  private final LockWaits lockWaits;
  private final ReadOptions readOptions = new ReadOptions();
  private @Nullable Transaction openTransaction;

  Session(long sessionId, RespSocket socket, Store store, LockWaits lockWaits) {
    this.sessionId = sessionId;
    this.socket = socket;
    this.store = store;
    this.lockWaits = lockWaits;
  }

  @Override
  public void run() {
    try (socket) {
      while (true) {
        socket.sendReply(answerRequest(socket.readRequest()));
      }
    } catch (IOException exception) {
      if (!(exception instanceof EOFException)) {
        System.err.println("session " + sessionId + " closed: " + exception);
      }
    } finally {
      closeTransaction();
      readOptions.close();
    }
  }

  /** Executes {@code request} and maps a failure to the protocol's three error classes. */
  private Reply answerRequest(List<byte[]> request) throws IOException {
    String command = request.isEmpty() ? "" : getText(request, 0).toUpperCase(Locale.ROOT);
    while (true) {
      try {
        return executeCommand(command, request);
      } catch (IllegalArgumentException | IllegalStateException invalid) {
        return new Reply.Line("-ERR " + invalid.getMessage());
      } catch (RocksDBException failure) {
        Status status = failure.getStatus();
        if (status != null && status.getSubCode() == Status.SubCode.LockTimeout) {
          // The statement has had no effect, so repeating it only continues the same wait.
          if (socket.isClosedByClient()) {
            throw new EOFException();
          }
        } else if (status != null && isConflict(status)) {
          // RocksDB fails only the statement, but ABORTED promises a rollback.
          closeTransaction();
          return new Reply.Line("-ABORTED " + status.getCodeString());
        } else {
          // After any other failure, such as an I/O error, the commit may be in the log.
          return new Reply.Line((command.equals("COMMIT") ? "-UNKNOWN " : "-ERR ") + failure);
        }
      }
    }
  }

  /** Busy is a write conflict or a deadlock; TryAgain is too little history to exclude one. */
  private static boolean isConflict(Status status) {
    return status.getCode() == Status.Code.Busy || status.getCode() == Status.Code.TryAgain;
  }

  private Reply executeCommand(String command, List<byte[]> request) throws RocksDBException {
    return switch (command) {
      case "PING" -> new Reply.Line("+PONG");
      case "BUILD" -> Reply.createText(store.describeBuild());
      case "FEATURES" ->
          Reply.createTexts(
              List.of("append", "delete", "scan", "lock", "waits", "reset", "maintain"));
      case "TASKS" -> Reply.createTexts(Store.TASKS);
      case "SESSION" -> Reply.createInteger(sessionId);
      case "WAITS" ->
          new Reply.Array(lockWaits.listWaits().stream().map(Reply::createInteger).toList());
      case "GET" -> Reply.createValue(getTransaction().get(readOptions, getWord(request, 1)));
      case "GETFORUPDATE" ->
          Reply.createValue(
              getTransaction()
                  .getForUpdate(readOptions, getWord(request, 1), /* exclusive= */ true));
      case "SCAN" -> scanRange(getWord(request, 1), getWord(request, 2));
      default -> {
        executeUpdate(command, request);
        yield Reply.OK;
      }
    };
  }

  private void executeUpdate(String command, List<byte[]> request) throws RocksDBException {
    switch (command) {
      case "BEGIN" -> beginTransaction(getText(request, 1));
      case "PUT" -> getTransaction().put(getWord(request, 1), getWord(request, 2));
      case "APPEND" -> getTransaction().merge(getWord(request, 1), getWord(request, 2));
      case "DELETE" -> getTransaction().delete(getWord(request, 1));
      case "COMMIT" -> commitTransaction();
      case "ROLLBACK" -> closeTransaction();
      case "MAINTAIN" -> store.runTask(getText(request, 1));
      case "RESET" -> store.deleteAllKeys();
      default -> throw new IllegalArgumentException("unknown command: " + command);
    }
  }

  private void beginTransaction(String level) {
    if (openTransaction != null) {
      throw new IllegalStateException("a transaction is already open");
    }
    if (!level.equals("read-committed") && !level.equals("snapshot-isolation")) {
      throw new IllegalArgumentException(
          "level must be read-committed or snapshot-isolation: " + level);
    }
    Transaction transaction = store.beginTransaction();
    if (level.equals("snapshot-isolation")) {
      // setSnapshot only validates writes. Reads use the snapshot only if their options name it.
      transaction.setSnapshot();
    }
    readOptions.setSnapshot(transaction.getSnapshot());
    if (store.hasLocks()) {
      lockWaits.addTransaction(sessionId, transaction);
    }
    openTransaction = transaction;
  }

  private Reply scanRange(byte[] start, byte[] end) throws RocksDBException {
    List<Reply> rows = new ArrayList<>();
    // The transaction's iterator, unlike the database's, includes its own buffered writes.
    try (RocksIterator iterator = getTransaction().getIterator(readOptions)) {
      for (iterator.seek(start);
          iterator.isValid() && Arrays.compareUnsigned(iterator.key(), end) < 0;
          iterator.next()) {
        rows.add(new Reply.Bulk(iterator.key()));
        rows.add(new Reply.Bulk(iterator.value()));
      }
      // A failed iterator is only invalid; unchecked, its error would look like missing keys.
      iterator.status();
    }
    return new Reply.Array(rows);
  }

  private void commitTransaction() throws RocksDBException {
    try {
      getTransaction().commit();
    } finally {
      closeTransaction();
    }
  }

  /**
   * Frees the transaction, if any, which discards its uncommitted writes and releases its locks.
   */
  private void closeTransaction() {
    if (openTransaction != null) {
      if (store.hasLocks()) {
        lockWaits.removeTransaction(openTransaction);
      }
      openTransaction.close();
      openTransaction = null;
    }
  }

  private Transaction getTransaction() {
    if (openTransaction == null) {
      throw new IllegalStateException("no transaction is open");
    }
    return openTransaction;
  }

  private static byte[] getWord(List<byte[]> request, int index) {
    if (index >= request.size()) {
      throw new IllegalArgumentException("argument " + index + " is missing");
    }
    return request.get(index);
  }

  private static String getText(List<byte[]> request, int index) {
    return new String(getWord(request, index), UTF_8);
  }
}

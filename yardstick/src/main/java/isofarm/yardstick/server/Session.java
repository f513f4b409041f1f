package isofarm.yardstick.server;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Executes the target protocol's commands for one connection. */
final class Session {
  private final Engine engine;
  private final ServerOptions options;
  private final long sessionId;
  private final Object monitor;
  private @Nullable Transaction transaction;

  Session(Engine engine, ServerOptions options, long sessionId) {
    this.engine = engine;
    this.options = options;
    this.sessionId = sessionId;
    this.monitor = engine.isThreadSafe() ? new Object() : engine;
  }

  /** Returns the encoded reply to {@code request}. */
  String handleRequest(String... request) {
    synchronized (monitor) {
      try {
        return executeOrAbort(request);
      } catch (Exception
          | Error error) { // A mutant can throw anything, and the client needs a reply.
        return Resp.encodeError("ERR " + error);
      }
    }
  }

  private String executeOrAbort(String[] request) throws Exception {
    try {
      return executeRequest(request[0].toUpperCase(Locale.ROOT), request);
    } catch (AbortedException conflict) {
      rollBackTransaction();
      return Resp.encodeError("ABORTED " + conflict.getMessage());
    }
  }

  private String executeRequest(String verb, String[] request) throws Exception {
    return switch (verb) {
      case "PING" -> "+PONG\r\n";
      // The identifier must not tell isofarm which bugs are on.
      case "BUILD" ->
          Resp.encodeBulk("yardstick-" + Integer.toHexString(options.bugNames().hashCode()));
      case "FEATURES" -> Resp.encodeArray(engine.listFeatures());
      case "SESSION" -> Resp.encodeInteger(sessionId);
      case "WAITS" -> Resp.encodeArray(engine.listWaits());
      case "TASKS" -> Resp.encodeArray(engine.listTasks());
      case "GET" -> Resp.encodeBulk(requireTransaction().getValue(request[1]));
      case "GETFORUPDATE" -> Resp.encodeBulk(requireTransaction().getValueForUpdate(request[1]));
      case "SCAN" -> Resp.encodeArray(scanRange(request[1], request[2]));
      default -> {
        executeUpdate(verb, request);
        yield Resp.OK;
      }
    };
  }

  private void executeUpdate(String verb, String[] request) throws Exception {
    switch (verb) {
      case "BEGIN" -> beginTransaction(request[1]);
      case "PUT" -> requireTransaction().putValue(request[1], request[2]);
      case "APPEND" -> requireTransaction().appendValue(request[1], request[2]);
      case "DELETE" -> requireTransaction().deleteKey(request[1]);
      case "COMMIT" -> commitTransaction();
      case "ROLLBACK" -> rollBackTransaction();
      case "RESET" -> engine.removeAllKeys();
      case "MAINTAIN" -> engine.runTask(request[1]);
      default -> throw new IllegalArgumentException("unknown command " + verb);
    }
  }

  private List<String> scanRange(String start, String end) throws Exception {
    Transaction scanner = requireTransaction();
    var words = new ArrayList<String>();
    if (start.compareTo(end) < 0) {
      for (var row : scanner.scanRange(start, end).entrySet()) {
        words.add(row.getKey());
        words.add(row.getValue());
      }
    }
    return words;
  }

  private void beginTransaction(String level) throws Exception {
    if (transaction != null) {
      throw new IllegalStateException("a transaction is already open");
    }
    if (!level.equals(options.engineType().getIsolation())) {
      throw new IllegalArgumentException("unsupported level " + level);
    }
    transaction = engine.beginTransaction(sessionId);
  }

  private void commitTransaction() throws Exception {
    Transaction committer = requireTransaction();
    if (ThreadLocalRandom.current().nextDouble() < options.drift()) {
      throw new AbortedException("conflict");
    }
    committer.commitTransaction();
    transaction = null;
  }

  private void rollBackTransaction() throws Exception {
    Transaction aborted = transaction;
    transaction = null;
    if (aborted != null) {
      aborted.rollBackTransaction();
    }
  }

  private Transaction requireTransaction() {
    if (transaction == null) {
      throw new IllegalStateException("no transaction is open");
    }
    return transaction;
  }
}

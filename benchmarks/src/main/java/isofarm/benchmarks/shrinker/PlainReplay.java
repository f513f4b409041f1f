package isofarm.benchmarks.shrinker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import isofarm.benchmarks.PlainRespClient;
import isofarm.cli.TemporaryDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Replays the {@code steps} of a case file on a new stand-in process, as an outside script would.
 * It makes only the repairs that the case format documents, and shares no code with the replayer.
 */
final class PlainReplay {
  private final ProcessBuilder builder;
  private final Set<Integer> killedSessions = new HashSet<>();
  private final Map<Integer, Connection> connections = new TreeMap<>();
  private final List<ObjectNode> history = new ArrayList<>();
  private @Nullable Server server;

  private record Server(Process process, int port, PlainRespClient probe) {}

  private static final class Connection {
    final PlainRespClient client;
    final int id;
    @Nullable ObjectNode outstanding;
    boolean isPaused;
    boolean hasTransaction;

    Connection(int port) throws IOException {
      client = new PlainRespClient(port);
      id = client.callCommand("SESSION").asInt();
    }
  }

  private PlainReplay(List<String> command) {
    builder = new ProcessBuilder(command).redirectErrorStream(true);
  }

  /** Returns the released steps with their replies, in the case file's form. */
  static List<ObjectNode> replaySteps(List<String> standinCommand, List<JsonNode> steps)
      throws IOException {
    List<String> command = new ArrayList<>(standinCommand);
    command.set(command.indexOf("{port}"), "0");
    try (TemporaryDirectory directory = new TemporaryDirectory("isofarm-audit")) {
      Collections.replaceAll(command, "{data_dir}", directory.getPath().toString());
      PlainReplay replay = new PlainReplay(command);
      try {
        replay.startServer();
        replay.releaseSteps(new ArrayList<>(steps));
        return replay.history;
      } finally {
        replay.killServer();
      }
    }
  }

  private void startServer() throws IOException {
    if (server == null) {
      Process process = builder.start();
      int port = Integer.parseInt(process.inputReader(UTF_8).readLine());
      server = new Server(process, port, new PlainRespClient(port));
    }
  }

  private void killServer() throws IOException {
    if (server != null) {
      server.process().destroyForcibly().onExit().join();
      server.probe().close();
      server = null;
    }
    for (Connection connection : connections.values()) {
      connection.client.close();
    }
    killedSessions.addAll(connections.keySet());
    connections.clear();
  }

  /** Always releases the first remaining step whose session has no outstanding request. */
  private void releaseSteps(List<JsonNode> remaining) throws IOException {
    for (int index = 0; index < remaining.size(); index++) {
      if (remaining.get(index).has("action")) {
        performAction(remaining.remove(index));
        index = -1;
        continue;
      }
      int session = remaining.get(index).path("session").asInt();
      if (server == null || killedSessions.contains(session)) {
        ObjectNode step = remaining.remove(index--).deepCopy();
        history.add(step.retain("session", "request").put("reply", "-CLOSED"));
        continue;
      }
      Connection connection = connections.get(session);
      if (connection == null) {
        connection = new Connection(server.port());
        connections.put(session, connection);
      }
      if (connection.outstanding != null) {
        continue;
      }
      List<String> request = new ArrayList<>();
      remaining.get(index).path("request").forEach(word -> request.add(word.asText()));
      boolean isResume = request.get(0).equals("RESUME");
      if (connection.isPaused && !isResume) {
        releaseRequest(session, connection, List.of("RESUME"));
      } else {
        JsonNode step = remaining.remove(index);
        if (connection.isPaused || !isResume) {
          releaseRequest(session, connection, request);
        }
        // Without its model, a transaction at a weaker level would be checked at the run's level.
        if (step.has("model")) {
          history.get(history.size() - 1).set("model", step.get("model"));
        }
      }
      index = -1;
    }
    while (finishPausedStatement()) {
      // Finishing one statement can unblock and pause another.
    }
    if (!remaining.isEmpty() && rollBackIdleTransaction()) {
      releaseSteps(remaining);
    }
  }

  /** The removal of a kill leaves transactions open, whose locks can block the remaining steps. */
  private boolean rollBackIdleTransaction() throws IOException {
    for (Map.Entry<Integer, Connection> entry : connections.entrySet()) {
      if (entry.getValue().hasTransaction && entry.getValue().outstanding == null) {
        releaseRequest(entry.getKey(), entry.getValue(), List.of("ROLLBACK"));
        return true;
      }
    }
    return false;
  }

  private void performAction(JsonNode step) throws IOException {
    history.add(step.deepCopy());
    String action = step.path("action").asText();
    switch (action) {
      case "sleep", "quiesce" ->
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(step.path("millis").asLong()));
      case "disconnect" -> {
        Connection connection = connections.remove(step.path("session").asInt());
        if (connection != null) {
          // Otherwise WAITS can still list the waiters of this session's locks.
          connection.client.closeAndWait();
        }
      }
      case "kill" -> killServer();
      case "start" -> startServer();
      case "connect", "await-recovery", "batch", "clear", "repeat", "seed" -> {
        // A session connects on first use, and the server prints its port after its recovery.
        // A race block runs once, on an empty store. Only the sandbox uses a seed.
      }
      default ->
          throw new IllegalArgumentException(
              "the audit cannot perform the action '" + action + "'");
    }
    waitForQuiescence();
  }

  private boolean finishPausedStatement() throws IOException {
    for (Map.Entry<Integer, Connection> entry : connections.entrySet()) {
      if (entry.getValue().isPaused && entry.getValue().outstanding == null) {
        releaseRequest(entry.getKey(), entry.getValue(), List.of("RESUME"));
        return true;
      }
    }
    return false;
  }

  private void releaseRequest(int session, Connection connection, List<String> request)
      throws IOException {
    ObjectNode step = JsonNodeFactory.instance.objectNode().put("session", session);
    request.forEach(step.putArray("request")::add);
    step.put("reply", "-CLOSED");
    history.add(step);
    connection.outstanding = step;
    if (Set.of("BEGIN", "COMMIT", "ROLLBACK").contains(request.get(0))) {
      connection.hasTransaction = request.get(0).equals("BEGIN");
    }
    connection.client.sendRequest(request);
    waitForQuiescence();
  }

  private void waitForQuiescence() throws IOException {
    boolean isQuiescent = false;
    while (!isQuiescent && server != null) {
      JsonNode waits = server.probe().callCommand("WAITS");
      Set<Integer> waiters = new HashSet<>();
      for (int index = 0; index < waits.size(); index += 2) {
        waiters.add(waits.get(index).asInt());
      }
      isQuiescent = true;
      for (Connection connection : connections.values()) {
        ObjectNode step = connection.outstanding;
        if (step != null && connection.client.hasReply()) {
          JsonNode reply = connection.client.readReply();
          // A step stores the integer reply to PUTIF as text.
          step.set(
              "reply", reply.isInt() ? JsonNodeFactory.instance.textNode(reply.asText()) : reply);
          connection.isPaused = step.path("reply").asText().startsWith("+YIELD");
          connection.outstanding = null;
          isQuiescent = false;
        } else if (step != null) {
          isQuiescent &= waiters.contains(connection.id);
        }
      }
    }
    for (Connection connection : connections.values()) {
      if (connection.outstanding != null) {
        connection.outstanding.put("blocked", true);
      }
    }
  }
}

package isofarm.sandbox.database;

import static isofarm.sandbox.time.Nanos.MILLISECOND;
import static isofarm.sandbox.time.Nanos.SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Starts a database and runs transactions, one at a time, in four sessions. */
final class Workload {
  private static final int SESSION_COUNT = 4;
  private static final int KEY_COUNT = 16;
  private static final long REPLY_TIMEOUT = 10 * SECOND;
  private static final long RECOVERY_TIMEOUT = 300 * SECOND;

  /** Every reply, in order. */
  final List<String> replies = new ArrayList<>();

  private final Database database;
  private final Deployment deployment;
  private final Map<String, List<Integer>> ports = new HashMap<>();
  private final List<Path> directories = new ArrayList<>();
  private final List<Deployment.Channel> sessions = new ArrayList<>();
  private int transactionCount;

  Workload(Database database, Deployment deployment, Path template)
      throws IOException, InterruptedException {
    this.database = database;
    this.deployment = deployment;
    for (int index = 0; index < database.nodeCount(); index++) {
      directories.add(deployment.createDirectory("node" + (index + 1), template));
      for (String name : List.of("{port}", "{port:peer}", "{port:client}")) {
        ports.computeIfAbsent(name, key -> new ArrayList<>()).add(deployment.allocatePort());
      }
    }
    for (int index = 0; index < database.nodeCount(); index++) {
      startNode(index);
    }
    waitForCommit();
  }

  /** Returns the number of statements. None may fail. */
  int runTransactions(int count) throws IOException, InterruptedException {
    int statementCount = 0;
    for (int index = 0; index < count; index++) {
      statementCount += runTransaction(index);
    }
    return statementCount;
  }

  /** Runs transaction number {@code index} in its session, and returns its number of statements. */
  int runTransaction(int index) throws IOException, InterruptedException {
    int replyCount = replies.size();
    runTransaction(sessions.get(index % SESSION_COUNT));
    return replies.size() - replyCount;
  }

  /** Kills and restarts each node in turn, and waits for a commit after each restart. */
  void restartNodes() throws IOException, InterruptedException {
    for (int index = 0; index < database.nodeCount(); index++) {
      deployment.killNode(index + 1);
      deployment.sleepFor(3 * SECOND);
      startNode(index);
      deployment.sleepFor(3 * SECOND);
      waitForCommit();
    }
  }

  private void startNode(int index) throws IOException {
    List<String> command = new ArrayList<>();
    for (String word : database.command()) {
      String expanded =
          word.replace("{node}", "" + (index + 1))
              .replace("{data_dir}", directories.get(index).toString())
              .replace("{addresses:peer}", formatPeers("127.0.0.1:%2$d"))
              .replace("{cluster}", formatPeers("n%d=http://127.0.0.1:%d"));
      for (Map.Entry<String, List<Integer>> entry : ports.entrySet()) {
        expanded = expanded.replace(entry.getKey(), "" + entry.getValue().get(index));
      }
      command.add(expanded);
    }
    deployment.startNode(index + 1, command);
  }

  private String formatPeers(String format) {
    return IntStream.range(0, database.nodeCount())
        .mapToObj(index -> format.formatted(index + 1, ports.get("{port:peer}").get(index)))
        .collect(Collectors.joining(","));
  }

  private void waitForCommit() throws IOException, InterruptedException {
    long deadline = deployment.getNanos() + RECOVERY_TIMEOUT;
    for (int attempt = 0; ; attempt++) {
      try {
        openSessions(ports.get("{port}").get(attempt % database.nodeCount()));
        for (String statement : database.protocol().createSchema()) {
          executeStatement(sessions.get(0), statement);
        }
        runTransaction(sessions.get(0));
        return;
      } catch (IOException e) {
        if (deployment.getNanos() > deadline) {
          throw e;
        }
        deployment.sleepFor(50 * MILLISECOND);
      }
    }
  }

  private void openSessions(int port) throws IOException, InterruptedException {
    while (!sessions.isEmpty()) {
      sessions.remove(0).close();
    }
    while (sessions.size() < SESSION_COUNT) {
      Deployment.Channel session = deployment.openChannel(port);
      sessions.add(session);
      if (database.protocol().handshake != null) {
        exchangeText(session, database.protocol().handshake);
      }
    }
  }

  private void runTransaction(Deployment.Channel session) throws IOException, InterruptedException {
    transactionCount++;
    for (String statement :
        database.protocol().createTransaction(transactionCount % KEY_COUNT, transactionCount)) {
      executeStatement(session, statement);
    }
  }

  private void executeStatement(Deployment.Channel session, String statement)
      throws IOException, InterruptedException {
    exchangeText(session, database.protocol().encodeStatement(statement));
  }

  private void exchangeText(Deployment.Channel session, String request)
      throws IOException, InterruptedException {
    session.sendText(request);
    String input = "";
    String reply = null;
    while (reply == null) {
      input += session.receiveText(REPLY_TIMEOUT);
      reply = database.protocol().decodeReply(input);
    }
    replies.add(reply);
    if (reply.startsWith("-")) {
      throw new IOException("the reply to " + request + " is " + reply);
    }
  }
}

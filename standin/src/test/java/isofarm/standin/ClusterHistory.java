package isofarm.standin;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.history.proof.Anomaly;
import isofarm.standin.ScriptRun.Exchange;
import isofarm.standin.engine.Reply;
import isofarm.standin.server.Database;
import isofarm.standin.server.ReplySink;
import isofarm.standin.server.Session;
import java.util.ArrayList;
import java.util.List;

/** The clients of a {@link SimulatedCluster}, with every request and reply. */
final class ClusterHistory {
  final List<Exchange> exchanges = new ArrayList<>();

  private final List<Client> clients = new ArrayList<>();

  /** One connection to one process. */
  final class Client implements ReplySink {
    boolean isInTransaction;
    String lastReply = "";

    private final SimulatedCluster.Node node;
    private final Database database;
    private final Session session;
    private final int sessionNumber;
    private int outstandingIndex = -1;
    private boolean isClosed;

    private Client(SimulatedCluster.Node node) {
      this.node = node;
      database = node.database;
      session = database.openSession(this);
      clients.add(this);
      sessionNumber = clients.size();
    }

    boolean isConnected() {
      return !isClosed && node.database == database;
    }

    boolean isBlocked() {
      return outstandingIndex >= 0;
    }

    Exchange sendRequest(String... words) {
      List<String> request = List.of(words);
      Exchange exchange = new Exchange(new Script.Step(sessionNumber, request, null, null));
      outstandingIndex = exchanges.size();
      exchanges.add(exchange);
      node.runTask(() -> session.handleRequest(request));
      return exchange;
    }

    @Override
    public void sendReply(Reply reply) {
      if (!isBlocked()) {
        return;
      }
      Exchange exchange = exchanges.get(outstandingIndex);
      exchange.reply = reply;
      exchange.delay = exchanges.size() - 1 - outstandingIndex;
      outstandingIndex = -1;
      lastReply = TestDatabases.formatReply(reply);
      String verb = exchange.step.getVerb();
      isInTransaction =
          verb.equals("BEGIN")
              || (isInTransaction
                  && !lastReply.startsWith("-")
                  && !exchange.step.endsTransaction());
    }

    void closeConnection() {
      boolean wasConnected = isConnected();
      isClosed = true;
      sendReply(new Reply.Line("-CLOSED"));
      if (wasConnected) {
        node.runTask(session::closeSession);
      }
    }
  }

  /** Connects to {@code node}, which must be running. */
  Client connectClient(SimulatedCluster.Node node) {
    return new Client(node);
  }

  /** Closes all connections, and checks the history for strict serializability. */
  List<Anomaly> findAnomalies() {
    clients.forEach(Client::closeConnection);
    return Checker.checkSteps(
            exchanges.stream().map(HistorySteps::convertExchange).toList(),
            ConsistencyModel.STRICT_SERIALIZABLE)
        .anomalies();
  }
}

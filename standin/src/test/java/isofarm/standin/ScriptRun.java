package isofarm.standin;

import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.Reply;
import isofarm.standin.server.Database;
import isofarm.standin.server.ReplySink;
import isofarm.standin.server.Session;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Executes a {@link Script} in process. It sends {@code BEGIN} where a statement needs it, holds a
 * blocked session's later steps until it has a reply, and skips the rest of an aborted transaction.
 */
final class ScriptRun {
  /** One request with its eventual reply, which is null while the request is blocked. */
  static final class Exchange {
    final Script.Step step;
    Reply reply;

    /** The number of later requests that were sent before the reply arrived. */
    int delay;

    Exchange(Script.Step step) {
      this.step = step;
    }
  }

  final List<Exchange> exchanges = new ArrayList<>();

  private final Database database;
  private final IsolationLevel level;
  private final Map<Integer, Client> clients = new TreeMap<>();

  ScriptRun(Database database, IsolationLevel level, Script script) {
    this.database = database;
    this.level = level;
    for (Script.Step step : script.steps()) {
      while (clients.size() < step.session()) {
        clients.put(clients.size() + 1, new Client());
      }
      clients.get(step.session()).heldSteps.add(step);
      while (clients.values().stream().anyMatch(Client::canSendStep)) {
        clients.values().stream().filter(Client::canSendStep).forEach(Client::sendStep);
      }
    }
  }

  /** Describes each reply that differs from the script's, and each step that stayed blocked. */
  List<String> findMismatches(boolean isBugOn) {
    List<String> mismatches = new ArrayList<>();
    for (Exchange exchange : exchanges) {
      String expected = isBugOn ? exchange.step.replyWithBug() : exchange.step.replyWithoutBug();
      String actual =
          exchange.reply == null ? "no reply" : TestDatabases.formatReply(exchange.reply);
      if (exchange.reply == null || (expected != null && !expected.equals(actual))) {
        mismatches.add(exchange.step + " returned " + actual);
      }
    }
    return mismatches;
  }

  private final class Client implements ReplySink {
    final Queue<Script.Step> heldSteps = new ArrayDeque<>();
    private final Session session = database.openSession(this);
    private Exchange outstanding;
    private boolean isInTransaction;
    private boolean isAborted;

    boolean canSendStep() {
      return outstanding == null && !heldSteps.isEmpty();
    }

    void sendStep() {
      Script.Step step = heldSteps.remove();
      if (!isInTransaction && (step.isOperation() || step.endsTransaction())) {
        isInTransaction = true;
        isAborted = false;
        sendRequest(
            new Script.Step(
                step.session(), List.of("BEGIN", level.getProtocolName()), "+OK", "+OK"));
      }
      if (!(isInTransaction && isAborted)) {
        sendRequest(step);
      }
      isInTransaction &= !step.endsTransaction();
    }

    private void sendRequest(Script.Step step) {
      outstanding = new Exchange(step);
      exchanges.add(outstanding);
      session.handleRequest(step.request());
    }

    @Override
    public void sendReply(Reply reply) {
      isAborted |= TestDatabases.formatReply(reply).startsWith("-ABORTED");
      outstanding.reply = reply;
      outstanding.delay = exchanges.size() - 1 - exchanges.lastIndexOf(outstanding);
      outstanding = null;
    }
  }
}

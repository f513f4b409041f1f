package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.standin.ReferenceModel.ModelTransaction;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.engine.IsolationLevel;
import isofarm.standin.engine.Reply;
import isofarm.standin.server.Database;
import isofarm.standin.server.ReplySink;
import isofarm.standin.server.Session;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One seeded run of random requests against an in-process database: every command, pause points,
 * maintenance, timer aborts and closed connections. The seed also picks the session count, key
 * count, transaction length and write share. {@code WAITS} is checked after every step.
 */
final class RandomRun {
  final ReferenceModel model;
  final List<String> transcript = new ArrayList<>();
  int blockedCount;

  private final Random random;
  private final Database database;
  private final List<IsolationLevel> levels;
  private final List<String> keys;
  private final List<Client> clients = new ArrayList<>();
  private final Client probe;
  private final int meanTransactionLength;
  private final double writeProbability;
  private int lastValue;

  RandomRun(EngineKind engine, List<IsolationLevel> levels, Set<Bug> bugs, long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    database = TestDatabases.createDatabase(engine, bugs, seed);
    this.levels = levels;
    keys =
        IntStream.range(0, pickElement(List.of(2, 4, 8, 40)))
            .mapToObj(index -> "k" + index)
            .toList();
    model = new ReferenceModel(engine, keys);
    meanTransactionLength = pickElement(List.of(2, 3, 5, 30));
    writeProbability = pickElement(List.of(0.1, 0.3, 0.6));
    probe = new Client();
    for (int count = 2 + random.nextInt(7); count > 0; count--) {
      clients.add(new Client());
    }
  }

  RandomRun executeSteps(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      executeStep(random.nextInt(clients.size()));
      checkWaits();
    }
    return this;
  }

  private void executeStep(int clientIndex) {
    Client client = clients.get(clientIndex);
    int disturbance = random.nextInt(200);
    if (disturbance == 0) {
      client.closeConnection();
      clients.set(clientIndex, new Client());
    } else if (disturbance == 1) {
      client.session.abortTransaction("timer");
    } else if (disturbance < 8) {
      probe.sendRequest("MAINTAIN", pickElement(List.of("gc", "flush")));
    } else if (!client.isWaiting) {
      client.sendNextRequest();
    }
  }

  /**
   * Exactly the sessions without a reply are listed, and each chain of waits ends at a runnable
   * one.
   */
  private void checkWaits() {
    String reply = probe.sendRequest("WAITS");
    String[] sessionIds = reply.substring(1, reply.length() - 1).split(" ", -1);
    Map<String, Set<String>> blockers = new HashMap<>();
    for (int index = 0; index + 1 < sessionIds.length; index += 2) {
      blockers
          .computeIfAbsent(sessionIds[index], waiter -> new HashSet<>())
          .add(sessionIds[index + 1]);
    }
    Set<String> waiters = new HashSet<>();
    Set<String> unblockable = new HashSet<>();
    for (Client client : clients) {
      if (client.transaction != null) {
        (client.isWaiting ? waiters : unblockable).add(client.sessionId);
      }
    }
    assertThat(blockers.keySet()).isEqualTo(waiters);
    for (int round = 0; round < waiters.size(); round++) {
      waiters.stream()
          .filter(waiter -> unblockable.containsAll(blockers.get(waiter)))
          .forEach(unblockable::add);
    }
    assertThat(unblockable.containsAll(waiters)).as("no wait-for cycle in %s", reply).isTrue();
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private final class Client implements ReplySink {
    final Session session = database.openSession(this);
    final String sessionId;
    ModelTransaction transaction;
    boolean isWaiting;
    private List<String> request;
    private String lastReply;

    Client() {
      sessionId = sendRequest("SESSION");
      if (random.nextBoolean()) {
        sendRequest("YIELDS", "ON");
      }
    }

    void sendNextRequest() {
      if (lastReply.startsWith("+YIELD")) {
        sendRequest("RESUME");
      } else if (transaction == null) {
        IsolationLevel level = pickElement(levels);
        assertThat(sendRequest("BEGIN", level.getProtocolName())).isEqualTo("+OK");
        transaction = new ModelTransaction(level);
      } else if (random.nextInt(meanTransactionLength + 1) == 0) {
        sendRequest(random.nextInt(10) == 0 ? "ROLLBACK" : "COMMIT");
      } else {
        model.recordDataRequest(transaction);
        sendRequest(generateDataRequest());
      }
      if (isWaiting) {
        blockedCount++;
      }
    }

    private String[] generateDataRequest() {
      String key = pickElement(keys);
      String verb =
          pickElement(
              random.nextDouble() < writeProbability
                  ? List.of("PUT", "PUT", "APPEND", "DELETE")
                  : List.of("GET", "GET", "GET", "GET", "GETFORUPDATE", "SCAN"));
      return switch (verb) {
        case "PUT", "APPEND" -> new String[] {verb, key, ++lastValue + ","};
        case "SCAN" -> new String[] {verb, key, pickElement(keys) + pickElement(List.of("", "~"))};
        default -> new String[] {verb, key};
      };
    }

    String sendRequest(String... words) {
      if (!words[0].equals("RESUME")) {
        request = List.of(words);
      }
      isWaiting = true;
      session.handleRequest(List.of(words));
      return lastReply;
    }

    void closeConnection() {
      if (lastReply.equals("+YIELD commit-installing")) {
        model.recordCommit(transaction);
      }
      session.closeSession();
    }

    @Override
    public void sendReply(Reply reply) {
      assertThat(isWaiting).isTrue();
      isWaiting = false;
      lastReply = TestDatabases.formatReply(reply);
      transcript.add(lastReply);
      if (transaction == null || lastReply.startsWith("+YIELD")) {
        return;
      }
      if (lastReply.startsWith("-ABORTED") || request.get(0).equals("ROLLBACK")) {
        transaction = null;
      } else if (request.get(0).equals("COMMIT")) {
        assertThat(lastReply).isEqualTo("+OK");
        model.recordCommit(transaction);
        transaction = null;
      } else {
        model.recordDataReply(transaction, request, lastReply);
      }
    }
  }
}

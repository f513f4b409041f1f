package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.proof.Anomaly;
import isofarm.standin.ClusterHistory.Client;
import isofarm.standin.SimulatedCluster.Link;
import isofarm.standin.SimulatedCluster.Node;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.replicated.Election;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One seeded run of random requests, message deliveries, ticks and faults. The seed also picks the
 * rates of ticks and faults, and the number of keys.
 */
final class FaultSimulation {
  /** After all faults end, every node must commit a transaction this much later. */
  private static final int RECOVERY_MILLIS = 2000;

  int faultCount;

  private final ClusterHistory history = new ClusterHistory();
  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Client[] clients = new Client[5];
  private final long seed;
  private final boolean hasBugs;
  private final double faultProbability;
  private final double tickProbability;
  private final int keyCount;
  private int lastValue;

  FaultSimulation(EngineKind engine, Set<Bug> bugs, long seed) {
    this(engine, Election.FIXED, bugs, seed);
  }

  FaultSimulation(EngineKind engine, Election election, Set<Bug> bugs, long seed) {
    this.seed = seed;
    hasBugs = !bugs.isEmpty();
    cluster = new SimulatedCluster(engine, election, bugs);
    random = new SplittableRandom(seed);
    faultProbability = pickElement(List.of(0.002, 0.006, 0.02));
    tickProbability = pickElement(List.of(0.02, 0.05, 0.15));
    keyCount = pickElement(List.of(3, 6, 20));
  }

  /** Runs {@code eventCount} events, asserts recovery, and returns the history's anomalies. */
  List<Anomaly> findAnomalies(int eventCount) {
    for (int event = 0; event < eventCount; event++) {
      if (random.nextDouble() < faultProbability) {
        injectFault(pickElement(cluster.nodes), pickElement(cluster.links));
      } else if (random.nextDouble() < faultProbability) {
        recoverNode(pickElement(cluster.nodes));
        pickElement(cluster.links).isStalled = false;
      } else if (random.nextDouble() < tickProbability) {
        pickElement(cluster.nodes).advanceTick();
      } else if (random.nextInt(6) == 0) {
        advanceClient(random.nextInt(clients.length));
      } else {
        pickElement(cluster.links).deliverMessage();
      }
    }
    assertRecovery();
    return history.findAnomalies();
  }

  long countCommits() {
    return history.exchanges.stream()
        .filter(exchange -> exchange.step.getVerb().equals("COMMIT"))
        .filter(exchange -> TestDatabases.formatReply(exchange.reply).equals("+OK"))
        .count();
  }

  private void injectFault(Node node, Link link) {
    faultCount++;
    switch (random.nextInt(cluster.nodes.size() == 1 ? 2 : 8)) {
      case 0 -> node.killProcess();
      case 1 -> node.disk.crashCountdown = 1 + random.nextInt(6);
      case 2 -> node.isPaused = node.database != null;
      case 3, 4 -> link.messages.clear();
      default -> link.isStalled = true;
    }
  }

  private static void recoverNode(Node node) {
    if (node.database == null) {
      node.startProcess();
    } else {
      node.resumeProcess();
    }
  }

  private void advanceClient(int clientIndex) {
    Client client = clients[clientIndex];
    if (client == null) {
      Node node = pickElement(cluster.nodes);
      clients[clientIndex] = node.database == null ? null : history.connectClient(node);
    } else if (!client.isConnected() || random.nextInt(300) == 0) {
      client.closeConnection();
      clients[clientIndex] = null;
    } else if (!client.isBlocked()) {
      client.sendRequest(pickRequest(client).split(" ", -1));
    }
  }

  /** Keys that start with "list" are only appended to, which makes their version order provable. */
  private String pickRequest(Client client) {
    if (client.lastReply.startsWith("+YIELD")) {
      return "RESUME";
    }
    if (!client.isInTransaction) {
      return switch (random.nextInt(20)) {
        case 0 -> "MAINTAIN gc";
        case 1 -> cluster.nodes.size() == 1 ? "MAINTAIN checkpoint" : "MAINTAIN gc";
        case 2 -> "YIELDS ON";
        default -> "BEGIN serializable";
      };
    }
    int key = random.nextInt(keyCount);
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> "GET list" + key;
      case 4, 5, 6, 7, 8 -> "APPEND list" + key + " " + ++lastValue + ",";
      case 9 -> "GET register" + key;
      case 10, 11 -> "PUT register" + key + " " + ++lastValue;
      case 12 -> random.nextBoolean() ? "DELETE register" + key : "ROLLBACK";
      case 13 -> "SCAN list" + key + " z";
      default -> "COMMIT";
    };
  }

  private void assertRecovery() {
    for (Client client : clients) {
      if (client != null) {
        client.closeConnection();
      }
    }
    cluster.links.forEach(link -> link.isStalled = false);
    for (Node node : cluster.nodes) {
      node.disk.crashCountdown = 0;
      recoverNode(node);
    }
    cluster.advanceTime(RECOVERY_MILLIS);
    for (Node node : cluster.nodes) {
      boolean hasRecovered = tryTransaction(node) || (hasBugs && tryTransaction(node));
      assertThat(hasRecovered).as("seed %d: commit after recovery", seed).isTrue();
    }
  }

  /** Returns whether a transaction on all shards commits without waiting for a timeout. */
  private boolean tryTransaction(Node node) {
    Client client = history.connectClient(node);
    for (String request :
        List.of("BEGIN serializable", "SCAN a z", "PUT register0 " + ++lastValue, "COMMIT")) {
      client.sendRequest(request.split(" ", -1));
      cluster.deliverMessages();
      assertThat(client.isBlocked()).as("seed %d: %s is blocked", seed, request).isFalse();
    }
    return client.lastReply.equals("+OK");
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}

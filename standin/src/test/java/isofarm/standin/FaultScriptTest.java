package isofarm.standin;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.history.proof.Anomaly;
import isofarm.standin.ScriptRun.Exchange;
import isofarm.standin.engine.Bug;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs bugs/NAME.txt for each bug of a persistent engine, on a {@link SimulatedCluster}. */
class FaultScriptTest {
  private final ClusterHistory history = new ClusterHistory();
  private final Map<Integer, ClusterHistory.Client> clients = new HashMap<>();
  private SimulatedCluster cluster;

  static Stream<Bug> listBugs() {
    return Arrays.stream(Bug.values()).filter(bug -> bug.getEngine().isPersistent());
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void bugProducesProvableAnomaly(Bug bug) throws IOException {
    assertThat(executeScript(bug, Set.of(bug))).isNotEmpty();
    assertThat(history.exchanges)
        .filteredOn(exchange -> exchange.step.isOperation())
        .hasSize(bug.getOperationCount());
    assertThat(history.exchanges)
        .filteredOn(exchange -> exchange.step.getVerb().equals("BEGIN"))
        .hasSize(bug.getTransactionCount());
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void correctEngineProducesNoAnomaly(Bug bug) throws IOException {
    assertThat(executeScript(bug, Set.of())).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void otherBugsDoNotMaskAnomaly(Bug bug) throws IOException {
    assertThat(executeScript(bug, listEngineBugs(bug))).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("listBugs")
  void otherBugsDoNotProduceAnomaly(Bug bug) throws IOException {
    Set<Bug> otherBugs = listEngineBugs(bug);
    otherBugs.remove(bug);
    assertThat(executeScript(bug, otherBugs)).isEmpty();
  }

  private static Set<Bug> listEngineBugs(Bug bug) {
    return EnumSet.copyOf(listBugs().filter(bug.getEngine()::supportsBug).toList());
  }

  /** Asserts the script's expected replies, and returns the anomalies that the checker proves. */
  private List<Anomaly> executeScript(Bug bug, Set<Bug> enabledBugs) throws IOException {
    cluster = new SimulatedCluster(bug.getEngine(), enabledBugs);
    Map<Exchange, String> expectedReplies = new LinkedHashMap<>();
    for (Script.Step step : Script.loadForBug(bug).steps()) {
      if (step.session() == Script.NO_SESSION) {
        executeAction(step.request());
      } else if (!clients.containsKey(step.session()) || !clients.get(step.session()).isBlocked()) {
        expectedReplies.put(
            sendRequest(step),
            enabledBugs.contains(bug) ? step.replyWithBug() : step.replyWithoutBug());
      }
      cluster.deliverMessages();
    }
    List<Anomaly> anomalies = history.findAnomalies();
    expectedReplies.forEach(
        (exchange, expected) -> {
          if (expected != null) {
            assertThat(TestDatabases.formatReply(exchange.reply))
                .as("reply to %s", exchange.step)
                .isEqualTo(expected);
          }
        });
    return anomalies;
  }

  /**
   * Connects the session to node 1 and sends {@code BEGIN} first, where {@code step} needs that.
   */
  private Exchange sendRequest(Script.Step step) {
    ClusterHistory.Client client =
        clients.computeIfAbsent(
            step.session(), session -> history.connectClient(cluster.nodes.get(0)));
    assertThat(client.isConnected()).as("can send %s", step).isTrue();
    if (step.isOperation() && !client.isInTransaction) {
      client.sendRequest("BEGIN", "serializable");
    }
    return client.sendRequest(step.request().toArray(String[]::new));
  }

  private void executeAction(List<String> words) {
    int[] numbers = words.stream().skip(1).mapToInt(Integer::parseInt).toArray();
    switch (words.get(0)) {
      case "connect" -> clients.put(numbers[0], history.connectClient(getNode(numbers[1])));
      case "sleep" -> cluster.advanceTime(numbers[0]);
      case "kill" -> getNode(numbers[0]).killProcess();
      case "start" -> getNode(numbers[0]).startProcess();
      case "pause" -> getNode(numbers[0]).isPaused = true;
      case "resume" -> getNode(numbers[0]).resumeProcess();
      case "stall", "heal", "reset" -> {
        SimulatedCluster.Link link = cluster.getLink(numbers[0], numbers[1]);
        link.isStalled = words.get(0).equals("stall");
        link.passCount = numbers.length > 2 ? numbers[2] : 0;
        if (words.get(0).equals("reset")) {
          link.messages.clear();
        }
      }
      default -> throw new IllegalArgumentException("unknown action " + words);
    }
  }

  private SimulatedCluster.Node getNode(int number) {
    return cluster.nodes.get(number - 1);
  }
}

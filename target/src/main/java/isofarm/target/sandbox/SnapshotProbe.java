package isofarm.target.sandbox;

import isofarm.config.FaultType;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.Deployment;
import isofarm.target.NodeState;
import isofarm.target.TargetFailureException;
import isofarm.target.routing.RoutingDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A short run whose trace must be equal on a saved instance and on its restored copy. */
final class SnapshotProbe {
  /** In virtual time. A timeout is an outcome like any other. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Duration SLEEP = Duration.ofMillis(200);

  private SnapshotProbe() {}

  /**
   * Commits on each node, before and after a restart if the campaign has kills. Returns the outcome
   * of each of those stages in which no thread has spun yet.
   */
  static List<String> runProbe(RoutingDriver driver) throws InterruptedException {
    Deployment deployment = driver.getDeployment();
    StringBuilder outcome = new StringBuilder();
    List<String> stages = new ArrayList<>();
    try {
      commitWrites(driver, outcome);
      driver.getClock().sleepNanos(SLEEP.toNanos());
      addStage(stages, outcome, deployment);
      if (deployment.getSpec().faults().stream()
          .anyMatch(fault -> fault.isDiskFault() || fault == FaultType.KILL)) {
        driver.changeNodeState(1, NodeState.KILLED);
        driver.changeNodeState(1, NodeState.RUNNING);
        if (driver.awaitReadiness(1, TIMEOUT)) {
          commitWrites(driver, outcome);
        }
      }
    } catch (TargetFailureException e) {
      outcome.append("failure ");
    }
    addStage(stages, outcome, deployment);
    return stages;
  }

  private static void addStage(List<String> stages, StringBuilder outcome, Deployment deployment) {
    String traceHash = deployment.getTraceHash();
    if (traceHash != null) {
      stages.add(outcome + traceHash);
    }
  }

  private static void commitWrites(RoutingDriver driver, StringBuilder outcome)
      throws InterruptedException {
    for (int node = 1; node <= driver.getDeployment().getNodeCount(); node++) {
      outcome
          .append(driver.awaitOverwrite(node, new Request(Verb.PUT, "~probe:s", "1"), TIMEOUT))
          .append(' ');
    }
  }
}

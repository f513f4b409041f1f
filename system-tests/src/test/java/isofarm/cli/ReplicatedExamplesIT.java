package isofarm.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import isofarm.checker.Checker;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.execution.replay.Replay;
import isofarm.execution.replay.ReplayObserver;
import isofarm.execution.replay.ScheduleReplay;
import isofarm.history.proof.Anomaly;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.target.Instance;
import isofarm.target.Target;
import isofarm.target.Targets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;

/** The etcd and MongoDB examples, under the fault that separates each from its positive control. */
class ReplicatedExamplesIT {
  private static final Path EXAMPLES = IsofarmProcess.ROOT.resolve("examples");
  private static final int RECOVERY_TIMEOUT_MILLIS = 120_000;

  /** A control needs further attempts if another node leads, or if an election intervenes. */
  private static final int MAX_CONTROL_ATTEMPTS = 30;

  private final List<Step> schedule = new ArrayList<>();
  private Campaign campaign;
  private List<Step> lastSteps;
  private int lastSession;

  @Test
  void isolatedEtcdMemberServesStaleLocalRead() throws Exception {
    assertThat(findAnomalies("etcd-local-reads", MAX_CONTROL_ATTEMPTS, this::readOnIsolatedNode))
        .containsExactly("stale-read-realtime");
  }

  @Test
  void isolatedEtcdMemberServesNoStaleLinearizableRead() throws Exception {
    assertThat(findAnomalies("etcd", 1, this::readOnIsolatedNode)).isEmpty();
    assertSessionFailed(2);
  }

  @Test
  void mongodbFailoverLosesUnreplicatedCommit() throws Exception {
    assertThat(findAnomalies("mongodb-w1", MAX_CONTROL_ATTEMPTS, this::writeOnIsolatedNode))
        .containsExactly("lost-commit");
  }

  @Test
  void mongodbFailoverLosesNoMajorityCommit() throws Exception {
    assertThat(findAnomalies("mongodb", 1, this::writeOnIsolatedNode)).isEmpty();
    assertSessionFailed(1);
  }

  private void assertSessionFailed(int session) {
    assertThat(lastSteps)
        .anyMatch(step -> step.session() == session && step.reply() instanceof Reply.Failure);
  }

  private void readOnIsolatedNode(String key, int node) {
    changeLinks(node, (from, to) -> new Action.Stall(from, to, 0));
    addAction(new Action.AwaitRecovery(node % 3 + 1, RECOVERY_TIMEOUT_MILLIS));
    addTransaction(node % 3 + 1, "PUT " + key + " 1");
    addTransaction(node, "GET " + key);
    changeLinks(node, Action.Heal::new);
  }

  private void writeOnIsolatedNode(String key, int node) {
    addAction(new Action.AwaitRecovery(node, RECOVERY_TIMEOUT_MILLIS));
    changeLinks(node, (from, to) -> new Action.Stall(from, to, 0));
    addTransaction(node, "APPEND " + key + " 1,");
    addAction(new Action.Kill(node));
    changeLinks(node, Action.Reset::new);
    addAction(new Action.AwaitRecovery(node % 3 + 1, RECOVERY_TIMEOUT_MILLIS));
    addAction(new Action.Start(node));
    addAction(new Action.AwaitRecovery(node, RECOVERY_TIMEOUT_MILLIS));
    addTransaction(node, "PUT later-" + key + " 1");
    addAction(new Action.Quiesce(500));
    addTransaction(node, "GET later-" + key, "GET " + key);
  }

  /** Runs {@code scenario} on a new key and on each node in turn, until it shows an anomaly. */
  private List<String> findAnomalies(
      String example, int maxAttempts, ObjIntConsumer<String> scenario)
      throws InterruptedException {
    campaign = readExample(example);
    try (Target target = Targets.openTemporaryTarget(campaign.target());
        Instance instance = target.startInstance()) {
      List<Anomaly> anomalies = List.of();
      for (int attempt = 0; attempt < maxAttempts && anomalies.isEmpty(); attempt++) {
        schedule.clear();
        scenario.accept("key" + attempt, attempt % 3 + 1);
        Replay replay = ScheduleReplay.replaySchedule(instance, schedule, ReplayObserver.NONE);
        assertThat(replay.failures()).isEmpty();
        lastSteps = replay.steps();
        anomalies = Checker.checkSteps(replay.steps(), campaign.model()).anomalies();
      }
      return anomalies.stream().map(Anomaly::anomaly).toList();
    }
  }

  /** A missing server or shim fails the test in CI, and skips it elsewhere. */
  private static Campaign readExample(String example) {
    Campaign campaign = CampaignFile.readCampaign(EXAMPLES.resolve(example + ".yaml"));
    assumeTrue(
        System.getenv("CI") != null
            || (Files.exists(Path.of(campaign.target().env().get("SERVER_PROGRAM")))
                && Files.exists(
                    EXAMPLES
                        .resolve(campaign.target().command().get(0))
                        .resolveSibling("build/lib"))),
        "the server of " + example + " is not installed, or its shim is not built");
    return campaign;
  }

  private void changeLinks(int node, BiFunction<Integer, Integer, Action> change) {
    for (int peer : List.of(node % 3 + 1, (node + 1) % 3 + 1)) {
      addAction(change.apply(node, peer));
      addAction(change.apply(peer, node));
    }
  }

  private void addAction(Action action) {
    schedule.add(new Step(action.hasSession() ? lastSession : 0, action, Reply.OK, 0));
  }

  private void addTransaction(int node, String... operations) {
    lastSession++;
    addAction(new Action.Connect(node));
    addAction(Request.parseWords(List.of("BEGIN", campaign.isolation().toString()), 0));
    for (String operation : operations) {
      addAction(Request.parseWords(List.of(operation.split(" ", -1)), 0));
    }
    addAction(Request.COMMIT);
  }
}

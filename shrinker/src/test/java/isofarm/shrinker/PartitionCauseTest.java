package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.checker.Checker;
import isofarm.config.ConsistencyModel;
import isofarm.config.IsolationLevel;
import isofarm.execution.replay.Replay;
import isofarm.history.finding.Counterexample;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Classifies stale reads of a scripted replica that a partition or a kill separates from its
 * primary.
 */
class PartitionCauseTest {
  private static final String WRITER = "1 BEGIN; 1 PUT x 1; 1 COMMIT; ";
  private static final String REUSING_READER =
      "2 BEGIN; 2 COMMIT; " + WRITER + "stall; 2 BEGIN; reset; 2 GET x; 2 COMMIT";
  private static final String WAITING_READER =
      WRITER + "stall; 2 BEGIN; sleep; reset; 2 GET x; 2 COMMIT";

  private enum Defect {
    /**
     * A BEGIN in a partition takes an empty snapshot, at once in a used session, or in 1 s. After a
     * kill it does so at once, until the primary has recovered.
     */
    STALE_SNAPSHOT,
    STALE_SNAPSHOT_OF_USED_SESSION,
    /** A fault loses the earlier commits for good. */
    LOST_COMMIT
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        REUSING_READER,
        WAITING_READER,
        WRITER + "stall; 2 BEGIN; sleep; 2 GET x; 2 COMMIT"
      })
  void formsOfAStaleSnapshotHaveOneKey(String script) throws Exception {
    assertThat(computeKey(script, Defect.STALE_SNAPSHOT))
        .isEqualTo("wrong-version+unreachable-node+read-during-fault");
  }

  @Test
  void bugThatNeedsAUsedSessionKeepsThatCondition() throws Exception {
    assertThat(computeKey(REUSING_READER, Defect.STALE_SNAPSHOT_OF_USED_SESSION))
        .isEqualTo("wrong-version+unreachable-node+read-during-fault+reused-session");
  }

  @Test
  void lostCommitNeedsNoBeginDuringTheFault() throws Exception {
    assertThat(computeKey(WAITING_READER, Defect.LOST_COMMIT))
        .isEqualTo("wrong-version+unreachable-node");
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "kill; start"})
  void staleSnapshotHasOneKeyUntilThePrimaryHasRecovered(String faults) throws Exception {
    String script = WRITER + faults + "; connect; 2 BEGIN; 2 GET x; 2 COMMIT";

    assertThat(computeKey(script, Defect.STALE_SNAPSHOT))
        .isEqualTo("wrong-version+fault:kill+read-during-fault");
    assertThat(computeKey(script, Defect.LOST_COMMIT)).isEqualTo("wrong-version+fault:kill");
  }

  /** The session's request waits for the start of its own node. */
  @Test
  void readOnTheRestartedNodeIsNotDuringTheFault() throws Exception {
    assertThat(
            computeKey(WRITER + "kill; start; 2 BEGIN; 2 GET x; 2 COMMIT", Defect.STALE_SNAPSHOT))
        .isEqualTo("wrong-version+fault:kill");
  }

  private static String computeKey(String script, Defect defect) throws InterruptedException {
    ConsistencyModel model = ConsistencyModel.STRICT_SERIALIZABLE;
    List<Step> history = replaySchedule(parseSchedule(script), defect).steps();
    return new CauseClassifier(
            model,
            IsolationLevel.SERIALIZABLE,
            InMemoryBuild.withBugs(Bug.LOST_UPDATE).startInstance().getInfo())
        .classifyCounterexample(
            new Counterexample(history, Checker.checkSteps(history, model).anomalies().get(0)),
            new SynchronousReplayer((steps, mode) -> replaySchedule(steps, defect)))
        .key();
  }

  private static List<Step> parseSchedule(String script) {
    List<Step> steps = new ArrayList<>(List.of(new Step(0, new Action.Seed(1), Reply.OK, 0)));
    for (String statement : script.split("; ", -1)) {
      steps.add(
          switch (statement) {
            case "stall" -> new Step(0, new Action.Stall(1, 2, 0), Reply.OK, 0);
            case "reset" -> new Step(0, new Action.Reset(1, 2), Reply.OK, 0);
            case "kill" -> new Step(0, new Action.Kill(1), Reply.OK, 0);
            case "start" -> new Step(0, new Action.Start(1), Reply.OK, 0);
            case "connect" -> new Step(2, new Action.Connect(2), Reply.OK, 0);
            case "sleep" -> new Step(0, new Action.Sleep(1000), Reply.OK, 0);
            default -> {
              List<Step> parsed = Scripts.parseScript(statement, IsolationLevel.SERIALIZABLE);
              yield parsed.get(parsed.size() - 1);
            }
          });
    }
    return steps;
  }

  private static Replay replaySchedule(List<Step> schedule, Defect defect) {
    Map<String, String> values = new HashMap<>();
    Map<Integer, Map<String, String>> writesBySession = new HashMap<>();
    Set<Integer> waitingSessions = new HashSet<>();
    Set<Integer> staleSessions = new HashSet<>();
    List<Step> steps = new ArrayList<>();
    boolean isStalled = false;
    boolean isRecovered = true;
    for (Step step : schedule) {
      Reply reply = Reply.OK;
      int session = step.session();
      if (step.action().startsFault() && defect == Defect.LOST_COMMIT) {
        values.clear();
      } else if (step.action() instanceof Action.Kill) {
        isRecovered = false;
      } else if (step.action() instanceof Action.AwaitRecovery) {
        isRecovered = true;
      } else if (step.action() instanceof Action.LinkAction) {
        isStalled = step.action().startsFault();
        waitingSessions.clear();
      } else if (step.action() instanceof Action.Sleep sleep
          && sleep.millis() >= 1000
          && defect == Defect.STALE_SNAPSHOT) {
        staleSessions.addAll(waitingSessions);
      } else if (step.hasVerb(Verb.BEGIN)) {
        boolean isUsed = writesBySession.put(session, new HashMap<>()) != null;
        staleSessions.remove(session);
        if (!isRecovered) {
          staleSessions.add(session);
        } else if (isStalled) {
          (isUsed ? staleSessions : waitingSessions).add(session);
        }
      } else if (step.hasVerb(Verb.COMMIT)) {
        values.putAll(writesBySession.get(session));
      } else if (step.action() instanceof Request request && request.verb().isOperation()) {
        Map<String, String> writes = writesBySession.get(session);
        String key = request.first();
        String value =
            writes.getOrDefault(key, staleSessions.contains(session) ? null : values.get(key));
        if (request.verb().isRead()) {
          reply = value == null ? Reply.NIL : new Reply.Value(value);
        } else {
          boolean keepsValue = request.verb() == Verb.APPEND && value != null;
          writes.put(key, (keepsValue ? value : "") + request.second());
        }
      }
      steps.add(new Step(session, step.action(), reply, 0));
    }
    return new Replay(steps, IntStream.range(0, steps.size()).toArray(), -1, List.of(), true, "");
  }
}

package isofarm.shrinker;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.execution.replay.QuietPeriods;
import isofarm.execution.replay.Replay;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.standin.engine.Bug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Shrinks a lost commit of a store that drops the appends of a transaction with a scan, and shows
 * other appends late, in virtual time. The statement timeout is 10 s.
 */
class LateWriteShrinkTest {
  private final InMemoryBuild engine = InMemoryBuild.withBugs(Bug.LOST_UPDATE);
  private Verb triggerVerb = Verb.SCAN;
  private String lostKey = "x";
  private boolean missesFullWaits;
  private int fullWaitCount;

  private record Write(Request request, long visibleMillis) {}

  @Test
  void caseKeepsTheTriggerOfTheLoss() throws Exception {
    List<Step> steps = shrinkLoss(4_000);

    assertThat(steps).anyMatch(step -> step.hasVerb(Verb.SCAN));
    assertThat(engine.findAnomalies(replayOnStore(steps, 4_000, false).steps())).isEmpty();
  }

  @Test
  void caseKeepsATriggerThatHasOnlyTheVerbsOfALateWrite() throws Exception {
    triggerVerb = Verb.GET;
    List<Step> steps = shrinkLoss(4_000);

    assertThat(engine.findAnomalies(replayOnStore(steps, 4_000, true).steps())).isNotEmpty();
    assertThat(engine.findAnomalies(replayOnStore(steps, 4_000, false).steps())).isEmpty();
  }

  @Test
  void caseKeepsAKeyThatTheLossNeeds() throws Exception {
    triggerVerb = Verb.APPEND;
    lostKey = "x".repeat(40);
    List<Step> steps = shrinkLoss(4_000);

    assertThat(engine.findAnomalies(replayOnStore(steps, 4_000, true).steps())).isNotEmpty();
    assertThat(engine.findAnomalies(replayOnStore(steps, 4_000, false).steps())).isEmpty();
  }

  @Test
  void lossWithoutLagWaitsForTheTimeoutAtMostTwice() throws Exception {
    List<Step> steps = shrinkLoss(0);

    assertThat(steps).anyMatch(step -> step.hasVerb(Verb.SCAN));
    assertThat(steps).extracting(Step::action).contains(new Action.Quiesce(2_000));
    assertThat(fullWaitCount).isBetween(1, 2);
  }

  @Test
  @ExpectedToFail(value = "proofs-1", withExceptions = AssertionError.class)
  void lossWithLagWaitsForTheTimeoutAtMostTenTimes() throws Exception {
    var unused = shrinkLoss(4_000);

    assertThat(fullWaitCount).isLessThanOrEqualTo(10);
  }

  @Test
  void lossThatMissesEachConfirmationKeepsItsCase() throws Exception {
    missesFullWaits = true;

    assertThat(shrinkLoss(0)).extracting(Step::action).contains(new Action.Quiesce(2_000));
  }

  private List<Step> shrinkLoss(int lagMillis) throws InterruptedException {
    List<Step> schedule =
        Scripts.parseScript(
            "1 GET w; 1 SCAN a b; 1 APPEND %s 1,; 1 PUT z 1; 1 COMMIT; 1 PUT y 1; 1 COMMIT"
                .formatted(lostKey),
            engine.getIsolation());
    schedule.add(new Step(0, new Action.Quiesce(2_000), Reply.OK, 0));
    schedule.addAll(
        Scripts.parseScript("2 GET y; 2 GET " + lostKey + "; 2 COMMIT", engine.getIsolation()));
    List<Step> history = replayOnStore(schedule, lagMillis, true).steps();
    SynchronousReplayer replayer =
        new SynchronousReplayer(
            (steps, mode) ->
                mode == ReplayMode.ACCELERATED
                    ? QuietPeriods.restoreWaits(
                        steps, replayOnStore(QuietPeriods.removeWaits(steps), lagMillis, true))
                    : replayOnStore(steps, lagMillis, !(missesFullWaits && hasFullWait(steps))));
    return engine
        .createShrinker(engine.createClassifier(), replayer, ShrinkListener.NONE)
        .shrinkFinding(new Counterexample(history, engine.findAnomalies(history).get(0)), null)
        .orElseThrow()
        .schedule()
        .counterexample()
        .steps();
  }

  private static boolean hasFullWait(List<Step> steps) {
    return steps.stream().anyMatch(step -> step.action().equals(new Action.Quiesce(10_000)));
  }

  private Replay replayOnStore(List<Step> schedule, int lagMillis, boolean hasDefect) {
    List<Write> committed = new ArrayList<>();
    Map<Integer, List<Request>> requestsBySession = new HashMap<>();
    List<Step> steps = new ArrayList<>();
    long nowMillis = 0;
    for (Step step : schedule) {
      List<Request> own =
          requestsBySession.computeIfAbsent(step.session(), unused -> new ArrayList<>());
      Reply reply = Reply.OK;
      if (step.action() instanceof Action.Delay delay) {
        nowMillis += delay.millis();
        fullWaitCount += delay.equals(new Action.Quiesce(10_000)) ? 1 : 0;
      } else if (step.hasVerb(Verb.BEGIN)) {
        own.clear();
      } else if (step.hasVerb(Verb.COMMIT)) {
        boolean dropsAppends =
            hasDefect && own.stream().anyMatch(each -> each.verb() == triggerVerb);
        for (Request request : own) {
          if (request.verb() != Verb.APPEND) {
            committed.add(new Write(request, nowMillis));
          } else if (!dropsAppends || request.first().length() < lostKey.length()) {
            committed.add(new Write(request, nowMillis + lagMillis));
          }
        }
      } else if (step.isOperation()) {
        own.add(step.request());
        reply = executeOperation(step.request(), committed, nowMillis, own);
      }
      steps.add(new Step(step.session(), step.action(), reply, 0));
    }
    return new Replay(steps, IntStream.range(0, steps.size()).toArray(), -1, List.of(), true, "");
  }

  private static Reply executeOperation(
      Request request, List<Write> committed, long nowMillis, List<Request> own) {
    List<Request> visible = new ArrayList<>();
    committed.stream()
        .filter(write -> write.visibleMillis <= nowMillis)
        .forEach(write -> visible.add(write.request));
    visible.addAll(own);
    Map<String, String> rows = new TreeMap<>();
    for (Request each : visible) {
      if (each.verb().carriesValue() && request.coversKey(each.first())) {
        rows.merge(
            each.first(),
            each.second(),
            (old, text) -> each.verb() == Verb.APPEND ? old + text : text);
      }
    }
    if (request.verb() == Verb.SCAN) {
      List<String> cells = new ArrayList<>();
      rows.forEach((key, value) -> cells.addAll(List.of(key, value)));
      return new Reply.Rows(cells);
    } else if (request.verb().isRead()) {
      return rows.isEmpty() ? Reply.NIL : new Reply.Value(rows.get(request.first()));
    }
    return Reply.OK;
  }
}

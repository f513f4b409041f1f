package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import isofarm.config.FaultType;
import isofarm.execution.TestTargets;
import isofarm.history.run.ReplayMode;
import isofarm.history.step.Action;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Rotation;
import isofarm.history.step.ScanOptions;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.sandbox.Sandbox;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.NodeState;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.routing.LeaderProbe;
import isofarm.target.routing.RoutingDriver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Replays schedules on the replicated stand-in, whose leaders differ from those of the recording.
 */
class RoleReplayTest {
  private static final int TIMEOUT_MILLIS = (int) TestTargets.LONG_TIMEOUT.toMillis();

  @TempDir private Path directory;

  private Target openCluster(String election) throws Exception {
    return Targets.openTarget(
        TestTargets.createStandinSpec(
                "--engine replicated --node {node} --peer-port {port:peer} --peers {proxies:peer} --election "
                    + election)
            .withNodesAndFaults(3, List.of(FaultType.KILL, FaultType.PAUSE, FaultType.PARTITION)),
        directory);
  }

  private static int findLeader(Instance instance) throws InterruptedException {
    return new LeaderProbe((RoutingDriver) instance.getDriver())
        .findLeader(TestTargets.LONG_TIMEOUT);
  }

  private static List<Step> parseSteps(String text) {
    return TestTargets.parseSteps(text.replace(';', '\n'));
  }

  private static Step createStep(Action action) {
    return new Step(0, action, Reply.OK, 0);
  }

  @Test
  void faultHitsTheActualLeaderAndRecordingKeepsTheScheduleNumbers() throws Exception {
    try (Target target = openCluster("single");
        Instance instance = target.startInstance()) {
      int leader = findLeader(instance);
      assertThat(leader).isBetween(1, 3);
      int recordedLeader = leader % 3 + 1;
      List<Step> steps =
          List.of(
              createStep(new Action.AwaitLeader(recordedLeader, TIMEOUT_MILLIS)),
              createStep(new Action.Kill(recordedLeader)));
      Replay replay = ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE);
      assertThat(replay.steps()).isEqualTo(steps);
      assertThat(((RoutingDriver) instance.getDriver()).getDeployment().getNodeState(leader))
          .isEqualTo(NodeState.KILLED);
      assertThat(replay.targetLog())
          .contains("[node %d, started with {node} = %d]".formatted(recordedLeader, leader));
      assertThat(findLeader(instance)).isNotIn(LeaderProbe.NO_LEADER, leader);
    }
  }

  /** A failure can need such a commit, and no removal shows whether it does. */
  @Test
  @ExpectedToFail(value = "probe-hides-step", withExceptions = AssertionError.class)
  void replayCommitsOnlyTheWritesOfItsRequests() throws Exception {
    try (Target target = openCluster("single");
        Instance instance = target.startInstance()) {
      List<Step> steps =
          new ArrayList<>(List.of(createStep(new Action.AwaitLeader(1, TIMEOUT_MILLIS))));
      steps.addAll(parseSteps("1 BEGIN serializable;1 GET ~probe:leader:1:0;1 COMMIT"));

      assertThat(ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE).steps())
          .filteredOn(Step::isOperation)
          .extracting(Step::reply)
          .containsExactly(Reply.NIL);
    }
  }

  /** The probe's keys lie between {@code b} and {@code ~z}. */
  @ParameterizedTest
  @CsvSource({"false, 3, a 1 b 2 ~y 3", "false, 9, a 1 b 2 ~y 3", "true, 2, ~y 3 b 2"})
  void rowsOfProbesDoNotCountAgainstTheLimitOfAScan(boolean isReverse, int limit, String expected)
      throws Exception {
    try (Target target = openCluster("single");
        Instance instance = target.startInstance()) {
      List<Step> steps =
          new ArrayList<>(List.of(createStep(new Action.AwaitLeader(1, TIMEOUT_MILLIS))));
      steps.addAll(parseSteps("1 BEGIN serializable;1 PUT a 1;1 PUT b 2"));
      steps.add(new Step(1, new Request(Verb.PUT, "~y", "3"), Reply.OK, 0));
      Request scan =
          new Request(Verb.SCAN, "a", "~z").withScanOptions(new ScanOptions(isReverse, limit));
      steps.add(new Step(1, scan, Reply.OK, 0));

      assertThat(ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE).steps())
          .filteredOn(step -> step.hasVerb(Verb.SCAN))
          .extracting(Step::reply)
          .containsExactly(new Reply.Rows(List.of(expected.split(" ", -1))));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void sandboxCommitsProbesUnlessItsSeedStepSkipsThem(boolean skipsProbes, boolean hasProbeKey)
      throws Exception {
    assumeThat(Sandbox.findUnavailabilityCause()).isEmpty();
    List<Step> steps =
        new ArrayList<>(
            List.of(
                createStep(new Action.Seed(1, List.of(), skipsProbes)),
                createStep(new Action.Sleep(2_000))));
    steps.addAll(parseSteps("1 BEGIN serializable;1 GET x -> nil;1 COMMIT"));
    steps.set(3, new Step(1, new Request(Verb.GET, "~probe:0:0", ""), Reply.NIL, 0));
    try (Target target = openCluster("single");
        InstancePool pool = new InstancePool(target, 0);
        LocalReplayer replayer = new LocalReplayer(pool, 1)) {
      assertThat(replayer.runReplay(steps, ReplayMode.FRESH).steps())
          .filteredOn(Step::isOperation)
          .extracting(Step::reply)
          .containsExactly(hasProbeKey ? new Reply.Value("1") : Reply.NIL);
    }
  }

  @Test
  void leaderForEachShardIsNoLeader() throws Exception {
    try (Target target = openCluster("fixed");
        Instance instance = target.startInstance()) {
      // The node that starts first leads all shards until it has transferred them.
      int leader = findLeader(instance);
      for (int attempt = 0; attempt < 100 && leader != LeaderProbe.NO_LEADER; attempt++) {
        leader = findLeader(instance);
      }
      assertThat(leader).isEqualTo(LeaderProbe.NO_LEADER);
    }
  }

  @Test
  void secondLeaderTakesLaterStepsButFaultEndsWhereItStarted() {
    List<Action> actions =
        List.of(
            new Action.Connect(1),
            new Action.AwaitLeader(1, 0),
            new Action.Stall(1, 2, 0),
            new Action.AwaitLeader(2, 0),
            new Action.Kill(2),
            new Action.Heal(1, 2));
    RoleMapping roles = new RoleMapping(actions.stream().map(RoleReplayTest::createStep).toList());
    Iterator<Integer> leaders = List.of(3, 1).iterator();
    roles.acceptLeaderFinder(timeoutMillis -> leaders.next());
    assertThat(roles.measureInitialLeader()).isTrue();
    assertThat(
            IntStream.range(0, actions.size())
                .mapToObj(index -> roles.mapAction(actions.get(index), index)))
        .containsExactly(
            new Action.Connect(3),
            new Action.AwaitLeader(3, 0),
            new Action.Stall(3, 2, 0),
            new Action.AwaitLeader(1, 0),
            new Action.Kill(1),
            new Action.Heal(3, 2));
  }

  @ParameterizedTest
  @CsvSource({
    "0 stall 1 2; 0 stall 1 3, 3, false",
    "0 stall 1 2; 0 stall 1 3; 0 stall 2 1, 3, true",
    "0 stall 1 2, 1, false",
    "1 connect 2; 0 kill 1; 1 BEGIN, 3, true",
    "1 connect 2; 0 kill 1; 1 BEGIN, 2, false"
  })
  void electionIsRepeatedOnlyIfItsWinnerCanMatter(String text, int actualLeader, boolean expected) {
    IntFunction<List<Step>> createSteps =
        leader ->
            Stream.of(
                    List.of(createStep(new Action.AwaitLeader(1, 0))),
                    parseSteps(text),
                    List.of(createStep(new Action.AwaitLeader(leader, 0))))
                .flatMap(List::stream)
                .toList();
    List<Step> steps = createSteps.apply(actualLeader);
    Replay replay =
        new Replay(steps, IntStream.range(0, steps.size()).toArray(), -1, List.of(), true, "");
    assertThat(RotationRunner.hasDifferentWinner(createSteps.apply(2), replay)).isEqualTo(expected);
    assertThat(RotationRunner.hasElectionUnderPartialPartition(steps))
        .isEqualTo(text.contains("stall 2 1"));
  }

  /** Only a repetition that reads on node 2, which has lost the key, gets the recorded reply. */
  @Test
  void rotationRepeatsOnOtherNodesUntilRepliesMatch() throws Exception {
    try (Target target =
            Targets.openTarget(
                TestTargets.createMirrorSpec(3, TestTargets.LONG_TIMEOUT, "volatile"), directory);
        Instance instance = target.startInstance()) {
      ScheduleReplay.replaySchedule(
          instance,
          parseSteps("1 BEGIN; 1 PUT x 1; 1 PUT _1_x 1; 1 PUT _2_x 1; 1 COMMIT; 0 kill 2"),
          ReplayObserver.NONE);
      assertThat(((RoutingDriver) instance.getDriver()).closeSessionsAndEndFaults()).isTrue();
      List<Step> steps =
          new Rotation(parseSteps("1 connect 3; 1 BEGIN; 1 GET x -> nil"), new Action.Rotate(12, 3))
              .toSchedule();
      Replay replay = ScheduleReplay.replaySchedule(instance, steps, ReplayObserver.NONE);
      assertThat(replay.steps()).isEqualTo(steps);
      assertThat(replay.listTraces()).extracting(Repetitions.Trace::count).containsExactly(2, 1);
    }
  }
}

package isofarm.search;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.config.Campaign;
import isofarm.config.FaultTolerance;
import isofarm.config.FaultType;
import isofarm.config.SessionRange;
import isofarm.execution.FaultState;
import isofarm.execution.Release;
import isofarm.execution.StatementSource;
import isofarm.history.run.RunFeedback;
import isofarm.history.step.Action;
import isofarm.history.step.FaultNames;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.SessionState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs outages against a target that blocks, pauses and aborts statements at random. */
class FaultSourceTest {
  /** Asserts that each release is valid in the state of its session, node or link. */
  private static final class ProtocolMonitor implements FaultState {
    final List<Release> releases = new ArrayList<>();
    final Set<String> activeFaults = new HashSet<>();
    int killAtPausePointCount;
    int waitBesideIdleTransactionCount;
    int peakFaultyNodeCount;
    int peakConnectionCount;
    int peakRacedCommitCount;
    final RunGenerator generator;
    private final Set<Integer> stoppedNodes = new HashSet<>();
    private final Set<Integer> racingSessions = new TreeSet<>();
    private long clockMillis;
    private final StatementSource source;
    private final int nodeCount;
    private final boolean isSandboxed;
    private final boolean hasLeader;
    private final SplittableRandom random;
    private final Map<Integer, Integer> nodesBySession = new HashMap<>();
    private final Map<Integer, SessionState> openSessions = new TreeMap<>();
    private final Set<Integer> blockedSessions = new TreeSet<>();

    ProtocolMonitor(int nodeCount, List<FaultType> faults, long seed) {
      this(nodeCount, faults, seed, new FaultTolerance(), "batch");
    }

    ProtocolMonitor(
        int nodeCount,
        List<FaultType> faults,
        long seed,
        FaultTolerance tolerance,
        String... disabledFeatures) {
      this(new SplittableRandom(7), nodeCount, faults, seed, tolerance, disabledFeatures);
    }

    /** {@code random} decides the target's replies. */
    ProtocolMonitor(
        SplittableRandom random,
        int nodeCount,
        List<FaultType> faults,
        long seed,
        FaultTolerance tolerance,
        String... disabledFeatures) {
      this(/* isSandboxed= */ false, random, nodeCount, faults, seed, tolerance, disabledFeatures);
    }

    ProtocolMonitor(
        boolean isSandboxed,
        SplittableRandom random,
        int nodeCount,
        List<FaultType> faults,
        long seed,
        FaultTolerance tolerance,
        String... disabledFeatures) {
      this.isSandboxed = isSandboxed;
      hasLeader = isSandboxed && faults.equals(List.of(FaultType.PAUSE));
      this.random = random;
      this.nodeCount = nodeCount;
      Campaign campaign = SearchFixtures.createCampaign("portfolio", 0, 8_000, disabledFeatures);
      generator =
          SearchFixtures.createGenerator(
              campaign.withTarget(
                  campaign.target().withNodesAndFaults(nodeCount, faults, tolerance)),
              SearchFixtures.FULL_TARGET,
              seed);
      source = generator.getSource();
      source.acceptFaultState(this);
      for (Release release = source.chooseRelease();
          release != null || !blockedSessions.isEmpty();
          release = source.chooseRelease()) {
        if (release == null && !racingSessions.isEmpty()) {
          answerRacingSessions();
        } else if (release == null) {
          assertThat(activeFaults).as("faults during a wait without a timeout").isEmpty();
          if (openSessions.entrySet().stream()
              .anyMatch(
                  each ->
                      each.getValue().isInTransaction()
                          && !blockedSessions.contains(each.getKey()))) {
            waitBesideIdleTransactionCount++;
          }
          sendReply(blockedSessions.iterator().next(), Reply.OK);
        } else {
          releases.add(release);
          if (release.isRequest() && release.raced()) {
            racingSessions.add(release.session());
          }
          executeRelease(release.session(), release.action());
          if (!release.raced()) {
            answerRacingSessions();
          }
          clockMillis +=
              release.action() instanceof Action.Sleep sleep && !release.raced()
                  ? sleep.millis()
                  : 1;
          peakConnectionCount = Math.max(peakConnectionCount, openSessions.size());
        }
      }
    }

    private void answerRacingSessions() {
      racingSessions.stream()
          .filter(blockedSessions::contains)
          .forEach(session -> sendReply(session, Reply.OK));
      racingSessions.clear();
    }

    private void executeRelease(int session, Action action) {
      if (action instanceof Request request) {
        executeRequest(session, request);
      } else if (action instanceof Action.Connect connect) {
        assertThat(nodesBySession.put(session, connect.node())).isNull();
        openSessions.put(session, new SessionState());
      } else if (action instanceof Action.Disconnect) {
        closeSession(session);
      } else if (action.startsFault()) {
        assertThat(activeFaults.add(action.formatSubject())).isTrue();
      } else if (action instanceof Action.NodeAction || action instanceof Action.LinkAction) {
        assertThat(activeFaults.remove(action.formatSubject())).isTrue();
      }
      if (action instanceof Action.NodeAction fault) {
        stoppedNodes.add(fault.node());
        peakFaultyNodeCount = Math.max(peakFaultyNodeCount, stoppedNodes.size());
      } else if (action instanceof Action.AwaitRecovery && activeFaults.isEmpty()) {
        stoppedNodes.clear();
      }
      if (action instanceof Action.Kill kill) {
        peakRacedCommitCount = Math.max(peakRacedCommitCount, racingSessions.size());
        killAtPausePointCount +=
            openSessions.values().stream().anyMatch(SessionState::isPaused) ? 1 : 0;
        List.copyOf(openSessions.keySet()).stream()
            .filter(each -> nodesBySession.getOrDefault(each, 0) == kill.node())
            .forEach(this::closeSession);
      }
    }

    private void executeRequest(int session, Request request) {
      if (nodesBySession.putIfAbsent(session, 1) == null) {
        openSessions.put(session, new SessionState());
      }
      SessionState state = requireNonNull(openSessions.get(session), "the session is closed");
      assertThat(blockedSessions.add(session)).as("the session is idle").isTrue();
      assertThat(request.verb() == Verb.RESUME).isEqualTo(state.isPaused());
      if (!Set.of(Verb.RESUME, Verb.ROLLBACK).contains(request.verb())) {
        assertThat(state.isInTransaction())
            .as("%s", request)
            .isEqualTo(request.verb().isOperation() || request.verb() == Verb.COMMIT);
      }
      state.acceptRequest(request);
      if (racingSessions.contains(session)) {
        return;
      } else if (state.hasYieldsOn() && request.verb() == Verb.COMMIT) {
        sendReply(session, new Reply.Status("YIELD commit"));
      } else if (random.nextInt(30) > 0) {
        sendReply(
            session,
            request.verb().isOperation() && random.nextInt(50) == 0
                ? new Reply.Failure(random.nextBoolean() ? "ABORTED" : "ERR")
                : Reply.OK);
      }
    }

    private void closeSession(int session) {
      if (blockedSessions.contains(session)) {
        sendReply(session, Reply.CLOSED);
      }
      openSessions.remove(session);
    }

    private void sendReply(int session, Reply reply) {
      blockedSessions.remove(session);
      requireNonNull(openSessions.get(session)).acceptReply(reply);
      source.acceptReply(session, reply);
    }

    List<Action> listActions() {
      return releases.stream()
          .map(Release::action)
          .filter(action -> !(action instanceof Request))
          .toList();
    }

    @Override
    public boolean isSandboxed() {
      return isSandboxed;
    }

    @Override
    public int findLeader(int timeoutMillis) {
      return hasLeader
          ? IntStream.rangeClosed(1, nodeCount)
              .filter(node -> !activeFaults.contains(new Action.Pause(node).formatSubject()))
              .findFirst()
              .orElse(0)
          : 0;
    }

    @Override
    public long getClockMillis() {
      return clockMillis;
    }

    @Override
    public void awaitService(int node, int timeoutMillis) {
      clockMillis += 300;
    }

    @Override
    public int getNodeCount() {
      return nodeCount;
    }

    /** Each step sends three messages from node 1 to node 2, and none on another link. */
    @Override
    public long getMessageCount(int from, int to) {
      return from == 1 && to == 2 ? 3L * releases.size() : 0;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, KILL, kill",
    "1, PAUSE, pause",
    "2, KILL, kill",
    "3, POWER_LOSS, power-loss",
    "1, SLOW_DISK, hold-write hold-sync",
    "3, CLOCK, shift-clock",
    "3, PARTITION, stall",
    "5, PAUSE, pause"
  })
  void injectsOnlyTheListedFaultAndEndsIt(int nodeCount, FaultType type, String expectedNames) {
    ProtocolMonitor run = new ProtocolMonitor(nodeCount, List.of(type), nodeCount);

    assertThat(run.listActions())
        .filteredOn(Action::startsFault)
        .extracting(Action::getName)
        .containsOnly(expectedNames.split(" "));
    assertThat(run.activeFaults).isEmpty();
  }

  @Test
  void seedFixesTheFirstFaultOfEachLaterOutageWhateverTheReplies() {
    List<Action> first = listFirstFaults(1);
    List<Action> second = listFirstFaults(2);

    int count = Math.min(first.size(), second.size());
    assertThat(first.subList(1, count)).hasSizeGreaterThan(5).isEqualTo(second.subList(1, count));
  }

  @Test
  void firstOutagesOfARunAndOfConsecutiveSeedsCoverEachFault() {
    // With slow-disk, the hold of a task's sync can precede an outage's first fault.
    List<FaultType> types = List.copyOf(EnumSet.complementOf(EnumSet.of(FaultType.SLOW_DISK)));
    List<Action> firstFaults = new ArrayList<>();
    for (int seed = 40; seed < 40 + types.size(); seed++) {
      List<Action> faults = listFirstFaults(types, seed, 1);
      firstFaults.add(faults.get(0));

      assertThat(faults.stream().limit(types.size()))
          .extracting(fault -> FaultNames.findType(fault.getName()))
          .hasSizeGreaterThan(2)
          .doesNotHaveDuplicates();
    }
    assertThat(firstFaults)
        .extracting(fault -> FaultNames.findType(fault.getName()))
        .containsExactlyInAnyOrderElementsOf(types);
  }

  private static List<Action> listFirstFaults(long replySeed) {
    return listFirstFaults(List.of(FaultType.KILL, FaultType.PAUSE, FaultType.CLOCK), 1, replySeed);
  }

  private static List<Action> listFirstFaults(List<FaultType> types, long seed, long replySeed) {
    List<Action> faults = new ArrayList<>();
    boolean isRecovered = true;
    Set<String> activeSubjects = new HashSet<>();
    for (Action action :
        new ProtocolMonitor(
                new SplittableRandom(replySeed), 2, types, seed, new FaultTolerance(), "batch")
            .listActions()) {
      if (action.startsFault()) {
        if (isRecovered) {
          faults.add(action);
        }
        isRecovered = false;
        activeSubjects.add(action.formatSubject());
      } else if (action instanceof Action.NodeAction || action instanceof Action.LinkAction) {
        activeSubjects.remove(action.formatSubject());
      } else if (action instanceof Action.AwaitRecovery) {
        isRecovered = activeSubjects.isEmpty();
      }
    }
    return faults;
  }

  @Test
  void placesFaultsAtPausePointsAndBetweenTheMessagesOfUsedLinks() {
    ProtocolMonitor run = new ProtocolMonitor(3, List.of(FaultType.values()), 1);

    // One run has too few kills to include every placement.
    assertThat(IntStream.rangeClosed(1, 10))
        .anyMatch(
            seed ->
                new ProtocolMonitor(3, List.of(FaultType.values()), seed).killAtPausePointCount
                    > 0);
    assertThat(
            IntStream.rangeClosed(1, 10)
                .boxed()
                .flatMap(
                    seed ->
                        new ProtocolMonitor(3, List.of(FaultType.PARTITION), seed)
                            .listActions().stream()))
        .filteredOn(action -> action instanceof Action.Stall stall && stall.afterMessageCount() > 0)
        .extracting(Action::listNodes)
        .containsOnly(List.of(1, 2));
    assertThat(new ProtocolMonitor(3, List.of(FaultType.values()), 1).releases)
        .isEqualTo(run.releases);
  }

  @Test
  void killOfOneNodeInterruptsManyCommits() {
    assertThat(new ProtocolMonitor(1, List.of(FaultType.KILL), 1).peakRacedCommitCount)
        .isGreaterThan(4);
  }

  @ParameterizedTest
  @CsvSource({"1", "2", "3"})
  void stopsAtMostMaxFaultyNodesBetweenRecoveries(int limit) {
    assertThat(
            IntStream.range(0, 4)
                .map(
                    seed ->
                        new ProtocolMonitor(
                                3,
                                List.of(FaultType.KILL, FaultType.PAUSE),
                                seed,
                                new FaultTolerance(limit, false),
                                "batch")
                            .peakFaultyNodeCount)
                .max())
        .hasValue(limit);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "3, 1", "3, 3", "5, 2"})
  void sandboxedOutagesHaveLongSequencesOfFaultsWithinTheLimit(int nodeCount, int limit) {
    int peakFaultCount = 0;
    for (int seed = 0; seed < 4; seed++) {
      ProtocolMonitor run =
          new ProtocolMonitor(
              /* isSandboxed= */ true,
              new SplittableRandom(seed),
              nodeCount,
              List.of(FaultType.PAUSE, FaultType.CLOCK, FaultType.PARTITION),
              seed,
              new FaultTolerance(limit, false),
              "batch");
      assertThat(run.activeFaults).isEmpty();
      assertThat(run.peakFaultyNodeCount).isLessThanOrEqualTo(limit);
      int faultCount = 0;
      for (Action action : run.listActions()) {
        boolean endsOutage =
            action instanceof Action.AwaitRecovery await && await.timeoutMillis() >= 60_000;
        faultCount =
            endsOutage
                ? 0
                : faultCount
                    + (action instanceof Action.Resume || action instanceof Action.RestoreClock
                        ? 1
                        : 0);
        peakFaultCount = Math.max(peakFaultCount, faultCount);
      }
    }
    // An outage over ordinary rounds has at most three faults.
    assertThat(peakFaultCount).isGreaterThan(3);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void pauseMovesToTheNewLeaderUnlessThatExceedsTheLimit(int limit, boolean expectsMove) {
    ProtocolMonitor run =
        new ProtocolMonitor(
            /* isSandboxed= */ true,
            new SplittableRandom(1),
            3,
            List.of(FaultType.PAUSE),
            1,
            new FaultTolerance(limit, false),
            "batch");
    List<Action> move = List.of(new Action.Pause(2), new Action.Resume(1));

    assertThat(
            Collections.indexOfSubList(run.releases.stream().map(Release::action).toList(), move))
        .matches(index -> (index >= 0) == expectsMove);
    assertThat(run.peakFaultyNodeCount).isEqualTo(limit);
    assertThat(run.activeFaults).isEmpty();
  }

  @Test
  void keepsAStrictSessionLimit() {
    assertThat(
            new ProtocolMonitor(
                    3,
                    List.of(FaultType.values()),
                    1,
                    new FaultTolerance(),
                    "batch",
                    "extra-sessions")
                .peakConnectionCount)
        .isLessThanOrEqualTo(SessionRange.DEFAULT.maximum());
  }

  @Test
  void laterRunsGetTheTimeoutsThatTheFirstMeasured() {
    RunFeedback feedback =
        new ProtocolMonitor(3, List.of(FaultType.values()), 1)
            .generator.createFeedback(Duration.ofSeconds(1), Duration.ofSeconds(1));
    SearchGuide guide = new SearchGuide(SearchFixtures.createCampaign("portfolio", 0, 8_000));
    guide.acceptFeedback(guide.chooseParameters(1), feedback);
    assertThat(guide.chooseParameters(2).timeouts()).isNotNull().isEqualTo(feedback.timeouts());
  }

  @Test
  void withoutFaultsSessionsStillUseEveryNode() {
    assertThat(new ProtocolMonitor(3, List.of(), 1).listActions())
        .noneMatch(Action::startsFault)
        .contains(new Action.Connect(1), new Action.Connect(2), new Action.Connect(3));
  }

  /** The idle transaction could hold the lock, so the wait would end as a hang. */
  @Test
  void neverWaitsForReplyWhileOwnTransactionIsIdle() {
    assertThat(
            IntStream.range(0, 20)
                .map(
                    seed ->
                        new ProtocolMonitor(1, List.of(FaultType.PAUSE), seed)
                            .waitBesideIdleTransactionCount))
        .containsOnly(0);
  }

  @Test
  void neverWaitsForReplyWhileOwnTransactionIsIdleAtTheConnectionLimit() {
    for (int seed = 0; seed < 60; seed++) {
      ProtocolMonitor run =
          new ProtocolMonitor(
              seed % 2 == 0 ? 1 : 5,
              List.of(FaultType.PAUSE),
              seed,
              new FaultTolerance(),
              "batch",
              "extra-sessions");

      assertThat(run.waitBesideIdleTransactionCount).as("seed %d", seed).isZero();
    }
  }

  @Test
  void discardedDrawDoesNotCountTowardMaxFaultyNodes() {
    for (int seed = 0; seed < 40; seed++) {
      ProtocolMonitor run =
          new ProtocolMonitor(
              3,
              List.of(FaultType.PARTITION, FaultType.PAUSE),
              seed,
              new FaultTolerance(2, false),
              "batch");
      assertThat(run.peakFaultyNodeCount).isLessThanOrEqualTo(2);
    }
  }
}

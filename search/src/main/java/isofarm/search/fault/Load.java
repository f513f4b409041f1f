package isofarm.search.fault;

import static java.util.Objects.requireNonNull;

import isofarm.execution.StatementSource;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.search.fault.Connections.Connection;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The streams of a run: its main sequence of rounds, and the side rounds and probes of the current
 * outage.
 */
final class Load {
  /** The main stream gets at most this many steps to release what another statement waits for. */
  private static final int SETTLING_STEP_LIMIT = 200;

  final Script script = new Script();
  final Connections connections;
  final List<Integer> nodes;
  final List<Fault> activeFaults = new ArrayList<>();
  final RoundStream main;

  /** The unfinished side rounds. */
  final List<RoundStream> rounds = new ArrayList<>();

  /** The unfinished single transactions and tasks, which continue whenever they can. */
  private final List<RoundStream> programs = new ArrayList<>();

  private final List<RoundStream> heldPrograms = new ArrayList<>();
  private final SideRounds sideRounds;
  private final SeededRandom random;
  private boolean isMainFinished;
  private int closedReplyCount;

  Load(
      StatementSource mainSource,
      SideRounds sideRounds,
      int nodeCount,
      int connectionLimit,
      SeededRandom random) {
    this.sideRounds = sideRounds;
    this.random = random;
    nodes = IntStream.rangeClosed(1, nodeCount).boxed().toList();
    connections = new Connections(connectionLimit, script::emitRelease);
    main = createStream(mainSource, session -> 1 + session % nodeCount);
  }

  /**
   * A session whose node cannot answer uses the next one, as a client with a list of addresses
   * does.
   */
  private RoundStream createStream(StatementSource source, IntUnaryOperator placement) {
    return new RoundStream(
        source,
        connections,
        session -> {
          int node = placement.applyAsInt(session);
          List<Integer> answering = listNodesBelow(Fault.Effect.SUSPENDED);
          return answering.isEmpty() || answering.contains(node)
              ? node
              : answering.get(session % answering.size());
        });
  }

  /** Returns the nodes without an active fault that is at least as severe as {@code effect}. */
  List<Integer> listNodesBelow(Fault.Effect effect) {
    return activeFaults.isEmpty()
        ? nodes
        : nodes.stream()
            .filter(
                node ->
                    activeFaults.stream()
                        .noneMatch(
                            fault -> fault.node() == node && fault.effect().compareTo(effect) >= 0))
            .toList();
  }

  void recordFaultStart(Fault fault) {
    activeFaults.add(fault);
    if (fault.effect() == Fault.Effect.DOWN) {
      connections.recordKill(fault.node());
    }
  }

  /** Returns whether the active faults let a majority elect a leader and commit. */
  boolean hasWorkingMajority() {
    return 2 * listNodesBelow(Fault.Effect.ISOLATED).size() > nodes.size()
        && activeFaults.stream().noneMatch(fault -> fault.effect() == Fault.Effect.DEGRADED);
  }

  /** Returns one of the nodes that are most likely to have a quorum. */
  int drawHealthyNode() {
    return random.drawElement(
        Stream.of(Fault.Effect.values())
            .map(this::listNodesBelow)
            .filter(list -> !list.isEmpty())
            .findFirst()
            .orElse(nodes));
  }

  /**
   * Starts a side round unless connections are scarce. {@code nodeSupplier} places each of its
   * sessions.
   */
  Optional<RoundStream> startRound(UnaryOperator<Settings> adjustment, IntSupplier nodeSupplier) {
    if (connections.countAvailable() < SideRounds.SESSION_COUNT && !rounds.isEmpty()) {
      return Optional.empty();
    }
    Map<Integer, Integer> nodesBySession = new HashMap<>();
    RoundStream round =
        createStream(
            sideRounds.createRound(adjustment),
            session -> nodesBySession.computeIfAbsent(session, unused -> nodeSupplier.getAsInt()));
    rounds.add(round);
    return Optional.of(round);
  }

  /**
   * Sends {@code requests} to {@code node} until one blocks. Does nothing if no connection is
   * available.
   */
  void addProgram(int node, List<Request> requests) {
    addProgramStart(node, requests, 0).run();
  }

  /**
   * Sends {@code task} to {@code node}, racing with the next release, if a connection is available.
   */
  void addRacingTask(int node, Request task) {
    RoundStream program =
        new RoundStream(sideRounds.createProgram(List.of(task)), connections, session -> node);
    script.addInstruction(
        () -> {
          if (connections.countAvailable() > 0) {
            programs.add(program);
            advanceStream(program, true);
          }
        });
  }

  /**
   * Sends only the first {@code stepCount} of {@code requests}. The result adds the instructions
   * that send the rest.
   */
  Runnable addProgramStart(int node, List<Request> requests, int stepCount) {
    RoundStream program =
        new RoundStream(sideRounds.createProgram(requests), connections, session -> node);
    script.addInstruction(
        () -> {
          if (connections.countAvailable() > 0) {
            heldPrograms.add(program);
            script.addLoop(stepCount, () -> advanceStream(program, false));
          }
        });
    return () ->
        script.addInstruction(
            () -> {
              if (heldPrograms.remove(program)) {
                programs.add(program);
                script.addLoop(() -> advanceStream(program, false));
              }
            });
  }

  /** Continues the programs whose blocked statement has been answered. */
  void addProgramSteps() {
    script.addInstruction(
        () -> programs.forEach(program -> script.addLoop(() -> advanceStream(program, false))));
  }

  /** Releases the next step of {@code stream}, and returns whether there was one. */
  boolean advanceStream(RoundStream stream, boolean races) {
    if (stream.peekRelease() != null) {
      script.emitRelease(stream.takeRelease(races));
      return true;
    }
    if (stream.isFinished()) {
      closeStream(stream);
    }
    return false;
  }

  private void closeStream(RoundStream stream) {
    stream.closeConnections();
    rounds.remove(stream);
    programs.remove(stream);
    heldPrograms.remove(stream);
    isMainFinished |= stream == main;
  }

  boolean isMainFinished() {
    return isMainFinished;
  }

  /**
   * Releases one step of the main stream or else of a side stream that it may wait for, or waits
   * for replies. Returns false once it is exhausted.
   */
  boolean advanceMain() {
    if (!advanceStream(main, false)
        && !isMainFinished
        && !advanceSideStreams()
        && !awaitReplies()) {
      // Its own open transactions hold all connections.
      main.closeConnections();
    }
    return !isMainFinished;
  }

  /**
   * Releases one step of the main stream if it may hold a lock that another stream waits for, and
   * returns whether it did.
   */
  boolean advanceOpenMainTransactions() {
    return main.hasConnection(each -> each.state.isInTransaction() || each.state.isPaused())
        && advanceStream(main, false);
  }

  private boolean advanceSideStreams() {
    return listSideStreams().stream().anyMatch(stream -> advanceStream(stream, false));
  }

  /** Waits for a reply, and returns false if no statement is outstanding. */
  boolean awaitReplies() {
    boolean hasOutstanding = connections.countOutstanding(node -> true) > 0;
    if (hasOutstanding) {
      freeConnectionOrAwaitReplies();
    }
    return hasOutstanding;
  }

  /** Waits only if no stream lacks a connection to go on with its idle transactions. */
  void freeConnectionOrAwaitReplies() {
    List<RoundStream> starvedStreams =
        Stream.concat(Stream.of(main), listSideStreams().stream())
            .filter(RoundStream::lacksConnection)
            .toList();
    // A finished stream may just have freed connections.
    if (starvedStreams.stream()
        .noneMatch(stream -> script.hasRelease() || stream.freeConnection())) {
      script.awaitReplies();
    }
  }

  /** Lets the main stream finish its blocked and paused statements, which could hold a latch. */
  void addMainSettling() {
    script.addLoop(
        SETTLING_STEP_LIMIT,
        () ->
            main.hasConnection(each -> each.isOutstanding || each.state.isPaused())
                && advanceMain());
  }

  /** Releases one step of every side round at once, up to {@code stepCount} times. */
  void addUnscheduledSteps(int stepCount) {
    script.addLoop(
        stepCount,
        () -> {
          rounds.forEach(round -> script.addInstruction(() -> advanceStream(round, true)));
          script.addInstruction(script::endRace);
          return !rounds.isEmpty();
        });
  }

  /** Runs the side rounds and programs to their ends. No fault may be active. */
  void addCompletion() {
    addMainSettling();
    script.addLoop(
        () ->
            advanceSideStreams()
                || (listSideStreams().stream().anyMatch(RoundStream::isBlocked)
                    && (advanceOpenMainTransactions() || awaitReplies())));
    // The remaining streams wait for each other's connections.
    script.addInstruction(() -> listSideStreams().forEach(this::closeStream));
  }

  private List<RoundStream> listSideStreams() {
    return Stream.of(programs, heldPrograms, rounds).flatMap(List::stream).toList();
  }

  int getClosedReplyCount() {
    return closedReplyCount;
  }

  void acceptReply(int session, Reply reply) {
    closedReplyCount += reply.equals(Reply.CLOSED) ? 1 : 0;
    Connection connection = connections.getConnection(session);
    requireNonNull(connection.owner).acceptReply(connection, reply);
  }
}

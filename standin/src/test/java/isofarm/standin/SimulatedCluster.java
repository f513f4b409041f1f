package isofarm.standin;

import isofarm.shim.Feature;
import isofarm.standin.durable.DurableEngine;
import isofarm.standin.engine.Bug;
import isofarm.standin.engine.Engine;
import isofarm.standin.engine.EngineKind;
import isofarm.standin.replicated.Election;
import isofarm.standin.replicated.ReplicatedEngine;
import isofarm.standin.server.Database;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;

/** The nodes of a persistent engine in one thread, with simulated disks, links and time. */
final class SimulatedCluster {
  final List<Node> nodes = new ArrayList<>();
  final List<Link> links = new ArrayList<>();

  private final EngineKind engineKind;
  private final Set<Bug> bugs;
  private final Election election;
  private final SplittableRandom random = new SplittableRandom(0);

  /** A directed first-in first-out link. */
  static final class Link {
    final Node recipient;
    final Queue<byte[]> messages = new ArrayDeque<>();
    boolean isStalled;

    /** The number of messages that still pass although the link is stalled. */
    int passCount;

    Link(Node recipient) {
      this.recipient = recipient;
    }

    /** Returns whether a message was delivered, or dropped because its recipient is down. */
    boolean deliverMessage() {
      if (messages.isEmpty() || recipient.isPaused || (isStalled && passCount-- <= 0)) {
        return false;
      }
      byte[] message = messages.remove();
      recipient.runTask(() -> ((ReplicatedEngine) recipient.engine).receiveMessage(message));
      return true;
    }
  }

  /** A process with its disk. */
  final class Node {
    final MemoryDisk disk = new MemoryDisk();

    /** Null while the node is down. */
    Database database;

    boolean isPaused;

    private final int number = nodes.size() + 1;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private Engine engine;

    void startProcess() {
      try {
        engine =
            engineKind == EngineKind.DURABLE
                ? new DurableEngine(bugs, disk)
                : new ReplicatedEngine(
                    number,
                    election,
                    bugs,
                    disk,
                    (recipient, message) -> getLink(number, recipient).messages.add(message),
                    random);
        database = new Database(engineKind, engine, EnumSet.allOf(Feature.class), "test");
      } catch (MemoryDisk.CrashException e) {
        killProcess();
      }
    }

    /** Messages that a stalled link holds survive, and reach the next process. */
    void killProcess() {
      database = null;
      isPaused = false;
      tasks.clear();
    }

    void resumeProcess() {
      isPaused = false;
      runTask(() -> {});
    }

    void advanceTick() {
      if (!isPaused && engine instanceof ReplicatedEngine replicated) {
        runTask(replicated::advanceTick);
      }
    }

    /** Runs {@code task} in the node's process: now, on resumption, or never if it is down. */
    void runTask(Runnable task) {
      if (database != null) {
        tasks.add(task);
      }
      try {
        while (!isPaused && !tasks.isEmpty()) {
          tasks.remove().run();
          database.continueRunnableStatements();
        }
      } catch (MemoryDisk.CrashException e) {
        killProcess();
      }
    }
  }

  /** Starts the nodes, and lets them elect their leaders. */
  SimulatedCluster(EngineKind engineKind, Set<Bug> bugs) {
    this(engineKind, Election.FIXED, bugs);
  }

  SimulatedCluster(EngineKind engineKind, Election election, Set<Bug> bugs) {
    this.election = election;
    this.engineKind = engineKind;
    this.bugs = bugs;
    while (nodes.size() < (engineKind == EngineKind.DURABLE ? 1 : 3)) {
      nodes.add(new Node());
    }
    for (Node sender : nodes) {
      nodes.forEach(recipient -> links.add(new Link(recipient)));
      sender.startProcess();
    }
    advanceTime(3 * ReplicatedEngine.TICK_MILLIS);
  }

  Link getLink(int sender, int recipient) {
    return links.get((sender - 1) * nodes.size() + recipient - 1);
  }

  /** Delivers messages until none is deliverable. */
  void deliverMessages() {
    for (boolean hasDelivered = true; hasDelivered; ) {
      hasDelivered = false;
      for (Link link : links) {
        hasDelivered |= link.deliverMessage();
      }
    }
  }

  void advanceTime(int millis) {
    for (int tick = 0; tick < millis / ReplicatedEngine.TICK_MILLIS; tick++) {
      nodes.forEach(Node::advanceTick);
      deliverMessages();
    }
  }
}

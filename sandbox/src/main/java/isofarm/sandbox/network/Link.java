package isofarm.sandbox.network;

import static isofarm.sandbox.linux.Errno.ECONNRESET;
import static isofarm.sandbox.time.Nanos.MICROSECOND;

import isofarm.sandbox.schedule.Choices;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One direction of the network between two nodes. A <i>message</i> is the data of one write call.
 * TCP stays ordered and reliable under every fault except {@link #resetConnections}.
 */
public final class Link {
  private static final long MIN_LATENCY = 50 * MICROSECOND;
  private static final long MAX_LATENCY = 250 * MICROSECOND;
  private static final long NO_STALL = Long.MAX_VALUE;

  /** The packets that one TCP socket sends, which must stay in order. */
  static final class Flow {
    private long lastArrivalTime;
  }

  private final Network network;
  private final int source;
  private final int destination;
  private final Choices.Source choices;

  private final List<Runnable> heldDeliveries = new ArrayList<>();

  /** The number of messages that may still arrive. */
  private long countBeforeStall = NO_STALL;

  /** The number of messages that arrive before the one that {@link #delayMessage} holds. */
  private long countBeforeDelay = NO_STALL;

  /** The connection of the delayed message. */
  private @Nullable Flow heldFlow;

  private long messageCount;
  private long byteCount;

  Link(Network network, int source, int destination, Choices.Source choices) {
    this.network = network;
    this.source = source;
    this.destination = destination;
    this.choices = choices;
  }

  /**
   * Delivers {@code messageCount} more messages, and then holds all TCP packets and drops all
   * datagrams until {@link #heal}. A link that is already stalled stays so.
   */
  public void stallAfter(int messageCount) {
    countBeforeStall = Math.min(countBeforeStall, messageCount);
  }

  /** Whether the link holds traffic, or will do so. */
  public boolean hasStall() {
    return countBeforeStall != NO_STALL || countBeforeDelay != NO_STALL;
  }

  /** Ends the stall and delivers the held packets. */
  public void heal() {
    countBeforeStall = NO_STALL;
    countBeforeDelay = NO_STALL;
    heldFlow = null;
    List<Runnable> deliveries = List.copyOf(heldDeliveries);
    heldDeliveries.clear();
    deliveries.forEach(Runnable::run);
  }

  /**
   * Delivers {@code messageCount} more messages, and holds the next one until {@link #heal}, with
   * the later packets of its TCP connection. Other traffic overtakes it. Does nothing if a message
   * is delayed already.
   */
  public void delayMessage(int messageCount) {
    countBeforeDelay = Math.min(countBeforeDelay, messageCount);
  }

  /** Resets all TCP connections between the two nodes, which discards their bytes in flight. */
  public void resetConnections() {
    for (StreamSocket socket : List.copyOf(network.linkedSockets)) {
      if (socket.connectsNodes(source, destination) || socket.connectsNodes(destination, source)) {
        socket.resetConnection(ECONNRESET);
      }
    }
  }

  /** Returns the number of messages that have been sent. */
  public long getMessageCount() {
    return messageCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  /**
   * Runs {@code delivery} when the packet arrives.
   *
   * @param flow null for a datagram
   * @param length 0 for a TCP packet without data, which is not a message
   */
  void sendPacket(@Nullable Flow flow, int length, Runnable delivery) {
    long arrivalTime = network.clock.getTime() + choices.chooseValue(MIN_LATENCY, MAX_LATENCY);
    boolean isMessage = flow == null || length > 0;
    if (isMessage) {
      messageCount++;
      byteCount += length;
    }
    if (flow != null) {
      arrivalTime = Math.max(arrivalTime, flow.lastArrivalTime);
      flow.lastArrivalTime = arrivalTime;
    }
    network.clock.addTimer(arrivalTime, true, () -> receivePacket(flow, isMessage, delivery));
  }

  private void receivePacket(@Nullable Flow flow, boolean isMessage, Runnable delivery) {
    if (isMessage && countBeforeDelay != NO_STALL && countBeforeDelay-- == 0) {
      heldFlow = flow;
      heldDeliveries.add(delivery);
    } else if (countBeforeStall > 0 && (flow == null || flow != heldFlow)) {
      countBeforeStall -= isMessage && countBeforeStall != NO_STALL ? 1 : 0;
      delivery.run();
    } else if (flow != null) {
      heldDeliveries.add(delivery);
    }
  }
}

package isofarm.sandbox.network;

import static isofarm.sandbox.linux.Errno.ECONNRESET;
import static isofarm.sandbox.time.Nanos.MICROSECOND;

import isofarm.sandbox.schedule.Choices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** The additional latency of single messages, by their number. */
  private final Map<Long, Long> delays = new HashMap<>();

  private final List<Runnable> heldDeliveries = new ArrayList<>();

  /** The number of messages that may still arrive. */
  private long countBeforeStall = NO_STALL;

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

  /** Whether the link is stalled or will stall. */
  public boolean hasStall() {
    return countBeforeStall != NO_STALL;
  }

  /** Ends the stall and delivers the held packets. */
  public void heal() {
    countBeforeStall = NO_STALL;
    List<Runnable> deliveries = List.copyOf(heldDeliveries);
    heldDeliveries.clear();
    deliveries.forEach(Runnable::run);
  }

  /**
   * Delays one message by {@code nanos}, and with it the later packets of its TCP connection.
   *
   * @param index 0 for the next message that is sent
   */
  public void delayMessage(int index, long nanos) {
    delays.merge(messageCount + index, nanos, Long::sum);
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
    long latestUndelayedTime = network.clock.getTime() + MAX_LATENCY;
    long arrivalTime = network.clock.getTime() + choices.chooseValue(MIN_LATENCY, MAX_LATENCY);
    boolean isMessage = flow == null || length > 0;
    if (isMessage) {
      arrivalTime += Objects.requireNonNullElse(delays.remove(messageCount), 0L);
      messageCount++;
      byteCount += length;
    }
    if (flow != null) {
      arrivalTime = Math.max(arrivalTime, flow.lastArrivalTime);
      flow.lastArrivalTime = arrivalTime;
    }
    network.clock.addTimer(
        arrivalTime,
        arrivalTime <= latestUndelayedTime,
        () -> receivePacket(flow != null, isMessage, delivery));
  }

  private void receivePacket(boolean isReliable, boolean isMessage, Runnable delivery) {
    if (countBeforeStall > 0) {
      countBeforeStall -= isMessage && hasStall() ? 1 : 0;
      delivery.run();
    } else if (isReliable) {
      heldDeliveries.add(delivery);
    }
  }
}

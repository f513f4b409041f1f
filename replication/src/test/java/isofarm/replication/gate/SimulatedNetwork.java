package isofarm.replication.gate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Reorders, duplicates and loses messages. A blocked link delays its messages until it heals. */
final class SimulatedNetwork {
  private static final int LINK_CAPACITY = 8;
  private static final int DUPLICATION_PERCENT = 3;

  private final int size;
  private final SplittableRandom random;
  private final List<List<SimulatedMessage>> links = new ArrayList<>();
  private final BitSet cutOff = new BitSet();
  private final BitSet oneWayBlocks = new BitSet();

  SimulatedNetwork(int size, SplittableRandom random) {
    this.size = size;
    this.random = random;
    for (int link = 0; link < size * size; link++) {
      links.add(new ArrayList<>());
    }
  }

  /** A full link loses its newest message, so that old ones can arrive arbitrarily late. */
  void sendMessage(SimulatedMessage message) {
    List<SimulatedMessage> link = links.get(message.from() * size + message.to());
    if (link.size() == LINK_CAPACITY) {
      link.remove(LINK_CAPACITY - 1);
    }
    link.add(message);
  }

  /** Returns a random message from a link that is not blocked. */
  Optional<SimulatedMessage> takeMessage() {
    int first = random.nextInt(links.size());
    for (int offset = 0; offset < links.size(); offset++) {
      int index = (first + offset) % links.size();
      List<SimulatedMessage> link = links.get(index);
      if (!link.isEmpty() && isConnected(index / size, index % size)) {
        int position = random.nextInt(link.size());
        return Optional.of(
            random.nextInt(100) < DUPLICATION_PERCENT ? link.get(position) : link.remove(position));
      }
    }
    return Optional.empty();
  }

  boolean isConnected(int from, int to) {
    return cutOff.get(from) == cutOff.get(to) && !oneWayBlocks.get(from * size + to);
  }

  /** Moves a replica to the other side of the partition. */
  void moveReplica(int index) {
    cutOff.flip(index);
  }

  /** Replaces the links that are blocked in one direction. */
  void changeOneWayBlocks() {
    oneWayBlocks.clear();
    for (int remaining = random.nextInt(size); remaining > 0; remaining--) {
      oneWayBlocks.set(random.nextInt(links.size()));
    }
  }

  void healLinks() {
    cutOff.clear();
    oneWayBlocks.clear();
  }
}

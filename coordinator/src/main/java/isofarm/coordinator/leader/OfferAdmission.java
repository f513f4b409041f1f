package isofarm.coordinator.leader;

import static java.util.Objects.requireNonNull;

import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.OfferReply.Decision;
import isofarm.api.finding.Shape;
import isofarm.coordinator.command.Command;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Decides which offered sightings are uploaded.
 *
 * <p>Only durable findings make an offer a duplicate. An upload in progress holds a reservation,
 * which makes other workers ask again; it expires, so a dead uploader only delays them.
 */
public final class OfferAdmission {
  static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(200);
  private static final int MAX_KEY_LENGTH = 1024;
  private static final int MAX_COUNTS_PER_TICK = 1000;

  private final LongSupplier nanoClock;
  private final Map<Key, Deque<Long>> reservationNanos = new HashMap<>();
  private final Map<Key, Long> duplicateCounts = new LinkedHashMap<>();

  private record Key(String campaignId, String shapeKey) {}

  OfferAdmission(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  static void validateShape(Shape shape) {
    Inputs.requireName("shape.key", shape.key(), MAX_KEY_LENGTH);
  }

  /**
   * Returns one decision for each shape.
   *
   * @param countMissing returns a shape's quota minus its durable findings
   */
  synchronized OfferReply answerOffer(
      String campaignId, Offer offer, Function<Shape, Integer> countMissing) {
    List<Decision> decisions = new ArrayList<>();
    for (Shape shape : offer.shapes()) {
      decisions.add(decideShape(new Key(campaignId, shape.key()), countMissing.apply(shape)));
    }
    long jitterMillis = ThreadLocalRandom.current().nextLong(2 * MIN_RETRY_DELAY.toMillis());
    return new OfferReply(decisions, MIN_RETRY_DELAY.plusMillis(jitterMillis));
  }

  synchronized void releaseReservation(String campaignId, Shape shape) {
    Deque<Long> reservations = reservationNanos.get(new Key(campaignId, shape.key()));
    if (reservations != null) {
      reservations.pollFirst();
    }
  }

  /** Returns the duplicate counts since the last call, and drops expired reservations. */
  synchronized List<Command.OfferCount> drainCounts() {
    reservationNanos.values().removeIf(reservations -> removeExpired(reservations).isEmpty());
    List<Command.OfferCount> counts = new ArrayList<>();
    for (Key key : duplicateCounts.keySet().stream().limit(MAX_COUNTS_PER_TICK).toList()) {
      counts.add(
          new Command.OfferCount(
              key.campaignId(), key.shapeKey(), requireNonNull(duplicateCounts.remove(key))));
    }
    return counts;
  }

  private Decision decideShape(Key key, int missingCount) {
    if (missingCount <= 0) {
      duplicateCounts.merge(key, 1L, Long::sum);
      return Decision.DUPLICATE;
    }
    Deque<Long> reservations =
        removeExpired(reservationNanos.computeIfAbsent(key, unused -> new ArrayDeque<>()));
    if (reservations.size() >= missingCount) {
      return Decision.ASK_AGAIN;
    }
    reservations.addLast(nanoClock.getAsLong());
    return Decision.UPLOAD;
  }

  private Deque<Long> removeExpired(Deque<Long> reservations) {
    long now = nanoClock.getAsLong();
    reservations.removeIf(nanos -> now - nanos >= RESERVATION_TIMEOUT.toNanos());
    return reservations;
  }
}

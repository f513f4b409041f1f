package isofarm.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply.Decision;
import isofarm.api.finding.Shape;
import isofarm.coordinator.command.Command;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OfferAdmissionTest {
  private static final Shape SHAPE = new Shape("shape", true);

  private final AtomicLong nanos = new AtomicLong();
  private final OfferAdmission offers = new OfferAdmission(nanos::get);

  @Test
  void uploadThatDiesDelaysOtherWorkersButNeverMakesThemDuplicates() {
    assertThat(offerShape(1)).isEqualTo(Decision.UPLOAD);
    assertThat(offerShape(1)).isEqualTo(Decision.ASK_AGAIN);
    nanos.addAndGet(OfferAdmission.RESERVATION_TIMEOUT.toNanos());
    assertThat(offerShape(1)).isEqualTo(Decision.UPLOAD);
  }

  @Test
  void refusedUploadFreesItsReservationAtOnce() {
    offerShape(1);
    offers.releaseReservation("c1", SHAPE);

    assertThat(offerShape(1)).isEqualTo(Decision.UPLOAD);
  }

  @Test
  void duplicatesAreCountedInBatches() {
    assertThat(List.of(offerShape(0), offerShape(0))).containsOnly(Decision.DUPLICATE);
    assertThat(offers.drainCounts()).containsExactly(new Command.OfferCount("c1", "shape", 2));
    assertThat(offers.drainCounts()).isEmpty();
  }

  private Decision offerShape(int missingCount) {
    return offers
        .answerOffer("c1", new Offer(List.of(SHAPE)), unused -> missingCount)
        .decisions()
        .get(0);
  }
}

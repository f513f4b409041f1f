package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.ApiException;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.work.Task;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Command;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Fingerprint;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which sightings are stored, and the accounting of the others. */
class AdmissionTest {
  private static final Fingerprint COMMON = new Fingerprint("key", List.of("flush", "scan"));

  private final FarmDriver farm = new FarmDriver();
  private final String campaignId = farm.submitCampaign(Duration.ofHours(8));

  @Test
  void uploadsThatDieDelayOtherWorkersButNeverMakeThemDuplicates() {
    assertThat(offerCopies(COMMON, 4))
        .containsExactly(
            OfferReply.Decision.UPLOAD,
            OfferReply.Decision.UPLOAD,
            OfferReply.Decision.UPLOAD,
            OfferReply.Decision.ASK_AGAIN);

    farm.advanceSeconds(5);

    assertThat(offerCopies(COMMON, 1)).containsExactly(OfferReply.Decision.UPLOAD);
  }

  @Test
  void refusedUploadFreesItsReservationAtOnce() {
    offerCopies(COMMON, 3);

    assertThatThrownBy(
            () ->
                farm.coordinator.uploadFinding(
                    campaignId, new FindingUpload(COMMON, new byte[] {1}, "host", "", null)))
        .isInstanceOf(ApiException.class);

    assertThat(offerCopies(COMMON, 1)).containsExactly(OfferReply.Decision.UPLOAD);
  }

  @Test
  void floodOfOneKeyLeavesRoomForEachCause() {
    IntStream.range(0, 3).forEach(index -> farm.addFinding(campaignId, COMMON.key()));
    IntStream.range(0, 3)
        .forEach(
            index ->
                farm.addFinding(
                    campaignId, COMMON, "common cause", farm.createReduction(Samples.CAUSE)));
    farm.coordinator.changeLeader();

    Offer offer =
        new Offer(
            Collections.nCopies(3, COMMON), List.of(COMMON.key(), "common cause", "rare cause"));

    assertThat(farm.coordinator.offerFingerprints(campaignId, offer).decisions())
        .containsExactly(
            OfferReply.Decision.DUPLICATE,
            OfferReply.Decision.DUPLICATE,
            OfferReply.Decision.UPLOAD);
  }

  @Test
  void knownCauseIsNoDuplicateWhileItsFingerprintKeyHasNoFinding() {
    IntStream.range(0, 3).forEach(index -> farm.addFinding(campaignId, COMMON, "cause", null));

    Offer offer = new Offer(List.of(new Fingerprint("other", List.of())), List.of("cause"));

    assertThat(farm.coordinator.offerFingerprints(campaignId, offer).decisions())
        .containsExactly(OfferReply.Decision.UPLOAD);
    assertThat(farm.coordinator.offerFingerprints(campaignId, offer).decisions())
        .containsExactly(OfferReply.Decision.ASK_AGAIN);
  }

  @Test
  void variantsOfOneCauseAreLimitedUntilMoreTimeHasPassed() {
    farm.leaseTask("a");
    IntStream.range(0, 20)
        .forEach(
            index ->
                farm.addFinding(campaignId, COMMON, Offer.formatCauseKey("a", "v" + index), null));
    Offer offer =
        new Offer(
            List.of(COMMON, COMMON),
            List.of(Offer.formatCauseKey("a", "v0"), Offer.formatCauseKey("ab", "rare")));
    assertThat(farm.coordinator.offerFingerprints(campaignId, offer).decisions())
        .containsExactly(OfferReply.Decision.DUPLICATE, OfferReply.Decision.UPLOAD);

    farm.advanceSeconds(10, "a");

    assertThat(farm.coordinator.offerFingerprints(campaignId, offer).decisions())
        .containsOnly(OfferReply.Decision.UPLOAD);
  }

  @Test
  void newVariantIsAdmittedAlthoughItsCauseIsAtItsLimit() {
    IntStream.range(0, 20)
        .forEach(
            index ->
                farm.addFinding(campaignId, COMMON, Offer.formatCauseKey("a", "v" + index), null));
    Offer offer =
        new Offer(
            List.of(COMMON, COMMON), Collections.nCopies(2, Offer.formatCauseKey("a", "rare")));

    assertThat(farm.coordinator.offerFingerprints(campaignId, offer).decisions())
        .containsExactly(OfferReply.Decision.UPLOAD, OfferReply.Decision.ASK_AGAIN);
  }

  @Test
  void sightingsAfterADeletionAreAdmittedAndLostUntilStored() {
    List<String> ids =
        IntStream.range(0, 3).mapToObj(index -> farm.addFinding(campaignId, "key")).toList();
    Task run =
        farm.leaseTasks("a", 8).stream()
            .filter(Task.Fuzz.class::isInstance)
            .findFirst()
            .orElseThrow();
    assertThat(offerCopies(COMMON, 1)).containsExactly(OfferReply.Decision.DUPLICATE);

    ids.forEach(id -> farm.apply(new Command.DeleteFinding(id), Boolean.class));

    assertThat(farm.getSummary(campaignId).totals().lostSightingCount()).isZero();
    assertThat(offerCopies(COMMON, 1)).containsExactly(OfferReply.Decision.UPLOAD);
    farm.reportOutcome(
        "a", run, new Outcome.Seed("build", Samples.STATISTICS, Map.of("key", 10), false, 0));
    assertThat(farm.getSummary(campaignId).totals().lostSightingCount()).isEqualTo(7);
    farm.addFinding(campaignId, "key");
    assertThat(farm.getSummary(campaignId).totals().lostSightingCount()).isZero();
  }

  @Test
  void floodOfKeysStoresOneUnexaminedFindingOfEach() {
    IntStream.range(0, 9).forEach(index -> farm.addFinding(campaignId, "key" + index));

    assertThat(offerCopies(COMMON, 2))
        .containsExactly(OfferReply.Decision.UPLOAD, OfferReply.Decision.ASK_AGAIN);
  }

  @Test
  void findingThatArrivesReducedIsPublishedWithoutAReduceTask() {
    farm.addFinding(campaignId, COMMON, "cause", farm.createReduction(Samples.CAUSE));

    assertThat(farm.leaseTask("a")).isInstanceOf(Task.Publish.class);
  }

  @Test
  void sightingsAreLostUntilAFindingOfTheirKeyIsStored() {
    Task run = farm.leaseTask("a");
    offerCopies(COMMON, 1);
    farm.advanceSeconds(1, "a");
    assertThat(farm.getSummary(campaignId).totals().lostSightingCount()).isEqualTo(1);

    farm.reportOutcome(
        "a",
        run,
        new Outcome.Seed("build", Samples.STATISTICS, Map.of("key", 5, "other", 2), false, 0));
    assertThat(farm.getSummary(campaignId).totals().lostSightingCount()).isEqualTo(7);

    farm.addFinding(campaignId, "key");
    assertThat(farm.getSummary(campaignId).totals().lostSightingCount()).isEqualTo(2);
    assertThat(farm.getSummary(campaignId).totals().sightingCount()).isEqualTo(7);
  }

  private List<OfferReply.Decision> offerCopies(Fingerprint fingerprint, int count) {
    return farm.coordinator
        .offerFingerprints(campaignId, new Offer(Collections.nCopies(count, fingerprint), null))
        .decisions();
  }
}

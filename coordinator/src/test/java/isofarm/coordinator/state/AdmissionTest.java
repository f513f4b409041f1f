package isofarm.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.api.ApiException;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.api.work.Verdict;
import isofarm.coordinator.Samples;
import isofarm.coordinator.command.Outcome;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.ReplayCounts;
import isofarm.history.run.KnownGroup;
import isofarm.search.Novelty;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Which sightings are stored, and the accounting of the others. */
class AdmissionTest {
  private static final Fingerprint COMMON = new Fingerprint("key", List.of("flush", "scan"));
  private static final Fingerprint UNUSUAL = new Fingerprint("key", List.of("delete"));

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
  void floodOfOneBugLeavesRoomForAnUnusualSightingOfItsKey() {
    floodWithCommonBug(60);

    assertThat(offerCopies(COMMON, 100))
        .filteredOn(OfferReply.Decision.UPLOAD::equals)
        .hasSizeLessThan(20);
    assertThat(offerCopies(UNUSUAL, 1)).containsExactly(OfferReply.Decision.UPLOAD);
  }

  @Test
  void identicalSightingsAreSampledAtADecayingRateThatNeverReachesZero() {
    int firstCount = floodWithCommonBug(100);
    int secondCount = floodWithCommonBug(100);

    assertThat(secondCount).isBetween(10, firstCount * 2 / 3);
  }

  @Test
  void fullBacklogAdmitsOnlyNewKeys() {
    IntStream.range(0, 16).forEach(index -> farm.addFinding(campaignId, COMMON, 1));

    assertThat(offerCopies(UNUSUAL, 1)).containsExactly(OfferReply.Decision.DUPLICATE);
    assertThat(offerCopies(new Fingerprint("other", List.of()), 1))
        .containsExactly(OfferReply.Decision.UPLOAD);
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
        new Outcome.Seed("build", Samples.STATISTICS, Map.of("key", 5, "other", 2), false));
    assertThat(farm.getSummary(campaignId).totals().lostSightingCount()).isEqualTo(7);

    farm.addFinding(campaignId, "key");
    assertThat(farm.getSummary(campaignId).totals().lostSightingCount()).isEqualTo(2);
    assertThat(farm.getSummary(campaignId).totals().sightingCount()).isEqualTo(7);
  }

  @Test
  void knownGroupsSurviveTheLeaderAndStartTheNextNight() {
    farm.publishCase(campaignId, "v", "g");
    farm.cancelCampaign(campaignId);
    farm.coordinator.changeLeader();
    String nextId = farm.submitCampaign(Duration.ofHours(8));

    farm.leaseTask("a");
    OfferReply first = farm.coordinator.offerFingerprints(nextId, new Offer(List.of(), 0));
    OfferReply second =
        farm.coordinator.offerFingerprints(
            nextId, new Offer(List.of(), first.knownGroupsVersion()));

    assertThat(first.knownGroups()).containsExactly(new KnownGroup("g", 1, Map.of()));
    assertThat(second.knownGroups()).isNull();
  }

  @Test
  void groupThatIsAbsentFromTheBuildIsNoLongerAvoided() {
    farm.publishCase(campaignId, "v", "g");
    farm.cancelCampaign(campaignId);
    String nextId = farm.submitCampaign(Duration.ofHours(8));

    farm.reportResult(
        "a",
        farm.leaseTask("a"),
        new TaskResult.Retested(Verdict.ABSENT, "", new ReplayCounts(20, 0), null, null));

    assertThat(farm.coordinator.offerFingerprints(nextId, new Offer(List.of(), -1)).knownGroups())
        .isEmpty();
  }

  @Test
  void sightingsThatDoNotReproduceLoseTheirNovelty() {
    farm.addFinding(campaignId, COMMON, 1);
    farm.reportResult("a", farm.leaseTask("a"), FarmDriver.NOT_REPRODUCED);

    List<KnownGroup> groups =
        farm.coordinator.offerFingerprints(campaignId, new Offer(List.of(), 0)).knownGroups();

    assertThat(new Novelty(groups).scoreFingerprint(COMMON))
        .isLessThan(new Novelty(groups).scoreFingerprint(UNUSUAL));
  }

  @Test
  void keyWithExpensiveReductionsIsSampledAgainOnlyLater() {
    IntStream.range(0, 3).forEach(index -> farm.addFinding(campaignId, COMMON, 1));
    Task slow = farm.leaseTask("a");
    farm.advanceSeconds(30, "a");
    farm.reportOutcome("a", slow, farm.createReduction(Samples.CAUSE));
    assertThat(offerCopies(UNUSUAL, 1)).containsExactly(OfferReply.Decision.DUPLICATE);

    farm.advanceSeconds(300, "a");
    assertThat(offerCopies(UNUSUAL, 1)).containsExactly(OfferReply.Decision.UPLOAD);
  }

  /** Offers 50 sightings a second, reduces the admitted ones at once, and returns their number. */
  private int floodWithCommonBug(int seconds) {
    farm.slotCount = 400;
    farm.leaseTask("a");
    int storedCount = 0;
    for (int second = 0; second < seconds; second++) {
      int admittedCount =
          Collections.frequency(offerCopies(COMMON, 50), OfferReply.Decision.UPLOAD);
      for (int index = 0; index < admittedCount; index++) {
        storedCount++;
        farm.runTask(
            new Task.Reduce(0, campaignId, farm.addFinding(campaignId, COMMON, 1), false, 0),
            farm.createReduction(Samples.CAUSE));
      }
      farm.advanceSeconds(1, "a");
    }
    return storedCount;
  }

  private List<OfferReply.Decision> offerCopies(Fingerprint fingerprint, int count) {
    return farm.coordinator
        .offerFingerprints(campaignId, new Offer(Collections.nCopies(count, fingerprint), 0))
        .decisions();
  }
}

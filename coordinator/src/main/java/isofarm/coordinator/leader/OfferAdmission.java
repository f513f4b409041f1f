package isofarm.coordinator.leader;

import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.coordinator.state.StateView;
import isofarm.history.finding.Fingerprint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides which offered sightings are uploaded: the first few of each sample key.
 *
 * <p>Only a durable finding of its key makes an offer a duplicate. An upload in progress holds a
 * reservation, which expires, so a dead uploader only delays the others.
 */
public final class OfferAdmission {
  static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_KEYS_PER_TICK = 100;

  /**
   * From this many findings on, a fingerprint key gets only one unexamined finding. One bug can
   * have 20 keys, the drain waits for the reduction of each finding, and triage examines the
   * others.
   */
  private static final int FLOOD_FINDING_COUNT = 3 * Offer.FINDINGS_PER_SAMPLE_KEY;

  private final ReplicatedState state;
  private final SearchSteering steering;
  private final Map<String, CampaignOffers> campaigns = new HashMap<>();

  private record Reservation(String sampleKey, long nanos) {}

  /** The keys of an offered sighting, and what the campaign has stored of each. */
  private record Offered(
      String fingerprintKey,
      boolean hasFinding,
      String sampleKey,
      int sampleCount,
      int freeCauseSampleCount,
      int findingCount) {}

  private static final class CampaignOffers {
    final List<Reservation> reservations = new ArrayList<>();

    /** The offered keys without a finding that no tick has carried yet. */
    final Set<String> unloggedKeys = new LinkedHashSet<>();
  }

  OfferAdmission(ReplicatedState state, SearchSteering steering) {
    this.steering = steering;
    this.state = state;
  }

  /** Needs no read barrier: stale state can only lack findings, which causes an extra upload. */
  public OfferReply answerOffer(String campaignId, Offer offer) {
    offer.fingerprints().forEach(Inputs::validateFingerprint);
    List<String> sampleKeys = offer.listSampleKeys();
    Inputs.require(
        sampleKeys.size() == offer.fingerprints().size(),
        "sample_keys must have one element for each fingerprint");
    sampleKeys.forEach(key -> Inputs.requireName("a sample key", key, Inputs.MAX_TEXT_LENGTH));
    List<OfferReply.Decision> decisions = new ArrayList<>();
    for (int index = 0; index < sampleKeys.size(); index++) {
      Fingerprint fingerprint = offer.fingerprints().get(index);
      String sampleKey = sampleKeys.get(index);
      Offered offered =
          state.readLocal(
              view ->
                  new Offered(
                      fingerprint.key(),
                      view.hasFinding(campaignId, fingerprint.key()),
                      sampleKey,
                      view.countSamples(campaignId, sampleKey),
                      Offer.findCausePrefix(sampleKey)
                          .map(prefix -> view.countFreeCauseSamples(campaignId, prefix))
                          .orElse(Integer.MAX_VALUE),
                      view.countFindings(campaignId)));
      steering.acceptSighting(campaignId, fingerprint);
      decisions.add(decideOffer(campaignId, offered));
    }
    return new OfferReply(decisions);
  }

  synchronized void releaseReservation(String campaignId, String sampleKey) {
    List<Reservation> reservations = getOffers(campaignId).reservations;
    reservations.stream()
        .filter(each -> each.sampleKey().equals(sampleKey))
        .findFirst()
        .ifPresent(reservations::remove);
  }

  /** Returns by campaign id the keys that were offered without a finding since the last call. */
  synchronized Map<String, List<String>> drainOfferedKeys() {
    Map<String, List<String>> offeredKeys = new TreeMap<>();
    campaigns.forEach(
        (id, offers) -> {
          List<String> keys = offers.unloggedKeys.stream().limit(MAX_KEYS_PER_TICK).toList();
          keys.forEach(offers.unloggedKeys::remove);
          if (!keys.isEmpty()) {
            offeredKeys.put(id, keys);
          }
        });
    Set<String> activeIds = state.readLocal(StateView::listActiveCampaignIds);
    campaigns
        .keySet()
        .removeIf(
            id ->
                !activeIds.contains(id)
                    && !offeredKeys.containsKey(id)
                    && getOffers(id).reservations.isEmpty());
    return offeredKeys;
  }

  private synchronized OfferReply.Decision decideOffer(String campaignId, Offered offered) {
    CampaignOffers offers = getOffers(campaignId);
    if (!offered.hasFinding()) {
      offers.unloggedKeys.add(offered.fingerprintKey());
    }
    long reservedCount =
        offers.reservations.stream()
            .filter(each -> each.sampleKey().equals(offered.sampleKey()))
            .count();
    String causePrefix = Offer.findCausePrefix(offered.sampleKey()).orElse("");
    long causeReservedCount =
        offers.reservations.stream()
            .filter(each -> each.sampleKey().startsWith(causePrefix))
            .count();
    boolean isFlood = offered.findingCount() + offers.reservations.size() >= FLOOD_FINDING_COUNT;
    int limit =
        isFlood && offered.sampleKey().equals(offered.fingerprintKey())
            ? 1
            : Offer.FINDINGS_PER_SAMPLE_KEY;
    if (offered.sampleCount() + reservedCount < limit
        && causeReservedCount < offered.freeCauseSampleCount()) {
      offers.reservations.add(new Reservation(offered.sampleKey(), state.getClock().getNanos()));
      return OfferReply.Decision.UPLOAD;
    }
    return offered.hasFinding()
            && (offered.sampleCount() > 0 || offered.freeCauseSampleCount() <= 0)
        ? OfferReply.Decision.DUPLICATE
        : OfferReply.Decision.ASK_AGAIN;
  }

  private CampaignOffers getOffers(String campaignId) {
    CampaignOffers offers = campaigns.computeIfAbsent(campaignId, unused -> new CampaignOffers());
    long nowNanos = state.getClock().getNanos();
    offers.reservations.removeIf(each -> nowNanos - each.nanos() >= RESERVATION_TIMEOUT.toNanos());
    return offers;
  }
}

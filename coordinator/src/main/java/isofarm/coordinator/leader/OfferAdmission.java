package isofarm.coordinator.leader;

import isofarm.api.campaign.QualifiedIds;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.coordinator.state.StateView;
import isofarm.coordinator.state.StoredSamples;
import isofarm.history.finding.Fingerprint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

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

  /**
   * A common bug has hundreds of variants, and each costs a case and a retest on every night. A
   * variant therefore gets more than one finding only while its cause is below a limit, which grows
   * by this many when the campaign's time doubles: 66 in two minutes, and 218 in eight hours.
   */
  private static final int CAUSE_SAMPLES_PER_DOUBLING = 20;

  private static final double FIRST_DOUBLING_SECONDS = 15;

  private final ReplicatedState state;
  private final SearchSteering steering;
  private final Map<String, CampaignOffers> campaigns = new HashMap<>();

  private record Reservation(String fingerprintKey, String sampleKey, long nanos) {}

  private static final class CampaignOffers {
    final List<Reservation> reservations = new ArrayList<>();

    /** The offered keys without a finding that no tick has carried yet. */
    final Set<String> unloggedKeys = new LinkedHashSet<>();

    /**
     * Replaced after each upload and tick. An outdated copy lacks findings, which causes an extra
     * upload.
     */
    StoredSamples stored;

    CampaignOffers(StoredSamples stored) {
      this.stored = stored;
    }
  }

  OfferAdmission(ReplicatedState state, SearchSteering steering) {
    this.steering = steering;
    this.state = state;
  }

  /** Uses a copy of the state, since a flood brings 1,000 offers a second. */
  public OfferReply answerOffer(String campaignId, Offer offer) {
    offer.fingerprints().forEach(Inputs::validateFingerprint);
    List<String> sampleKeys = offer.listSampleKeys();
    Inputs.require(
        sampleKeys.size() == offer.fingerprints().size(),
        "sample_keys must have one element for each fingerprint");
    sampleKeys.forEach(key -> Inputs.requireName("a sample key", key, Inputs.MAX_TEXT_LENGTH));
    CampaignOffers offers = findOffers(campaignId).orElseGet(() -> refreshOffers(campaignId));
    List<OfferReply.Decision> decisions = new ArrayList<>();
    for (int index = 0; index < sampleKeys.size(); index++) {
      Fingerprint fingerprint = offer.fingerprints().get(index);
      boolean isReduced = Offer.findCausePrefix(sampleKeys.get(index)).isPresent();
      steering.acceptSighting(QualifiedIds.removeUids(campaignId), fingerprint, isReduced);
      decisions.add(decideOffer(offers, fingerprint.key(), sampleKeys.get(index)));
    }
    return new OfferReply(decisions);
  }

  /** Is called after an upload, whether or not it was stored. */
  void releaseReservation(String campaignId, String sampleKey) {
    List<Reservation> reservations = refreshOffers(campaignId).reservations;
    synchronized (this) {
      reservations.stream()
          .filter(each -> each.sampleKey().equals(sampleKey))
          .findFirst()
          .ifPresent(reservations::remove);
    }
  }

  /** Returns by campaign id the keys that were offered without a finding since the last call. */
  Map<String, List<String>> drainOfferedKeys() {
    Set<String> activeIds = state.readLocal(StateView::listActiveCampaignIds);
    for (String id : activeIds) {
      var unused = refreshOffers(id);
    }
    return drainOfferedKeys(activeIds);
  }

  private synchronized Map<String, List<String>> drainOfferedKeys(Set<String> activeIds) {
    Map<String, List<String>> offeredKeys = new TreeMap<>();
    campaigns.forEach(
        (id, offers) -> {
          List<String> keys = offers.unloggedKeys.stream().limit(MAX_KEYS_PER_TICK).toList();
          keys.forEach(offers.unloggedKeys::remove);
          if (!keys.isEmpty()) {
            offeredKeys.put(id, keys);
          }
        });

    campaigns.keySet().removeIf(id -> !activeIds.contains(id) && !offeredKeys.containsKey(id));
    return offeredKeys;
  }

  private synchronized OfferReply.Decision decideOffer(
      CampaignOffers offers, String fingerprintKey, String sampleKey) {
    long nowNanos = state.getClock().getNanos();
    List<Reservation> reservations = offers.reservations;
    reservations.removeIf(each -> nowNanos - each.nanos() >= RESERVATION_TIMEOUT.toNanos());
    StoredSamples stored = offers.stored;
    boolean hasFinding = stored.fingerprintKeys().contains(fingerprintKey);
    if (!hasFinding) {
      offers.unloggedKeys.add(fingerprintKey);
    }
    boolean isFlood = stored.findingCount() + reservations.size() >= FLOOD_FINDING_COUNT;
    int limit = isFlood && sampleKey.equals(fingerprintKey) ? 1 : Offer.FINDINGS_PER_SAMPLE_KEY;
    int storedCount = stored.sampleCounts().getOrDefault(sampleKey, 0);
    String causePrefix = Offer.findCausePrefix(sampleKey).orElse("");
    int freeCauseCount =
        causePrefix.isEmpty()
            ? Integer.MAX_VALUE
            : computeCauseLimit(stored.elapsedSeconds()) - stored.countWithPrefix(causePrefix);
    long sampleCount = storedCount + countReservations(reservations, sampleKey::equals);
    // No limit applies to a sighting that no other finding would represent.
    boolean isFirst =
        sampleCount == 0
            || (!hasFinding
                && reservations.stream()
                    .noneMatch(each -> each.fingerprintKey().equals(fingerprintKey)));
    if (isFirst
        || (sampleCount < limit
            && countReservations(reservations, key -> key.startsWith(causePrefix))
                < freeCauseCount)) {
      reservations.add(new Reservation(fingerprintKey, sampleKey, nowNanos));
      return OfferReply.Decision.UPLOAD;
    }
    return hasFinding && storedCount > 0
        ? OfferReply.Decision.DUPLICATE
        : OfferReply.Decision.ASK_AGAIN;
  }

  private static int computeCauseLimit(double elapsedSeconds) {
    return (int)
        (CAUSE_SAMPLES_PER_DOUBLING
            * (Math.log(2 + elapsedSeconds / FIRST_DOUBLING_SECONDS) / Math.log(2)));
  }

  private static long countReservations(
      List<Reservation> reservations, Predicate<String> matchesKey) {
    return reservations.stream().map(Reservation::sampleKey).filter(matchesKey).count();
  }

  private synchronized Optional<CampaignOffers> findOffers(String campaignId) {
    return Optional.ofNullable(campaigns.get(QualifiedIds.removeUids(campaignId)))
        .filter(offers -> isCurrent(offers.stored))
        .filter(
            offers ->
                QualifiedIds.findUid(campaignId).stream().allMatch(offers.stored.uid()::equals));
  }

  private boolean isCurrent(StoredSamples stored) {
    return stored.cacheEpoch().equals(state.getMachine().getCacheEpoch());
  }

  private CampaignOffers refreshOffers(String campaignId) {
    StoredSamples stored = state.readLocal(view -> view.copySamples(campaignId));
    synchronized (this) {
      CampaignOffers offers =
          campaigns.computeIfAbsent(stored.campaignId(), unused -> new CampaignOffers(stored));
      // The copy of a concurrent upload can be newer.
      if (!isCurrent(offers.stored)
          || (isCurrent(stored) && stored.findingCount() >= offers.stored.findingCount())) {
        offers.stored = stored;
      }
      return offers;
    }
  }
}

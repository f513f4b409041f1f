package isofarm.coordinator.leader;

import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.coordinator.queue.SampleAdmission;
import isofarm.coordinator.state.StateView;
import isofarm.history.finding.Fingerprint;
import isofarm.history.run.KnownGroup;
import isofarm.search.Novelty;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Decides which offered sightings are uploaded.
 *
 * <p>Only a durable finding of its key makes an offer a duplicate. An upload in progress holds a
 * reservation, which expires, so a dead uploader only delays the others.
 */
public final class OfferAdmission {
  static final Duration RESERVATION_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_KEYS_PER_TICK = 100;

  private final ReplicatedState state;
  private final SearchSteering steering;
  private final Map<String, CampaignOffers> campaigns = new HashMap<>();

  private record Reservation(String key, long nanos) {}

  private static final class CampaignOffers {
    final List<Reservation> reservations = new ArrayList<>();

    /** The offered keys without a finding that no tick has carried yet. */
    final Set<String> unloggedKeys = new LinkedHashSet<>();

    List<KnownGroup> knownGroups = List.of();
    Novelty novelty = new Novelty(knownGroups);
  }

  OfferAdmission(ReplicatedState state, SearchSteering steering) {
    this.steering = steering;
    this.state = state;
  }

  /** Needs no read barrier: stale state can only lack findings, which causes an extra upload. */
  public OfferReply answerOffer(String campaignId, Offer offer) {
    offer.fingerprints().forEach(Inputs::validateFingerprint);
    StateView.AdmissionState admission =
        state.readLocal(view -> view.getAdmissionState(campaignId, offer.fingerprints()));
    List<OfferReply.Decision> decisions = new ArrayList<>();
    for (Fingerprint fingerprint : offer.fingerprints()) {
      steering.acceptSighting(admission.campaignId(), fingerprint);
      decisions.add(decideOffer(admission, fingerprint));
    }
    long version = computeVersion(admission.knownGroups());
    return new OfferReply(
        decisions,
        admission.load().computeStorageThreshold(countReservations(admission.campaignId())),
        version,
        version == offer.knownGroupsVersion() ? null : admission.knownGroups());
  }

  synchronized double scoreFingerprint(
      StateView.AdmissionState admission, Fingerprint fingerprint) {
    CampaignOffers offers = getOffers(admission.campaignId());
    if (!offers.knownGroups.equals(admission.knownGroups())) {
      offers.knownGroups = admission.knownGroups();
      offers.novelty = new Novelty(offers.knownGroups);
    }
    return offers.novelty.scoreFingerprint(fingerprint);
  }

  synchronized void releaseReservation(String campaignId, String key) {
    List<Reservation> reservations = getOffers(campaignId).reservations;
    reservations.stream()
        .filter(each -> each.key().equals(key))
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

  private synchronized OfferReply.Decision decideOffer(
      StateView.AdmissionState admission, Fingerprint fingerprint) {
    String key = fingerprint.key();
    CampaignOffers offers = getOffers(admission.campaignId());
    int storedCount = admission.findingCounts().getOrDefault(key, 0);
    long reservedCount =
        offers.reservations.stream().filter(each -> each.key().equals(key)).count();
    if (storedCount == 0) {
      offers.unloggedKeys.add(key);
    }
    if (storedCount + reservedCount < SampleAdmission.GUARANTEED_COUNT
        || (storedCount > 0
            && admission
                .load()
                .admitsSighting(
                    key, scoreFingerprint(admission, fingerprint), offers.reservations.size()))) {
      offers.reservations.add(new Reservation(key, state.getClock().getNanos()));
      return OfferReply.Decision.UPLOAD;
    }
    return storedCount == 0 ? OfferReply.Decision.ASK_AGAIN : OfferReply.Decision.DUPLICATE;
  }

  private synchronized int countReservations(String campaignId) {
    return getOffers(campaignId).reservations.size();
  }

  private CampaignOffers getOffers(String campaignId) {
    CampaignOffers offers = campaigns.computeIfAbsent(campaignId, unused -> new CampaignOffers());
    long nowNanos = state.getClock().getNanos();
    offers.reservations.removeIf(each -> nowNanos - each.nanos() >= RESERVATION_TIMEOUT.toNanos());
    return offers;
  }

  /**
   * Changes when a group's samples grow by a quarter, so that workers download the groups rarely.
   */
  private static long computeVersion(List<KnownGroup> groups) {
    long version = 0;
    for (KnownGroup group : groups) {
      version =
          31 * version
              + group.causeKey().hashCode()
              + (long) (Math.log1p(group.sampleCount()) / Math.log(1.25));
    }
    return version;
  }
}

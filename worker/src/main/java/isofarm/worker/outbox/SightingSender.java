package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.OfferReply.Decision;
import isofarm.history.finding.Fingerprint;
import isofarm.worker.outbox.SightingSample.Candidate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers the sample and the spooled findings of one campaign, and uploads those that the
 * coordinator admits. During an outage, the sample goes to the spool.
 */
record SightingSender(String campaignId, SightingSample sample, CoordinatorLink link, Spool spool) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SightingSender.class);
  private static final int FINGERPRINTS_PER_OFFER = 100;

  /** Returns whether a sighting of {@code key} is unsent, and none is known to be stored. */
  boolean isPending(String key) {
    return !sample.isStored(key) && (sample.hasCandidate(key) || !listSpooled(key).isEmpty());
  }

  void sendSample() throws InterruptedException {
    List<Candidate> candidates = sample.takeCandidates();
    for (Candidate candidate : candidates) {
      RunPrefix run = candidate.run();
      link.getTrafficLog()
          .recordSighting(campaignId, run.origin().seed(), candidate.getKey(), run.checkedAt());
    }
    List<Decision> decisions =
        offerFingerprints(candidates.stream().map(each -> each.sighting().fingerprint()).toList());
    int sentCount = 0;
    while (sentCount < decisions.size()
        && applyDecision(candidates.get(sentCount), decisions.get(sentCount))) {
      sentCount++;
    }
    candidates.subList(sentCount, candidates.size()).forEach(this::spoolCandidate);
  }

  void sendSpool() throws IOException, InterruptedException {
    List<Spool.Entry> entries = spool.listEntries(campaignId);
    List<Decision> decisions =
        offerFingerprints(entries.stream().map(Spool.Entry::fingerprint).toList());
    for (int index = 0; index < decisions.size(); index++) {
      Spool.Entry entry = entries.get(index);
      Optional<FindingUpload> upload =
          decisions.get(index) == Decision.UPLOAD ? spool.readUpload(entry) : Optional.empty();
      if (upload.isPresent() && !uploadFinding(upload.get())) {
        return;
      }
      if (decisions.get(index) != Decision.ASK_AGAIN) {
        spool.removeEntry(entry);
      }
    }
  }

  /** Returns false if the coordinator is unavailable. */
  private boolean applyDecision(Candidate candidate, Decision decision)
      throws InterruptedException {
    if (decision == Decision.UPLOAD) {
      return uploadFinding(candidate.encodeUpload());
    } else if (decision == Decision.DUPLICATE) {
      sample.recordSampledOut(candidate);
    } else {
      sample.addSighting(candidate.run(), candidate.sighting());
    }
    return true;
  }

  /** Returns the decisions in order. They end where the coordinator became unavailable. */
  private List<Decision> offerFingerprints(List<Fingerprint> fingerprints)
      throws InterruptedException {
    List<Decision> decisions = new ArrayList<>();
    for (int start = 0;
        start < fingerprints.size() && start == decisions.size();
        start += FINGERPRINTS_PER_OFFER) {
      decisions.addAll(
          sendOffer(
              fingerprints.subList(
                  start, Math.min(fingerprints.size(), start + FINGERPRINTS_PER_OFFER))));
    }
    for (int index = 0; index < decisions.size(); index++) {
      if (decisions.get(index) == Decision.DUPLICATE) {
        sample.recordStoredKey(fingerprints.get(index).key());
      }
    }
    return decisions;
  }

  private List<Decision> sendOffer(List<Fingerprint> fingerprints) throws InterruptedException {
    Offer offer = new Offer(fingerprints, sample.getKnownGroupsVersion());
    try {
      OfferReply reply = link.tryCall(api -> api.offerFingerprints(campaignId, offer)).orElse(null);
      if (reply == null) {
        return List.of();
      }
      sample.setNoveltyThreshold(reply.noveltyThreshold());
      if (reply.knownGroups() != null) {
        sample.setKnownGroups(reply.knownGroups(), reply.knownGroupsVersion());
      }
      return reply.decisions();
    } catch (ApiException e) {
      CoordinatorLink.rethrowIfAccessDenied(e);
      // Uploads are refused one by one, so that one invalid sighting does not discard the others.
      return Collections.nCopies(fingerprints.size(), Decision.UPLOAD);
    }
  }

  /**
   * Returns false if the coordinator is unavailable. A refused finding is discarded; the
   * coordinator counts its sightings as lost unless it gets another finding of their key.
   */
  private boolean uploadFinding(FindingUpload upload) throws InterruptedException {
    try {
      Optional<String> findingId = link.tryCall(api -> api.uploadFinding(campaignId, upload));
      findingId.ifPresent(
          id -> {
            sample.recordStoredKey(upload.fingerprint().key());
            LOGGER.info("finding {} acknowledged: {} bytes", id, upload.finding().length);
          });
      return findingId.isPresent();
    } catch (ApiException e) {
      CoordinatorLink.rethrowIfAccessDenied(e);
      LOGGER.warn("campaign {} refused a finding: {}", campaignId, e.getMessage());
      return true;
    }
  }

  /** Keeps the most novel findings of each key on disk, or in memory if the disk is full. */
  private void spoolCandidate(Candidate candidate) {
    List<Spool.Entry> sameKey = listSpooled(candidate.getKey());
    Optional<Spool.Entry> evicted =
        sameKey.size() < SightingSample.CANDIDATES_PER_KEY
            ? Optional.empty()
            : sameKey.stream().min(Comparator.comparingDouble(Spool.Entry::novelty));
    if (evicted.isPresent() && evicted.get().novelty() >= candidate.novelty()) {
      return;
    }
    try {
      spool.addFinding(campaignId, candidate.encodeUpload(), candidate.novelty());
      if (evicted.isPresent()) {
        spool.removeEntry(evicted.get());
      }
    } catch (IOException e) {
      LOGGER.warn("cannot write to the spool: {}", e.toString());
      sample.addSighting(candidate.run(), candidate.sighting());
    }
  }

  private List<Spool.Entry> listSpooled(String key) {
    return spool.listEntries(campaignId).stream()
        .filter(entry -> entry.fingerprint().key().equals(key))
        .toList();
  }
}

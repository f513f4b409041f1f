package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.OfferReply.Decision;
import isofarm.history.finding.Fingerprint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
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
    return !sample.isStored(key)
        && (sample.listCandidates().stream().anyMatch(each -> each.getFingerprintKey().equals(key))
            || spool.listEntries(campaignId).stream()
                .anyMatch(entry -> entry.fingerprint().key().equals(key)));
  }

  void sendSample() throws InterruptedException {
    List<Candidate> candidates = sample.takeCandidates();
    for (Candidate candidate : candidates) {
      RunPrefix run = candidate.run();
      link.getTrafficLog()
          .recordSighting(
              campaignId, run.origin().seed(), candidate.getFingerprintKey(), run.checkedAt());
    }
    List<Decision> decisions =
        offerFingerprints(
            candidates.stream().map(each -> each.sighting().fingerprint()).toList(),
            candidates.stream().map(Candidate::sampleKey).toList());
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
        offerFingerprints(
            entries.stream().map(Spool.Entry::fingerprint).toList(),
            entries.stream().map(Spool.Entry::sampleKey).toList());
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
      sample.recordFullKey(candidate.sampleKey());
    } else {
      sample.addCandidate(candidate);
    }
    return true;
  }

  /** Returns the decisions in order. They end where the coordinator became unavailable. */
  private List<Decision> offerFingerprints(List<Fingerprint> fingerprints, List<String> sampleKeys)
      throws InterruptedException {
    List<Decision> decisions = new ArrayList<>();
    for (int start = 0;
        start < fingerprints.size() && start == decisions.size();
        start += FINGERPRINTS_PER_OFFER) {
      int end = Math.min(fingerprints.size(), start + FINGERPRINTS_PER_OFFER);
      decisions.addAll(
          sendOffer(new Offer(fingerprints.subList(start, end), sampleKeys.subList(start, end))));
    }
    for (int index = 0; index < decisions.size(); index++) {
      if (decisions.get(index) == Decision.DUPLICATE) {
        sample.recordStoredKey(fingerprints.get(index).key());
      }
    }
    return decisions;
  }

  private List<Decision> sendOffer(Offer offer) throws InterruptedException {
    try {
      return link.tryCall(api -> api.offerFingerprints(campaignId, offer))
          .map(OfferReply::decisions)
          .orElse(List.of());
    } catch (ApiException e) {
      CoordinatorLink.rethrowIfAccessDenied(e);
      // Uploads are refused one by one, so that one invalid sighting does not discard the others.
      return Collections.nCopies(offer.fingerprints().size(), Decision.UPLOAD);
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

  /** Keeps the first few findings of each sample key on disk, or in memory if the disk is full. */
  private void spoolCandidate(Candidate candidate) {
    long spooledCount =
        spool.listEntries(campaignId).stream()
            .filter(entry -> entry.sampleKey().equals(candidate.sampleKey()))
            .count();
    if (spooledCount >= Offer.FINDINGS_PER_SAMPLE_KEY) {
      return;
    }
    try {
      spool.addFinding(campaignId, candidate.encodeUpload());
    } catch (IOException e) {
      LOGGER.warn("cannot write to the spool: {}", e.toString());
      sample.addCandidate(candidate);
    }
  }
}

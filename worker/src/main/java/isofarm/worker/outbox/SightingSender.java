package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.OfferReply.Decision;
import isofarm.history.finding.Fingerprint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers the sample and the spooled findings of one campaign, and uploads those that the
 * coordinator admits. During an outage, the sample goes to the spool.
 */
final class SightingSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(SightingSender.class);
  private static final int FINGERPRINTS_PER_OFFER = 100;

  private enum UploadStatus {
    STORED,
    /** The coordinator counts the offered key as lost unless it gets another finding of it. */
    REFUSED,
    /** The coordinator is unavailable, or lacks the campaign. */
    DEFERRED
  }

  private final String campaignId;
  private final CoordinatorLink link;
  private final Spool spool;
  private final SightingSample sample = new SightingSample();
  private final Map<String, Integer> refusalCountsBySampleKey = new HashMap<>();

  /** The fingerprint keys of the candidates that the latest offer returned to the sample. */
  private final Set<String> deferredKeys = new HashSet<>();

  private volatile boolean isCampaignMissing;

  /** The candidates that {@link #sendSample} has taken and not yet settled. */
  private volatile int inFlightCount;

  SightingSender(String campaignId, CoordinatorLink link, Spool spool) {
    this.campaignId = campaignId;
    this.link = link;
    this.spool = spool;
  }

  SightingSample getSample() {
    return sample;
  }

  /**
   * Returns whether the cluster lacks the campaign. Its data is kept, because a restore can follow.
   */
  boolean isCampaignMissing() {
    return isCampaignMissing;
  }

  /** Returns whether {@code refusal} says that the cluster lacks the campaign, and records that. */
  boolean detectMissingCampaign(ApiException refusal) {
    boolean isMissing =
        refusal.getCode() == ErrorCode.NOT_FOUND || refusal.getCode() == ErrorCode.CONFLICT;
    if (isMissing && !isCampaignMissing) {
      isCampaignMissing = true;
      LOGGER.warn(
          "the findings of campaign {} stay in the spool: {}", campaignId, refusal.getMessage());
    }
    return isMissing;
  }

  void clearCachedReplies() {
    isCampaignMissing = false;
    sample.clearCachedReplies();
  }

  int countUnsentSightings() {
    return isCampaignMissing
        ? 0
        : sample.listCandidates().size() + inFlightCount + spool.listEntries(campaignId).size();
  }

  /**
   * Returns whether the latest flush left a sample with the fingerprint key {@code key}
   * undelivered. A stored finding of that key does not stand for it, since it can have another
   * cause.
   */
  boolean isPending(String key) {
    return !isCampaignMissing
        && (deferredKeys.contains(key)
            || spool.listEntries(campaignId).stream()
                .anyMatch(entry -> entry.fingerprint().key().equals(key)));
  }

  void sendSample() throws InterruptedException {
    deferredKeys.clear();
    inFlightCount = sample.listCandidates().size();
    try {
      sendCandidates(sample.takeCandidates());
    } finally {
      inFlightCount = 0;
    }
  }

  /** Writes the sample to the spool without an offer. */
  void spoolSample() {
    sample.takeCandidates().forEach(this::spoolCandidate);
  }

  private void sendCandidates(List<Candidate> candidates) throws InterruptedException {
    for (Candidate candidate : candidates) {
      RunPrefix run = candidate.run();
      link.getTrafficLog()
          .recordSighting(
              campaignId, run.origin().seed(), candidate.getFingerprintKey(), run.checkedAt());
    }
    int sentCount = 0;
    try {
      List<Decision> decisions =
          offerFingerprints(
              candidates.stream().map(each -> each.sighting().fingerprint()).toList(),
              candidates.stream().map(Candidate::sampleKey).toList());
      while (sentCount < decisions.size()
          && applyDecision(candidates.get(sentCount), decisions.get(sentCount))) {
        sentCount++;
      }
    } catch (InterruptedException e) {
      // The stopping worker spools them on a thread that is not interrupted.
      candidates.subList(sentCount, candidates.size()).forEach(sample::addCandidate);
      throw e;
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
      if (decisions.get(index) == Decision.DUPLICATE) {
        spool.removeEntry(entry);
      } else if (decisions.get(index) == Decision.UPLOAD) {
        Optional<FindingUpload> upload = spool.readUpload(entry);
        switch (upload.isPresent() ? uploadFinding(upload.get()) : UploadStatus.REFUSED) {
          case STORED -> spool.removeEntry(entry);
          case REFUSED -> spool.quarantineEntry(entry);
          case DEFERRED -> {
            return;
          }
        }
      }
    }
  }

  /** Returns false if the coordinator is unavailable. */
  private boolean applyDecision(Candidate candidate, Decision decision)
      throws InterruptedException {
    if (decision == Decision.UPLOAD) {
      FindingUpload upload = candidate.encodeUpload();
      UploadStatus status = uploadFinding(upload);
      if (status == UploadStatus.REFUSED) {
        quarantineUpload(upload);
      }
      return status != UploadStatus.DEFERRED;
    } else if (decision == Decision.DUPLICATE) {
      sample.recordFullKey(candidate.sampleKey());
    } else {
      deferCandidate(candidate);
    }
    return true;
  }

  /** Returns the decisions in order. They end where the coordinator became unavailable. */
  private List<Decision> offerFingerprints(List<Fingerprint> fingerprints, List<String> sampleKeys)
      throws InterruptedException {
    List<Decision> decisions = new ArrayList<>();
    for (int start = 0;
        start < fingerprints.size() && start == decisions.size() && !isCampaignMissing;
        start += FINGERPRINTS_PER_OFFER) {
      int end = Math.min(fingerprints.size(), start + FINGERPRINTS_PER_OFFER);
      decisions.addAll(
          sendOffer(new Offer(fingerprints.subList(start, end), sampleKeys.subList(start, end))));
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
      if (detectMissingCampaign(e)) {
        return List.of();
      }
      // Uploads are refused one by one, so that one invalid sighting does not discard the others.
      return Collections.nCopies(offer.fingerprints().size(), Decision.UPLOAD);
    }
  }

  private UploadStatus uploadFinding(FindingUpload upload) throws InterruptedException {
    try {
      Optional<String> findingId = link.tryCall(api -> api.uploadFinding(campaignId, upload));
      findingId.ifPresent(
          id -> LOGGER.info("finding {} acknowledged: {} bytes", id, upload.finding().length));
      return findingId.isPresent() ? UploadStatus.STORED : UploadStatus.DEFERRED;
    } catch (ApiException e) {
      CoordinatorLink.rethrowIfAccessDenied(e);
      if (detectMissingCampaign(e)) {
        return UploadStatus.DEFERRED;
      }
      LOGGER.warn("campaign {} refused a finding: {}", campaignId, e.getMessage());
      return UploadStatus.REFUSED;
    }
  }

  /** Keeps the first few refused findings of each sample key. */
  private void quarantineUpload(FindingUpload upload) {
    if (refusalCountsBySampleKey.merge(upload.getSampleKey(), 1, Integer::sum)
        <= Offer.FINDINGS_PER_SAMPLE_KEY) {
      try {
        spool.quarantineEntry(spool.addFinding(campaignId, upload));
      } catch (IOException e) {
        LOGGER.warn("cannot save a refused finding: {}", e.toString());
      }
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
      deferCandidate(candidate);
    }
  }

  private void deferCandidate(Candidate candidate) {
    sample.addCandidate(candidate);
    deferredKeys.add(candidate.getFingerprintKey());
  }
}

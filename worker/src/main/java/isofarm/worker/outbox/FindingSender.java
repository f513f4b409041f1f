package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.ErrorCode;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.Shape;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers sightings and uploads those that the coordinator requests. What cannot be settled now goes
 * to the spool. Thread-safe.
 */
final class FindingSender {
  private static final Logger LOGGER = LoggerFactory.getLogger(FindingSender.class);

  /** The coordinator keeps few findings of one shape, so more spooled ones would be duplicates. */
  private static final int SPOOLED_FINDINGS_PER_SHAPE = 2;

  private static final int SHAPES_PER_OFFER = 100;

  private final CoordinatorLink link;
  private final Spool spool;

  FindingSender(CoordinatorLink link, Spool spool) {
    this.link = link;
    this.spool = spool;
  }

  /** Returns a future that completes once every sighting is acknowledged or a duplicate. */
  CompletableFuture<Void> sendSightings(String campaignId, List<Sighting> sightings)
      throws IOException, InterruptedException {
    for (Sighting sighting : sightings) {
      link.getTrafficLog()
          .recordSighting(campaignId, sighting.seed(), sighting.shape(), sighting.sightedAt());
    }
    List<OfferReply.Decision> decisions =
        offerShapes(campaignId, sightings.stream().map(Sighting::shape).toList());
    List<CompletableFuture<Void>> waits = new ArrayList<>();
    for (int index = 0; index < sightings.size(); index++) {
      Sighting sighting = sightings.get(index);
      if (decisions.get(index) == OfferReply.Decision.UPLOAD) {
        FindingUpload upload = sighting.encodeUpload();
        if (!uploadFinding(campaignId, upload)) {
          waits.add(spool.addFinding(campaignId, upload).settled());
        }
      } else if (decisions.get(index) == OfferReply.Decision.ASK_AGAIN) {
        waits.add(spoolSighting(campaignId, sighting));
      }
    }
    return CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new));
  }

  /** Offers each spooled finding once. */
  void drainSpool() throws IOException, InterruptedException {
    Map<String, List<Spool.Entry>> byCampaign =
        spool.listEntries().stream().collect(Collectors.groupingBy(Spool.Entry::campaignId));
    for (List<Spool.Entry> entries : byCampaign.values()) {
      for (int start = 0; start < entries.size(); start += SHAPES_PER_OFFER) {
        drainEntries(entries.subList(start, Math.min(entries.size(), start + SHAPES_PER_OFFER)));
      }
    }
  }

  private void drainEntries(List<Spool.Entry> entries) throws IOException, InterruptedException {
    List<OfferReply.Decision> decisions;
    try {
      decisions =
          offerShapes(
              entries.get(0).campaignId(), entries.stream().map(Spool.Entry::shape).toList());
    } catch (ApiException e) {
      for (Spool.Entry entry : entries) {
        rejectEntry(entry, e);
      }
      return;
    }
    for (int index = 0; index < entries.size(); index++) {
      Spool.Entry entry = entries.get(index);
      try {
        if (decisions.get(index) == OfferReply.Decision.DUPLICATE
            || (decisions.get(index) == OfferReply.Decision.UPLOAD && uploadEntry(entry))) {
          spool.removeEntry(entry);
          entry.settled().complete(null);
        }
      } catch (ApiException e) {
        rejectEntry(entry, e);
      }
    }
  }

  private boolean uploadEntry(Spool.Entry entry) throws InterruptedException {
    FindingUpload upload =
        spool
            .readUpload(entry)
            .orElseThrow(() -> new ApiException(ErrorCode.INVALID, "its spool file is corrupt"));
    return uploadFinding(entry.campaignId(), upload);
  }

  /**
   * Fails the entry's seed, which then runs again. A refused token is no verdict on the finding, so
   * that keeps it.
   */
  private void rejectEntry(Spool.Entry entry, ApiException refusal) throws IOException {
    if (CoordinatorLink.isAccessDenied(refusal)) {
      throw refusal;
    }
    LOGGER.warn(
        "discarding a spooled finding of campaign {}: {}",
        entry.campaignId(),
        refusal.getMessage());
    spool.removeEntry(entry);
    entry.settled().completeExceptionally(refusal);
  }

  private CompletableFuture<Void> spoolSighting(String campaignId, Sighting sighting)
      throws IOException {
    List<Spool.Entry> sameShape =
        spool.listEntries().stream()
            .filter(
                entry ->
                    entry.campaignId().equals(campaignId) && entry.shape().equals(sighting.shape()))
            .toList();
    if (sighting.shape().reduced() && sameShape.size() >= SPOOLED_FINDINGS_PER_SHAPE) {
      return sameShape.get(0).settled();
    }
    return spool.addFinding(campaignId, sighting.encodeUpload()).settled();
  }

  private List<OfferReply.Decision> offerShapes(String campaignId, List<Shape> shapes)
      throws InterruptedException {
    return link.tryCall(client -> client.offerShapes(campaignId, new Offer(shapes)).decisions())
        .orElseGet(() -> Collections.nCopies(shapes.size(), OfferReply.Decision.ASK_AGAIN));
  }

  private boolean uploadFinding(String campaignId, FindingUpload upload)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Optional<String> findingId = link.tryCall(client -> client.uploadFinding(campaignId, upload));
    findingId.ifPresent(
        id ->
            LOGGER.info(
                "finding {} acknowledged: {} bytes in {} ms",
                id,
                upload.finding().length,
                (System.nanoTime() - startNanos) / 1_000_000));
    return findingId.isPresent();
  }
}

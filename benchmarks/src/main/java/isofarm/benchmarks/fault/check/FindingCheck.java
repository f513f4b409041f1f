package isofarm.benchmarks.fault.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/** P1: an acknowledged finding is never lost or changed. */
final class FindingCheck {
  private final TrafficRecord record;
  private final Verdict verdict;

  /** For each campaign and finding id, the first reply that showed the finding to be saved. */
  private final Map<String, Map<String, Acknowledgement>> acknowledgements = new HashMap<>();

  /** For each campaign and fingerprint key, when the first upload that survived was sent. */
  private final Map<String, Long> firstUploadMicros = new HashMap<>();

  /** The same for each campaign and sample key. */
  private final Map<String, Long> firstSampleMicros = new HashMap<>();

  private record Acknowledgement(RecordedCall call, String hash) {}

  FindingCheck(TrafficRecord record, Verdict verdict) {
    this.record = record;
    this.verdict = verdict;
  }

  void checkFindings(List<RecordedLease> leases) {
    for (RecordedCall upload : record.listReplies(RecordedCall.UPLOAD)) {
      addAcknowledgement(upload, upload.reply().path("id"), upload.request().at("/finding/sha256"));
    }
    for (RecordedCall list : record.listReplies(RecordedCall.GET_FINDINGS)) {
      list.reply()
          .forEach(
              finding ->
                  addAcknowledgement(list, finding.path("id"), finding.path("history_hash")));
    }
    record.listReplies(RecordedCall.GET_FINDINGS).forEach(this::checkList);
    checkDownloads();
    checkUploads();
    record.listReplies(RecordedCall.OFFER).forEach(this::checkOffer);
    checkSightings(leases);
  }

  private void addAcknowledgement(RecordedCall call, JsonNode id, JsonNode hash) {
    acknowledgements
        .computeIfAbsent(call.id(), unused -> new HashMap<>())
        .merge(
            id.asText(),
            new Acknowledgement(call, hash.asText()),
            BinaryOperator.minBy(Comparator.comparingLong(first -> first.call().repliedMicros())));
  }

  private void checkList(RecordedCall list) {
    Map<String, String> hashes = new HashMap<>();
    list.reply()
        .forEach(
            finding ->
                hashes.put(finding.path("id").asText(), finding.path("history_hash").asText()));
    acknowledgements
        .getOrDefault(list.id(), Map.of())
        .forEach(
            (id, acknowledgement) -> {
              if (record.isBefore(acknowledgement.call().repliedMicros(), list.sentMicros())) {
                verdict.checkRule(
                    "P1 every later list has an acknowledged finding",
                    acknowledgement.hash().equals(hashes.get(id)),
                    id,
                    acknowledgement.call(),
                    list);
              }
            });
  }

  private void checkDownloads() {
    Map<String, String> hashes = new HashMap<>();
    acknowledgements
        .values()
        .forEach(campaign -> campaign.forEach((id, first) -> hashes.put(id, first.hash())));
    Map<String, RecordedCall> lastDownloads = new HashMap<>();
    for (RecordedCall download : record.listCalls(RecordedCall.GET_HISTORY)) {
      if (download.hasReply() || download.errorCode().equals("not-found")) {
        verdict.checkRule(
            "P1 a download returns the uploaded bytes",
            download.reply().path("sha256").asText().equals(hashes.get(download.id())),
            download);
        lastDownloads.put(download.id(), download);
      }
    }
    record
        .findLastReplies(RecordedCall.GET_FINDINGS)
        .forEach(
            (campaignId, list) ->
                acknowledgements
                    .getOrDefault(campaignId, Map.of())
                    .forEach(
                        (id, first) -> {
                          if (first.call().repliedMicros() <= list.repliedMicros()) {
                            RecordedCall download = lastDownloads.get(id);
                            verdict.checkRule(
                                "P1 a history can be downloaded at the end",
                                download != null && download.sentMicros() >= list.repliedMicros(),
                                id);
                          } else {
                            verdict.countEvents(
                                "findings acknowledged after the final state was read", 1);
                          }
                        }));
  }

  private void checkUploads() {
    Set<String> savedHashes = new HashSet<>();
    acknowledgements
        .values()
        .forEach(campaign -> campaign.values().forEach(first -> savedHashes.add(first.hash())));
    Set<String> uploadedHashes = new HashSet<>();
    for (RecordedCall upload : record.listCalls(RecordedCall.UPLOAD)) {
      String hash = upload.request().at("/finding/sha256").asText();
      uploadedHashes.add(hash);
      if (savedHashes.contains(hash)) {
        String key = upload.request().at("/fingerprint/key").asText();
        firstUploadMicros.putIfAbsent(formatKey(upload.id(), key), upload.sentMicros());
        firstSampleMicros.putIfAbsent(
            formatKey(upload.id(), upload.request().path("sample_key").asText(key)),
            upload.sentMicros());
      }
    }
    for (String hash : savedHashes) {
      verdict.checkRuleOnCompleteRecord(
          "P1 a worker uploaded each saved finding", uploadedHashes.contains(hash), hash);
    }
  }

  private void checkOffer(RecordedCall offer) {
    JsonNode fingerprints = offer.request().path("fingerprints");
    for (int index = 0; index < fingerprints.size(); index++) {
      if (offer.reply().path("decisions").path(index).asText().equals("duplicate")) {
        String key = fingerprints.path(index).path("key").asText();
        String sampleKey = offer.request().path("sample_keys").path(index).asText(key);
        verdict.checkRuleOnCompleteRecord(
            "P1 a duplicate has a saved finding of its fingerprint key",
            isKeySaved(offer.id(), key, offer.repliedMicros()),
            fingerprints.path(index),
            offer);
        verdict.checkRuleOnCompleteRecord(
            "P1 a duplicate has a saved finding of its sample key",
            !record.isBefore(
                offer.repliedMicros(),
                firstSampleMicros.getOrDefault(
                    formatKey(offer.id(), sampleKey), RecordedCall.NEVER)),
            sampleKey,
            offer);
      }
    }
  }

  private void checkSightings(List<RecordedLease> leases) {
    Map<String, Set<String>> offeredKeys = new HashMap<>();
    for (ProcessLog log : record.listLogs()) {
      for (JsonNode sighting : log.sightings()) {
        offeredKeys
            .computeIfAbsent(
                log.name()
                    + " "
                    + sighting.path("campaign_id").asText()
                    + " "
                    + sighting.path("seed"),
                unused -> new HashSet<>())
            .add(sighting.path("fingerprint_key").asText());
      }
    }
    for (RecordedLease lease : leases) {
      lease
          .findRecorded("fuzzed")
          .ifPresent(
              report ->
                  checkResult(
                      report.call(),
                      lease.getCampaignId(),
                      lease.getSeed(),
                      report.result(),
                      offeredKeys));
    }
    for (RecordedCall offline : record.listReplies(RecordedCall.OFFLINE_RESULT)) {
      JsonNode request = offline.request();
      checkResult(
          offline,
          offline.id(),
          request.path("seed").asLong(),
          request.path("result"),
          offeredKeys);
    }
    for (RecordedCall report : record.findLastReplies(RecordedCall.GET_REPORT).values()) {
      verdict.checkRule(
          "P1 a campaign has no lost sighting",
          report.reply().at("/summary/totals/lost_sighting_count").asLong() == 0,
          report);
    }
  }

  /** {@code offeredKeys} has the fingerprint keys of each process, campaign and seed. */
  private void checkResult(
      RecordedCall call,
      String campaignId,
      long seed,
      JsonNode result,
      Map<String, Set<String>> offeredKeys) {
    Set<String> keys =
        new HashSet<>(
            offeredKeys.getOrDefault(call.process() + " " + campaignId + " " + seed, Set.of()));
    result.path("sighting_counts").fieldNames().forEachRemaining(keys::add);
    for (String key : keys) {
      verdict.checkRuleOnCompleteRecord(
          "P4 a seed's result follows a saved finding of each fingerprint key that it saw",
          isKeySaved(campaignId, key, call.sentMicros()),
          key,
          call);
    }
  }

  private boolean isKeySaved(String campaignId, String key, long micros) {
    return !record.isBefore(
        micros, firstUploadMicros.getOrDefault(formatKey(campaignId, key), RecordedCall.NEVER));
  }

  private static String formatKey(String campaignId, String key) {
    return campaignId + " " + key;
  }
}

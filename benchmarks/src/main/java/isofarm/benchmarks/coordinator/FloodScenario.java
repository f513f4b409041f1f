package isofarm.benchmarks.coordinator;

import isofarm.api.CoordinatorClient;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.finding.OfferReply.Decision;
import isofarm.api.work.Task;
import isofarm.base.InconclusiveException;
import isofarm.history.finding.Counterexample;
import isofarm.history.finding.Fingerprint;
import isofarm.target.CpuAffinity;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;

/** Every run sights a common bug, while a rare bug with a long history appears repeatedly. */
final class FloodScenario {
  private static final long OFFER_INTERVAL_MILLIS = 400;

  private static final int COMMON_OPERATION_COUNT = 2_000;
  private static final int RARE_OPERATION_COUNT = 500_000;

  private final Counterexample commonHistory = SyntheticData.createHistory(COMMON_OPERATION_COUNT);
  private final Counterexample rareHistory;
  private final int keyCount;
  private final LongAdder sightingCount = new LongAdder();
  private final LongAdder uploadCount = new LongAdder();
  private final LongAdder uploadedBytes = new LongAdder();
  private volatile long knownGroupsVersion;

  FloodScenario(int keyCount, long seed) throws InterruptedException, ExecutionException {
    this.keyCount = keyCount;
    // A run is several times faster when it shares one core with its target. Threads inherit the
    // affinity of their creator, so the pinned thread must not be the one that starts the workers.
    FutureTask<Counterexample> recording =
        new FutureTask<>(
            () -> {
              CpuAffinity.pinCurrentThread(CpuAffinity.listAllowedCores().get(0));
              return SyntheticData.recordHistory(RARE_OPERATION_COUNT, seed);
            });
    new Thread(recording, "recorder").start();
    rareHistory = recording.get();
  }

  /** Settles one sighting whose key follows a skewed distribution. */
  void reportCommonSighting(CoordinatorClient client, Task.Fuzz task) throws InterruptedException {
    int variant = (int) (keyCount * Math.pow(ThreadLocalRandom.current().nextDouble(), 4));
    Fingerprint fingerprint = SyntheticData.createFingerprint("common|" + variant, task.seed());
    sightingCount.increment();
    if (settleOffer(client, task.campaignId(), fingerprint) == Decision.UPLOAD) {
      FindingUpload upload = SyntheticData.createUpload(fingerprint, task.seed(), commonHistory);
      client.uploadFinding(task.campaignId(), upload);
      uploadCount.increment();
      uploadedBytes.add(upload.finding().length);
    }
  }

  void measureRareFindings(CoordinatorClient client, String campaignId, int count)
      throws InterruptedException {
    Latencies latencies = new Latencies();
    int byteCount = 0;
    for (int number = 0; number < count; number++) {
      FindingUpload upload =
          SyntheticData.createUpload(
              SyntheticData.createFingerprint("rare|" + number, number), number, rareHistory);
      byteCount = upload.finding().length;
      long startNanos = System.nanoTime();
      if (settleOffer(client, campaignId, upload.fingerprint()) != Decision.UPLOAD) {
        throw new InconclusiveException("a new key was answered as a duplicate");
      }
      client.uploadFinding(campaignId, upload);
      latencies.addSince(startNanos);
    }
    System.out.printf(
        "rare finding of %d bytes, offer to acknowledgement: %s%n",
        byteCount, latencies.formatQuantiles());
    System.out.printf(
        "common bug: %d sightings of %d keys, %d uploads, %d bytes%n",
        sightingCount.sum(), keyCount, uploadCount.sum(), uploadedBytes.sum());
  }

  private Decision settleOffer(CoordinatorClient client, String campaignId, Fingerprint fingerprint)
      throws InterruptedException {
    while (true) {
      OfferReply reply =
          client.offerFingerprints(campaignId, new Offer(List.of(fingerprint), knownGroupsVersion));
      knownGroupsVersion = reply.knownGroupsVersion();
      if (reply.decisions().get(0) != Decision.ASK_AGAIN) {
        return reply.decisions().get(0);
      }
      Thread.sleep(OFFER_INTERVAL_MILLIS);
    }
  }
}

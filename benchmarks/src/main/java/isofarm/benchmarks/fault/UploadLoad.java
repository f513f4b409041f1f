package isofarm.benchmarks.fault;

import isofarm.api.CoordinatorClient;
import isofarm.api.TrafficLog;
import isofarm.api.finding.FindingUpload;
import isofarm.api.report.FindingSummary;
import isofarm.history.finding.Finding;
import isofarm.history.finding.Fingerprint;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Uploads copies of a campaign's first finding with different seeds. Workers upload only a sample,
 * so without this load few acknowledgements would immediately precede a fault.
 */
final class UploadLoad {
  private static final Fingerprint FINGERPRINT = new Fingerprint("upload-load", List.of());

  private final CoordinatorClient client;
  private final Path recordDirectory;
  private final String campaign;
  private final AtomicLong acknowledgedCount = new AtomicLong();

  UploadLoad(CoordinatorClient client, Path recordDirectory, String campaign) {
    this.client = client;
    this.recordDirectory = recordDirectory;
    this.campaign = campaign;
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /** Uploads one copy after another, with a pause of {@code interval}, until {@code isStopped}. */
  void uploadCopies(Duration interval, BooleanSupplier isStopped)
      throws IOException, InterruptedException {
    while (client.listFindings(campaign).isEmpty()) {
      Thread.sleep(interval.toMillis());
    }
    FindingSummary first = client.listFindings(campaign).get(0);
    Finding original = FindingFormat.decodeFinding(client.downloadFinding(first.id()));
    RunOrigin origin = original.origin();
    try (TrafficLog log =
        TrafficLog.openLog(recordDirectory.resolve("uploads-" + campaign + ".jsonl"))) {
      while (!isStopped.getAsBoolean()) {
        RunOrigin copy =
            new RunOrigin(
                -1 - acknowledgedCount.get(),
                origin.parameters(),
                origin.build(),
                origin.target(),
                origin.isolation(),
                origin.model());
        byte[] finding = FindingFormat.encodeFinding(new Finding(copy, original.counterexample()));
        client
            .withTrafficLog(log)
            .uploadFinding(
                first.campaignId(), new FindingUpload(FINGERPRINT, finding, "", "", null));
        acknowledgedCount.incrementAndGet();
        Thread.sleep(interval.toMillis());
      }
    }
  }
}

package isofarm.replication.server;

import isofarm.replication.blob.BlobRepair;
import isofarm.replication.concurrent.PeriodicTask;
import isofarm.replication.raft.RaftNode;
import isofarm.replication.state.ReplicatedState.BlobReferences;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Scrubs and repairs the stored data in the background, starting with the catch-up of a start. */
final class BlobMaintenance implements AutoCloseable {
  private static final Duration REGISTRATION_POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration CATCH_UP_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration REPAIR_INTERVAL = Duration.ofSeconds(2);

  private static final Duration MAX_REPAIR_INTERVAL = Duration.ofSeconds(30);

  /** No command is applied while the references are listed, so many blobs make passes rarer. */
  private static final int PAUSE_PER_LISTING_TIME = 50;

  /** A larger store finishes its first scrub after the gate opens; reads verify in any case. */
  private static final Duration FIRST_SCRUB_WAIT = Duration.ofSeconds(5);

  private final ReplicaResources resources;
  private final RaftNode node;
  private final BlobRepair repair;
  private final NonceRegistration registration;
  private final CountDownLatch firstScrub = new CountDownLatch(1);
  private final PeriodicTask scrubTask;
  private final PeriodicTask repairTask;

  /** Without its log, the blobs stay for the usual time, in which an operator can restore it. */
  private final boolean hadIntactLog;

  private volatile boolean attempted;
  private volatile boolean caughtUp;

  BlobMaintenance(
      ReplicaResources resources,
      RaftNode node,
      BlobRepair repair,
      NonceRegistration registration) {
    this.resources = resources;
    this.node = node;
    this.repair = repair;
    this.registration = registration;
    hadIntactLog = !resources.directory().isDamaged() && node.getLastEntry().index() > 0;
    scrubTask = PeriodicTask.startTask("scrub", this::scrubData);
    repairTask = PeriodicTask.startTask("blob-repair", this::repairBlobs);
  }

  /**
   * Returns whether this replica has applied its nonce and has the blobs referenced at that point.
   *
   * @param forced whether blobs that only unreachable members may have are given up
   */
  boolean isCaughtUp(boolean forced) {
    return caughtUp || (forced && attempted);
  }

  private Duration scrubData() throws InterruptedException {
    repair.scrubBlobs();
    if (firstScrub.getCount() == 0) {
      node.rewriteSnapshot();
    }
    firstScrub.countDown();
    return resources.config().tuning().scrubInterval();
  }

  private Duration repairBlobs() throws IOException, InterruptedException {
    if (!registration.isApplied()) {
      return REGISTRATION_POLL_INTERVAL;
    }
    if (!attempted) {
      firstScrub.await(FIRST_SCRUB_WAIT.toMillis(), TimeUnit.MILLISECONDS);
    }
    long startNanos = System.nanoTime();
    BlobReferences references = resources.state().listBlobReferences();
    Duration pause = Duration.ofNanos((System.nanoTime() - startNanos) * PAUSE_PER_LISTING_TIME);
    if (!attempted && hadIntactLog && !node.hasDiscardedEntries()) {
      // Epochs advance only while a group runs, so a short run would never delete anything.
      resources.blobFiles().deleteUnpinnedGarbage(references);
    }
    if (repair.repairBlobs(references)) {
      caughtUp = true;
    }
    attempted = true;
    return caughtUp
        ? Collections.min(List.of(REPAIR_INTERVAL.plus(pause), MAX_REPAIR_INTERVAL))
        : CATCH_UP_RETRY_DELAY;
  }

  @Override
  public void close() {
    scrubTask.close();
    repairTask.close();
  }
}

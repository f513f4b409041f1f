package isofarm.worker.outbox;

import isofarm.api.ApiException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Everything that a slot hands over without waiting: sightings, and the results that follow them.
 * Thread-safe.
 */
public final class Outbox {
  private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);

  /** About 20 MB of results. */
  private static final int QUEUED_RESULT_LIMIT = 10_000;

  private final CoordinatorLink link;
  private final Spool spool;
  private final FindingSender findingSender;
  private final long spoolLimit;
  private final BlockingQueue<QueuedResult> results = new LinkedBlockingQueue<>();

  private record QueuedResult(CoordinatorLink.CoordinatorCall<?> call, Runnable onDelivered) {}

  public Outbox(CoordinatorLink link, Path spoolDirectory, long spoolLimit) throws IOException {
    this.link = link;
    this.spoolLimit = spoolLimit;
    spool = new Spool(spoolDirectory);
    findingSender = new FindingSender(link, spool);
  }

  /** Returns a future that completes once every sighting is acknowledged or a duplicate. */
  public CompletableFuture<Void> sendSightings(String campaignId, List<Sighting> sightings)
      throws IOException, InterruptedException {
    return findingSender.sendSightings(campaignId, sightings);
  }

  /** Queues a request that reports a result. Requests are sent in order. */
  public void queueResult(CoordinatorLink.CoordinatorCall<?> call, Runnable onDelivered) {
    results.add(new QueuedResult(call, onDelivered));
  }

  /** Returns whether fuzzing must pause. */
  public boolean isFull() {
    return spool.measureSize() >= spoolLimit || results.size() >= QUEUED_RESULT_LIMIT;
  }

  public int countSpooledFindings() {
    return spool.listEntries().size();
  }

  /** Sends as much as the coordinator takes now. One thread calls this periodically. */
  public void flushOutbox() throws IOException, InterruptedException {
    findingSender.drainSpool();
    for (QueuedResult result = results.peek();
        result != null && deliverResult(result);
        result = results.peek()) {
      results.remove().onDelivered().run();
    }
  }

  private boolean deliverResult(QueuedResult result) throws InterruptedException {
    try {
      return link.tryCall(result.call()).isPresent();
    } catch (ApiException e) {
      // A task that heartbeats no longer list is leased again.
      LOGGER.warn("the coordinator refused a result: {}", e.getMessage());
      return true;
    }
  }
}

package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.work.Exchange;
import isofarm.api.work.ExchangeReply;
import isofarm.api.work.TaskReport;
import isofarm.api.work.WorkerIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Combines the lease requests of a worker's slots, and its queued results, into one {@link
 * Exchange} at a time. A slot that finds none in progress sends it, so a request is never delayed
 * for the sake of a batch, and batches grow with the leader's latency. Thread-safe.
 */
public final class TaskExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskExchange.class);

  private final CoordinatorLink link;
  private final ReportQueue queuedReports;
  private final Supplier<WorkerIdentity> identitySource;
  private final Queue<Request> waiting = new ArrayDeque<>();
  private boolean isSending;

  /** One slot's request. The instance's monitor guards {@code isDone}, which publishes the rest. */
  private static final class Request {
    final Exchange.SlotRequest slot;
    final @Nullable TaskReport previous;
    boolean isDone;

    /** Whether the leader refused a batch, so that the request must be sent by itself. */
    boolean isRefused;

    /** Null after an outage. */
    @Nullable ExchangeReply reply;

    Request(Exchange.SlotRequest slot, @Nullable TaskReport previous) {
      this.slot = slot;
      this.previous = previous;
    }
  }

  public TaskExchange(
      CoordinatorLink link, Outbox outbox, Supplier<WorkerIdentity> identitySource) {
    this.link = link;
    this.queuedReports = outbox.getReports();
    this.identitySource = identitySource;
  }

  /**
   * Delivers {@code previous}, and returns a reply that has the slot's grant, if it gets one.
   * Returns nothing during an outage.
   *
   * @throws ApiException if the leader refuses this slot's request
   */
  public Optional<ExchangeReply> requestTask(
      Exchange.SlotRequest slot, @Nullable TaskReport previous) throws InterruptedException {
    Request request = new Request(slot, previous);
    if (previous == null || ReportQueue.isSmall(previous)) {
      addRequest(request);
      for (List<Request> batch = awaitTurn(request); !batch.isEmpty(); batch = awaitTurn(request)) {
        sendBatch(batch);
      }
      if (!request.isRefused) {
        return Optional.ofNullable(request.reply);
      }
    }
    return sendExchange(List.of(request), List.of());
  }

  private synchronized void addRequest(Request request) {
    waiting.add(request);
  }

  /** Returns the batch that the caller must send, or an empty one once {@code request} is done. */
  private synchronized List<Request> awaitTurn(Request request) throws InterruptedException {
    while (isSending && !request.isDone) {
      wait();
    }
    List<Request> batch = new ArrayList<>();
    while (!request.isDone && !waiting.isEmpty() && batch.size() < ReportQueue.MAX_BATCH_SIZE) {
      isSending = true;
      batch.add(waiting.remove());
    }
    return batch;
  }

  private void sendBatch(List<Request> batch) throws InterruptedException {
    List<ReportQueue.Entry> reports = queuedReports.takeSmallReports();
    ExchangeReply reply = null;
    boolean isRefused = true;
    try {
      reply = sendExchange(batch, reports).orElse(null);
      isRefused = false;
    } catch (ApiException e) {
      LOGGER.debug("the coordinator refused a batch of {} slots: {}", batch.size(), e.getMessage());
    } finally {
      if (reply == null) {
        queuedReports.restoreReports(reports);
      } else {
        reports.forEach(entry -> entry.onDelivered().run());
      }
      completeBatch(batch, reply, isRefused);
    }
  }

  private synchronized void completeBatch(
      List<Request> batch, @Nullable ExchangeReply reply, boolean isRefused) {
    for (Request request : batch) {
      request.reply = reply;
      request.isRefused = isRefused;
      request.isDone = true;
    }
    isSending = false;
    notifyAll();
  }

  private Optional<ExchangeReply> sendExchange(List<Request> batch, List<ReportQueue.Entry> reports)
      throws InterruptedException {
    Exchange exchange =
        new Exchange(
            identitySource.get(),
            Stream.concat(
                    reports.stream().map(ReportQueue.Entry::report),
                    batch.stream().flatMap(request -> Stream.ofNullable(request.previous)))
                .toList(),
            batch.stream().map(request -> request.slot).toList());
    return link.tryCall(api -> api.exchangeTasks(exchange));
  }
}

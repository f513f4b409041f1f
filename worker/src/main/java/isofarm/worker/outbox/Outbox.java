package isofarm.worker.outbox;

import isofarm.api.ApiException;
import isofarm.api.campaign.QualifiedIds;
import isofarm.api.work.OfflineResult;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What slots hand over without waiting: sightings, and results. A run's result is sent only after
 * the coordinator has stored or declined each sample of its fingerprint keys, so the death of the
 * worker at any moment means that the seed runs again.
 *
 * <p>Campaign ids are qualified, except those of a spool of an earlier version. One thread flushes
 * the outbox; the other methods are thread-safe.
 */
public final class Outbox {
  private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);

  /** About 20 MB of results. */
  private static final int QUEUED_RESULT_LIMIT = 10_000;

  private final CoordinatorLink link;
  private final String workerId;
  private final Spool spool;
  private final long spoolLimit;
  private final Map<String, SightingSender> senders = new ConcurrentSkipListMap<>();
  private final Queue<FinishedRun> finishedRuns = new LinkedBlockingQueue<>();
  private final ReportQueue reports;
  private final Queue<OfflineResultSpool.Entry> offlineResults = new LinkedBlockingQueue<>();
  private final Semaphore urgentItems = new Semaphore(0);

  /**
   * The offline results of campaigns that the cluster lacks. Only the flushing thread uses them.
   */
  private final List<OfflineResultSpool.Entry> deferredResults = new ArrayList<>();

  private final OfflineResultSpool resultSpool;

  /** The offline results that are not on disk yet, because their sightings may not be. */
  private final Queue<OfflineResultSpool.Entry> unsavedResults = new LinkedBlockingQueue<>();

  private final AtomicLong offlineResultCount = new AtomicLong();
  private volatile String cacheEpoch = "";
  private String flushedCacheEpoch = "";
  private String lastRefusedCampaignId = "";

  private record FinishedRun(String campaignId, TaskResult.Fuzzed result, Runnable onSettled) {}

  public Outbox(CoordinatorLink link, String workerId, Path spoolDirectory, long spoolLimit)
      throws IOException {
    this.link = link;
    this.workerId = workerId;
    reports = new ReportQueue(link);
    this.spoolLimit = spoolLimit;
    spool = new Spool(spoolDirectory);
    spool.listEntries().forEach(entry -> getSender(entry.campaignId()));
    resultSpool =
        new OfflineResultSpool(
            spoolDirectory.resolveSibling(spoolDirectory.getFileName() + "-results"));
    resultSpool.readEntries().forEach(this::queueOfflineResult);
  }

  /** Adds {@code candidate} to the campaign's sample, without I/O. */
  public void addCandidate(String campaignId, Candidate candidate) {
    if (getSender(campaignId).getSample().addCandidate(candidate)) {
      urgentItems.release();
    }
  }

  public void queueReport(TaskReport report, Runnable onDelivered) {
    reports.addReport(report, onDelivered);
    urgentItems.release();
  }

  /** Queues the {@code report} of a run behind its sightings. */
  public void queueRunReport(String campaignId, TaskReport report, Runnable onDelivered) {
    finishedRuns.add(
        new FinishedRun(
            campaignId,
            (TaskResult.Fuzzed) report.result(),
            () -> reports.addReport(report, onDelivered)));
    urgentItems.release();
  }

  /** Queues the result of a seed without a lease behind its sightings. */
  public void queueOfflineResult(String campaignId, long seed, TaskResult.Fuzzed result) {
    OfflineResultSpool.Entry entry =
        new OfflineResultSpool.Entry(
            campaignId,
            new OfflineResult(workerId, offlineResultCount.getAndIncrement(), seed, result));
    unsavedResults.add(entry);
    queueOfflineResult(entry);
  }

  private void queueOfflineResult(OfflineResultSpool.Entry entry) {
    finishedRuns.add(
        new FinishedRun(
            entry.campaignId(), entry.result().result(), () -> offlineResults.add(entry)));
  }

  private void saveOfflineResults(int count) {
    for (int index = 0; index < count; index++) {
      resultSpool.writeEntry(unsavedResults.remove());
    }
  }

  /** Returns whether the slots must pause. */
  public boolean isFull() {
    // No upload frees the files of a campaign that the cluster has lost.
    long deferredBytes =
        spool.listEntries().stream()
            .filter(entry -> getSender(entry.campaignId()).isCampaignMissing())
            .mapToLong(Spool.Entry::size)
            .sum();
    return spool.measureSize() - deferredBytes >= spoolLimit
        || finishedRuns.size() + reports.countReports() + offlineResults.size()
            >= QUEUED_RESULT_LIMIT;
  }

  public int countUnsentSightings() {
    return senders.values().stream().mapToInt(SightingSender::countUnsentSightings).sum();
  }

  /** Returns the plain ids of the campaigns that have unsent sightings. */
  public List<String> listSightingCampaignIds() {
    return streamSightingCampaignIds().map(QualifiedIds::removeUids).toList();
  }

  private Stream<String> streamSightingCampaignIds() {
    return senders.keySet().stream().filter(id -> getSender(id).countUnsentSightings() > 0);
  }

  /** Returns the plain ids of the campaigns that have unsent sightings or results of runs. */
  public Set<String> listUnsentCampaignIds() {
    return Stream.of(
            streamSightingCampaignIds(),
            finishedRuns.stream().map(FinishedRun::campaignId),
            offlineResults.stream().map(OfflineResultSpool.Entry::campaignId))
        .flatMap(ids -> ids)
        .filter(id -> !getSender(id).isCampaignMissing())
        .map(QualifiedIds::removeUids)
        .collect(Collectors.toSet());
  }

  /** Makes the next flush discard the cached replies, if {@code epoch} is new. */
  public void setCacheEpoch(String epoch) {
    if (!epoch.equals(cacheEpoch)) {
      cacheEpoch = epoch;
      urgentItems.release();
    }
  }

  /**
   * Saves the unsent sightings and offline results of a worker whose other threads have stopped.
   */
  public void spoolSamples() {
    senders.values().forEach(SightingSender::spoolSample);
    saveOfflineResults(unsavedResults.size());
  }

  /**
   * Waits up to {@code timeout} for a result, or for the first candidate of a cause or other key.
   */
  public void awaitUrgentItem(Duration timeout) throws InterruptedException {
    if (urgentItems.tryAcquire(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
      urgentItems.drainPermits();
    }
  }

  /** Sends as much as the coordinator takes now. */
  public void flushOutbox() throws InterruptedException {
    flushOutbox(Duration.ZERO);
  }

  /** Like {@link #flushOutbox()}, but results wait {@code reportDelay} for a slot's exchange. */
  public void flushOutbox(Duration reportDelay) throws InterruptedException {
    String epoch = cacheEpoch;
    if (!epoch.equals(flushedCacheEpoch)) {
      flushedCacheEpoch = epoch;
      senders.values().forEach(SightingSender::clearCachedReplies);
      offlineResults.addAll(deferredResults);
      deferredResults.clear();
    }
    // A run that finishes later can have sightings that this flush does not offer.
    int finishedCount = finishedRuns.size();
    int unsavedCount = unsavedResults.size();
    // Full disks refuse only uploads, so the campaign that met the last outage comes last.
    List<String> campaignIds = new ArrayList<>(senders.keySet());
    Collections.rotate(campaignIds, -(campaignIds.indexOf(lastRefusedCampaignId) + 1));
    for (String campaignId : campaignIds) {
      SightingSender sender = getSender(campaignId);
      boolean wasOffline = link.isOffline();
      try {
        sender.sendSpool();
      } catch (IOException e) {
        LOGGER.warn("cannot remove a spool file: {}", e.toString());
      }
      sender.sendSample();
      if (!wasOffline && link.isOffline()) {
        lastRefusedCampaignId = campaignId;
      }
    }
    saveOfflineResults(unsavedCount);
    for (int index = 0; index < finishedCount; index++) {
      FinishedRun run = finishedRuns.remove();
      if (run.result().sightingCounts().keySet().stream()
          .anyMatch(getSender(run.campaignId())::isPending)) {
        finishedRuns.add(run);
      } else {
        run.onSettled().run();
      }
    }
    reports.sendReports(reportDelay);
    while (!offlineResults.isEmpty() && deliverOfflineResult(offlineResults.element())) {
      OfflineResultSpool.Entry entry = offlineResults.remove();
      if (getSender(entry.campaignId()).isCampaignMissing()) {
        deferredResults.add(entry);
      } else {
        resultSpool.deleteEntry(entry);
      }
    }
  }

  public boolean hasQueuedReports() {
    return reports.countReports() > 0;
  }

  ReportQueue getReports() {
    return reports;
  }

  private boolean deliverOfflineResult(OfflineResultSpool.Entry entry) throws InterruptedException {
    SightingSender sender = getSender(entry.campaignId());
    try {
      return sender.isCampaignMissing()
          || link.tryCommand(api -> api.reportOfflineResult(entry.campaignId(), entry.result()));
    } catch (ApiException e) {
      if (!sender.detectMissingCampaign(e)) {
        LOGGER.warn("the coordinator refused an offline result: {}", e.getMessage());
      }
      return true;
    }
  }

  private SightingSender getSender(String campaignId) {
    return senders.computeIfAbsent(campaignId, id -> new SightingSender(id, link, spool));
  }
}

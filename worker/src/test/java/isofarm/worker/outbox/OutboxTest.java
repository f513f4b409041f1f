package isofarm.worker.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import isofarm.api.CoordinatorUnavailableException;
import isofarm.api.TrafficLog;
import isofarm.api.WorkerApi;
import isofarm.api.campaign.Submission;
import isofarm.api.finding.FindingUpload;
import isofarm.api.finding.Offer;
import isofarm.api.finding.OfferReply;
import isofarm.api.work.TaskReport;
import isofarm.api.work.TaskResult;
import isofarm.coordinator.InMemoryCoordinator;
import isofarm.coordinator.Samples;
import isofarm.history.finding.Counterexample;
import isofarm.history.run.RunFeedback;
import isofarm.search.Sighting;
import isofarm.worker.build.BuildMatch;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of spooled findings. */
class OutboxTest {
  private static final FindingUpload UPLOAD =
      Samples.createUpload("key", 1, Samples.createLostUpdate(0));

  @TempDir Path blobDirectory;
  @TempDir Path spoolDirectory;
  private InMemoryCoordinator coordinator;

  @BeforeEach
  void submitCampaign() {
    coordinator = new InMemoryCoordinator(blobDirectory);
    coordinator.submitCampaign(
        new Submission("key", Samples.createCampaign(Duration.ofHours(1)), 1, null, false, false));
  }

  @Test
  void refusedFindingIsKeptAndCountedAsLost() throws Exception {
    new Spool(spoolDirectory)
        .addFinding(
            "c1", new FindingUpload(UPLOAD.fingerprint(), new byte[] {1}, "host", "", null));

    assertQuarantinedAndLost();
  }

  @Test
  void unreadableFileIsKeptAndCountedAsLost() throws Exception {
    Spool spool = new Spool(spoolDirectory);
    spool.addFinding("c1", UPLOAD);
    Files.writeString(spool.listEntries().get(0).file(), "{");

    assertQuarantinedAndLost();
  }

  @Test
  void sightingIsSpooledUnderEachOfItsSampleKeys() throws IOException {
    Spool spool = new Spool(spoolDirectory);
    spool.addFinding(
        "c1",
        new FindingUpload(
            UPLOAD.fingerprint(), UPLOAD.finding(), "host", "", null, "undecided", null));
    spool.addFinding("c1", UPLOAD);

    assertThat(spool.listEntries())
        .extracting(Spool.Entry::sampleKey)
        .containsExactly("undecided", "key");
  }

  @Test
  void offlineResultSurvivesARestartAndIsCountedOnce(@TempDir Path workerDirectory)
      throws Exception {
    Path spool = workerDirectory.resolve("spool");
    CoordinatorLink offline = new CoordinatorLink(coordinator, TrafficLog.DISABLED);
    offline.tryCommand(
        api -> {
          throw new CoordinatorUnavailableException("no leader");
        });
    Outbox killed = new Outbox(offline, "first", spool, 1 << 20);
    killed.queueOfflineResult("c1", 7, Samples.createSeedResult());
    killed.queueOfflineResult("c1", 8, Samples.createSeedResult());
    killed.flushOutbox();

    CoordinatorLink online = new CoordinatorLink(coordinator, TrafficLog.DISABLED);
    Outbox restarted = new Outbox(online, "second", spool, 1 << 20);
    // As after a kill between the delivery of the results and the deletion of their files.
    Outbox restartedAgain = new Outbox(online, "third", spool, 1 << 20);
    restarted.flushOutbox();
    restartedAgain.flushOutbox();

    assertThat(coordinator.getReport("c1").summary().totals().offlineSeedCount()).isEqualTo(2);
    assertThat(new Outbox(online, "fourth", spool, 1 << 20).listUnsentCampaignIds()).isEmpty();
  }

  @Test
  void refusedUploadOfOneCampaignDoesNotHoldBackTheOffersOfAnother() throws Exception {
    coordinator.submitCampaign(
        new Submission("next", Samples.createCampaign(Duration.ofHours(1)), 1, null, false, false));
    Spool spool = new Spool(spoolDirectory);
    spool.addFinding("c1", UPLOAD);
    spool.addFinding("c2", UPLOAD);
    WorkerApi fullCluster =
        (WorkerApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {WorkerApi.class},
                (proxy, method, arguments) -> {
                  if (method.getName().equals("uploadFinding")) {
                    throw new CoordinatorUnavailableException("the disks are full");
                  }
                  return method.invoke(coordinator, arguments);
                });
    CoordinatorLink link = new CoordinatorLink(fullCluster, TrafficLog.DISABLED);
    Outbox outbox = new Outbox(link, "worker", spoolDirectory, 1 << 20);

    for (int heartbeatCount = 0; heartbeatCount < 2; heartbeatCount++) {
      link.probeWithCall(api -> true);
      outbox.flushOutbox();
      outbox.flushOutbox();
    }
    coordinator.advanceTime(Duration.ofSeconds(1));

    assertThat(coordinator.getReport("c2").summary().totals().lostSightingCount()).isEqualTo(1);
    assertThat(outbox.listSightingCampaignIds()).containsExactly("c1", "c2");
  }

  @Test
  void resultWaitsForAnUndeliveredSampleAlthoughItsFingerprintKeyHasAFinding() throws Exception {
    AtomicBoolean isFull = new AtomicBoolean(true);
    WorkerApi cluster =
        (WorkerApi)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {WorkerApi.class},
                (proxy, method, arguments) -> {
                  if (isFull.get()
                      && method.getName().equals("uploadFinding")
                      && ((FindingUpload) arguments[1]).getSampleKey().equals("undecided")) {
                    throw new CoordinatorUnavailableException("the disks are full");
                  }
                  if (isFull.get()
                      && method.getName().equals("offerFingerprints")
                      && ((Offer) arguments[1]).fingerprints().size() == 1) {
                    // Another worker has reserved the upload, so the link stays online.
                    return new OfferReply(List.of(OfferReply.Decision.ASK_AGAIN));
                  }
                  return method.invoke(coordinator, arguments);
                });
    CoordinatorLink link = new CoordinatorLink(cluster, TrafficLog.DISABLED);
    Outbox outbox = new Outbox(link, "worker", spoolDirectory, 1 << 20);
    Counterexample lostUpdate = Samples.createLostUpdate(0);
    RunPrefix run =
        new RunPrefix(Samples.createOrigin(1), lostUpdate.steps(), "host", "", Instant.EPOCH);
    Sighting sighting =
        new Sighting(lostUpdate.failure(), UPLOAD.fingerprint(), lostUpdate.steps().size());
    outbox.addCandidate("c1", Candidate.forUnexamined(run, sighting));
    outbox.addCandidate("c1", Candidate.forUndecided(run, sighting, BuildMatch.NONE));
    AtomicBoolean isDelivered = new AtomicBoolean();
    TaskResult result =
        new TaskResult.Fuzzed(
            "build-1", Samples.STATISTICS, RunFeedback.EMPTY, Map.of("key", 1), false, 0);
    outbox.queueRunReport("c1", new TaskReport("worker", 1, result), () -> isDelivered.set(true));
    outbox.flushOutbox();
    assertThat(coordinator.getReport("c1").summary().findingCount()).isOne();

    assertThat(outbox.countUnsentSightings()).isOne();
    link.probeWithCall(api -> true);
    outbox.flushOutbox();
    assertThat(isDelivered).isFalse();

    isFull.set(false);
    link.probeWithCall(api -> true);
    outbox.flushOutbox();

    assertThat(isDelivered).isTrue();
  }

  private void assertQuarantinedAndLost() throws Exception {
    Outbox outbox =
        new Outbox(
            new CoordinatorLink(coordinator, TrafficLog.DISABLED),
            "worker",
            spoolDirectory,
            1 << 20);
    outbox.flushOutbox();
    coordinator.advanceTime(Duration.ofSeconds(1));

    assertThat(spoolDirectory.resolve("quarantine")).isNotEmptyDirectory();
    assertThat(outbox.countUnsentSightings()).isZero();
    assertThat(coordinator.getReport("c1").summary().totals().lostSightingCount()).isEqualTo(1);
  }
}

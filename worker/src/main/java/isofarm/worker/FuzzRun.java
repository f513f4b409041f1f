package isofarm.worker;

import isofarm.api.finding.Shape;
import isofarm.api.work.TargetCrash;
import isofarm.api.work.Task;
import isofarm.api.work.TaskResult;
import isofarm.base.Json;
import isofarm.config.Campaign;
import isofarm.history.finding.Finding;
import isofarm.history.finding.RunOrigin;
import isofarm.history.format.FindingFormat;
import isofarm.history.format.StepCodec;
import isofarm.history.proof.Anomaly;
import isofarm.history.proof.TargetFailure;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.SeedRunner;
import isofarm.shrinker.TriageResult;
import isofarm.target.Instance;
import isofarm.worker.build.SlotInstances;
import isofarm.worker.outbox.Outbox;
import isofarm.worker.outbox.Sighting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed on one fresh instance, with the triage and delivery of its sightings. */
final class FuzzRun implements RunListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(FuzzRun.class);

  /** A run triages at its end, and also this often while it lasts. */
  private static final Duration TRIAGE_INTERVAL = Duration.ofSeconds(3);

  /**
   * Triage may take as long as the fuzzing before it, but at least this long, so that the first
   * short runs of a cold process cover each bug that floods. It uses a fifth of that on known bugs.
   */
  private static final Duration MINIMUM_TRIAGE_BUDGET = Duration.ofSeconds(2);

  /**
   * With {@code max_instances}, triage must wait for the end of the run. A run that lasts this long
   * offers its sightings without triage, so that other slots can shrink them meanwhile.
   */
  private static final Duration UNTRIAGED_OFFER_DELAY = Duration.ofSeconds(30);

  private final SlotInstances instances;
  private final Outbox outbox;
  private final HeldTask held;
  private final Task.Fuzz task;
  private final List<Anomaly> untriaged = new ArrayList<>();
  private final List<CompletableFuture<Void>> deliveries = new ArrayList<>();
  private List<Step> steps = List.of();
  private String build = "";
  private long startNanos;
  private long lastTriageNanos;

  private int triagedCount;

  /** The number of leading {@link #untriaged} sightings that were considered for such an offer. */
  private int examinedCount;

  /** When the oldest untriaged anomaly was reported. */
  private Instant sightedAt = Instant.EPOCH;

  FuzzRun(SlotInstances instances, Outbox outbox, HeldTask held, Task.Fuzz task) {
    this.instances = instances;
    this.outbox = outbox;
    this.held = held;
    this.task = task;
  }

  /** Runs the seed. The future completes once its sightings are settled. */
  CompletableFuture<TaskResult> runSeed() throws InterruptedException {
    RunResult run = executeRun();
    steps = run.steps();
    triageSightings();
    TargetFailure failure = run.failure();
    TaskResult result =
        new TaskResult.Fuzzed(
            build,
            run.statistics(),
            run.feedback(),
            run.sightingCount(),
            run.sightingCount() - triagedCount,
            failure == null
                ? null
                : new TargetCrash(
                    failure.cause(), run.targetLog(), StepCodec.encodeSteps(run.steps())));
    return CompletableFuture.allOf(deliveries.toArray(CompletableFuture[]::new))
        .thenApply(unused -> result);
  }

  private RunResult executeRun() throws InterruptedException {
    Instance instance = instances.pool().acquireFreshInstance();
    boolean isReusable = false;
    try {
      build = instance.getInfo().build();
      startNanos = System.nanoTime();
      lastTriageNanos = startNanos;
      RunResult run =
          SeedRunner.runSeed(
              instance,
              instances.build().target().getStartTime(),
              instances.getCampaign(),
              task.seed(),
              task.parameters(),
              this);
      isReusable = run.failure() == null && !untriaged.isEmpty();
      return run;
    } finally {
      if (isReusable) {
        instances.pool().releaseInstance(instance);
      } else {
        instances.pool().discardInstance(instance);
      }
    }
  }

  @Override
  public void acceptSightings(List<Step> stepsSoFar, List<isofarm.search.Sighting> sightings) {
    steps = stepsSoFar;
    if (untriaged.isEmpty()) {
      sightedAt = Instant.now();
    }
    sightings.forEach(sighting -> untriaged.add((Anomaly) sighting.failure()));
  }

  @Override
  public boolean acceptProgress(RunStatistics statistics) {
    held.recordProgress();
    try {
      offerDuringRun();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return !held.isEnding() && System.nanoTime() - startNanos < task.timeLimit().toNanos();
  }

  private void offerDuringRun() throws InterruptedException {
    long waitedNanos = System.nanoTime() - lastTriageNanos;
    if (instances.getCampaign().target().maxInstances() == null) {
      if (waitedNanos > TRIAGE_INTERVAL.toNanos()) {
        triageSightings();
      }
    } else if (waitedNanos > UNTRIAGED_OFFER_DELAY.toNanos() && examinedCount < untriaged.size()) {
      List<Anomaly> unexamined = untriaged.subList(examinedCount, untriaged.size());
      sendOffers(instances.triage().offerWithoutReplay(steps, unexamined).stream().toList());
      examinedCount = untriaged.size();
    }
  }

  private void triageSightings() throws InterruptedException {
    if (untriaged.isEmpty()) {
      return;
    }
    long triageStartNanos = System.nanoTime();
    Duration budget =
        Duration.ofNanos(
            Math.max(MINIMUM_TRIAGE_BUDGET.toNanos(), triageStartNanos - lastTriageNanos));
    TriageResult triaged =
        instances
            .triage()
            .triageSightings(
                steps,
                List.copyOf(untriaged),
                held.trackReplays(instances.replayer()),
                budget,
                this::sendOffers);
    int count = untriaged.size() - triaged.skippedCount();
    triagedCount += count;
    untriaged.clear();
    sendOffers(triaged.offers());
    lastTriageNanos = System.nanoTime();
    LOGGER.debug(
        "seed {}: triaged {} sightings in {} ms",
        task.seed(),
        count,
        (lastTriageNanos - triageStartNanos) / 1_000_000);
  }

  private void sendOffers(List<TriageResult.Offer> offers) throws InterruptedException {
    held.recordProgress();
    if (offers.isEmpty()) {
      return;
    }
    offers.forEach(offer -> LOGGER.debug("seed {}: offering shape {}", task.seed(), offer.shape()));
    Campaign campaign = instances.getCampaign();
    RunOrigin origin =
        new RunOrigin(
            task.seed(),
            Json.MAPPER.valueToTree(task.parameters()),
            build,
            campaign.target(),
            campaign.isolation(),
            campaign.model());
    List<Sighting> sightings =
        offers.stream()
            .map(
                offer ->
                    new Sighting(
                        new Shape(
                            offer.shape(), offer.reduced() != null, offer.countReducedOperations()),
                        task.seed(),
                        sightedAt,
                        () -> FindingFormat.encodeFinding(new Finding(origin, offer.prefix()))))
            .toList();
    try {
      deliveries.add(outbox.sendSightings(task.campaignId(), sightings));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

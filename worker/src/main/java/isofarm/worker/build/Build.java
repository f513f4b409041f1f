package isofarm.worker.build;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.base.TimeSource;
import isofarm.config.Campaign;
import isofarm.execution.doctor.Preflight;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.target.CpuAffinity;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.TargetInfo;
import isofarm.target.bundle.ProgramDigest;
import isofarm.worker.triage.Triage;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A campaign, its opened target, and what the worker's slots have learned about it. Thread-safe.
 */
public final class Build {
  private static final Logger LOGGER = LoggerFactory.getLogger(Build.class);
  private static final int CORE_COUNT = CpuAffinity.listAllowedCores().size();

  /** Keeps the failed starts of a baseline to about a tenth of the time. */
  private static final int BACKOFF_FACTOR = 10;

  private static final Duration MINIMUM_BACKOFF = Duration.ofSeconds(5);

  /** Bounds the memory of the classifiers' caches. An evicted one repeats its experiments. */
  private static final int MAX_PROFILE_COUNT = 16;

  /**
   * What the target reports under one combination of settings, and the classifier that caches its
   * experiments.
   */
  record Profile(TargetInfo info, CauseClassifier classifier) {}

  private final CampaignDefinition definition;
  private final Target target;
  private final Triage triage;
  private volatile boolean ignoresBaseline;
  private volatile @Nullable Long baselineRetryNanos;

  /** By the target's settings, least recently used first. */
  private final Map<Map<String, String>, Profile> profiles = new LinkedHashMap<>(4, 1, true);

  private final ReentrantLock setupLock = new ReentrantLock();
  private volatile @Nullable Campaign checkedCampaign;
  private final Instant openedAt = Instant.now();
  private @Nullable String programDigest;

  Build(CampaignDefinition definition, Target target) {
    this.definition = definition;
    this.target = target;
    // Replays of faults mostly wait, so the worker adds slots, whose restarts would starve
    // publications.
    triage =
        new Triage(
            definition.campaign().target().faults().isEmpty()
                ? Integer.MAX_VALUE
                : Math.max(1, CORE_COUNT / 2));
  }

  CampaignDefinition getDefinition() {
    return definition;
  }

  Target getTarget() {
    return target;
  }

  /** Checks the set-up on a fresh instance of {@code pool}, unless a slot has done so. */
  void checkSetup(InstancePool pool) throws InterruptedException {
    setupLock.lockInterruptibly();
    try {
      if (checkedCampaign == null) {
        checkedCampaign = Preflight.checkTarget(pool, definition.campaign());
      }
    } finally {
      setupLock.unlock();
    }
  }

  /** Returns the campaign as {@link #checkSetup} has restricted it. */
  Campaign getCheckedCampaign() {
    return Objects.requireNonNull(checkedCampaign, "checkSetup has not completed");
  }

  /** Returns null until an instance with {@code settings} has reported its info. */
  synchronized @Nullable Profile findProfile(Map<String, String> settings) {
    return profiles.get(settings);
  }

  synchronized Profile recordInfo(Map<String, String> settings, TargetInfo info) {
    Campaign campaign = definition.campaign();
    Profile profile =
        profiles.computeIfAbsent(
            settings,
            unused ->
                new Profile(
                    info, new CauseClassifier(campaign.model(), campaign.isolation(), info)));
    if (profiles.size() > MAX_PROFILE_COUNT) {
      profiles.remove(profiles.keySet().iterator().next());
    }
    return profile;
  }

  /** Returns null if the build has a bundle, or if {@code instance} has no process. */
  public synchronized @Nullable String findProgramDigest(Instance instance) {
    if (programDigest == null && definition.bundleHash() == null) {
      List<Long> processIds = instance.listProcessIds();
      if (!processIds.isEmpty()) {
        programDigest =
            ProgramDigest.computeDigest(definition.campaign().target(), processIds, openedAt);
      }
    }
    return programDigest;
  }

  public Triage getTriage() {
    return triage;
  }

  /** Returns whether the campaign has a baseline that is not known to be this build. */
  public boolean mayHaveBaseline() {
    return definition.baselineId() != null && !ignoresBaseline;
  }

  /** Records that the baseline is this build, so that there is nothing to compare. */
  void ignoreBaseline() {
    ignoresBaseline = true;
  }

  /** Returns whether triage should go on without the baseline. Jobs still try it. */
  public boolean isBaselineSuspended(TimeSource clock) {
    Long retryNanos = baselineRetryNanos;
    return retryNanos != null && clock.getNanos() - retryNanos < 0;
  }

  /** Backs off from a baseline whose attempts since {@code startNanos} have all failed. */
  void suspendBaseline(Exception cause, long startNanos, TimeSource clock) {
    LOGGER.warn("campaign {} cannot use its baseline: {}", definition.id(), cause.toString());
    long nowNanos = clock.getNanos();
    baselineRetryNanos =
        nowNanos + Math.max(MINIMUM_BACKOFF.toNanos(), BACKOFF_FACTOR * (nowNanos - startNanos));
  }
}

package isofarm.worker.build;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.config.Campaign;
import isofarm.execution.doctor.Preflight;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.target.CpuAffinity;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.TargetInfo;
import isofarm.worker.triage.Triage;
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

  private final CampaignDefinition definition;
  private final Target target;
  private final Triage triage;
  private volatile boolean ignoresBaseline;

  private volatile @Nullable TargetInfo info;
  private @Nullable CauseClassifier classifier;
  private final ReentrantLock setupLock = new ReentrantLock();
  private volatile @Nullable Campaign checkedCampaign;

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

  /** Returns null until an instance has reported it. */
  @Nullable TargetInfo getInfo() {
    return info;
  }

  void setInfo(TargetInfo reportedInfo) {
    info = reportedInfo;
  }

  /** Returns the build's one classifier, which caches its experiments. */
  public synchronized CauseClassifier getClassifier(TargetInfo reportedInfo) {
    if (classifier == null) {
      classifier =
          new CauseClassifier(
              definition.campaign().model(), definition.campaign().isolation(), reportedInfo);
    }
    return classifier;
  }

  public Triage getTriage() {
    return triage;
  }

  boolean ignoresBaseline() {
    return ignoresBaseline;
  }

  /**
   * Makes triage go on without the baseline. The jobs that decide {@code introduced} still try it.
   */
  void ignoreBaseline(String cause) {
    LOGGER.info("the triage of campaign {} does not use its baseline: {}", definition.id(), cause);
    ignoresBaseline = true;
  }
}

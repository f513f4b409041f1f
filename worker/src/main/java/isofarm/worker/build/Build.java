package isofarm.worker.build;

import isofarm.api.campaign.CampaignDefinition;
import isofarm.base.TimeSource;
import isofarm.config.Campaign;
import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.execution.doctor.Preflight;
import isofarm.execution.doctor.SetupCrash;
import isofarm.history.run.RaceMode;
import isofarm.search.ModeSelector;
import isofarm.search.SandboxCheck;
import isofarm.shrinker.cause.CauseClassifier;
import isofarm.shrinker.exchange.TriggerCache;
import isofarm.target.CpuAffinity;
import isofarm.target.ExcuseCounter;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.TargetInfo;
import isofarm.worker.triage.Triage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A campaign, its opened target, and what the worker's slots have learned about it. Thread-safe.
 */
public final class Build {
  private static final Logger LOGGER = LoggerFactory.getLogger(Build.class);
  private static final int CORE_COUNT = CpuAffinity.listAllowedCores().size();

  /** Keeps the failed starts of a waived build to about a tenth of the time. */
  private static final int BACKOFF_FACTOR = 10;

  private static final Duration MINIMUM_BACKOFF = Duration.ofSeconds(5);

  /** Bounds the memory of the classifiers' caches. An evicted one repeats its experiments. */
  private static final int MAX_PROFILE_COUNT = 16;

  /**
   * What the target reports under one combination of settings, and the caches of its experiments.
   */
  record Profile(TargetInfo info, CauseClassifier classifier, TriggerCache triggers) {}

  private record ProfileKey(Map<String, String> settings, boolean usesSandbox) {
    ProfileKey(TargetSpec spec) {
      this(spec.settings(), spec.usesSandbox());
    }
  }

  private final CampaignDefinition definition;
  private final Target target;
  private final Triage triage;
  private final Triage scenarioTriage;
  private final ModeSelector modes;
  private final boolean isStored;
  private final BooleanSupplier changeDetector;

  /** By id, the time at which a waived build that did not start is tried again. */
  private final Map<String, Long> retryNanosByWaivedId = new ConcurrentHashMap<>();

  /** By the target's settings and mode, least recently used first. */
  private final Map<ProfileKey, Profile> profiles = new LinkedHashMap<>(4, 1, true);

  private final SnapshotUse snapshotUse = new SnapshotUse();
  private final ReentrantLock setupLock = new ReentrantLock();
  private volatile @Nullable Campaign checkedCampaign;

  /**
   * Takes over {@code target}.
   *
   * @param isStored see {@link Builds.Key}
   * @param changeDetector implements {@link #hasChangedFiles}
   */
  Build(
      CampaignDefinition definition,
      Target target,
      boolean isStored,
      BooleanSupplier changeDetector) {
    this(definition, target, isStored, changeDetector, null);
  }

  /** Continues the triage of {@code replaced}, whose files have changed. */
  Build(
      CampaignDefinition definition,
      Target target,
      boolean isStored,
      BooleanSupplier changeDetector,
      @Nullable Build replaced) {
    this.isStored = isStored;
    this.changeDetector = changeDetector;
    this.definition = definition;
    this.target = target;
    modes = new ModeSelector(target, definition.campaign());
    // Native replays of faults mostly wait, so the worker adds slots, whose restarts would starve
    // publications.
    int slotLimit =
        definition.campaign().target().faults().isEmpty()
            ? Integer.MAX_VALUE
            : definition.campaign().target().execution() == ExecutionMode.NATIVE
                ? Math.max(1, CORE_COUNT / 2)
                : CORE_COUNT;
    boolean hasFaults = !definition.campaign().target().faults().isEmpty();
    triage = replaced != null ? replaced.triage : new Triage(slotLimit, hasFaults);
    scenarioTriage =
        replaced != null ? replaced.scenarioTriage : new Triage(slotLimit, /* hasFaults= */ false);
  }

  CampaignDefinition getDefinition() {
    return definition;
  }

  /** See {@link Target#getExcuses}. */
  public ExcuseCounter getExcuses() {
    return target.getExcuses();
  }

  Target getTarget() {
    return target;
  }

  /** Checks the set-up on a fresh instance of {@code pool}, unless a slot has done so. */
  void checkSetup(InstancePool pool, Consumer<SetupCrash> crashConsumer)
      throws InterruptedException {
    setupLock.lockInterruptibly();
    try {
      if (checkedCampaign == null) {
        checkedCampaign = Preflight.checkTarget(pool, definition.campaign(), crashConsumer);
      }
    } finally {
      setupLock.unlock();
    }
  }

  boolean isSetupChecked() {
    return checkedCampaign != null;
  }

  /** Returns the campaign as {@link #checkSetup} has restricted it. */
  Campaign getCheckedCampaign() {
    return Objects.requireNonNull(checkedCampaign, "checkSetup has not completed");
  }

  /**
   * Returns null until an instance with the settings and mode of {@code spec} has reported its
   * info.
   */
  synchronized @Nullable Profile findProfile(TargetSpec spec) {
    return profiles.get(new ProfileKey(spec));
  }

  synchronized Profile recordInfo(TargetSpec spec, TargetInfo info) {
    Campaign campaign = definition.campaign();
    Profile profile =
        profiles.computeIfAbsent(
            new ProfileKey(spec),
            unused ->
                new Profile(
                    info,
                    new CauseClassifier(campaign.model(), campaign.isolation(), info),
                    new TriggerCache()));
    if (profiles.size() > MAX_PROFILE_COUNT) {
      profiles.remove(profiles.keySet().iterator().next());
    }
    return profile;
  }

  /** Returns the target with the drawn settings of {@code recorded}, as far as it lists them. */
  Target selectTarget(TargetSpec recorded) {
    return target.withSettingsOf(recorded.restrictSettingsTo(target.getSpec()));
  }

  /** Returns whether the target reads a file in place that differs from its bundle. */
  boolean hasChangedFiles() {
    return changeDetector.getAsBoolean();
  }

  /** Throws {@link ChangedFilesException} unless the work so far was done on the stored files. */
  public void checkFiles() {
    if (hasChangedFiles()) {
      throw new ChangedFilesException(definition.id());
    }
  }

  public ModeSelector getModes() {
    return modes;
  }

  /** Throws {@link NoSandboxException} if a sandboxed replay would fail because of the sandbox. */
  void checkSandboxReplay() throws InterruptedException {
    // A stored build's failure counts only if it is the replayed one.
    SandboxCheck.Problem problem = isStored ? null : modes.awaitReplayProblem();
    if (problem != null) {
      throw new NoSandboxException(problem.getSummary());
    }
  }

  public Triage getTriage() {
    return triage;
  }

  /**
   * Scenario runs pay for the triage of their own sightings, which are short and exact. The long
   * sightings of the same bugs would otherwise take their time.
   */
  public Triage getTriage(RaceMode races) {
    return races == RaceMode.SCENARIOS ? scenarioTriage : triage;
  }

  public List<Triage> listTriages() {
    return List.of(triage, scenarioTriage);
  }

  /** See {@link CampaignDefinition#waivedIds}. */
  public List<String> listWaivedIds() {
    return definition.waivedIds();
  }

  /** Returns the waived builds without which triage goes on for now. Comparisons still try them. */
  public List<String> listSuspendedIds(TimeSource clock) {
    long nowNanos = clock.getNanos();
    return listWaivedIds().stream()
        .filter(id -> nowNanos - retryNanosByWaivedId.getOrDefault(id, nowNanos) < 0)
        .toList();
  }

  /** Backs off from a waived build whose attempts since {@code startNanos} have all failed. */
  void suspendWaivedBuild(String waivedId, Exception cause, long startNanos, TimeSource clock) {
    LOGGER.warn(
        "campaign {} cannot use the build of {}: {}", definition.id(), waivedId, cause.toString());
    long nowNanos = clock.getNanos();
    retryNanosByWaivedId.put(
        waivedId,
        nowNanos + Math.max(MINIMUM_BACKOFF.toNanos(), BACKOFF_FACTOR * (nowNanos - startNanos)));
  }

  public SnapshotUse getSnapshotUse() {
    return snapshotUse;
  }
}

package isofarm.search;

import isofarm.config.Campaign;
import isofarm.config.SearchSettings;
import isofarm.history.run.RaceMode;
import isofarm.history.run.RunFeedback;
import isofarm.search.strategy.StrategyName;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Chooses which runs of a campaign race. */
final class RacePolicy {
  /** The default of {@code race_share} (journal/races.md). */
  private static final double DEFAULT_SHARE = 0.15;

  /** The same where runs can use the sandbox (journal/preemption-search.md). */
  private static final double SANDBOX_SHARE = 0.36;

  /** There, one race run in this many is native. The sandbox never runs two threads at once. */
  private static final int NATIVE_PERIOD = 6;

  /** One thread can still interleave statements, in an event loop. Such runs also end early. */
  private static final double SERIAL_TARGET_SHARE = 0.01;

  /** Such runs cost nothing but their determinism. */
  private static final double DISCONNECT_SHARE = 0.05;

  /** One core finds most races several times faster, so only one race run in this many has more. */
  private static final int MULTICORE_PERIOD = 4;

  /** Without the sandbox, one further run in this many is a stress run. */
  private static final int STRESS_PERIOD = 40;

  private static final int STRESS_PHASE = 6;

  /** Makes the fourth run the first that races, so that four slots start one at once. */
  private static final double PHASE = 0.45;

  private final @Nullable Double requestedShare;
  private final boolean hasDefaultShare;
  private final boolean isFarm;
  private final boolean isAlwaysSandboxed;
  private long runCount;

  /** Some runtimes start one thread for each core, so this makes every race run use several. */
  private boolean isSerialOnOneCore;

  private boolean isTargetSerial;

  RacePolicy(Campaign campaign, boolean isFarm) {
    this.isFarm = isFarm;
    isAlwaysSandboxed = campaign.target().usesSandbox();
    SearchSettings settings = campaign.search();
    requestedShare = settings.raceShare();
    hasDefaultShare =
        isFarm
            && StrategyName.parseName(settings.strategy()) == StrategyName.PORTFOLIO
            && settings.clientCommand().isEmpty();
  }

  boolean canPreempt(boolean hasSandbox) {
    return hasSandbox || isAlwaysSandboxed;
  }

  /** Spaces the racing runs evenly, so that a short campaign gets its share too. */
  RaceMode chooseMode(long seed, boolean hasSandbox) {
    boolean canPreempt = canPreempt(hasSandbox);
    // A lone run has no position in a campaign.
    long index = isFarm ? runCount++ : Math.floorMod(seed, Integer.MAX_VALUE);
    double defaultShare =
        isTargetSerial ? SERIAL_TARGET_SHARE : canPreempt ? SANDBOX_SHARE : DEFAULT_SHARE;
    double share = Objects.requireNonNullElse(requestedShare, hasDefaultShare ? defaultShare : 0);
    if (isSelected(index, share) && canPreempt) {
      long count = countSelected(index, share);
      if (isAlwaysSandboxed || count % NATIVE_PERIOD != 3) {
        return RaceMode.PREEMPTIONS;
      }
      return count / NATIVE_PERIOD % 2 == 0 ? RaceMode.STRESS : RaceMode.MULTICORE;
    } else if (isSelected(index, share)) {
      return isSerialOnOneCore || countSelected(index, share) % MULTICORE_PERIOD == 3
          ? RaceMode.MULTICORE
          : RaceMode.STATEMENTS;
    }
    if (hasDefaultShare
        && requestedShare == null
        && !canPreempt
        && index % STRESS_PERIOD == STRESS_PHASE) {
      return RaceMode.STRESS;
    }
    return share > 0 && isSelected(index + 1, DISCONNECT_SHARE)
        ? RaceMode.DISCONNECTS
        : RaceMode.NONE;
  }

  private static boolean isSelected(long index, double share) {
    return countSelected(index, share) > countSelected(index - 1, share);
  }

  private static long countSelected(long lastIndex, double share) {
    return (long) ((lastIndex + 1) * share + PHASE);
  }

  void acceptFeedback(RaceMode mode, RunFeedback feedback) {
    if (mode == RaceMode.MULTICORE || mode == RaceMode.PREEMPTIONS) {
      isTargetSerial = feedback.isTargetSerial();
    } else {
      isSerialOnOneCore = feedback.isTargetSerial();
    }
  }
}

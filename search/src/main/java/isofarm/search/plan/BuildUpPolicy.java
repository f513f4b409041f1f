package isofarm.search.plan;

import isofarm.config.BuildUpLimits;
import isofarm.search.dispatch.Progress;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.SeededRandom;
import isofarm.search.swarm.Settings;
import isofarm.search.workload.Workload;
import org.jspecify.annotations.Nullable;

/** Decides when a build-up starts and how large it is (journal/search-reach.md). */
final class BuildUpPolicy {
  /** Ordinary rounds and epochs reach smaller sizes. */
  private static final int MINIMUM_SIZE = 128;

  private static final int MINIMUM_OPEN_TRANSACTIONS = 32;

  /** A build-up starts only while the earlier ones have cost at most one step in this many. */
  private static final int STEPS_PER_BULK_STATEMENT = 6;

  /** Most bugs show within this many steps, and in a small round. */
  private static final int FIRST_STEP = 3_000;

  /** The other sizes are log-uniform. A large build-up crosses the lower thresholds too. */
  private static final int LARGEST_SIZE_PERCENT = 30;

  private static final int MINIMUM_VIRTUAL_SLEEP_MILLIS = 300;

  /** 25 hours, which exceeds the period of a daily task. */
  private static final int MAXIMUM_VIRTUAL_SLEEP_MILLIS = 90_000_000;

  private final Workload workload;
  private final PlanLimits limits;
  private long spentStatementCount = FIRST_STEP / STEPS_PER_BULK_STATEMENT;
  private boolean hasSlept;
  private int nextSleepStep;

  BuildUpPolicy(Workload workload, PlanLimits limits) {
    this.workload = workload;
    this.limits = limits;
    nextSleepStep =
        limits.virtualSleeps() == null ? Integer.MAX_VALUE : limits.virtualSleeps().firstStep();
  }

  /** Returns the build-up that {@code drawn} asks for, or null if the budget allows none. */
  @Nullable BuildUp drawBuildUp(Settings drawn, Progress progress) {
    boolean isSleepDue = progress.stepIndex() >= nextSleepStep;
    if (!isSleepDue && !drawn.isEnabled(Parameter.BUILD_UP)) {
      return null;
    }
    BuildUp.Kind kind =
        isSleepDue
            ? BuildUp.Kind.SLEEP
            : BuildUp.Kind.values()[drawn.getValue(Parameter.BUILD_UP) - 1];
    int size = kind == BuildUp.Kind.SLEEP ? takeSleep(progress) : drawSize(kind, progress);
    return size == 0 ? null : new BuildUp(kind, size, workload, limits.extraSessionCount());
  }

  /** One long sleep fires every timer that several short ones would. */
  private int takeSleep(Progress progress) {
    if (limits.virtualSleeps() != null) {
      return progress.stepIndex() >= nextSleepStep
          ? takeVirtualSleep(limits.virtualSleeps(), progress)
          : 0;
    } else if (hasSlept || progress.stepIndex() < FIRST_STEP) {
      return 0;
    }
    hasSlept = true;
    return limits.sleepMillis();
  }

  /**
   * A sleep that ends every open transaction hides the bugs of shorter timers, so half of the
   * lengths are drawn. The steps between two sleeps double, and with them the affordable length.
   */
  private int takeVirtualSleep(PlanLimits.VirtualSleeps sleeps, Progress progress) {
    nextSleepStep = 2 * progress.stepIndex() + sleeps.firstStep();
    SeededRandom random = workload.getRandom();
    return sleeps
        .reserveMillis()
        .applyAsInt(
            random.drawChance(50)
                ? MAXIMUM_VIRTUAL_SLEEP_MILLIS
                : random.drawLogUniform(
                    MINIMUM_VIRTUAL_SLEEP_MILLIS, MAXIMUM_VIRTUAL_SLEEP_MILLIS));
  }

  private int drawSize(BuildUp.Kind kind, Progress progress) {
    // It at most quadruples the run so far, and ends before the run does.
    int costLimit = Math.min(3 * progress.stepIndex(), progress.remainingOperationCount());
    int maximumSize =
        Math.min(
            BuildUpLimits.computeMaximumSize(limits.operationCount()),
            costLimit / Math.max(2, kind.unitCost));
    int minimumSize = MINIMUM_SIZE;
    if (kind == BuildUp.Kind.OPEN_TRANSACTIONS) {
      minimumSize = MINIMUM_OPEN_TRANSACTIONS;
      maximumSize = Math.min(maximumSize, limits.extraSessionCount());
    }
    if (maximumSize < minimumSize
        || spentStatementCount * STEPS_PER_BULK_STATEMENT > progress.stepIndex()) {
      return 0;
    }
    if (workload.getRandom().drawChance(LARGEST_SIZE_PERCENT)) {
      minimumSize = Math.max(minimumSize, maximumSize * 2 / 3);
    }
    int size = workload.getRandom().drawLogUniform(minimumSize, maximumSize);
    spentStatementCount += (long) size * kind.unitCost;
    return size;
  }
}

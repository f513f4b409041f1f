package isofarm.search.plan;

import isofarm.search.dispatch.Progress;
import isofarm.search.swarm.Parameter;
import isofarm.search.swarm.Settings;
import isofarm.search.workload.Workload;
import org.jspecify.annotations.Nullable;

/** Decides when a build-up starts and how large it is (journal/search-reach.md). */
final class BuildUpPolicy {
  /** Ordinary rounds and epochs reach smaller sizes. */
  private static final int MINIMUM_SIZE = 128;

  /** Above 2^15, so that a threshold at that power of two is crossed. */
  private static final int MAXIMUM_SIZE = 40_000;

  /** A build-up starts only while the earlier ones have cost at most one step in this many. */
  private static final int STEPS_PER_BULK_STATEMENT = 12;

  /** A run's length reflects the target's speed, so a slow target gets smaller sizes. */
  private static final int RUN_OPERATIONS_PER_UNIT = 8;

  private final Workload workload;
  private final int sizeLimit;

  /** The initial value keeps build-ups out of the first steps, in which most bugs show. */
  private long spentStatementCount = 2 * MINIMUM_SIZE;

  BuildUpPolicy(Workload workload, int operationCount) {
    this.workload = workload;
    sizeLimit = Math.min(MAXIMUM_SIZE, operationCount / RUN_OPERATIONS_PER_UNIT);
  }

  /** Returns the build-up that {@code drawn} asks for, or null if the budget allows none. */
  @Nullable BuildUp drawBuildUp(Settings drawn, Progress progress) {
    if (!drawn.isEnabled(Parameter.BUILD_UP)
        || spentStatementCount * STEPS_PER_BULK_STATEMENT > progress.stepIndex()) {
      return null;
    }
    BuildUp.Kind kind = BuildUp.Kind.values()[drawn.getValue(Parameter.BUILD_UP) - 1];
    // It at most doubles the run so far, and ends before the run does.
    int costLimit = Math.min(progress.stepIndex(), progress.remainingOperationCount() / 2);
    int maximumSize = Math.min(sizeLimit, costLimit / kind.unitCost);
    if (maximumSize < MINIMUM_SIZE) {
      return null;
    }
    int size = workload.getRandom().drawLogUniform(MINIMUM_SIZE, maximumSize);
    spentStatementCount += (long) size * kind.unitCost;
    return new BuildUp(kind, size, workload);
  }
}

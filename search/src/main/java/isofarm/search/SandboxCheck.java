package isofarm.search;

import isofarm.base.Durations;
import isofarm.base.TimeSource;
import isofarm.config.Campaign;
import isofarm.config.ExecutionRules;
import isofarm.target.DaemonThreadFactory;
import isofarm.target.Instance;
import isofarm.target.InstancePool;
import isofarm.target.StartSeed;
import isofarm.target.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures whether a build runs deterministically in this machine's sandbox: two {@link
 * SandboxProbe}s must give one trace. A check that fails is repeated with another seed, at doubling
 * intervals. Thread-safe.
 *
 * <p>Each waiting thread starts at most one probe at a time, which inherits its core. A probe has a
 * thread of its own, so that it survives the end of the wait.
 */
public final class SandboxCheck {
  private static final int PARALLEL_PROBE_COUNT = 2;

  /** A probe that learns a yield point differs from the later ones, so two may not suffice. */
  private static final int MAX_PROBE_COUNT = 4;

  private static final Duration MIN_PROBE_TIMEOUT = Duration.ofMinutes(2);
  private static final long POLL_INTERVAL_MILLIS = 100;

  /** A first round that fails sooner than this is repeated at once. */
  private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(15);

  /**
   * Why a campaign cannot rely on the sandbox.
   *
   * @param reason a clause, which further lines may follow with the target's command and log
   * @param permitsReplays whether the target still works in the sandbox
   */
  public record Problem(String reason, boolean permitsReplays) {
    public String getSummary() {
      return reason.lines().findFirst().orElse("");
    }
  }

  private record RunningProbe(Thread thread, Thread starter, long startNanos) {}

  private final Target target;
  private final Campaign campaign;
  private final Duration probeTimeout;
  private final List<SandboxProbe> probes = new ArrayList<>();
  private final List<RunningProbe> runningProbes = new ArrayList<>();
  private final TimeSource clock;
  private final boolean isExcluded;
  private boolean isDecided;
  private int roundIndex;

  /** The end of the latest round, or the start of the first. */
  private @Nullable Long roundNanos;

  private @Nullable Problem problem;

  /** Creates a check whose probes end when {@code target} closes. */
  public SandboxCheck(Target target, Campaign campaign) {
    this(target, campaign, TimeSource.SYSTEM);
  }

  SandboxCheck(Target target, Campaign campaign, TimeSource clock) {
    this.clock = clock;
    this.target = target;
    this.campaign = campaign;
    // A SQL server's first start includes the initialization of its template.
    Duration startsTimeout = campaign.target().startTimeout().multipliedBy(2);
    probeTimeout =
        startsTimeout.compareTo(MIN_PROBE_TIMEOUT) > 0 ? startsTimeout : MIN_PROBE_TIMEOUT;
    // A case that was recorded without the option can still be replayed.
    problem =
        ExecutionRules.findSandboxProblem(campaign)
            .map(reason -> new Problem(reason, true))
            .orElse(null);
    isExcluded = problem != null;
    isDecided = isExcluded;
  }

  /** Returns null if the check has passed or is undecided. */
  public synchronized @Nullable Problem getProblem() {
    return problem;
  }

  /** Waits for the result of the check, and returns {@link #getProblem}. */
  public @Nullable Problem awaitProblem() throws InterruptedException {
    var unused = awaitResult(() -> false);
    return getProblem();
  }

  /** Runs the check, and returns whether it is decided before {@code isCancelled} holds. */
  public synchronized boolean awaitResult(BooleanSupplier isCancelled) throws InterruptedException {
    if (roundNanos == null) {
      roundNanos = clock.getNanos();
    } else if (isDecided
        && problem != null
        && !isExcluded
        && clock.hasElapsed(roundNanos, FIRST_RETRY_DELAY.multipliedBy(1L << roundIndex))) {
      isDecided = false;
      roundIndex++;
    }
    while (!isDecided) {
      if (runningProbes.stream()
          .anyMatch(probe -> clock.hasElapsed(probe.startNanos, probeTimeout))) {
        recordResult(
            new Problem(
                "a start and a few statements took over %s of real time in the sandbox"
                    .formatted(Durations.formatDuration(probeTimeout)),
                false));
        break;
      } else if (needsProbe()) {
        int seed = SandboxProbe.SEED + roundIndex;
        Thread thread = new DaemonThreadFactory("sandbox-check").newThread(() -> runProbe(seed));
        runningProbes.add(new RunningProbe(thread, Thread.currentThread(), clock.getNanos()));
        thread.start();
      }
      if (isCancelled.getAsBoolean()) {
        break;
      }
      wait(POLL_INTERVAL_MILLIS);
    }
    return isDecided;
  }

  private boolean needsProbe() {
    int parallelCount = Math.min(PARALLEL_PROBE_COUNT, campaign.target().getMaxInstanceCount());
    return runningProbes.size() < (probes.isEmpty() ? parallelCount : 1)
        && runningProbes.stream().noneMatch(probe -> probe.starter == Thread.currentThread());
  }

  private void runProbe(int seed) {
    try (InstancePool pool = new InstancePool(target, 0)) {
      Instance instance = pool.startSandboxedInstance(new StartSeed(seed).withRealStart(true));
      try {
        recordProbe(SandboxProbe.runProbe(instance, campaign, seed));
      } finally {
        pool.discardInstance(instance);
      }
    } catch (InterruptedException e) {
      recordError("the check of the sandbox was interrupted");
    } catch (RuntimeException e) {
      recordError(e.getMessage() == null ? e.toString() : e.getMessage());
    }
  }

  /** Returns false if the round of the calling probe has ended. */
  private boolean removeCurrentProbe() {
    return runningProbes.removeIf(running -> running.thread == Thread.currentThread());
  }

  private synchronized void recordError(String reason) {
    if (removeCurrentProbe()) {
      recordResult(new Problem(reason, false));
    }
  }

  private synchronized void recordProbe(SandboxProbe probe) {
    if (!removeCurrentProbe()) {
      return;
    }
    boolean isRepeated = probes.stream().anyMatch(probe::hasSameTrace);
    probes.add(probe);
    if (isRepeated) {
      recordResult(null);
    } else if (probes.size() >= MAX_PROBE_COUNT) {
      recordResult(
          new Problem(
              probes.stream().allMatch(each -> each.traceHashes().isEmpty())
                  ? "threads of the target keep spinning without a system call"
                  : "sandboxed runs of one seed had different traces, so the target depends on an input that the sandbox does not control",
              true));
    }
    notifyAll();
  }

  /** Ends the round and its probes. */
  private synchronized void recordResult(@Nullable Problem found) {
    runningProbes.forEach(probe -> probe.thread.interrupt());
    runningProbes.clear();
    probes.clear();
    if (found != null
        && roundIndex == 0
        && !clock.hasElapsed(Objects.requireNonNull(roundNanos), FIRST_RETRY_DELAY)) {
      roundIndex++;
    } else {
      isDecided = true;
      problem = found;
      roundNanos = clock.getNanos();
    }
    notifyAll();
  }
}

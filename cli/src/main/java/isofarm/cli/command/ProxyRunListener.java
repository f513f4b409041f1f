package isofarm.cli.command;

import isofarm.history.proof.TargetFailure;
import isofarm.history.run.RunStatistics;
import isofarm.history.step.Step;
import isofarm.search.RunListener;
import isofarm.search.RunResult;
import isofarm.search.Sighting;
import isofarm.target.Instance;
import isofarm.target.TargetFailureException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Writes the findings of a proxy run, and ends it at a stop request. A service manager sends
 * SIGTERM to the target too, so the run's last errors and its crash count only if they are not that
 * shutdown.
 */
final class ProxyRunListener implements RunListener {
  /** The causes of a crash that SIGTERM, SIGINT or SIGHUP can give on a correct target. */
  private static final Pattern SHUTDOWN_CAUSE =
      Pattern.compile("exited with code (0|129|130|143)\\b|stopped accepting connections");

  /** How much later than the target the proxy may get its signal. */
  private static final long SIGNAL_DELAY_MILLIS = 1_000;

  private static final long POLL_MILLIS = 20;

  private final FindingWriter findings;
  private final CountDownLatch stopRequest;
  private final List<Sighting> deferredSightings = new ArrayList<>();
  private long latestStatementCount;

  /** The statements that preceded the stop request by at least one progress interval. */
  private long settledStatementCount;

  private List<Step> latestSteps = List.of();

  ProxyRunListener(FindingWriter findings, CountDownLatch stopRequest) {
    this.findings = findings;
    this.stopRequest = stopRequest;
  }

  @Override
  public void acceptSightings(List<Step> steps, List<Sighting> sightings) {
    latestSteps = steps.size() > latestSteps.size() ? steps : latestSteps;
    deferredSightings.addAll(sightings);
    writeSettledSightings();
  }

  private void writeSettledSightings() {
    List<Sighting> settled =
        deferredSightings.stream()
            .filter(
                sighting ->
                    !(sighting.failure() instanceof TargetFailure)
                        || (sighting.failure() instanceof TargetFailure.ErrorReply
                            && latestSteps.stream()
                                    .limit(sighting.stepCount())
                                    .filter(Step::isRequest)
                                    .count()
                                <= settledStatementCount))
            .toList();
    deferredSightings.removeAll(settled);
    findings.acceptSightings(latestSteps, settled);
  }

  @Override
  public boolean acceptProgress(RunStatistics statistics) {
    if (stopRequest.getCount() == 0) {
      return false;
    }
    settledStatementCount = latestStatementCount;
    latestStatementCount = statistics.statementCount();
    writeSettledSightings();
    return true;
  }

  @Override
  public boolean keepsInterruptedRun() {
    return true;
  }

  /**
   * Writes the deferred findings, or returns {@code result} without them after a common shutdown.
   */
  RunResult finishRun(RunResult result, Instance instance, Duration stopTimeout)
      throws InterruptedException {
    if (deferredSightings.isEmpty()
        || !stopRequest.await(SIGNAL_DELAY_MILLIS, TimeUnit.MILLISECONDS)
        || !awaitShutdown(result, instance, stopTimeout)) {
      findings.acceptSightings(result.steps(), deferredSightings);
      return result;
    }
    System.err.println(
        "isofarm: the target was stopped before the checks had finished; send the signal only to the proxy");
    return new RunResult(
        result.steps(),
        result.anomalies(),
        result.sightingCount() - deferredSightings.size(),
        result.statistics(),
        result.feedback(),
        result.failure(),
        result.targetLog());
  }

  /**
   * Returns whether the target shuts down within {@code stopTimeout}, without a signal from
   * isofarm.
   */
  private static boolean awaitShutdown(RunResult result, Instance instance, Duration stopTimeout)
      throws InterruptedException {
    TargetFailure failure = result.failure();
    long deadlineNanos = System.nanoTime() + stopTimeout.toNanos();
    try {
      while (failure instanceof TargetFailure.ErrorReply && deadlineNanos - System.nanoTime() > 0) {
        instance.getDriver().checkHealth();
        Thread.sleep(POLL_MILLIS);
      }
    } catch (TargetFailureException e) {
      failure = e.getFailure();
    }
    return failure instanceof TargetFailure.Crash && SHUTDOWN_CAUSE.matcher(failure.cause()).find();
  }
}

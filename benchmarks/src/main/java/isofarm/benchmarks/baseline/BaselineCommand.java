package isofarm.benchmarks.baseline;

import isofarm.benchmarks.baseline.TimedHistory.Detection;
import isofarm.config.Campaign;
import isofarm.config.CampaignFile;
import isofarm.history.step.Reply;
import isofarm.history.step.Step;
import isofarm.history.step.Verb;
import isofarm.target.Deployment;
import isofarm.target.process.DirectoryInitializer;
import isofarm.target.process.ProcessLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs the baseline on the target of a campaign file, with one instance for each core. */
@Command(
    name = "random-faults",
    description = "Time to the first anomaly under Jepsen-style load with random faults.")
public final class BaselineCommand implements Callable<Integer> {
  private static final int INTERVALS_PER_RUN = 20;

  @Parameters(paramLabel = "CAMPAIGN")
  private Path campaignFile = Path.of("");

  @Option(
      names = "--interval",
      description = "The mean time between the starts and ends of faults (default: 500ms).")
  private Duration interval = Duration.ofMillis(500);

  @Option(names = "--timeout", description = "The time after which no run starts (default: 3m).")
  private Duration timeout = Duration.ofMinutes(3);

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    OptionalDouble seconds =
        measureDetection(CampaignFile.readCampaign(campaignFile), interval, timeout);
    System.out.println(
        seconds.isEmpty()
            ? "no anomaly"
            : String.format(Locale.ROOT, "first anomaly after %.1f s", seconds.getAsDouble()));
    return seconds.isEmpty() ? 0 : 1;
  }

  /**
   * Returns the seconds until a history first contained an anomaly, not counting the time to check
   * that history, or nothing if that took longer than {@code timeout}.
   */
  private static OptionalDouble measureDetection(
      Campaign campaign, Duration interval, Duration timeout)
      throws InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    AtomicLong earliestNanos = new AtomicLong(timeout.toNanos());
    ExecutorService threads = Executors.newCachedThreadPool();
    try (ProcessLauncher launcher =
        new ProcessLauncher(
            campaign.target(), Path.of(System.getProperty("java.io.tmpdir")), false)) {
      Callable<Boolean> slot =
          () -> {
            while (System.nanoTime() - startNanos < earliestNanos.get()) {
              executeRun(campaign, interval, launcher, threads)
                  .ifPresent(
                      detection ->
                          earliestNanos.accumulateAndGet(
                              detection.nanoTime() - startNanos, Math::min));
            }
            return true;
          };
      for (Future<?> result :
          threads.invokeAll(
              Collections.nCopies(Runtime.getRuntime().availableProcessors(), slot))) {
        result.get();
      }
    } finally {
      threads.shutdownNow();
    }
    return earliestNanos.get() < timeout.toNanos()
        ? OptionalDouble.of(earliestNanos.get() / 1e9)
        : OptionalDouble.empty();
  }

  private static Optional<Detection> executeRun(
      Campaign campaign, Duration interval, ProcessLauncher launcher, ExecutorService threads)
      throws IOException, InterruptedException, ExecutionException {
    TimedHistory history;
    try (Deployment deployment =
        launcher.startDeployment(
            campaign.target().command(), DirectoryInitializer.EMPTY, started -> started)) {
      history =
          new BaselineRun(campaign, deployment, threads)
              .executeLoad(interval.multipliedBy(INTERVALS_PER_RUN), interval);
    }
    Optional<Detection> detection = history.findFirstAnomaly(campaign.model());
    List<Step> steps = history.listSteps();
    System.err.printf(
        "%d commits, %d faults: %s%n",
        steps.stream()
            .filter(step -> step.hasVerb(Verb.COMMIT) && step.reply().equals(Reply.OK))
            .count(),
        steps.stream().filter(step -> step.action().startsFault()).count(),
        detection
            .map(first -> first.signature() + " after " + first.stepCount() + " steps")
            .orElse("valid"));
    return detection;
  }
}

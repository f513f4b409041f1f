package isofarm.execution.doctor;

import isofarm.config.TargetSpec;
import isofarm.history.run.RunStatistics;
import isofarm.target.Instance;
import isofarm.target.TargetFailureException;
import isofarm.target.ThreadScheduler;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Warns about set-ups that are valid, but probably not what their author expects. */
final class SetupWarnings {
  private static final Logger LOGGER = LoggerFactory.getLogger(SetupWarnings.class);
  private static final Pattern NUMERIC_PORT_NAME = Pattern.compile("\\{port:(\\d+)}");

  private SetupWarnings() {}

  static void warnAboutPortNames(TargetSpec target) {
    Stream.concat(target.command().stream(), target.env().values().stream())
        .flatMap(word -> NUMERIC_PORT_NAME.matcher(word).results())
        .map(match -> match.group(1))
        .distinct()
        .forEach(
            name ->
                LOGGER.warn(
                    "{port:{}} is a further port with the name {}; the {port} of node {} is {client_port:{}}",
                    name,
                    name,
                    name,
                    name));
  }

  /** Tries to suspend the threads that answer a health check, as a race would. */
  static void warnAboutTracing(Instance instance) throws InterruptedException {
    if (instance.getSeed().isPresent()) {
      return; // The sandbox traces its processes already.
    }
    try (ThreadScheduler scheduler = instance.openThreadScheduler(false)) {
      Supplier<List<Integer>> activeThreads = scheduler.observeThreads();
      instance.getDriver().checkHealth();
      List<Integer> threadIds = activeThreads.get();
      for (int threadId : threadIds) {
        ThreadScheduler.Suspension suspension = scheduler.suspendThread(threadId);
        if (suspension != null) {
          suspension.resumeThread();
          return;
        }
      }
      if (!threadIds.isEmpty()) {
        LOGGER.warn(RunStatistics.SUSPENSION_REFUSAL);
      }
    } catch (TargetFailureException e) {
      LOGGER.debug("a later check reports this failure", e);
    }
  }
}

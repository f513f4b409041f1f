package isofarm.target.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.InconclusiveException;
import isofarm.base.InvalidInputException;
import isofarm.config.ExecutionMode;
import isofarm.config.IsolationLevel;
import isofarm.config.TargetSpec;
import isofarm.history.step.Reply;
import isofarm.history.step.Request;
import isofarm.history.step.Verb;
import isofarm.target.CpuAffinity;
import isofarm.target.Driver;
import isofarm.target.Instance;
import isofarm.target.InstanceLimit;
import isofarm.target.InstancePool;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.process.ProcessLauncher;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one instance of a target used for its start and two transactions. The paths are as the
 * target gave them, and may not exist.
 *
 * @param time precedes the start
 */
record RecordedStart(
    Instant time,
    Set<Path> readPaths,
    Set<Path> writtenPaths,
    List<RunningProcess> processes,
    String buildReply) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordedStart.class);
  private static final Duration STATEMENT_TIMEOUT = Duration.ofSeconds(5);
  private static final String RECORDED_KEY = "x";

  /** A process of the ready instance; {@code environment} has entries {@code NAME=VALUE}. */
  record RunningProcess(
      Path executable, Path directory, List<String> arguments, List<String> environment) {}

  /**
   * Starts and stops an instance.
   *
   * @throws InconclusiveException if it does not start, or its server cannot be observed
   */
  static RecordedStart recordStart(TargetSpec target, InstanceLimit limit)
      throws IOException, InterruptedException {
    // The sandbox and the handlers of faults would intercept the same calls.
    TargetSpec spec =
        target.withNodesAndFaults(target.nodes(), List.of()).withExecution(ExecutionMode.NATIVE);
    Instant time = Instant.now();
    FileRecorder recorder = new FileRecorder();
    ProcessLauncher launcher =
        new ProcessLauncher(spec, Path.of(System.getProperty("java.io.tmpdir")), false);
    launcher.setCallHandler(recorder);
    List<Integer> previousCores = CpuAffinity.listThreadCores();
    try (Target opened = Targets.openTarget(spec, launcher).withInstanceLimit(limit);
        InstancePool pool = new InstancePool(opened, 0)) {
      if (spec.cores() != null) {
        CpuAffinity.shareCoreWithTarget(spec);
      }
      Instance instance = pool.startFreshInstance();
      try {
        if (launcher.delegatesListening()) {
          throw new InconclusiveException("its server does not descend from target.command");
        }
        List<RunningProcess> processes = listProcesses(instance);
        runTransactions(instance.getDriver());
        recorder.checkFailure();
        return new RecordedStart(
            time,
            Set.copyOf(recorder.readPaths),
            Set.copyOf(recorder.writtenPaths),
            processes,
            instance.getInfo().build());
      } finally {
        pool.discardInstance(instance);
      }
    } finally {
      if (spec.cores() != null) {
        CpuAffinity.pinCurrentThread(previousCores);
      }
    }
  }

  /** The recording keeps the files up to a failure, which the campaign is there to find. */
  private static void runTransactions(Driver driver) throws InterruptedException {
    try {
      for (IsolationLevel level : IsolationLevel.values()) {
        Request begin = new Request(Verb.BEGIN, level.toString(), "");
        Reply reply = callStatement(driver, begin);
        if (Reply.OK.equals(reply)) {
          for (Request request :
              List.of(
                  new Request(Verb.PUT, RECORDED_KEY, "1"),
                  Request.COMMIT,
                  begin,
                  new Request(Verb.GET, RECORDED_KEY, ""),
                  Request.COMMIT)) {
            if (callStatement(driver, request) instanceof Reply.Failure) {
              return;
            }
          }
        }
        if (Reply.OK.equals(reply) || Reply.CLOSED.equals(reply)) {
          return;
        }
      }
    } catch (InconclusiveException | InvalidInputException e) {
      LOGGER.debug("a transaction of the recorded start failed", e);
    }
  }

  /** Returns {@link Reply#CLOSED} after {@link #STATEMENT_TIMEOUT}. */
  private static Reply callStatement(Driver driver, Request request) throws InterruptedException {
    List<Reply> replies = new ArrayList<>();
    driver.sendRequest(1, request);
    long deadlineNanos = driver.getClock().getNanos() + STATEMENT_TIMEOUT.toNanos();
    for (long remainingNanos = STATEMENT_TIMEOUT.toNanos();
        replies.isEmpty() && remainingNanos > 0;
        remainingNanos = deadlineNanos - driver.getClock().getNanos()) {
      driver.pollReplies(remainingNanos, (session, reply) -> replies.add(reply));
    }
    return replies.isEmpty() ? Reply.CLOSED : replies.get(0);
  }

  private static List<RunningProcess> listProcesses(Instance instance) throws IOException {
    List<RunningProcess> processes = new ArrayList<>();
    for (long processId : instance.listProcessIds()) {
      Path directory = Path.of("/proc/" + processId);
      try {
        processes.add(
            new RunningProcess(
                Files.readSymbolicLink(directory.resolve("exe")),
                Files.readSymbolicLink(directory.resolve("cwd")),
                readStrings(directory.resolve("cmdline")),
                readStrings(directory.resolve("environ"))));
      } catch (NoSuchFileException | AccessDeniedException e) {
        // The process has exited, or has changed its user. The recorder has its files.
      }
    }
    return processes;
  }

  private static List<String> readStrings(Path file) throws IOException {
    return List.of(new String(Files.readAllBytes(file), UTF_8).split("\0"));
  }
}

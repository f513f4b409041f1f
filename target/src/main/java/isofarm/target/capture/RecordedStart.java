package isofarm.target.capture;

import static java.nio.charset.StandardCharsets.UTF_8;

import isofarm.base.InconclusiveException;
import isofarm.config.ExecutionMode;
import isofarm.config.TargetSpec;
import isofarm.target.CpuAffinity;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * What one instance of a target used until it was ready. The paths are as the target gave them, and
 * may not exist.
 *
 * @param time precedes the start
 */
record RecordedStart(
    Instant time,
    Set<Path> readPaths,
    Set<Path> writtenPaths,
    List<RunningProcess> processes,
    String buildReply) {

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
        recorder.checkFailure();
        return new RecordedStart(
            time,
            Set.copyOf(recorder.readPaths),
            Set.copyOf(recorder.writtenPaths),
            listProcesses(instance),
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

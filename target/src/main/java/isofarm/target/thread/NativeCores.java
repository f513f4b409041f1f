package isofarm.target.thread;

import static java.util.Objects.requireNonNull;

import isofarm.sandbox.core.CoreFile;
import isofarm.sandbox.core.CoreThread;
import isofarm.sandbox.linux.ProcFiles;
import isofarm.sandbox.linux.Registers;
import isofarm.target.DaemonThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** Stops processes of the host together, writes their core files, and resumes them. */
public final class NativeCores {
  /** A thread that stays in uninterruptible sleep for this long has a call that a fault holds. */
  private static final int SLEEP_TIMEOUT_MILLIS = 200;

  private final List<SuspendedThread> suspendedThreads = new ArrayList<>();
  private final Map<Long, Map<Integer, CoreThread>> threadsByProcess = new LinkedHashMap<>();

  private NativeCores() {}

  /** Writes the core of each process in {@code directory}. Node 1 has the first list of ids. */
  public static List<CoreFile> writeCores(Path directory, List<List<Long>> idsByNode)
      throws IOException, InterruptedException {
    // Only the end of its tracer detaches a thread that has not stopped.
    FutureTask<List<CoreFile>> task =
        new FutureTask<>(() -> new NativeCores().traceProcesses(directory, idsByNode));
    new DaemonThreadFactory("core-writer").newThread(task).start();
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  private List<CoreFile> traceProcesses(Path directory, List<List<Long>> idsByNode)
      throws IOException, InterruptedException {
    try {
      for (long processId : idsByNode.stream().flatMap(List::stream).toList()) {
        stopProcess(processId);
      }
      List<CoreFile> files = new ArrayList<>();
      for (int node = 1; node <= idsByNode.size(); node++) {
        files.addAll(writeNodeCores(directory, "node-" + node, idsByNode.get(node - 1)));
      }
      return files;
    } finally {
      suspendedThreads.forEach(SuspendedThread::resumeThread);
    }
  }

  /** Stops each thread of {@code processId}, unless it is the shell that waits for a command. */
  private void stopProcess(long processId) throws InterruptedException {
    if (ThreadActivity.isChildProcess(processId)) {
      return;
    }
    Map<Integer, CoreThread> threads = new TreeMap<>();
    threadsByProcess.put(processId, threads);
    Set<Integer> visitedIds = new HashSet<>();
    // A thread can create another until it is stopped.
    while (true) {
      Set<Integer> newIds = new TreeSet<>(ThreadActivity.listThreads(List.of(processId)));
      newIds.removeAll(visitedIds);
      if (!visitedIds.addAll(newIds)) {
        return;
      }
      for (int threadId : newIds) {
        try {
          stopThread(threadId, threads);
        } catch (UncheckedIOException e) {
          // Either the thread has exited, or ptrace is refused, which writeNodeCores reports.
        }
      }
    }
  }

  private void stopThread(int threadId, Map<Integer, CoreThread> threads)
      throws InterruptedException {
    boolean isAttached = SuspendedThread.requestStop(threadId);
    char state = ProcFiles.readStatistics(threadId).state();
    int sleepMillis = 0;
    while (isAttached && "tZX".indexOf(state) < 0 && sleepMillis < SLEEP_TIMEOUT_MILLIS) {
      Thread.sleep(1);
      state = ProcFiles.readStatistics(threadId).state();
      sleepMillis = state == 'D' ? sleepMillis + 1 : 0;
    }
    SuspendedThread suspended =
        isAttached && state == 't' ? SuspendedThread.awaitStop(threadId) : null;
    if (suspended != null) {
      suspendedThreads.add(suspended);
      threads.put(threadId, suspended.readRegisters());
    } else if (state == 'D' || state == 't') {
      threads.put(threadId, readBlockedThread(threadId));
    }
  }

  /** Without a stop of its own, the kernel shows only a thread's stack and instruction pointers. */
  private static CoreThread readBlockedThread(int threadId) {
    String[] words = ProcFiles.readFile(threadId, "syscall").strip().split(" 0x", -1);
    ByteBuffer registers =
        ByteBuffer.allocate(CoreThread.REGISTERS_SIZE).order(ByteOrder.LITTLE_ENDIAN);
    if (words.length > 2) {
      registers.putLong(Registers.RSP, Long.parseUnsignedLong(words[words.length - 2], 16));
      registers.putLong(Registers.RIP, Long.parseUnsignedLong(words[words.length - 1], 16));
    }
    return new CoreThread(
        threadId, registers, ByteBuffer.allocate(CoreThread.FLOAT_REGISTERS_SIZE));
  }

  /** Writes the cores of those {@code processIds} that {@link #stopProcess} has stopped. */
  private List<CoreFile> writeNodeCores(Path directory, String prefix, List<Long> processIds)
      throws IOException {
    List<CoreFile> files = new ArrayList<>();
    for (long processId : processIds) {
      List<CoreThread> threads =
          List.copyOf(threadsByProcess.getOrDefault(processId, Map.of()).values());
      if (!threads.isEmpty()) {
        files.add(
            CoreFile.writeCore(directory, prefix, threads.get(0).tid(), (int) processId, threads));
      } else if (threadsByProcess.containsKey(processId)
          && !ThreadActivity.listThreads(List.of(processId)).isEmpty()
          && ProcFiles.readStatistics((int) processId).state() != 'Z') {
        throw new IOException(
            "cannot stop process " + processId + "; that needs x86-64 and permission for ptrace");
      }
    }
    return files;
  }
}

package isofarm.target.thread;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Finds the threads of a target that run between two moments. */
public final class ThreadActivity {
  private final List<Long> processIds;
  private final Map<Integer, String> initialRunCounts;

  public ThreadActivity(List<Long> processIds) {
    this.processIds = processIds;
    initialRunCounts = readRunCounts(processIds);
  }

  /**
   * Returns the threads that have got a core since this object was created, without the main thread
   * of a child of this process: the JDK would take its suspension for the exit of that child.
   */
  public List<Integer> listActiveThreads() {
    return readRunCounts(processIds).entrySet().stream()
        .filter(entry -> !entry.getValue().equals(initialRunCounts.get(entry.getKey())))
        .map(Map.Entry::getKey)
        .filter(threadId -> !processIds.contains((long) threadId) || !isChildProcess(threadId))
        .toList();
  }

  static Set<Integer> listThreads(List<Long> processIds) {
    return readRunCounts(processIds).keySet();
  }

  static boolean isChildProcess(long processId) {
    return ProcessHandle.of(processId)
        .flatMap(ProcessHandle::parent)
        .map(ProcessHandle.current()::equals)
        .orElse(true);
  }

  /** Returns the last field of each thread's {@code schedstat}: how often it has got a core. */
  private static Map<Integer, String> readRunCounts(List<Long> processIds) {
    Map<Integer, String> runCounts = new HashMap<>();
    for (long processId : processIds) {
      File[] directories = new File("/proc/" + processId + "/task").listFiles();
      for (File directory : Objects.requireNonNullElse(directories, new File[0])) {
        try {
          String fields = Files.readString(directory.toPath().resolve("schedstat"));
          runCounts.put(
              Integer.valueOf(directory.getName()), fields.substring(fields.lastIndexOf(' ') + 1));
        } catch (IOException e) {
          // The thread has exited.
        }
      }
    }
    return runCounts;
  }
}

package isofarm.target.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Fields of proc_pid_stat(5). The kernel reuses identifiers, so only {@code pid} and {@code
 * startTicks} together identify a process.
 */
record ProcessStatus(long pid, long parentPid, long sessionId, long startTicks) {
  /** No process that started before this JVM can belong to a target. */
  private static final long JVM_START_TICKS =
      requireNonNull(readStatus(ProcessHandle.current().pid())).startTicks();

  private static final Pattern MEMORY_FIELD = Pattern.compile("Rss(?:Anon|Shmem):\\s+(\\d+) kB");

  /** Returns the live processes that {@code window} admits from {@code firstPid}, oldest first. */
  static List<ProcessStatus> listRecentProcesses(PidWindow window, long firstPid) {
    List<ProcessStatus> processes = new ArrayList<>();
    String[] names = requireNonNull(new File("/proc").list());
    LongPredicate isRecent = window.createFilter(firstPid);
    for (String name : names) {
      boolean isCandidate =
          Character.isDigit(name.charAt(0)) && isRecent.test(Long.parseLong(name));
      ProcessStatus status = isCandidate ? readStatus(Long.parseLong(name)) : null;
      if (status != null && status.startTicks >= JVM_START_TICKS) {
        processes.add(status);
      }
    }
    processes.sort(
        Comparator.comparingLong(ProcessStatus::startTicks).thenComparingLong(ProcessStatus::pid));
    return processes;
  }

  /** Returns null if the process has exited. */
  static @Nullable ProcessStatus readStatus(long pid) {
    String line = readProcessFile(pid, "stat");
    if (line.isEmpty()) {
      return null;
    }
    String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", 21);
    // The main thread is a zombie as soon as it exits; the process lives while other threads do.
    boolean hasExited =
        fields[0].equals("X") || (fields[0].equals("Z") && Integer.parseInt(fields[17]) <= 1);
    return hasExited
        ? null
        : new ProcessStatus(
            pid, Long.parseLong(fields[1]), Long.parseLong(fields[3]), Long.parseLong(fields[19]));
  }

  /**
   * Returns whether a thread is in one of {@code states}, which are letters of proc_pid_stat(5).
   */
  boolean hasThreadInState(String states, LongPredicate isIgnoredThread) {
    for (String thread :
        requireNonNullElse(new File("/proc/" + pid + "/task").list(), new String[0])) {
      String line = readProcessFile(pid, "task/" + thread + "/stat");
      if (!line.isEmpty()
          && states.indexOf(line.charAt(line.lastIndexOf(')') + 2)) >= 0
          && !isIgnoredThread.test(Long.parseLong(thread))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the resident memory that no file backs. */
  long readMemoryBytes() {
    return MEMORY_FIELD
        .matcher(readProcessFile(pid, "status"))
        .results()
        .mapToLong(field -> Long.parseLong(field.group(1)) << 10)
        .sum();
  }

  /** Returns the path of the program, or an empty text if the process has exited. */
  String readExecutable() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/" + pid + "/exe")).toString();
    } catch (IOException e) {
      return "";
    }
  }

  boolean isYoungerThanJvm() {
    return startTicks > JVM_START_TICKS;
  }

  boolean isAlive() {
    ProcessStatus current = readStatus(pid);
    return current != null && current.startTicks == startTicks;
  }

  /** Applies {@code signal} to this process, and never to a later one with the same identifier. */
  void sendSignal(Consumer<ProcessHandle> signal) {
    // A handle checks at each signal that the process is still the one for which it was created.
    ProcessHandle.of(pid).filter(handle -> isAlive()).ifPresent(signal);
  }

  static String readProcessFile(long pid, String name) {
    try (InputStream input = new FileInputStream("/proc/" + pid + "/" + name)) {
      return new String(input.readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      // The process has exited or belongs to another user.
      return "";
    }
  }
}

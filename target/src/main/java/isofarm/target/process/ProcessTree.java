package isofarm.target.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The processes that one command started: its session, every process with its marker in the
 * environment, and their descendants.
 */
record ProcessTree(long rootPid, String marker, PidWindow window) {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(2);

  /** No process that started before this JVM can belong to a tree. */
  private static final long JVM_START_TICKS =
      requireNonNull(readStatus(ProcessHandle.current().pid())).startTicks();

  private record Status(long pid, long parentPid, long sessionId, long startTicks) {}

  /** Returns the identifiers of the live processes. */
  Set<Long> listProcesses() {
    List<Status> candidates = new ArrayList<>();
    String[] names = requireNonNull(new File("/proc").list());
    LongPredicate isRecent = window.createFilter(rootPid);
    for (String name : names) {
      boolean isCandidate =
          Character.isDigit(name.charAt(0)) && isRecent.test(Long.parseLong(name));
      Status status = isCandidate ? readStatus(Long.parseLong(name)) : null;
      if (status != null && status.startTicks() >= JVM_START_TICKS) {
        candidates.add(status);
      }
    }
    candidates.sort(Comparator.comparingLong(Status::startTicks).thenComparingLong(Status::pid));
    Set<Long> members = new LinkedHashSet<>();
    for (Status status : candidates) {
      if (status.sessionId() == rootPid
          || members.contains(status.parentPid())
          || readProcessFile(status.pid(), "environ").contains(marker)) {
        members.add(status.pid());
      }
    }
    return members;
  }

  /** Sends SIGTERM to every process, then SIGKILL to those that outlast {@code timeout}. */
  void stopProcesses(Duration timeout) {
    Set<Long> members = listProcesses();
    if (members.isEmpty()) {
      return;
    }
    members.forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy));
    awaitExit(members, System.nanoTime() + timeout.toNanos());
    long deadlineNanos = System.nanoTime() + KILL_TIMEOUT.toNanos();
    members.addAll(listProcesses());
    while (!members.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      members.forEach(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
      awaitExit(members, deadlineNanos);
      members = listProcesses();
    }
  }

  /** Removes processes from {@code members} as they exit. An interrupt does not end the wait. */
  private static void awaitExit(Set<Long> members, long deadlineNanos) {
    boolean wasInterrupted = false;
    while (!members.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      wasInterrupted |= Thread.interrupted();
      LockSupport.parkNanos(POLL_NANOS);
      members.removeIf(pid -> readStatus(pid) == null);
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns fields of proc_pid_stat(5), or null if the process has exited. */
  private static @Nullable Status readStatus(long pid) {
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
        : new Status(
            pid, Long.parseLong(fields[1]), Long.parseLong(fields[3]), Long.parseLong(fields[19]));
  }

  private static String readProcessFile(long pid, String name) {
    try (InputStream input = new FileInputStream("/proc/" + pid + "/" + name)) {
      return new String(input.readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      // The process has exited or belongs to another user.
      return "";
    }
  }
}

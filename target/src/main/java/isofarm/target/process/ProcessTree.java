package isofarm.target.process;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The processes that one command started: its session, every process with its marker, and their
 * descendants.
 */
final class ProcessTree {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(2);

  private final ProcessSession session;
  private final ProcessMarker marker;

  /** A marker is inherited, so a process that lacks it once never gets it. */
  private final Set<ProcessStatus> unmarkedProcesses = ConcurrentHashMap.newKeySet();

  ProcessTree(ProcessSession session, ProcessMarker marker) {
    this.session = session;
    this.marker = marker;
  }

  ProcessSession getSession() {
    return session;
  }

  /** Returns the live processes, oldest first. */
  List<ProcessStatus> listProcesses() {
    List<ProcessStatus> candidates = session.listCandidates();
    Set<ProcessStatus> sessionMembers = Set.copyOf(session.selectMembers(candidates));
    List<ProcessStatus> members = new ArrayList<>();
    Set<Long> memberPids = new HashSet<>();
    // An orphan is adopted by an ancestor, so the children of other recent processes are no
    // members.
    Set<Long> otherPids = new HashSet<>();
    for (ProcessStatus status : candidates) {
      if (sessionMembers.contains(status)
          || memberPids.contains(status.parentPid())
          || (!otherPids.contains(status.parentPid()) && isMarked(status))) {
        members.add(status);
        memberPids.add(status.pid());
      } else if (status.isYoungerThanJvm()) {
        otherPids.add(status.pid());
      }
    }
    unmarkedProcesses.retainAll(new HashSet<>(candidates));
    return members;
  }

  private boolean isMarked(ProcessStatus status) {
    if (!unmarkedProcesses.contains(status) && marker.marksProcess(status.pid())) {
      return true;
    }
    unmarkedProcesses.add(status);
    return false;
  }

  /** Sends SIGTERM to every process, then SIGKILL to those that outlast {@code timeout}. */
  void stopProcesses(Duration timeout) {
    List<ProcessStatus> members = listProcesses();
    if (!members.isEmpty()) {
      members.forEach(member -> member.sendSignal(ProcessHandle::destroy));
      awaitExit(members, System.nanoTime() + timeout.toNanos());
      killProcesses(members, KILL_TIMEOUT);
    }
  }

  /**
   * Sends SIGKILL to every process, and returns whether all exited within {@code timeout}.
   *
   * @param knownMembers get the signal first, without the delay of a listing
   */
  boolean killProcesses(List<ProcessStatus> knownMembers, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<ProcessStatus> members = new ArrayList<>(knownMembers);
    do {
      members.forEach(member -> member.sendSignal(ProcessHandle::destroyForcibly));
      List<ProcessStatus> others = listProcesses();
      others.removeAll(members);
      if (others.isEmpty()) {
        awaitExit(members, deadlineNanos);
        others = listProcesses();
      }
      members.addAll(others);
    } while (!members.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    return members.isEmpty();
  }

  /**
   * Sends SIGSTOP to every process, and returns whether it took effect within {@code timeout}. A
   * thread in an uninterruptible system call counts as stopped, since it stops on its return.
   */
  boolean pauseProcesses(Duration timeout) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<ProcessStatus> members = listProcesses();
    while (System.nanoTime() - deadlineNanos < 0) {
      sendSignal("STOP", members);
      // Only a listing that follows the last stop includes every child.
      boolean areStopped =
          members.stream().noneMatch(member -> member.hasThreadInState("RS", thread -> false));
      List<ProcessStatus> signalled = members;
      members = listProcesses();
      if (areStopped && signalled.containsAll(members)) {
        return true;
      }
    }
    return false;
  }

  void resumeProcesses() throws IOException, InterruptedException {
    sendSignal("CONT", listProcesses());
  }

  /** The JDK can send only SIGTERM and SIGKILL. */
  private static void sendSignal(String name, List<ProcessStatus> members)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", name));
    members.forEach(member -> command.add(Long.toString(member.pid())));
    // The command fails if one process has exited meanwhile, and still signals the others.
    new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();
  }

  /** Removes processes from {@code members} as they exit. An interrupt does not end the wait. */
  private static void awaitExit(List<ProcessStatus> members, long deadlineNanos) {
    boolean wasInterrupted = false;
    while (!members.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      wasInterrupted |= Thread.interrupted();
      LockSupport.parkNanos(POLL_NANOS);
      members.removeIf(member -> !member.isAlive());
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}

package isofarm.target.process;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * The processes that one command started: its session, every process with its marker, and their
 * descendants.
 */
record ProcessTree(ProcessSession session, ProcessMarker marker) {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(2);

  /** Returns the live processes, oldest first. */
  List<ProcessStatus> listProcesses() {
    List<ProcessStatus> candidates = session.listCandidates();
    Set<ProcessStatus> sessionMembers = Set.copyOf(session.selectMembers(candidates));
    List<ProcessStatus> members = new ArrayList<>();
    Set<Long> memberPids = new HashSet<>();
    for (ProcessStatus status : candidates) {
      if (sessionMembers.contains(status)
          || memberPids.contains(status.parentPid())
          || marker.marksProcess(status.pid())) {
        members.add(status);
        memberPids.add(status.pid());
      }
    }
    return members;
  }

  /** Sends SIGTERM to every process, then SIGKILL to those that outlast {@code timeout}. */
  void stopProcesses(Duration timeout) {
    List<ProcessStatus> members = listProcesses();
    if (members.isEmpty()) {
      return;
    }
    members.forEach(member -> member.sendSignal(ProcessHandle::destroy));
    awaitExit(members, System.nanoTime() + timeout.toNanos());
    long deadlineNanos = System.nanoTime() + KILL_TIMEOUT.toNanos();
    members.addAll(listProcesses());
    while (!members.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      members.forEach(member -> member.sendSignal(ProcessHandle::destroyForcibly));
      awaitExit(members, deadlineNanos);
      members = listProcesses();
    }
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

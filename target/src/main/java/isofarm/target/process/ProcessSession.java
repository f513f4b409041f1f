package isofarm.target.process;

import isofarm.target.DaemonThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The session that a command leads. The kernel reserves its identifier only while it has a member,
 * so the identifier is released for good once the session is empty or has another leader.
 * Thread-safe.
 */
final class ProcessSession {
  private static final long POLL_MILLIS = 50;
  private static final long EXITED_LEADER_TICKS = -1;
  private static final ScheduledExecutorService POLLER =
      Executors.newSingleThreadScheduledExecutor(new DaemonThreadFactory("session-poller"));

  private final long id;
  private final long leaderStartTicks;
  private final PidWindow window;
  private final Path pidFile;
  private volatile boolean isReleased;
  private final Set<ProcessKey> knownMembers = new HashSet<>();

  private record ProcessKey(long pid, long startTicks) {}

  ProcessSession(long id, long leaderStartTicks, PidWindow window, Path pidFile) {
    this.id = id;
    this.leaderStartTicks = leaderStartTicks;
    this.window = window;
    this.pidFile = pidFile;
    knownMembers.add(new ProcessKey(id, leaderStartTicks));
  }

  /**
   * Returns the session of {@code leader}, which is polled from the leader's exit until its
   * release.
   *
   * @param window opened before {@code leader} started
   */
  static ProcessSession trackSession(Process leader, PidWindow window, Path pidFile) {
    ProcessStatus status = ProcessStatus.readStatus(leader.pid());
    ProcessSession session =
        new ProcessSession(
            leader.pid(),
            status == null ? EXITED_LEADER_TICKS : status.startTicks(),
            window,
            pidFile);
    var unused = leader.onExit().thenRun(() -> session.schedulePoll(List.of()));
    return session;
  }

  /** Names the session to the watchdog until its release. */
  synchronized void writePidFile() throws IOException {
    if (!isReleased) {
      Files.writeString(pidFile, id + " " + leaderStartTicks + "\n");
    }
  }

  /** Returns the live processes that may descend from the leader, oldest first. */
  List<ProcessStatus> listCandidates() {
    return ProcessStatus.listRecentProcesses(window, id);
  }

  /** Returns the {@code candidates} in this session, or none if the identifier is released. */
  synchronized List<ProcessStatus> selectMembers(List<ProcessStatus> candidates) {
    if (candidates.stream()
        .anyMatch(status -> status.pid() == id && status.startTicks() != leaderStartTicks)) {
      releaseIdentifier();
    }
    // A leader that has just started may not have called setsid(2) yet, and until its execve(2) has
    // returned, /proc shows no marker in its environment either.
    List<ProcessStatus> members =
        candidates.stream()
            .filter(status -> status.sessionId() == id || status.pid() == id)
            .toList();
    List<ProcessKey> keys =
        members.stream().map(status -> new ProcessKey(status.pid(), status.startTicks())).toList();
    // Without a known member, this may be a later session whose leader has exited. The command's
    // own processes still have their marker.
    if (!keys.isEmpty() && Collections.disjoint(knownMembers, keys) && window.mayHaveWrapped()) {
      releaseIdentifier();
    }
    knownMembers.removeIf(key -> key.pid() != id);
    knownMembers.addAll(keys);
    return isReleased ? List.of() : members;
  }

  synchronized void releaseIdentifier() {
    if (isReleased) {
      // The file may name the session of a restart by now.
      return;
    }
    isReleased = true;
    try {
      Files.deleteIfExists(pidFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void schedulePoll(List<ProcessStatus> members) {
    var unused = POLLER.schedule(() -> pollMembers(members), POLL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void pollMembers(List<ProcessStatus> previousMembers) {
    if (isReleased) {
      return;
    }
    List<ProcessStatus> members = previousMembers;
    if (members.stream()
        .noneMatch(member -> member.equals(ProcessStatus.readStatus(member.pid())))) {
      members = selectMembers(listCandidates());
    }
    // A listing misses the session if its only member forks and exits meanwhile, so it is repeated.
    if (members.isEmpty() && selectMembers(listCandidates()).isEmpty()) {
      releaseIdentifier();
    } else {
      schedulePoll(members);
    }
  }
}

package isofarm.target.process;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reused identifier is simulated by recording a live leader's with an earlier start time. */
@Timeout(120)
class PidReuseTest {
  private static final Duration STOP_TIMEOUT = Duration.ofMillis(300);

  private final ProcessMarker marker = ProcessMarker.createLauncherMarker();
  private final PidWindow window = PidWindow.openWindow();
  @TempDir Path directory;
  private Path pidFile;
  private Process leader;
  private ProcessStatus child;

  /** Starts an unmarked session with one child, whose leader exits when its input closes. */
  @BeforeEach
  void startSession() throws IOException {
    pidFile = Files.createDirectory(directory.resolve("1")).resolve("pid");
    leader = new ProcessBuilder("setsid", "sh", "-c", "sleep 600 & echo $!; read -r _").start();
    child = readStatus(Long.parseLong(leader.inputReader().readLine()));
  }

  @AfterEach
  void stopSession() {
    leader.destroyForcibly();
    child.sendSignal(ProcessHandle::destroyForcibly);
  }

  private static ProcessStatus readStatus(long pid) {
    return requireNonNull(ProcessStatus.readStatus(pid));
  }

  private ProcessSession recordSession(boolean isReused) throws IOException {
    long startTicks = readStatus(leader.pid()).startTicks() - (isReused ? 1 : 0);
    ProcessSession session = new ProcessSession(leader.pid(), startTicks, window, pidFile);
    session.writePidFile();
    return session;
  }

  private ProcessSession trackSessionPastLeaderExit() throws IOException, InterruptedException {
    ProcessSession session = ProcessSession.trackSession(leader, window, pidFile);
    session.writePidFile();
    leader.getOutputStream().close();
    leader.waitFor();
    return session;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopSignalsSessionUnlessItsIdentifierWasReused(boolean isReused) throws IOException {
    new ProcessTree(recordSession(isReused), marker).stopProcesses(STOP_TIMEOUT);

    assertThat(child.isAlive()).isEqualTo(isReused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void watchdogSignalsGroupUnlessItsIdentifierWasReused(boolean isReused) throws IOException {
    recordSession(isReused);

    new Watchdog(directory, marker, STOP_TIMEOUT, true).runCleanup();

    assertThat(child.isAlive()).isEqualTo(isReused);
  }

  @Test
  void signalSkipsLaterProcessWithSameIdentifier() {
    new ProcessStatus(child.pid(), child.parentPid(), child.sessionId(), child.startTicks() - 1)
        .sendSignal(
            handle -> {
              throw new AssertionError("signalled " + handle);
            });
  }

  @Test
  void unmarkedChildOfExitedLeaderIsStopped() throws Exception {
    ProcessSession session = trackSessionPastLeaderExit();
    await().during(Duration.ofMillis(300)).until(() -> Files.exists(pidFile));

    new ProcessTree(session, marker).stopProcesses(STOP_TIMEOUT);

    assertThat(child.isAlive()).isFalse();
  }

  @Test
  void identifierIsReleasedWhenLastMemberExits() throws Exception {
    ProcessSession session = trackSessionPastLeaderExit();

    child.sendSignal(ProcessHandle::destroyForcibly);

    await().until(() -> !Files.exists(pidFile));
    ProcessStatus laterMember =
        new ProcessStatus(child.pid(), 1, leader.pid(), child.startTicks() + 1);
    assertThat(session.selectMembers(List.of(laterMember))).isEmpty();
  }

  @Test
  void stopSkipsUnknownMembersOnceIdentifiersMayHaveWrapped() throws Exception {
    ProcessSession session =
        new ProcessSession(
            leader.pid(),
            readStatus(leader.pid()).startTicks() - 1,
            new PidWindow(window.firstForkCount() - 100_000),
            pidFile);
    leader.getOutputStream().close();
    leader.waitFor();

    new ProcessTree(session, marker).stopProcesses(STOP_TIMEOUT);

    assertThat(child.isAlive()).isTrue();
  }
}

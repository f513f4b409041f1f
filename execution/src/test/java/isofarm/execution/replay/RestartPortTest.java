package isofarm.execution.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import isofarm.config.FaultType;
import isofarm.execution.TestTargets;
import isofarm.target.Instance;
import isofarm.target.NodeState;
import isofarm.target.Target;
import isofarm.target.Targets;
import isofarm.target.routing.RoutingDriver;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The port of a node between its kill and its restart. */
class RestartPortTest {
  private static final String REUSE_ADDRESS = "socketserver.TCPServer.allow_reuse_address = True";

  @TempDir private Path directory;

  /** Opens error_server.py, preceded by the Python statements {@code setup}. */
  private Target openTarget(String setup) throws Exception {
    String source =
        """
        import pathlib, runpy, socket, socketserver, sys
        pathlib.Path(sys.argv[2], 'port').write_text(sys.argv[1])
        %s
        runpy.run_path(sys.argv[3])
        """
            .formatted(setup);
    String script = Path.of(getClass().getResource("/error_server.py").toURI()).toString();
    return Targets.openTarget(
        TestTargets.createSpec(
                List.of("python3", "-c", source, "{port}", "{data_dir}", script),
                TestTargets.LONG_TIMEOUT)
            .withNodesAndFaults(1, List.of(FaultType.KILL)),
        directory);
  }

  @Test
  void portOfAKilledNodeStaysBound() throws Exception {
    try (Target target = openTarget(REUSE_ADDRESS);
        Instance instance = target.startInstance();
        SocketChannel socket = SocketChannel.open()) {
      RoutingDriver driver = (RoutingDriver) instance.getDriver();
      int port = Integer.parseInt(Files.readString(instance.getDataDirectory().resolve("port")));
      for (int restartCount = 0; restartCount < 2; restartCount++) {
        driver.changeNodeState(1, NodeState.KILLED);

        assertThatThrownBy(
                () -> socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)))
            .isInstanceOf(BindException.class);
        driver.changeNodeState(1, NodeState.RUNNING);
        assertThat(driver.awaitReadiness(1, TestTargets.LONG_TIMEOUT)).isTrue();
      }
    }
  }

  /** Start 1 is the first. A sleep lets a health check, not the reconnection, notice the exit. */
  @ParameterizedTest
  @CsvSource({
    "count == 2, count == 2, 0 await 1, 0",
    "count == 2, count == 2, 0 sleep 2000, 0",
    "count % 2 == 0, count % 2 == 0, 0 await 1; 0 kill 1; 0 start 1; 0 await 1, 0",
    "count >= 2, count >= 2, 0 await 1, 1",
    "True, count == 2, 0 await 1, 1",
    "False, count == 2, 0 await 1, 1"
  })
  void failedRestartIsRepeatedOnceIfOnlyItReportsATakenPort(
      String reportCondition, String exitCondition, String laterSteps, int failureCount)
      throws Exception {
    String setup =
        """
        %s
        with open(sys.argv[2] + '/starts', 'a') as starts:
            starts.write('.')
            count = starts.tell()
        if %s:
            print(f'bind 127.0.0.1:{sys.argv[1]}: Address already in use', flush=True)
        if %s:
            sys.exit(1)
        """
            .formatted(REUSE_ADDRESS, reportCondition, exitCondition);
    try (Target target = openTarget(setup);
        Instance instance = target.startInstance()) {
      String steps = "0 kill 1; 0 start 1; " + laterSteps + "; 1 BEGIN";
      Replay replay =
          ScheduleReplay.replaySchedule(
              instance, TestTargets.parseSteps(steps.replace(';', '\n')), ReplayObserver.NONE);

      assertThat(replay.failures()).hasSize(failureCount);
    }
  }

  @Test
  void restartThatFailsOnItsOwnSocketFileIsCrash() throws Exception {
    String setup =
        """
        %s
        import atexit, os
        os.chdir(sys.argv[2])
        print('port ' + sys.argv[1], flush=True)
        atexit.register(os.unlink, 'admin.sock')
        socket.socket(socket.AF_UNIX).bind('admin.sock')
        """
            .formatted(REUSE_ADDRESS);
    try (Target target = openTarget(setup);
        Instance instance = target.startInstance()) {
      Replay replay =
          ScheduleReplay.replaySchedule(
              instance, TestTargets.parseSteps("0 kill 1\n0 start 1"), ReplayObserver.NONE);

      assertThat(replay.failures()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sys.excepthook = lambda *_: None",
        "sys.excepthook = lambda *_: None; "
            + REUSE_ADDRESS
            + "; socket.socket().bind(('127.0.0.1', int(sys.argv[1])))",
        REUSE_ADDRESS + "; socket.socket().bind(('127.0.0.1', int(sys.argv[1])))"
      })
  void serverThatBindsWithoutAddressReuseRestarts(String setup) throws Exception {
    try (Target target = openTarget(setup);
        Instance instance = target.startInstance()) {
      Replay replay =
          ScheduleReplay.replaySchedule(
              instance,
              TestTargets.parseSteps("0 kill 1\n0 start 1\n0 sleep 1000\n1 BEGIN"),
              ReplayObserver.NONE);

      assertThat(replay.failures()).isEmpty();
    }
  }
}

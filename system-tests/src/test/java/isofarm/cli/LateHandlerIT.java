package isofarm.cli;

import static isofarm.cli.IsofarmProcess.startIsofarm;
import static org.assertj.core.api.Assertions.assertThat;

import isofarm.cli.IsofarmProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A target that installs a signal handler after readiness, under the fault {@code clock}. */
class LateHandlerIT {
  /** Only with the offset file: loses updates, and after a finding adds a handler and exits. */
  private static final String WRAPPER =
      """
      import ctypes, glob, os, runpy, signal, sys, threading, time
      def crash_after_finding():
          while not glob.glob('out/*.finding'):
              time.sleep(0.01)
          libc = ctypes.CDLL(None)
          libc.signal(signal.SIGUSR1, libc.getppid)
          time.sleep(0.3)
          os._exit(6)
      script = sys.argv.pop()
      if 'FAKETIME_TIMESTAMP_FILE' in os.environ:
          threading.Thread(target=crash_after_finding, daemon=True).start()
          sys.argv.append('unchecked=.*')
      runpy.run_path(script, run_name='__main__')
      """;

  @Test
  void findingBeforeTheHandlerFailsTheRun(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("wrapper.py"), WRAPPER);
    Path campaign =
        Files.writeString(
            directory.resolve("campaign.yaml"),
            "target: {command: [python3, wrapper.py, '{port}', '%s']}\nisolation: serializable\nfaults: [clock]"
                .formatted(Path.of("src/test/resources/overlap_server.py").toAbsolutePath()));
    try (IsofarmProcess fuzz =
        startIsofarm(
            directory, "fuzz", campaign, "--seed", "1", "--operations", "3000", "--out", "out")) {
      Result result = fuzz.waitForExit();

      assertThat(result.exitCode()).as(result.stderr()).isEqualTo(1);
    }
  }
}

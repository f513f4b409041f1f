package isofarm.target.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;

/** A detached shell that cleans up after a launcher, even if this process gets SIGKILL. */
final class Watchdog {
  private static final long POLL_MILLIS = 20;

  private final Process process;

  Watchdog(Path directory, ProcessMarker marker, Duration stopTimeout, boolean keepsData)
      throws IOException {
    process =
        new ProcessBuilder(
                "setsid",
                "sh",
                "-c",
                readScript(),
                "isofarm-watchdog",
                directory.toString(),
                String.join("\n", marker.listTexts()),
                Long.toString(stopTimeout.toMillis() / POLL_MILLIS),
                keepsData ? "keep" : "remove")
            .directory(new File("/"))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  private static String readScript() throws IOException {
    try (InputStream script = requireNonNull(Watchdog.class.getResourceAsStream("watchdog.sh"))) {
      return new String(script.readAllBytes(), UTF_8);
    }
  }

  /** Triggers the clean-up and waits for it, also in an interrupted thread. */
  void runCleanup() {
    try {
      process.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    process.onExit().join();
  }
}

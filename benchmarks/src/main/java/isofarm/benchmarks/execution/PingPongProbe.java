package isofarm.benchmarks.execution;

import static isofarm.benchmarks.execution.ServerProcess.encodeRequest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * Measures the roofline of a slot: serial requests and replies between two JVMs that do no work.
 */
final class PingPongProbe {
  private static final int WARM_UP_REQUEST_COUNT = 30_000;
  private static final int REQUEST_COUNT = 100_000;

  private PingPongProbe() {}

  /** Returns round trips per second. The server inherits the calling thread's cores. */
  static double measureRoundTripRate() throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        List.of(
            java,
            "-XX:TieredStopAtLevel=1",
            "-Djava.net.preferIPv4Stack=true",
            "-cp",
            System.getProperty("java.class.path"),
            PingPongServer.class.getName());
    try (ServerProcess server = new ServerProcess(command)) {
      ByteBuffer request = encodeRequest("GET", "k1");
      long startNanos = 0;
      for (int index = -WARM_UP_REQUEST_COUNT; index < REQUEST_COUNT; index++) {
        if (index == 0) {
          startNanos = System.nanoTime();
        }
        server.executeRequest(request);
      }
      return REQUEST_COUNT * 1e9 / (System.nanoTime() - startNanos);
    }
  }
}

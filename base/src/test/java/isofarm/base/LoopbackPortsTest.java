package isofarm.base;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  /** Linux prefers about 7,000 ports, so 300 unchecked draws hit 300 locked ones 13 times. */
  private static final int PORT_COUNT = 300;

  public static void main(String[] arguments) throws IOException {
    LoopbackPorts.reservePort();
  }

  @Test
  void portIsReservedInAJvmThatPrefersIpv6() throws Exception {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-Djava.net.preferIPv6Addresses=true",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  @Test
  void portOfAStartingTargetIsNotReturned() throws IOException {
    Map<Integer, MachineLock> locksByPort = new HashMap<>();
    try {
      while (locksByPort.size() < PORT_COUNT) {
        try (ServerSocketChannel listener = LoopbackPorts.openListener(1)) {
          int port = listener.socket().getLocalPort();
          MachineLock lock = MachineLock.tryLock(MachineLock.Resource.PORT, port);
          if (lock != null) {
            locksByPort.put(port, lock);
          }
        }
      }

      for (int index = 0; index < PORT_COUNT; index++) {
        assertThat(locksByPort.get(LoopbackPorts.reservePort())).isNull();
      }
    } finally {
      for (MachineLock lock : locksByPort.values()) {
        lock.close();
      }
    }
  }
}

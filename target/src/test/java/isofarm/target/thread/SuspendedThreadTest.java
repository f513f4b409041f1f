package isofarm.target.thread;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;

class SuspendedThreadTest {
  /** Prints its process id, and then the result of one epoll_wait for its standard input. */
  private static final String SCRIPT =
      """
      import ctypes, os, select
      libc, events, poller = ctypes.CDLL(None), ctypes.create_string_buffer(16), select.epoll()
      poller.register(0, select.EPOLLIN)
      print(os.getpid(), flush=True)
      print(libc.epoll_wait(poller.fileno(), events, 1, -1), flush=True)
      """;

  @Test
  @EnabledOnOs(architectures = "amd64")
  void suspensionDoesNotInterruptEpollWait() throws Exception {
    // The JDK would take the suspension of its own child for an exit.
    Process shell = new ProcessBuilder("sh", "-c", "python3 -c \"$0\"; exit", SCRIPT).start();
    try (BufferedReader output = shell.inputReader()) {
      int threadId = Integer.parseInt(output.readLine());
      while (!Files.readString(Path.of("/proc/" + threadId + "/stat")).contains(") S ")) {
        Thread.sleep(1);
      }
      SuspendedThread thread = SuspendedThread.suspendThread(threadId);
      assumeTrue(thread != null, "ptrace is not permitted");
      Objects.requireNonNull(thread).resumeThread();
      shell.getOutputStream().close();

      assertThat(output.readLine()).isEqualTo("1");
    } finally {
      shell.destroy();
    }
  }
}

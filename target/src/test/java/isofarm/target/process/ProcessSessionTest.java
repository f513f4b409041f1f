package isofarm.target.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessSessionTest {
  @Test
  void leaderIsMemberBeforeItCallsSetsid(@TempDir Path directory) throws IOException {
    PidWindow window = PidWindow.openWindow();
    Process leader = new ProcessBuilder("cat").start();
    try {
      ProcessSession session =
          ProcessSession.trackSession(leader, window, directory.resolve("pid"));

      assertThat(session.selectMembers(session.listCandidates()))
          .extracting(ProcessStatus::pid)
          .containsExactly(leader.pid());
    } finally {
      leader.destroy();
    }
  }
}

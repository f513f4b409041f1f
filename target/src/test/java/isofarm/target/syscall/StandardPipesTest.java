package isofarm.target.syscall;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandardPipesTest {
  @Test
  void commandThatRedirectsItsOutputKeepsItsInput(@TempDir Path directory) throws Exception {
    String script = "exec >log 2>&1; until [ -e closed ]; do sleep 0.1; done; timeout 0.2 cat";
    AtomicReference<InputStream> output = new AtomicReference<>();
    Process process =
        new Supervisor()
            .startProcess(
                new ProcessBuilder("sh", "-c", script).directory(directory.toFile()), output::set);

    output.get().close();
    Files.createFile(directory.resolve("closed"));

    assertThat(process.waitFor()).isEqualTo(124);
  }

  @Test
  void descendantKeepsItsStreamsIfTheCommandExitsBeforeTheFirstRead(@TempDir Path directory)
      throws Exception {
    // timeout(1) exits with 124 only if the input has not ended.
    String script =
        "exec 3<&0; (until [ -e exited ]; do sleep 0.1; done; timeout 0.2 cat <&3; (echo $? >&2); touch written) &";
    AtomicReference<InputStream> output = new AtomicReference<>();

    new Supervisor()
        .startProcess(
            new ProcessBuilder("sh", "-c", script).directory(directory.toFile()), output::set)
        .waitFor();
    Files.createFile(directory.resolve("exited"));
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(directory.resolve("written")));

    try (InputStream stream = output.get()) {
      assertThat(new String(stream.readAllBytes(), UTF_8)).isEqualTo("124\n");
    }
  }
}

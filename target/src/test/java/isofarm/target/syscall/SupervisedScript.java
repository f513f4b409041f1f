package isofarm.target.syscall;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A Python program whose system calls go to handlers. */
public final class SupervisedScript {
  public final Supervisor supervisor = new Supervisor();
  public final Process process;

  public SupervisedScript(CallHandler handler, Path directory, String source) throws IOException {
    this(List.of(handler), directory, source);
  }

  public SupervisedScript(List<CallHandler> handlers, Path directory, String source)
      throws IOException {
    handlers.forEach(supervisor::addHandler);
    process =
        supervisor.startProcess(
            new ProcessBuilder("python3", "-S", "-u", "-c", source).directory(directory.toFile()),
            output -> {});
  }

  public String readLine() throws IOException {
    return process.inputReader(UTF_8).readLine();
  }

  public void awaitSuccess() throws InterruptedException {
    assertThat(process.inputReader(UTF_8).lines()).isEmpty();
    assertThat(process.waitFor()).isZero();
    supervisor.checkFailure();
  }
}

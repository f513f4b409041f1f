package isofarm.cli;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private temporary directory that is removed even if this process gets SIGKILL. */
public final class TemporaryDirectory implements Closeable {
  private final Path path;

  /** Waits for the end of its input, in a session that no signal to this process group reaches. */
  private final Process remover;

  public TemporaryDirectory(String namePrefix) throws IOException {
    path = Files.createTempDirectory(namePrefix);
    remover =
        new ProcessBuilder("setsid", "sh", "-c", "read -r _; rm -rf -- \"$0\"", path.toString())
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    remover.getOutputStream().close();
    remover.onExit().join();
  }
}

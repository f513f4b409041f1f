package isofarm.cli.campaign;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A private temporary directory that is removed even if this process gets SIGKILL. */
final class SecretDirectory implements Closeable {
  private final Path path = Files.createTempDirectory("isofarm-config");

  /** Waits for the end of its input, in a session that no signal to this process group reaches. */
  private final Process remover =
      new ProcessBuilder("setsid", "sh", "-c", "read -r _; rm -rf -- \"$0\"", path.toString())
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .redirectError(ProcessBuilder.Redirect.DISCARD)
          .start();

  SecretDirectory() throws IOException {}

  Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    remover.getOutputStream().close();
    remover.onExit().join();
  }
}

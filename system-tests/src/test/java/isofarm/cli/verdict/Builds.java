package isofarm.cli.verdict;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import isofarm.cli.IsofarmProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Writes builds of {@code verdict_server.py} and their campaign files. */
final class Builds {
  private static final String SERVER = "verdict_server.py";

  private Builds() {}

  /** Replaces the build in {@code directory}, as a nightly compilation does. */
  static void writeBuild(Path directory, List<Behavior> behaviors) throws IOException {
    Files.copy(
        IsofarmProcess.ROOT.resolve("system-tests/src/test/resources").resolve(SERVER),
        Files.createDirectories(directory).resolve(SERVER),
        REPLACE_EXISTING);
    Files.write(
        directory.resolve("build.txt"), behaviors.stream().map(each -> each.setting).toList());
  }

  /** Returns the command that starts the build in the working directory. */
  static List<String> createCommand(Path startLog) {
    return List.of("python3", "-S", SERVER, "{port}", startLog.toString());
  }
}

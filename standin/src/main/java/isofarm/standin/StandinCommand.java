package isofarm.standin;

import isofarm.shim.Shim;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Builds the command line that starts the stand-in, for a campaign's {@code target.command}. */
public final class StandinCommand {
  private StandinCommand() {}

  /**
   * Returns this JVM's binary, the tuned JVM options, the main class, {@code --port {port}
   * --data-dir {data_dir}} and then {@code arguments}.
   */
  public static List<String> build(String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(Resources.readText("jvm.options").lines().toList());
    Path classPath = findClassPath(StandinMain.class);
    Path archive = classPath.resolveSibling("standin.jsa");
    if (Files.exists(archive)) {
      command.add("-XX:SharedArchiveFile=" + archive);
    }
    Collections.addAll(
        command, "-cp", classPath + ":" + findClassPath(Shim.class), StandinMain.class.getName());
    Collections.addAll(command, "--port", "{port}", "--data-dir", "{data_dir}");
    Collections.addAll(command, arguments);
    return List.copyOf(command);
  }

  private static Path findClassPath(Class<?> type) {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException("the stand-in's code source is not a valid URI", e);
    }
  }
}

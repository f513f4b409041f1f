package isofarm.target.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;

/** A command's own directory for temporary files, which a killed process cannot remove. */
public record TemporaryDirectory(Path path) {
  /** The mode of /tmp, because the command may switch to another user. */
  private static final int MODE = 01777;

  public static final String JAVA_OPTIONS = "JAVA_TOOL_OPTIONS";

  void createDirectory() throws IOException {
    Files.setAttribute(Files.createDirectory(path), "unix:mode", MODE);
  }

  /** A JVM ignores TMPDIR, and writes its crash log to the working directory. Later options win. */
  public void addToEnvironment(Map<String, String> environment) {
    environment.put("TMPDIR", path.toString());
    environment.merge(
        JAVA_OPTIONS,
        "\"-Djava.io.tmpdir=%1$s\" \"-XX:ErrorFile=%1$s/hs_err_pid%%p.log\"".formatted(path),
        (existing, added) -> added + " " + existing);
  }

  /** Removes the line with which each JVM confirms the options. */
  public static String removeNotices(String log) {
    return log.replaceAll("Picked up " + JAVA_OPTIONS + ": .*\n", "");
  }

  void removeFiles() throws IOException {
    PathUtils.deleteDirectory(path);
    createDirectory();
  }
}

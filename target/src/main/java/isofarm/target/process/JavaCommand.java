package isofarm.target.process;

import java.io.File;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Builds the command line of a short-lived JVM that shares one core with its client. */
public final class JavaCommand {
  private JavaCommand() {}

  /** Returns a mutable list, to which the caller adds the program's arguments. */
  public static List<String> buildCommand(
      List<String> options, List<Path> classPath, String mainClass) {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                // The default size follows the machine's memory, and each new page costs a fault.
                "-Xmn32m",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData"));
    command.addAll(options);
    command.addAll(
        List.of(
            "-cp",
            classPath.stream().map(Path::toString).collect(Collectors.joining(File.pathSeparator)),
            mainClass));
    return command;
  }

  /** Returns the class path entry of {@code type} in this process. */
  public static Path findJar(Class<?> type) {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IllegalStateException(e);
    }
  }
}

package isofarm.sandbox.linux;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Operations on the directories of guests, whatever their permissions. */
public final class FileTrees {
  private FileTrees() {}

  /** Does nothing if {@code root} does not exist. */
  public static void deleteTree(Path root) throws IOException {
    if (Files.isDirectory(root, NOFOLLOW_LINKS)) {
      Files.setAttribute(root, "unix:mode", 0700);
      try (Stream<Path> paths = Files.list(root)) {
        for (Path path : paths.toList()) {
          deleteTree(path);
        }
      }
    }
    Files.deleteIfExists(root);
  }
}

package isofarm.base;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** File operations that survive a crash or a power loss once they return. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically, and returns once the file and its directory are synced. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path directory = createDirectories(getParent(file));
    Path temporary = directory.resolve("." + file.getFileName() + "." + UUID.randomUUID() + ".tmp");
    try {
      Files.write(temporary, content);
      syncPath(temporary);
      renameFile(temporary, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Flushes a file or a directory to its device. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Fsyncs {@code directory} and everything below it. */
  public static void syncTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        syncPath(path);
      }
    }
  }

  /** Creates {@code directory} and its missing parents. */
  public static Path createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncPath(parent);
    }
    return directory;
  }

  /** Renames the already fsynced {@code source}, replacing {@code target}. */
  public static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncPath(getParent(target));
  }

  /** Creates the empty {@code file} unless it exists. */
  public static void createMarker(Path file) throws IOException {
    if (!Files.exists(file)) {
      Files.createFile(file);
      syncPath(getParent(file));
    }
  }

  /** Returns the entries of {@code directory}, sorted by name. */
  public static List<Path> listDirectory(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}

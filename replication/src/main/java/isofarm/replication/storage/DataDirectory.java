package isofarm.replication.storage;

import isofarm.base.DurableFiles;
import isofarm.base.InvalidInputException;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The paths of a replica's data directory, and the exclusive lock on it. */
public final class DataDirectory implements AutoCloseable {
  /** The id of the only Raft group, after which Ratis names its directory. */
  public static final UUID GROUP_UUID = new UUID(0, 1);

  private static final int FORMAT = 6;
  private static final String FORMAT_PREFIX = "replica-format-";

  /** The version is in the name of an empty file, whose content cannot become corrupt. */
  private static final String FORMAT_MARKER = FORMAT_PREFIX + FORMAT;

  /** Earlier formats have the same files, but their releases cannot apply the later commands. */
  private static final List<String> EARLIER_MARKERS =
      IntStream.range(1, FORMAT).mapToObj(format -> FORMAT_PREFIX + format).toList();

  private final Path root;
  private final FileChannel lockChannel;

  private DataDirectory(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /** Refuses a path with a comma, which Ratis would split into several storage directories. */
  public static void validatePath(Path root) {
    if (root.toAbsolutePath().toString().contains(",")) {
      throw new InvalidInputException(
          "the path of a data directory must have no comma, got " + root.toAbsolutePath());
    }
  }

  /** Creates {@code root} if necessary, checks its format and locks it. */
  public static DataDirectory lockDirectory(Path root) throws IOException {
    validatePath(root);
    String markerName = FORMAT_MARKER;
    for (Path path : DurableFiles.listDirectory(DurableFiles.createDirectories(root))) {
      String name = path.getFileName().toString();
      if (EARLIER_MARKERS.contains(name)) {
        markerName = name;
      } else if (name.startsWith(FORMAT_PREFIX) && !name.equals(FORMAT_MARKER)) {
        throw new InvalidInputException(
            "data directory %s has format %s; this version reads formats 1 to %d"
                .formatted(root, name.substring(FORMAT_PREFIX.length()), FORMAT));
      }
    }
    Path marker = root.resolve(markerName);
    DurableFiles.createMarker(marker);
    FileChannel channel = FileChannel.open(marker, StandardOpenOption.WRITE);
    if (!tryLock(channel)) {
      channel.close();
      throw new IOException("data directory " + root + " is in use by another replica");
    }
    if (!markerName.equals(FORMAT_MARKER)) {
      DurableFiles.renameFile(marker, root.resolve(FORMAT_MARKER));
    }
    // Ratis computes the name of a snapshot that it sends only from an absolute path.
    return new DataDirectory(root.toAbsolutePath(), channel);
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  /** Returns the storage root of Ratis. */
  public Path getRaftRoot() {
    return root.resolve("raft");
  }

  public Path getGroupDirectory() {
    return getRaftRoot().resolve(GROUP_UUID.toString());
  }

  /** Returns the directory of the log segments and the vote file. */
  public Path getLogDirectory() {
    return getGroupDirectory().resolve("current");
  }

  public Path getSnapshotDirectory() {
    return getGroupDirectory().resolve("sm");
  }

  /** Returns the directory in which Ratis assembles a snapshot from the leader. */
  public Path getIncomingSnapshotDirectory() {
    return getGroupDirectory().resolve("tmp");
  }

  public Path getBlobDirectory() {
    return root.resolve("blobs");
  }

  public Path getIncomingBlobDirectory() {
    return root.resolve("incoming");
  }

  /**
   * Returns the directory of the files that the latest repair discarded, and of diverged states.
   */
  Path getQuarantineDirectory() {
    return root.resolve("quarantine");
  }

  /** Returns whether corrupt data was discarded since the replica was last open. */
  public boolean isDamaged() {
    return Files.exists(getDamageMarker());
  }

  void markDamaged() throws IOException {
    DurableFiles.createMarker(getDamageMarker());
  }

  public void clearDamage() throws IOException {
    if (Files.deleteIfExists(getDamageMarker())) {
      DurableFiles.syncPath(root);
    }
  }

  public long measureFreeBytes() {
    return root.toFile().getUsableSpace();
  }

  /** Returns the size of the log segments and snapshots. */
  public long measureLogBytes() {
    return Stream.of(getLogDirectory(), getSnapshotDirectory())
        .flatMap(directory -> Stream.ofNullable(directory.toFile().listFiles()))
        .flatMap(Arrays::stream)
        .mapToLong(File::length)
        .sum();
  }

  private Path getDamageMarker() {
    return root.resolve("damaged");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}

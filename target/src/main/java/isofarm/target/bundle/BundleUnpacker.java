package isofarm.target.bundle;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdInputStream;
import isofarm.base.InputFiles;
import isofarm.base.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipFile;
import org.apache.commons.io.input.BoundedInputStream;

/**
 * Unpacks a tar, tar.gz, tar.zst or zip archive. Symbolic links are created after all files, so no
 * file is written through one, and each must resolve inside the directory.
 */
public final class BundleUnpacker {
  private static final long BYTE_LIMIT = 16L << 30;
  private static final int ENTRY_LIMIT = 1_000_000;
  private static final int OWNER_EXECUTE = 0100;

  private final Path archive;
  private final Path root;
  private final Map<Path, String> symbolicLinks = new LinkedHashMap<>();
  private final long byteLimit;
  private long byteCount;
  private int entryCount;

  private BundleUnpacker(Path archive, Path root, long byteLimit) {
    this.archive = archive;
    this.root = root;
    this.byteLimit = byteLimit;
  }

  /** Unpacks the archive that a campaign file names; a failure is invalid input. */
  public static void unpackCampaignBundle(Path archive, Path directory) {
    try {
      unpackArchive(archive, directory);
    } catch (IOException e) {
      throw new InvalidInputException(
          "cannot unpack target.bundle " + archive + ": " + InputFiles.describeFailure(e), e);
    }
  }

  /** Verifies a downloaded archive, and unpacks it into {@code directory}. */
  public static void unpackDownload(Path archive, String expectedHash, Path directory)
      throws IOException {
    String actualHash = BundlePacker.hashArchive(archive);
    if (!actualHash.equals(expectedHash)) {
      throw new IOException("bundle " + expectedHash + " arrived with hash " + actualHash);
    }
    unpackArchive(archive, directory);
  }

  /**
   * Unpacks into {@code directory}, which must be empty or absent. The file name gives the format.
   */
  public static void unpackArchive(Path archive, Path directory) throws IOException {
    unpackArchive(archive, directory, BYTE_LIMIT);
  }

  static void unpackArchive(Path archive, Path directory, long byteLimit) throws IOException {
    BundleUnpacker unpacker =
        new BundleUnpacker(archive, Files.createDirectories(directory).toRealPath(), byteLimit);
    String name = archive.toString().toLowerCase(Locale.ROOT);
    if (name.endsWith(".zip")) {
      unpacker.unpackZip();
    } else if (name.endsWith(".tar.gz") || name.endsWith(".tgz")) {
      unpacker.unpackTar(new GZIPInputStream(Files.newInputStream(archive), 1 << 16));
    } else if (name.endsWith(".tar.zst")) {
      unpacker.unpackTar(new ZstdInputStream(Files.newInputStream(archive)));
    } else if (name.endsWith(".tar")) {
      unpacker.unpackTar(Files.newInputStream(archive));
    } else {
      throw unpacker.describeError(
          "expected a directory or a .tar, .tar.gz, .tgz, .tar.zst or .zip file");
    }
    unpacker.createSymbolicLinks();
  }

  private void unpackTar(InputStream input) throws IOException {
    try (TarArchiveInputStream tar = new TarArchiveInputStream(input, "UTF-8")) {
      for (TarArchiveEntry entry = tar.getNextEntry(); entry != null; entry = tar.getNextEntry()) {
        Path path = prepareEntry(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else if (entry.isSymbolicLink()) {
          deferSymbolicLink(path, entry.getLinkName());
        } else if (entry.isLink()) {
          createHardLink(path, prepareEntry(entry.getLinkName()));
        } else {
          writeFile(path, tar, entry.getMode());
        }
      }
    }
  }

  private void unpackZip() throws IOException {
    try (ZipFile zip = ZipFile.builder().setPath(archive).get()) {
      for (ZipArchiveEntry entry : Collections.list(zip.getEntries())) {
        Path path = prepareEntry(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else if (entry.isUnixSymlink()) {
          deferSymbolicLink(path, zip.getUnixSymlink(entry));
        } else {
          try (InputStream content = zip.getInputStream(entry)) {
            // An archive made on Windows has no modes, so any of its files may be the program.
            writeFile(
                path, content, entry.getUnixMode() == 0 ? OWNER_EXECUTE : entry.getUnixMode());
          }
        }
      }
    }
  }

  /** Returns the entry's path and creates its parent directory. */
  private Path prepareEntry(String name) throws IOException {
    Path path = root.resolve(name).normalize();
    if (!path.startsWith(root)) {
      throw describeError("the entry " + name + " lies outside the bundle");
    }
    if (++entryCount > ENTRY_LIMIT) {
      throw describeError("more than the limit of " + ENTRY_LIMIT + " entries");
    }
    Files.createDirectories(requireNonNull(path.getParent()));
    return path;
  }

  /** A later entry replaces an earlier one of the same name, as in tar(1). */
  private void removeEarlierEntry(Path path) throws IOException {
    if (path.equals(root)) {
      throw describeError("an entry that is not a directory has the name of the bundle itself");
    }
    symbolicLinks.remove(path);
    Files.deleteIfExists(path);
  }

  private void deferSymbolicLink(Path path, String linkTarget) throws IOException {
    removeEarlierEntry(path);
    symbolicLinks.put(path, linkTarget);
  }

  private void createHardLink(Path path, Path existing) throws IOException {
    String linkTarget = symbolicLinks.get(existing);
    if (linkTarget != null) {
      deferSymbolicLink(path, linkTarget);
    } else if (!path.equals(existing)) {
      // GNU tar stores a file that is named twice as a hard link to itself, which needs no action.
      removeEarlierEntry(path);
      Files.createLink(path, existing);
    }
  }

  private void writeFile(Path path, InputStream content, int mode) throws IOException {
    removeEarlierEntry(path);
    byteCount +=
        Files.copy(
            BoundedInputStream.builder()
                .setInputStream(content)
                .setMaxCount(byteLimit - byteCount + 1)
                .get(),
            path);
    if (byteCount > byteLimit) {
      throw describeError("unpacks to more than the limit of " + byteLimit + " bytes");
    }
    Files.setPosixFilePermissions(
        path,
        PosixFilePermissions.fromString((mode & OWNER_EXECUTE) != 0 ? "rwxr-xr-x" : "rw-r--r--"));
  }

  private void createSymbolicLinks() throws IOException {
    // prepareEntry made every parent a real directory, so no link is created through another.
    for (Map.Entry<Path, String> link : symbolicLinks.entrySet()) {
      Files.createSymbolicLink(link.getKey(), Path.of(link.getValue()));
    }
    for (Path link : symbolicLinks.keySet()) {
      if (!Files.exists(link) || !link.toRealPath().startsWith(root)) {
        throw describeError(
            "the symbolic link " + root.relativize(link) + " does not resolve inside the bundle");
      }
    }
  }

  private InvalidInputException describeError(String cause) {
    return new InvalidInputException("bundle " + archive + ": " + cause);
  }
}

package isofarm.target.bundle;

import static java.util.Objects.requireNonNull;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import isofarm.base.InvalidInputException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;

/**
 * Writes a directory as a tar.zst archive whose bytes depend only on names, contents and execute
 * bits.
 */
public final class BundlePacker {
  private BundlePacker() {}

  /** Packs {@code directory} without the subtrees whose real path {@code isExcluded} accepts. */
  public static void packDirectory(Path directory, Path archive, Predicate<Path> isExcluded)
      throws IOException {
    Path root = directory.toRealPath();
    try (TarArchiveOutputStream tar =
        new TarArchiveOutputStream(
            new FramingOutputStream(Files.newOutputStream(archive)), "UTF-8")) {
      tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
      tar.setBigNumberMode(TarArchiveOutputStream.BIGNUMBER_POSIX);
      for (Path path : listDescendants(root, isExcluded)) {
        Optional<TarArchiveEntry> entry = describeEntry(root, path);
        if (entry.isPresent()) {
          entry.get().setModTime(0);
          tar.putArchiveEntry(entry.get());
          if (entry.get().getSize() > 0) {
            Files.copy(path, tar);
          }
          tar.closeArchiveEntry();
        }
      }
    }
  }

  private static SortedSet<Path> listDescendants(Path directory, Predicate<Path> isExcluded)
      throws IOException {
    SortedSet<Path> descendants = new TreeSet<>();
    try (Stream<Path> children = Files.list(directory)) {
      for (Path child : children.filter(isExcluded.negate()).toList()) {
        descendants.add(child);
        if (Files.isDirectory(child, LinkOption.NOFOLLOW_LINKS)) {
          descendants.addAll(listDescendants(child, isExcluded));
        }
      }
    }
    return descendants;
  }

  /** Returns the SHA-256 of {@code archive}, which identifies the bundle in a cluster. */
  public static String hashArchive(Path archive) throws IOException {
    try (InputStream input = Files.newInputStream(archive)) {
      return DigestUtils.sha256Hex(input);
    }
  }

  /** Returns the hash that the same files had in formats 1 to 4, whose archives have one frame. */
  public static String hashAsSingleFrame(Path archive) throws IOException {
    MessageDigest digest = DigestUtils.getSha256Digest();
    try (InputStream tar = new ZstdInputStream(Files.newInputStream(archive));
        OutputStream frame =
            new ZstdOutputStream(new DigestOutputStream(OutputStream.nullOutputStream(), digest))) {
      tar.transferTo(frame);
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /**
   * Returns no entry for a socket, a pipe or a device. A link to a file outside {@code root}
   * becomes a copy.
   */
  private static Optional<TarArchiveEntry> describeEntry(Path root, Path path) throws IOException {
    String name = root.relativize(path).toString();
    if (Files.isSymbolicLink(path)) {
      if (Files.exists(path) && path.toRealPath().startsWith(root)) {
        TarArchiveEntry link = new TarArchiveEntry(name, TarConstants.LF_SYMLINK);
        link.setLinkName("./" + requireNonNull(path.getParent()).relativize(path.toRealPath()));
        return Optional.of(link);
      }
      if (!Files.isRegularFile(path)) {
        throw new InvalidInputException(
            "bundle "
                + root
                + ": the symbolic link "
                + name
                + " is dangling or points to a directory outside the bundle");
      }
    }
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      return Optional.of(new TarArchiveEntry(name + "/"));
    }
    if (!Files.isRegularFile(path)) {
      return Optional.empty();
    }
    TarArchiveEntry file = new TarArchiveEntry(name);
    file.setSize(Files.size(path));
    file.setMode(Files.isExecutable(path) ? 0755 : 0644);
    return Optional.of(file);
  }
}

package isofarm.worker.build;

import isofarm.base.DurableFiles;
import isofarm.target.bundle.BundleUnpacker;
import isofarm.worker.outbox.CoordinatorLink;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** Unpacked bundles by hash. A directory has its final name only once it is complete and synced. */
final class BundleCache {
  private static final String PARTIAL_DIRECTORY = "partial";

  private final Path directory;
  private final CoordinatorLink link;
  private final long sizeLimit;

  BundleCache(Path directory, CoordinatorLink link, long sizeLimit) {
    this.directory = directory;
    this.link = link;
    this.sizeLimit = sizeLimit;
  }

  /**
   * Returns the unpacked bundle. To stay within the size limit, it removes bundles whose hash is
   * not in {@code usedHashes}.
   */
  Path fetchBundle(String hash, Set<String> usedHashes) throws IOException, InterruptedException {
    Path bundle = directory.resolve(hash);
    if (!Files.isDirectory(bundle)) {
      Path partial = directory.resolve(PARTIAL_DIRECTORY);
      FileUtils.deleteDirectory(partial.toFile());
      Files.createDirectories(partial);
      removeOldBundles(usedHashes);
      Files.move(downloadBundle(hash, partial), bundle, StandardCopyOption.ATOMIC_MOVE);
      FileUtils.deleteDirectory(partial.toFile());
    }
    return Files.setLastModifiedTime(bundle, FileTime.from(Instant.now()));
  }

  private Path downloadBundle(String hash, Path partial) throws IOException, InterruptedException {
    Path archive = partial.resolve("bundle.tar.zst");
    link.awaitCall(
        client -> {
          client.downloadBundle(hash, archive);
          return archive;
        });
    Path content = BundleUnpacker.unpackDownload(archive, hash);
    try (Stream<Path> paths = Files.walk(content)) {
      for (Path path : paths.toList()) {
        DurableFiles.syncPath(path);
      }
    }
    return content;
  }

  private void removeOldBundles(Set<String> usedHashes) throws IOException {
    List<File> newestFirst;
    try (Stream<Path> paths = Files.list(directory)) {
      newestFirst =
          paths
              .map(Path::toFile)
              .sorted(Comparator.comparingLong(File::lastModified).reversed())
              .toList();
    }
    long size = 0;
    for (File bundle : newestFirst) {
      size += FileUtils.sizeOfDirectory(bundle);
      if (size > sizeLimit
          && !usedHashes.contains(bundle.getName())
          && !bundle.getName().equals(PARTIAL_DIRECTORY)) {
        // The rename keeps a half-deleted bundle from being taken for a complete one.
        FileUtils.deleteDirectory(
            Files.move(
                    bundle.toPath(), directory.resolve(PARTIAL_DIRECTORY).resolve(bundle.getName()))
                .toFile());
      }
    }
  }
}
